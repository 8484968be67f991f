package org.peerquery.storage.connector.server;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredColumn.TextOrder;
import org.peerquery.storage.connector.Probe;

/** The clauses after {@code FROM} that a server gets for a probe, and their parameters. */
record ProbeSql(Probe probe, String clauses, List<@Nullable Object> parameters) {
  static ProbeSql formatProbe(Dialect dialect, PublishedTable table, Probe probe) {
    if (probe.kind() == Probe.Kind.SCAN || probe.kind() == Probe.Kind.KEYS) {
      return new ProbeSql(probe, dialect.formatClauses(table, probe), probe.parameters());
    }
    StoredColumn column = table.columns().get(probe.column()).stored();
    if (probe.kind() == Probe.Kind.DISTINCT) {
      String groupKeys = dialect.formatGroupKeys(column);
      return new ProbeSql(probe, groupKeys == null ? "" : " GROUP BY " + groupKeys, List.of());
    }
    TextOrder order =
        column.textOrder() != null
            ? column.textOrder()
            : new TextOrder(column.probeSql(), column.parameterSql(), false);
    List<@Nullable Object> parameters = new ArrayList<>();
    StringJoiner conditions = new StringJoiner(") OR (", " WHERE (", ")");
    for (Probe part : probe.listParts()) {
      String text = String.valueOf(part.parameters().getFirst());
      conditions.add(
          switch (part.kind()) {
            case PREFIX -> dialect.formatPrefixCondition(column, text, parameters);
            case PATTERN, CASELESS_PATTERN -> {
              parameters.add(text);
              yield dialect.formatPatternCondition(column, part.kind() != Probe.Kind.PATTERN);
            }
            case NEGATED_PATTERNS -> {
              parameters.addAll(part.parameters());
              String condition = "NOT (" + dialect.formatPatternCondition(column, false) + ")";
              yield String.join(" AND ", Collections.nCopies(part.parameters().size(), condition));
            }
            default -> formatRange(order, part.parameters(), parameters);
          });
    }
    return new ProbeSql(
        probe, conditions + (probe.isOrdered() ? formatOrder(order, probe) : ""), parameters);
  }

  ProbeSql limitRows(int offset, int rowCount) {
    return new ProbeSql(probe, clauses + " LIMIT " + rowCount + " OFFSET " + offset, parameters);
  }

  private static String formatRange(
      TextOrder order, List<@Nullable Object> bounds, List<@Nullable Object> parameters) {
    StringJoiner conditions =
        new StringJoiner(" AND ").setEmptyValue(order.operandSql() + " IS NOT NULL");
    for (int index = 0; index < 2; index++) {
      if (bounds.get(index) != null) {
        String operator = index == 0 ? ">=" : "<=";
        conditions.add(
            order.operandSql()
                + (order.usesPatternOperators() ? " ~" + operator + "~ " : " " + operator + " ")
                + order.parameterSql());
        parameters.add(bounds.get(index));
      }
    }
    return conditions.toString();
  }

  private static String formatOrder(TextOrder order, Probe probe) {
    boolean descending = probe.kind() == Probe.Kind.DESCENDING_RANGE;
    return " ORDER BY "
        + order.operandSql()
        + (order.usesPatternOperators()
            ? (descending ? " USING ~>~" : " USING ~<~")
            : (descending ? " DESC" : ""));
  }
}
