package org.peerquery.generate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;
import org.peerquery.generate.FieldStorage.Role;
import org.peerquery.generate.PeerSchema.BiographyTable;

/** Collects the tables and conditions with which a query or a rule reaches fields. */
final class FromClause {
  static final String LETTER_ALIAS = "l";

  private final PeerSchema schema;
  private final String tablePrefix;
  private final Style style;
  private final Map<String, Join> joinsByAlias = new LinkedHashMap<>();
  private final Set<String> conditions = new LinkedHashSet<>();
  private boolean readsBothRoles;

  /**
   * An author's habits, none of which changes a result.
   *
   * @param commaJoins whether a clause without optional joins lists its tables with commas
   * @param rolesInWhere whether an inner join tests its role code in {@code WHERE}
   * @param joinsRoleTerms whether an inner join finds its role code in the code table
   */
  record Style(boolean commaJoins, boolean rolesInWhere, boolean joinsRoleTerms) {
    static Style drawStyle(Random random, Profile profile) {
      return new Style(
          profile.drawFeature(random, Feature.COMMA_JOINS),
          profile.drawFeature(random, Feature.ROLES_IN_WHERE),
          profile.drawFeature(random, Feature.JOINS_ROLE_TERMS));
    }
  }

  /** {@code condition} is empty for the first table. */
  private record Join(String table, String condition, boolean optional) {}

  /** The first table that is joined starts the clause. */
  FromClause(PeerSchema schema, String tablePrefix, Style style) {
    this.schema = schema;
    this.tablePrefix = tablePrefix;
    this.style = style;
  }

  /** Starts at the letter table, and skips suppressed letters. */
  void startAtLetter() {
    addJoin(schema.letterTable(), LETTER_ALIAS, "", false);
    if (schema.suppressedColumn() != null) {
      addCondition(LETTER_ALIAS + "." + schema.suppressedColumn() + " = 0");
    }
  }

  void startAtLookup(Field field) {
    addJoin(
        Objects.requireNonNull(schema.getStorage(field).lookup()).table(),
        getAlias(field),
        "",
        false);
  }

  /** Makes the child rows of {@link Field#SENDER} include those of the recipient. */
  void readBothRoles() {
    readsBothRoles = true;
  }

  boolean hasLetter() {
    return joinsByAlias.containsKey(LETTER_ALIAS);
  }

  /** Tests whether the lookup table of {@code field} is joined. */
  boolean hasValueRow(Field field) {
    return joinsByAlias.containsKey(getAlias(field));
  }

  void addCondition(String condition) {
    conditions.add(condition);
  }

  /** Adds the joins to {@code field}, and returns its qualified columns. */
  List<String> joinColumns(Field field, boolean optional) {
    String alias = field.isBiographical() ? joinBiography(optional) : joinValueRow(field, optional);
    return schema.getStorage(field).columns().stream().map(column -> alias + "." + column).toList();
  }

  /** Like {@link #joinColumns}, but returns the term for a reference to a code table. */
  List<String> joinTerms(Field field, boolean optional) {
    List<String> columns = joinColumns(field, optional);
    String codeTable = schema.getStorage(field).codeTable();
    return codeTable == null
        ? columns
        : List.of(joinCodeTable(codeTable, field, columns.getFirst(), optional));
  }

  /** Returns the alias of the row with the columns of {@code field}. */
  String joinValueRow(Field field, boolean optional) {
    LookupTable lookup = schema.getStorage(field).lookup();
    if (lookup == null) {
      return joinOwnerRow(field, optional);
    }
    String alias = getAlias(field);
    Join existing = joinsByAlias.get(alias);
    if (existing == null || !existing.condition().isEmpty()) {
      String reference = joinOwnerRow(field, optional) + "." + lookup.referenceColumn();
      addJoin(
          lookup.table(), alias, alias + "." + lookup.keyColumn() + " = " + reference, optional);
    }
    return alias;
  }

  /** Joins the child table of {@code field}, if any. Returns its alias or that of the letter. */
  String joinOwnerRow(Field field, boolean optional) {
    ChildTable child = schema.getStorage(field).child();
    if (child == null) {
      return LETTER_ALIAS;
    }
    String alias = LETTER_ALIAS + getAlias(field);
    Join existing = joinsByAlias.get(alias);
    if (existing != null && (optional || !existing.optional())) {
      return alias;
    }
    String condition =
        hasLetter()
            ? alias + "." + child.letterColumn() + " = " + LETTER_ALIAS + "." + schema.letterKey()
            : "";
    Role role = child.role();
    if (role == null) {
      addJoin(child.table(), alias, condition, optional);
      return alias;
    }
    String roleColumn = alias + "." + role.column();
    String roleCondition = roleColumn + " = " + Conventions.formatLiteral(role.code());
    if (optional || (hasLetter() && !style.rolesInWhere() && !readsBothRoles)) {
      addJoin(child.table(), alias, condition + " AND " + roleCondition, optional);
      return alias;
    }
    addJoin(child.table(), alias, condition, false);
    if (readsBothRoles && field.getJoinField() == Field.SENDER) {
      Role recipient = Objects.requireNonNull(schema.getStorage(Field.RECIPIENT).getRole());
      addCondition(
          "%s IN (%s, %s)"
              .formatted(
                  roleColumn,
                  Conventions.formatLiteral(role.code()),
                  Conventions.formatLiteral(recipient.code())));
    } else if (role.codeTable() != null && style.joinsRoleTerms()) {
      addCondition(
          joinCodeTable(role.codeTable(), field, roleColumn, false)
              + " = "
              + Conventions.formatLiteral(field.getJoinField().getLabel()));
    } else {
      addCondition(roleCondition);
    }
    return alias;
  }

  /** Returns the {@code FROM} and {@code WHERE} clauses. */
  String formatSql(boolean storedRowsOnly) {
    boolean usesCommas =
        style.commaJoins() && joinsByAlias.values().stream().noneMatch(Join::optional);
    StringBuilder sql = new StringBuilder();
    List<String> where = new ArrayList<>();
    // Inner joins come first. None of them depends on an optional table.
    for (boolean optional : new boolean[] {false, true}) {
      joinsByAlias.forEach(
          (alias, join) -> {
            if (join.optional() != optional) {
              return;
            }
            String table = tablePrefix + join.table() + " " + alias;
            if (sql.isEmpty()) {
              sql.append(storedRowsOnly ? "FROM ONLY " : "FROM ").append(table);
            } else if (usesCommas) {
              sql.append(", ").append(table);
              where.add(join.condition());
            } else {
              sql.append(optional ? "\nLEFT JOIN " : "\nJOIN ")
                  .append(table + " ON " + join.condition());
            }
          });
    }
    where.addAll(conditions);
    return sql + (where.isEmpty() ? "" : "\nWHERE " + String.join(" AND ", where));
  }

  private String joinBiography(boolean optional) {
    String identifier = joinColumns(Field.SENDER_IDENTIFIER, optional).getFirst();
    BiographyTable biography = schema.getBiography();
    addJoin(
        biography.table(), "b", "b." + biography.identifierColumn() + " = " + identifier, optional);
    return "b";
  }

  private String joinCodeTable(String table, Field field, String codeColumn, boolean optional) {
    String alias = "c" + getAlias(field);
    addJoin(
        table, alias, alias + "." + FieldStorage.CODE_KEY_COLUMN + " = " + codeColumn, optional);
    return alias + "." + FieldStorage.CODE_TERM_COLUMN;
  }

  /** An inner join replaces an optional one. */
  private void addJoin(String table, String alias, String condition, boolean optional) {
    joinsByAlias.merge(
        alias,
        new Join(table, condition, optional),
        (existing, added) -> existing.optional() && !optional ? added : existing);
  }

  private static String getAlias(Field field) {
    return switch (field) {
      case SHELFMARK -> "m";
      case LANGUAGE -> "g";
      default -> field.getLabel().substring(0, 1);
    };
  }
}
