package org.peerquery.conformance;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerquery.conformance.RandomBody.SharedColumn;
import org.peerquery.model.Values;

/** A random query and its parameters. */
record RandomQuery(String sql, List<Object> params) {
  private static final int RECORD_PERCENT = Integer.getInteger("recordPercent", 10);

  static RandomQuery generateQuery(Choices choices, List<RandomTable> tables) {
    RandomBody body = generateBody(choices, tables);
    List<SharedColumn> selected =
        choices.drawSome(body.listSharedColumns(), choices.drawBetween(1, 5));
    List<String> outputs = new ArrayList<>();
    for (SharedColumn column : selected) {
      outputs.add(
          choices.drawChance(90)
              ? column.sql()
              : column.attribute().isText() && choices.drawChance(40)
                  ? body.generateOneWayCall(column.sql())
                  : body.generateValue(column.attribute()));
    }
    boolean selectsKey =
        !body.listLocalColumns().isEmpty() && (outputs.isEmpty() || choices.drawChance(12));
    if (selectsKey) {
      outputs.add(choices.drawOne(body.listLocalColumns()).sql());
    }
    List<Object> params = new ArrayList<>();
    StringBuilder sql = new StringBuilder(formatSelect(choices, outputs, body, params));
    if (!selectsKey && choices.drawChance(12)) {
      RandomBody other = generateBody(choices, tables);
      List<String> otherOutputs =
          selected.stream()
              .map(
                  column ->
                      Objects.requireNonNullElse(other.generateValue(column.attribute()), "NULL"))
              .toList();
      sql.append("\nUNION ")
          .append(formatSelect(choices, otherOutputs, other, params).replace('\n', ' '));
    } else {
      selectRecord(sql, body);
    }
    if (choices.drawChance(25)) {
      StringJoiner sortKeys = new StringJoiner(", ", "\nORDER BY ", "");
      choices
          .drawSome(IntStream.range(0, outputs.size()).boxed().toList(), choices.drawBetween(1, 2))
          .forEach(index -> sortKeys.add("c" + index + choices.drawOne("", " DESC")));
      sql.append(sortKeys);
      if (choices.drawChance(80)) {
        sql.append("\nLIMIT ")
            .append(choices.drawBetween(0, 6))
            .append(choices.drawChance(30) ? "\nOFFSET " + choices.drawBetween(1, 3) : "");
      }
    }
    return new RandomQuery(sql.toString(), params);
  }

  /** Draws from the text instead of the network's choices, so that a seed keeps its network. */
  private static void selectRecord(StringBuilder sql, RandomBody body) {
    Choices choices = new Choices(sql.toString().hashCode());
    if (choices.drawChance(RECORD_PERCENT)) {
      sql.insert(
          sql.indexOf("\nFROM "),
          "\n, %s(%s) AS origin"
              .formatted(
                  choices.drawOne("RECORD_ID", "RECORD_ID", "RECORD_PEER"),
                  choices.drawOne(body.getEntries()).alias()));
    }
  }

  static RandomBody generateBody(Choices choices, List<RandomTable> tables) {
    int joinCount =
        choices.drawOne(
            tables.size() == 1 ? List.of(0, 0, 0, 1, 1, 2) : List.of(0, 0, 1, 1, 1, 1, 2, 2));
    return new RandomBody(
        choices,
        tables,
        choices.drawChance(60) ? tables.getFirst() : choices.drawOne(tables),
        joinCount,
        "");
  }

  private static String formatSelect(
      Choices choices, List<String> outputs, RandomBody body, List<Object> params) {
    List<String> filters = new ArrayList<>();
    if (choices.drawChance(30)) {
      filters.add(body.generateCondition());
    }
    for (SharedColumn column :
        choices.drawSome(body.listSharedColumns(), choices.drawChance(25) ? 1 : 0)) {
      filters.add(
          column.sql()
              + choices.drawOne(
                  " = ?", " = ?", column.attribute().isOrdered() ? " >= ?" : " = ?", " <> ?"));
      params.add(toParameter(choices.drawOne(column.attribute().literals)));
    }
    return IntStream.range(0, outputs.size())
            .mapToObj(index -> outputs.get(index) + " AS c" + index)
            .collect(
                Collectors.joining(
                    "\n, ", choices.drawChance(10) ? "SELECT DISTINCT " : "SELECT ", ""))
        + body.formatClauses(false, filters);
  }

  private static Object toParameter(String literal) {
    if (literal.startsWith("'")) {
      return literal.substring(1, literal.length() - 1);
    }
    return Character.isLetter(literal.charAt(0))
        ? Boolean.valueOf(literal)
        : Values.normalizeNumber(new BigDecimal(literal));
  }
}
