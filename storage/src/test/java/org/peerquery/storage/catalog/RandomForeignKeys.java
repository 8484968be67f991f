package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.DatabaseServer.Engine;

/**
 * Random tables {@code tN (id, code, num, parent_num)}, with foreign keys on {@code code} or on
 * {@code (code, parent_num)}. A null engine is SQLite.
 */
final class RandomForeignKeys {
  /** A composite key references {@code (code, num)}. */
  record ForeignKey(int child, int parent, boolean isComposite, boolean isDeclared) {}

  private record TableShape(String type, String constraint, boolean isReplaced) {}

  private static final List<String> CONSTRAINTS =
      List.of(
          "",
          "INDEX",
          "PRIMARY KEY (code)",
          "UNIQUE (code)",
          "PRIMARY KEY (code, num)",
          "PRIMARY KEY (num, code)",
          "UNIQUE (num, code)");
  private static final List<String> CODES = List.of("StA", "STA", "sta", "StA ", "Bär", "Bar", "x");

  private final @Nullable Engine engine;
  private final Random random;
  private final List<TableShape> tables = new ArrayList<>();
  private final List<ForeignKey> keys = new ArrayList<>();
  private int rowCount;

  RandomForeignKeys(@Nullable Engine engine, int seed) {
    this.engine = engine;
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
    String commonType = random.nextInt(3) == 0 ? null : drawOne(listTypes());
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      tables.add(
          new TableShape(
              commonType != null ? commonType : drawOne(listTypes()),
              drawOne(CONSTRAINTS),
              random.nextInt(8) == 0));
    }
    for (int child = 0; child < tables.size(); child++) {
      drawKeys(child);
    }
  }

  private List<String> listTypes() {
    if (engine == null) {
      return List.of("TEXT COLLATE NOCASE", "TEXT COLLATE NOCASE", "TEXT COLLATE RTRIM", "TEXT");
    }
    return engine == Engine.POSTGRESQL
        ? List.of("citext", "text COLLATE caseless", "text")
        : List.of(
            "VARCHAR(9) COLLATE utf8mb4_general_ci",
            "VARCHAR(9) COLLATE utf8mb4_bin",
            "VARCHAR(9) COLLATE latin1_swedish_ci");
  }

  /** A table has declared keys, or one entry of {@code references}. */
  private void drawKeys(int child) {
    TableShape shape = tables.get(child);
    for (int count = shape.isReplaced() ? 0 : random.nextInt(3); count > 0; count--) {
      int parent = random.nextInt(tables.size());
      String constraint = tables.get(parent).constraint();
      boolean isComposite = constraint.contains("num");
      ForeignKey key = new ForeignKey(child, parent, isComposite, true);
      if ((constraint.contains("code") || (constraint.equals("INDEX") && engine == Engine.MARIADB))
          && (engine == null || shape.type().equals(tables.get(parent).type()))
          && (isComposite || parent != child)
          && !keys.contains(key)) {
        keys.add(key);
      }
    }
    int parent = random.nextInt(tables.size());
    if (parent != child && keys.stream().noneMatch(key -> key.child() == child)) {
      keys.add(new ForeignKey(child, parent, false, false));
    }
  }

  List<ForeignKey> getKeys() {
    return keys;
  }

  boolean hasOneCollation() {
    return tables.stream().map(TableShape::type).distinct().count() == 1;
  }

  String formatSchemaSql() {
    StringJoiner sql = new StringJoiner(";\n");
    if (engine == Engine.POSTGRESQL) {
      sql.add("CREATE EXTENSION citext");
      sql.add(
          "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level1', deterministic = false)");
    }
    List<String> alterations = new ArrayList<>();
    for (int index = 0; index < tables.size(); index++) {
      TableShape shape = tables.get(index);
      StringJoiner parts = new StringJoiner(", ", "CREATE TABLE t" + index + " (", ")");
      parts.add("id INT, code " + shape.type() + ", num INT, parent_num INT");
      if (shape.constraint().contains("code")) {
        parts.add(shape.constraint());
      }
      for (ForeignKey key : keys) {
        if (key.child() == index && key.isDeclared()) {
          if (engine == null) {
            parts.add(formatConstraint(key));
          } else {
            alterations.add("ALTER TABLE t" + index + " ADD " + formatConstraint(key));
          }
        }
      }
      sql.add(parts.toString());
      if (shape.constraint().equals("INDEX")) {
        sql.add("CREATE INDEX t%1$d_code ON t%1$d (code)".formatted(index));
      }
    }
    alterations.forEach(sql::add);
    return sql.toString();
  }

  private String formatConstraint(ForeignKey key) {
    String columns =
        key.isComposite()
            ? tables.get(key.parent()).constraint().replaceFirst(".*\\(", "(")
            : "(code)";
    return "FOREIGN KEY %s REFERENCES t%d %s"
        .formatted(columns.replace("num", "parent_num"), key.parent(), columns);
  }

  /** Returns statements that add and respell rows, which need not have a parent. */
  String drawChangeSql() {
    StringJoiner sql = new StringJoiner(";\n");
    if (engine != null) {
      sql.add(
          engine == Engine.POSTGRESQL
              ? "SET session_replication_role = replica"
              : "SET foreign_key_checks = 0");
    }
    for (int index = 0; index < tables.size(); index++) {
      if (rowCount > 0 && random.nextInt(3) == 0) {
        sql.add("DELETE FROM t%d WHERE id %% 2 = %d".formatted(index, random.nextInt(2)));
      }
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        String values =
            "INTO t%d VALUES (%d, '%s', %d, %s)"
                .formatted(
                    index,
                    rowCount++,
                    drawOne(CODES),
                    random.nextInt(2),
                    drawOne(List.of("0", "0", "1", "1", "NULL")));
        sql.add(
            engine == null || engine == Engine.POSTGRESQL
                ? "INSERT " + values + " ON CONFLICT DO NOTHING"
                : "INSERT IGNORE " + values);
      }
    }
    return sql.toString();
  }

  String formatSettings() {
    StringJoiner names = new StringJoiner(", ", "tables: [", "]\n");
    StringJoiner views = new StringJoiner(", ", "views: {", "}\n").setEmptyValue("");
    for (int index = 0; index < tables.size(); index++) {
      if (tables.get(index).isReplaced()) {
        views.add("t" + index + ": " + formatSelect(index));
      } else {
        names.add("t" + index);
      }
    }
    StringJoiner references = new StringJoiner(", ", "references: {", "}\n").setEmptyValue("");
    keys.stream()
        .filter(key -> !key.isDeclared())
        .forEach(key -> references.add("t%d.code: t%d.code".formatted(key.child(), key.parent())));
    return names.toString() + views + references;
  }

  private String formatSelect(int table) {
    return "SELECT * FROM t" + table + (tables.get(table).isReplaced() ? " WHERE id % 4 > 0" : "");
  }

  /** Selects both ids and the parent's code. A foreign key compares as its parent does. */
  String formatJoinSql(ForeignKey key) {
    String parentType = tables.get(key.parent()).type();
    String cast =
        engine != Engine.POSTGRESQL
            ? ""
            : "::" + parentType + (parentType.contains("COLLATE") ? "" : " COLLATE \"default\"");
    return "SELECT c.id, p.id, p.code FROM (%s) c JOIN (%s) p ON p.code = c.code%s%s"
        .formatted(
            formatSelect(key.child()),
            formatSelect(key.parent()),
            cast,
            key.isComposite() ? " AND p.num = c.parent_num" : "");
  }

  private String drawOne(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
