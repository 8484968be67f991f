package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.conformance.RandomBody.SharedColumn;

/**
 * Generates a query with the forms that rules lack: {@code MATCH}, {@code SEARCH}, {@code
 * OVERLAPS}, {@code YEAR} and aggregates.
 */
final class RandomSearch {
  private static final List<String> PATTERNS =
      List.of(
          "a",
          "A*",
          "ae",
          "äb",
          "b a",
          "bonn",
          "arnim",
          "bettina ARNIM",
          "Göthe j",
          "w goe*",
          "nov*",
          "gnd",
          "gnd 1",
          "1",
          "x",
          "letter",
          "1800",
          "07 1793",
          "*");

  private final Choices choices;
  private final RandomBody body;

  private RandomSearch(Choices choices, RandomBody body) {
    this.choices = choices;
    this.body = body;
  }

  static String generateSql(Choices choices, List<RandomTable> tables) {
    return new RandomSearch(choices, RandomQuery.generateBody(choices, tables)).generateQuery();
  }

  private String generateQuery() {
    boolean isAggregated = body.listSharedColumns().isEmpty() || choices.drawChance(60);
    List<String> values =
        drawColumns(isAggregated ? 0 : 1, 2).stream().map(this::generateValue).toList();
    List<String> outputs = new ArrayList<>(values);
    if (isAggregated) {
      for (SharedColumn column : drawColumns(0, choices.drawChance(50) ? 0 : 2)) {
        outputs.add(
            choices.drawOne("MIN(", "MAX(", "COUNT(DISTINCT ") + generateValue(column) + ")");
      }
      if (outputs.isEmpty() || choices.drawChance(85)) {
        outputs.add("COUNT(" + choices.drawOne(body.getEntries()).alias() + ".*)");
      }
    }
    List<String> filters =
        drawColumns(isAggregated ? 0 : 1, 2).stream().map(this::generateFilter).toList();
    if (filters.size() > 1 && choices.drawChance(70)) {
      filters = List.of("(" + String.join(" OR ", filters) + ")");
    }
    return "SELECT "
        + String.join("\n, ", outputs)
        + body.formatClauses(false, filters)
        + (isAggregated && !values.isEmpty() ? "\nGROUP BY " + String.join(", ", values) : "")
        + (!isAggregated && String.join("", filters).contains("SEARCH(") && choices.drawChance(50)
            ? "\nORDER BY RELEVANCE" + choices.drawOne("", ", 1 DESC", "\nLIMIT 2")
            : choices.drawChance(20) ? "\nORDER BY " + outputs.size() + " DESC\nLIMIT 2" : "");
  }

  private List<SharedColumn> drawColumns(int minCount, int maxCount) {
    return choices.drawSome(body.listSharedColumns(), choices.drawBetween(minCount, maxCount));
  }

  private String generateValue(SharedColumn column) {
    if (choices.drawChance(8)) {
      return "RECORD_PEER(" + choices.drawOne(body.getEntries()).alias() + ")";
    }
    String year = formatYear(column);
    return year != null && choices.drawChance(70) ? year : column.sql();
  }

  private String generateFilter(SharedColumn column) {
    if (Attribute.PERIOD_FAMILY.stream().anyMatch(columns -> columns.contains(column.attribute()))
        && choices.drawChance(75)) {
      return "%sOVERLAPS(%s, %s)"
          .formatted(
              choices.drawChance(15) ? "NOT " : "",
              column.sql(),
              choices.drawOne(
                  "'1792'", "'1793-06-06'", "'1800'", choices.drawOne(Attribute.WRITTEN.literals)));
    }
    String year = formatYear(column);
    if (year != null && choices.drawChance(70)) {
      return year
          + choices.drawOne(" = ", " <> ", " < ", " <= ", " > ", " >= ")
          + choices.drawOne("1793", "1800", "1800", "0", "10000");
    }
    if (!column.attribute().isText()) {
      return body.generateCondition();
    }
    if (choices.drawChance(60)) {
      return generateSearch(column);
    }
    return "%sMATCH(%s, %s)"
        .formatted(
            choices.drawChance(15) ? "NOT " : "",
            choices.drawChance(10) ? body.generateOneWayCall(column.sql()) : column.sql(),
            choices.drawChance(60)
                ? choices.drawOne(column.attribute().literals)
                : "'" + choices.drawOne(PATTERNS) + "'");
  }

  private String generateSearch(SharedColumn first) {
    List<SharedColumn> columns = new ArrayList<>(List.of(first));
    drawColumns(0, 3).stream().filter(column -> column.attribute().isText()).forEach(columns::add);
    StringBuilder text = new StringBuilder();
    for (int count = choices.drawBetween(1, 3); count > 0; count--) {
      String words =
          choices.drawChance(80)
              ? choices.drawOne(choices.drawOne(columns).attribute().literals).replace("'", "")
              : choices.drawOne(PATTERNS);
      text.append(choices.drawChance(40) ? " OR " : " ")
          .append(choices.drawChance(20) ? "-" : "")
          .append(
              switch (choices.drawBetween(0, 5)) {
                case 0 -> '"' + words + '"';
                case 1 -> words.replaceFirst("(\\p{L})(\\p{L})(\\p{L}+).*", "$2$1$3~");
                case 2 -> words.replaceFirst(".*?\\p{L}(\\p{L}+).*", "$1~2");
                default -> words;
              });
    }
    return "SEARCH((%s), '%s'%s)"
        .formatted(
            String.join(", ", columns.stream().map(SharedColumn::sql).toList()),
            text,
            // Derived from the text, so that the seeds keep their other draws.
            text.length() % 4 == 0 ? ", " + body.getEntries().getFirst().alias() : "");
  }

  private static @Nullable String formatYear(SharedColumn column) {
    return switch (column.attribute()) {
      case SENT, WRITTEN -> "YEAR(" + column.sql() + ")";
      case SENT_TEXT -> "YEAR(CAST(" + column.sql() + " AS DATE))";
      default -> null;
    };
  }
}
