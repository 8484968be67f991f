package org.peerquery.bench.engine;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.execute.Answer;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.rewrite.Exclusion;

/**
 * Hashes of the parts of one answer, for comparing two builds.
 *
 * @param line the line of the query file, from 1
 */
record AnswerDigest(
    int line,
    String status,
    int rowCount,
    String rows,
    int coveredCount,
    String covered,
    int excludedCount,
    String excluded,
    String sources) {

  static AnswerDigest digestAnswer(
      int line, Query query, Answer answer, List<Exclusion> exclusions) {
    List<String> rows = answer.rows().stream().map(AnswerDigest::formatRow).toList();
    boolean isOrdered =
        !query.orderBy().isEmpty() || query.limit().isPresent() || query.offset() > 0;
    List<String> covered = answer.listCoveredPeers();
    List<String> excluded =
        exclusions.stream().flatMap(group -> group.peers().stream()).sorted().toList();
    return new AnswerDigest(
        line,
        answer.isComplete() ? "complete" : "partial",
        rows.size(),
        hashLines(isOrdered ? rows.stream() : rows.stream().sorted()),
        covered.size(),
        hashLines(covered.stream()),
        excluded.size(),
        hashLines(excluded.stream()),
        hashLines(
            IntStream.range(0, rows.size())
                .mapToObj(index -> rows.get(index) + answer.sources().get(index))
                .sorted()));
  }

  /** Returns the digest of a query that failed with the error {@code code}. */
  static AnswerDigest digestError(int line, String code) {
    return new AnswerDigest(line, code, 0, "", 0, "", 0, "", "");
  }

  /** Describes each part but the sources that differs. A row may have several right sources. */
  List<String> listDifferences(AnswerDigest expected) {
    List<String> differences = new ArrayList<>();
    if (!status.equals(expected.status)) {
      differences.add("status " + status + ", expected " + expected.status);
    }
    if (!rows.equals(expected.rows)) {
      differences.add("rows: " + rowCount + ", expected " + expected.rowCount);
    }
    if (!covered.equals(expected.covered)) {
      differences.add("covered peers: " + coveredCount + ", expected " + expected.coveredCount);
    }
    if (!excluded.equals(expected.excluded)) {
      differences.add("excluded peers: " + excludedCount + ", expected " + expected.excludedCount);
    }
    return differences;
  }

  private static String formatRow(Row row) {
    return row.toList().stream()
        .map(cell -> cell == null ? "null" : cell.getClass().getSimpleName() + " " + cell)
        .collect(Collectors.joining("\0"));
  }

  private static String hashLines(Stream<String> lines) {
    byte[] bytes = String.join("\n", lines.toList()).getBytes(StandardCharsets.UTF_8);
    return Long.toHexString(UUID.nameUUIDFromBytes(bytes).getLeastSignificantBits());
  }
}
