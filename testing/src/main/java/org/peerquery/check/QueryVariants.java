package org.peerquery.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Draws queries that differ in their columns, conditions and joins.
 *
 * <p>Each asks about one sender and has no condition that a mapping contradicts, as {@link
 * AnswerVerifier} requires.
 */
final class QueryVariants {
  private QueryVariants() {}

  static String drawQuery(String askingPeer, Random random) {
    String join = Recorder.pickElement(List.of("", "", " JOIN", " LEFT JOIN"), random);
    List<String> columns =
        new ArrayList<>(
            List.of(
                "a.shelfmark",
                "a.sender",
                "a.year",
                "a.reply_to",
                "a.stamp, a.revision, a.no_revision"));
    if (!join.isEmpty()) {
      columns.addAll(
          List.of(
              "b.shelfmark AS first_shelfmark",
              "b.stamp AS first_stamp, b.revision AS first_revision, b.no_revision AS first_no_revision"));
    }
    Collections.shuffle(columns, random);
    long year = CheckNetwork.getYearOffset(askingPeer) + 1700 + random.nextInt(60);
    List<String> conditions =
        List.of(
            "",
            " AND a.year >= " + year,
            " AND a.year BETWEEN " + year + " AND " + (year + 40),
            " AND a.reply_to <> 'lost'",
            " AND a.shelfmark LIKE 'p_" + random.nextInt(10) + "%'",
            " AND (a.year > " + year + " OR a.stamp = 'stored')",
            " AND (a.year > " + year + " OR a.no_revision = 'none')",
            " AND (a.year > " + year + " OR a.revision <> 'none')",
            " AND a.stamp IS NOT NULL");
    return "SELECT "
        + String.join(", ", columns.subList(0, 1 + random.nextInt(4)))
        + " FROM letter a"
        + (join.isEmpty() ? "" : join + " letter b ON b.shelfmark = a.reply_to")
        + " WHERE a.sender = ?"
        + Recorder.pickElement(conditions, random)
        + (join.isEmpty() && random.nextBoolean()
            ? " ORDER BY "
                + columns.getFirst()
                + " LIMIT "
                + Recorder.pickElement(List.of(3, 6), random)
            : "");
  }
}
