package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * A table of a random network.
 *
 * @param keyColumns the local columns, each with the table whose surrogate keys it holds
 */
record RandomTable(String name, SortedMap<String, String> keyColumns, List<Attribute> attributes) {
  private static final List<String> NAMES = List.of("letter", "person", "place");

  /** Returns the tables of one peer, whose shared columns come from {@code families}. */
  static List<RandomTable> generateLayout(Choices choices, List<List<List<Attribute>>> families) {
    List<String> names = NAMES.subList(0, choices.drawBetween(1, NAMES.size()));
    List<RandomTable> tables = new ArrayList<>();
    for (String name : names) {
      SortedMap<String, String> keyColumns = new TreeMap<>();
      if (choices.drawChance(names.size() == 1 ? 50 : 85)) {
        keyColumns.put("id", name);
      }
      for (String referenced : names) {
        int percent = referenced.equals(name) ? 6 : name.equals("letter") ? 65 : 15;
        if (choices.drawChance(percent)) {
          keyColumns.put(referenced + "_id", referenced);
        }
      }
      List<Attribute> attributes = new ArrayList<>();
      for (List<List<Attribute>> family :
          choices.drawSome(
              families, names.size() == 1 ? families.size() : choices.drawBetween(2, 3))) {
        attributes.addAll(choices.drawChance(50) ? family.getFirst() : choices.drawOne(family));
      }
      tables.add(new RandomTable(name, keyColumns, attributes));
    }
    if (names.size() > 1 && choices.drawChance(20)) {
      tables.add(
          new RandomTable(
              "mention",
              new TreeMap<>(Map.of("letter_id", "letter", "person_id", "person")),
              choices.drawChance(50) ? List.of(Attribute.KIND) : List.of()));
    }
    return tables;
  }

  /** Returns the statements that create and fill this table, one on each line. */
  String generateScript(Choices choices, RandomDeclarations declarations) {
    Attribute uniqueAttribute = declarations.getUniqueAttribute(this);
    List<String> definitions = new ArrayList<>();
    keyColumns
        .keySet()
        .forEach(
            column ->
                definitions.add(
                    column
                        + " INTEGER"
                        + (column.equals("id") && choices.drawChance(85) ? " PRIMARY KEY" : "")));
    for (Attribute attribute : attributes) {
      definitions.add(
          attribute.getColumnName()
              + " "
              + attribute.sqlType
              + (attribute.isText()
                      && choices.drawChance(15)
                      && declarations.mayIgnoreCase(this, attribute)
                  ? " COLLATE NOCASE"
                  : "")
              + (choices.drawChance(8) || attribute == uniqueAttribute ? " UNIQUE" : ""));
    }
    StringBuilder script =
        new StringBuilder(
            "CREATE TABLE %s (%s);\n".formatted(name, String.join(", ", definitions)));
    for (Attribute attribute : attributes) {
      if (choices.drawChance(25)) {
        script.append(
            "CREATE INDEX %1$s_%2$s ON %1$s (%2$s);\n".formatted(name, attribute.getColumnName()));
      }
    }
    int rowCount = choices.drawChance(10) ? 0 : choices.drawBetween(1, 4);
    for (int rowIndex = 1; rowIndex <= rowCount; rowIndex++) {
      StringJoiner cells = new StringJoiner(", ");
      for (String column : keyColumns.keySet()) {
        // A repeated id stays only in a table without a primary key.
        cells.add(
            column.equals("id") && choices.drawChance(90)
                ? String.valueOf(rowIndex)
                : choices.drawOne("1", "1", "2", "2", "3", "NULL"));
      }
      for (Attribute attribute : attributes) {
        cells.add(
            choices.drawChance(15)
                ? "NULL"
                : !attribute.isText() && choices.drawChance(4)
                    ? "'c. 1790'"
                    : choices.drawOne(attribute.literals));
      }
      script.append("INSERT OR IGNORE INTO %s VALUES (%s);\n".formatted(name, cells));
    }
    return script.toString();
  }
}
