package org.peerquery.generate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A letter that queries can match, and that a benchmark adds to a peer's database. Its rows have
 * negative row numbers, which no generated row has. Immutable.
 */
public final class Accession {
  private final Persons persons;
  private final PeerSchema schema;
  private final Letter letter;

  /** {@code revision} selects the letter's other values. */
  public Accession(GeneratedNetwork network, int peer, int sender, int revision) {
    persons = network.getPersons();
    schema = network.getSchema(peer);
    letter = network.getCorpus().createAccessionLetter(peer, sender, revision);
  }

  /** Returns the statements that delete the accession of {@code peer}, if it has one. */
  public static List<String> formatDeletion(GeneratedNetwork network, int peer) {
    return network.getSchema(peer).listLetterTables().stream()
        .map(table -> "DELETE FROM " + table + " WHERE rowid < 0")
        .toList();
  }

  /** Returns the statements that insert this letter, after those of {@link #formatDeletion}. */
  public List<String> formatInsertion() {
    List<String> statements = new ArrayList<>();
    new LetterWriter<RuntimeException>(
            schema, (table, cells) -> addInsert(statements, table, cells))
        .insertLetter(letter, false);
    return statements;
  }

  public boolean matchesQuery(LetterQuery query) {
    return query.matchesLetter(letter, persons);
  }

  Letter getLetter() {
    return letter;
  }

  /**
   * A person under a natural key is inserted only if absent. An integer key is the row number, so
   * that person stays after the deletion, without a letter.
   */
  private Object addInsert(
      List<String> statements, String table, Map<String, @Nullable Object> cells) {
    Map<String, String> literals = new LinkedHashMap<>();
    cells.forEach(
        (column, cell) -> {
          if (cell != null) {
            literals.put(
                column, Conventions.formatLiteral(schema.conventions().normalizeCell(cell)));
          }
        });
    String keyColumn = schema.findPrimaryKey(table);
    Object naturalKey = keyColumn == null ? null : cells.get(keyColumn);
    long rowNumber = -1L - statements.size();
    if (!(naturalKey instanceof Long)) {
      literals.put("rowid", Long.toString(rowNumber));
    }
    statements.add(
        "INSERT INTO %s (%s) SELECT %s%s"
            .formatted(
                table,
                String.join(", ", literals.keySet()),
                String.join(", ", literals.values()),
                naturalKey == null
                    ? ""
                    : " WHERE NOT EXISTS (SELECT 1 FROM %s WHERE %s = %s)"
                        .formatted(table, keyColumn, literals.get(keyColumn))));
    return Objects.requireNonNullElse(naturalKey, rowNumber);
  }
}
