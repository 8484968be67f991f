package org.peerquery.sql;

import java.util.Arrays;
import java.util.List;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Builds layouts from a short notation. */
public final class TestLayouts {
  private TestLayouts() {}

  /**
   * Reads tables such as {@code letter: id, title, year integer, sender_id person}. A column named
   * id is a surrogate key, a word that is no type names a referenced table, and the default type is
   * text. After a text column, {@code key} or {@code scoped} marks a natural key without or with
   * {@code peer_scoped}, and {@code table.column} a shared foreign key.
   */
  public static Layout parseLayout(String... tables) {
    return new Layout(
        Arrays.stream(tables)
            .map(table -> table.split(": ", -1))
            .map(
                parts ->
                    new Table(
                        parts[0],
                        Arrays.stream(parts[1].split(", ", -1))
                            .map(TestLayouts::parseColumn)
                            .toList()))
            .toList());
  }

  /** As {@link #parseLayout}, and declares a first column that is a key as the primary key. */
  public static Layout parseKeyedLayout(String... tables) {
    return new Layout(
        parseLayout(tables).tables().stream()
            .map(
                table ->
                    table.columns().getFirst().indexed()
                            || table.columns().getFirst().name().equals("id")
                        ? new Table(
                            table.name(), table.columns(), List.of(0), List.of(), null, null)
                        : table)
            .toList());
  }

  private static Column parseColumn(String text) {
    String[] words = text.split(" ", -1);
    if (words.length == 1) {
      boolean isKey = text.equals("id");
      return new Column(
          text, isKey ? ValueType.INTEGER : ValueType.TEXT, isKey, isKey, isKey, null);
    }
    if (words[1].equals("key") || words[1].equals("scoped")) {
      return new Column(
          words[0],
          ValueType.TEXT,
          false,
          false,
          true,
          null,
          null,
          words[1].equals("scoped"),
          null);
    }
    String[] reference = words[1].split("\\.", -1);
    if (reference.length == 2) {
      return new Column(
          words[0], ValueType.TEXT, false, false, false, reference[0], reference[1], false, null);
    }
    return Arrays.stream(ValueType.values())
        .filter(type -> type.name().equalsIgnoreCase(words[1]))
        .findFirst()
        .map(type -> new Column(words[0], type, false, false, false, null))
        .orElseGet(() -> new Column(words[0], ValueType.INTEGER, true, false, false, words[1]));
  }
}
