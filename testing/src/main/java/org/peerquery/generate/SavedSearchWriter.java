package org.peerquery.generate;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Writes a saved search by name with counts, so that the console can be tried on a generated
 * network.
 */
final class SavedSearchWriter {
  private SavedSearchWriter() {}

  /** Returns the {@code searches} entry of peer.yaml. Its example is the most frequent person. */
  static String formatSearches(GeneratedNetwork network, int peer) {
    PeerSchema schema = network.getSchema(peer);
    FromClause from =
        new FromClause(schema, "", FromClause.Style.drawStyle(new Random(0), Profile.SIMPLE));
    from.startAtLetter();
    from.addCondition(
        "MATCH(%s, ?)".formatted(Spelling.formatColumns(from.joinTerms(Field.SENDER, false))));
    List<String> columns =
        Stream.of(Field.DATE, Field.TITLE, Field.SENDER, Field.SHELFMARK)
            .filter(schema::hasField)
            .map(
                field ->
                    Spelling.formatColumns(from.joinTerms(field, true))
                        + " AS "
                        + LetterQuery.getColumnName(field))
            .toList();
    return """
        searches:
          - title: Letters by name
            sql: >-
              SELECT %s
              %s ORDER BY 1 LIMIT 5000
            parameters: ["Name, as in: %s"]
            counts: {table: %s, year: "%s", noun: letter}
        """
        .formatted(
            String.join(", ", columns),
            from.formatSql(false).replace('\n', ' '),
            network.getPersons().getName(0),
            FromClause.LETTER_ALIAS,
            schema.conventions().formatYear(from.joinTerms(Field.DATE, true).getFirst()));
  }
}
