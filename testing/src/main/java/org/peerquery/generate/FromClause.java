package org.peerquery.generate;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;

/**
 * Collects the joins that a query or a rule needs to reach fields from the letter table {@code l}.
 */
final class FromClause {
  private final PeerSchema schema;
  private final String tablePrefix;
  private final Predicate<Field> isLeftJoined;
  private final Map<String, String> joinsByAlias = new LinkedHashMap<>();

  FromClause(PeerSchema schema, String tablePrefix, Predicate<Field> isLeftJoined) {
    this.schema = schema;
    this.tablePrefix = tablePrefix;
    this.isLeftJoined = isLeftJoined;
  }

  /** Adds the joins to {@code field}, and returns its qualified column. */
  String joinColumn(Field field) {
    FieldStorage storage = schema.getStorage(field);
    if (field.isBiographical()) {
      addJoin(
          field,
          schema.biographyTable(),
          "b",
          "b." + schema.biographyIdentifier() + " = " + joinColumn(Field.SENDER_IDENTIFIER));
      return "b." + storage.column();
    }
    String owner = joinChild(field);
    LookupTable lookup = storage.lookup();
    if (lookup == null) {
      return owner + "." + storage.column();
    }
    String alias = getAlias(field);
    addJoin(
        field,
        lookup.table(),
        alias,
        alias + "." + lookup.keyColumn() + " = " + owner + "." + lookup.referenceColumn());
    return alias + "." + storage.column();
  }

  /**
   * Joins the child table of {@code field}, if any, and returns its alias or that of the letter.
   */
  String joinChild(Field field) {
    ChildTable child = schema.getStorage(field).child();
    if (child == null) {
      return "l";
    }
    String alias = "l" + getAlias(field);
    addJoin(
        field,
        child.table(),
        alias,
        alias
            + "."
            + child.letterColumn()
            + " = l."
            + schema.letterKey()
            + " AND "
            + alias
            + "."
            + child.roleColumn()
            + " = "
            + Conventions.formatLiteral(child.role()));
    return alias;
  }

  String formatSql() {
    // Inner joins come first. None of them depends on a left-joined table.
    return "FROM "
        + tablePrefix
        + schema.letterTable()
        + " l"
        + joinsByAlias.values().stream()
            .sorted(Comparator.comparing(join -> join.startsWith("LEFT")))
            .map(join -> "\n" + join)
            .collect(Collectors.joining());
  }

  private void addJoin(Field field, String table, String alias, String condition) {
    joinsByAlias.putIfAbsent(
        alias,
        (isLeftJoined.test(field) ? "LEFT JOIN " : "JOIN ")
            + tablePrefix
            + table
            + " "
            + alias
            + " ON "
            + condition);
  }

  private static String getAlias(Field field) {
    return field.getJoinField().getLabel().substring(0, 1);
  }
}
