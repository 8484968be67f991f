package org.peerquery.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A query for letters, independent of any layout.
 *
 * @param senders all persons whose letters can satisfy {@code conditions}
 * @param orderBy an element of {@code outputs}
 */
public record LetterQuery(
    QueryKind kind,
    int asker,
    List<Integer> senders,
    List<Field> outputs,
    List<FieldCondition> conditions,
    @Nullable Field orderBy,
    boolean descending,
    int limit) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  /** SQL over the asker's layout, with the values of its {@code ?} parameters. */
  public record Statement(String sql, List<@Nullable Object> params) {}

  public LetterQuery withAsker(int otherAsker) {
    return new LetterQuery(
        kind, otherAsker, senders, outputs, conditions, orderBy, descending, limit);
  }

  public Statement formatStatement(GeneratedNetwork network) {
    PeerSchema schema = network.getSchema(asker);
    int requiredFields = getRequiredFields();
    FromClause from =
        new FromClause(
            schema, "", field -> field.isOptional() && (requiredFields & field.getBit()) == 0);
    List<@Nullable Object> params = new ArrayList<>();
    StringJoiner where = new StringJoiner(" AND ", "\nWHERE ", "");
    for (FieldCondition condition : conditions) {
      where.add(
          condition.formatSql(
              from.joinColumn(condition.field()),
              schema.conventions(),
              operand -> {
                params.add(operand);
                return "?";
              }));
    }
    StringJoiner select = new StringJoiner(", ", "SELECT ", "\n");
    for (Field field : outputs) {
      select.add(from.joinColumn(field) + " AS " + getColumnName(field));
    }
    String order =
        orderBy == null ? "" : "\nORDER BY " + getColumnName(orderBy) + (descending ? " DESC" : "");
    return new Statement(
        select + from.formatSql() + where + order + (limit == NO_LIMIT ? "" : " LIMIT " + limit),
        params);
  }

  /** Returns the name of the answer's column for {@code field}. */
  public static String getColumnName(Field field) {
    return field == Field.DATE || field == Field.LANGUAGE
        ? "letter_" + field.getLabel()
        : field.getLabel();
  }

  boolean joinsBiography() {
    return outputs.stream().anyMatch(Field::isBiographical);
  }

  /** Returns the bits of the fields that a row must know to satisfy the conditions. */
  int getRequiredFields() {
    int fields = 0;
    for (FieldCondition condition : conditions) {
      fields |= condition.field().getBit();
    }
    return fields;
  }
}
