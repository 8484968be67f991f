package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.CaseFile.CaseQuery;

/**
 * Shrinks a failing case greedily. It deletes queries, mappings, peers, statements and lines of SQL
 * for as long as the case stays valid and fails in the same way, or until its timeout.
 */
final class CaseShrinker {
  private static final Pattern OUTPUT_LINE =
      Pattern.compile("(SELECT (?:DISTINCT )?|, ).* AS (\\w+)");

  private static final long TIMEOUT_MILLIS = 60_000;

  private final Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
  private final CaseRunner runner;
  private CaseFile smallest;
  private CaseRunner.Violation violation;

  private CaseShrinker(CaseRunner runner, CaseFile failing, CaseRunner.Violation violation) {
    this.runner = runner;
    this.smallest = failing;
    this.violation = violation;
  }

  /**
   * Returns a smaller case whose last query fails, with that query's expected rows and the
   * violation as its comment.
   */
  static CaseFile shrinkCase(CaseRunner runner, CaseFile failing, CaseRunner.Violation violation) {
    CaseShrinker shrinker = new CaseShrinker(runner, failing, violation);
    CaseFile previous;
    do {
      previous = shrinker.smallest;
      // An accepted candidate shifts the later ones down, so its index is tried again.
      List<CaseFile> candidates = listCandidates(previous);
      for (int index = 0; index < candidates.size() && !shrinker.deadline.isExpired(); ) {
        if (shrinker.tryCandidate(candidates.get(index))) {
          candidates = listCandidates(shrinker.smallest);
        } else {
          index++;
        }
      }
    } while (!shrinker.smallest.equals(previous));
    return shrinker.describeResult();
  }

  private CaseFile describeResult() {
    List<CaseQuery> queries =
        new ArrayList<>(smallest.queries().subList(0, violation.queryIndex() + 1));
    CaseQuery last = queries.removeLast();
    queries.add(
        new CaseQuery(
            last.peer(),
            last.sql(),
            last.params(),
            CaseFile.toJsonCells(violation.expectedRows().stream().map(Row::toList).toList()),
            last.edits(),
            last.failures()));
    return new CaseFile(
        smallest.name(), violation.message(), smallest.peers(), smallest.mappings(), queries);
  }

  private boolean tryCandidate(CaseFile candidate) {
    CaseRunner.Violation found;
    try {
      found = runner.runCase(candidate);
    } catch (PeerQueryException | IllegalStateException invalidCase) {
      return false;
    }
    if (found == null || !found.getKind().equals(violation.getKind())) {
      return false;
    }
    smallest = candidate;
    violation = found;
    return true;
  }

  /** Lists the cases that are one step smaller, with the largest steps first. */
  private static List<CaseFile> listCandidates(CaseFile failing) {
    List<CaseFile> candidates = new ArrayList<>();
    Consumer<Consumer<CaseFile>> addCandidate =
        change -> {
          CaseFile copy =
              new CaseFile(
                  failing.name(),
                  null,
                  new TreeMap<>(failing.peers()),
                  new TreeMap<>(failing.mappings()),
                  new ArrayList<>(failing.queries()));
          change.accept(copy);
          candidates.add(copy);
        };
    for (int index : IntStream.range(0, failing.queries().size()).toArray()) {
      addCandidate.accept(copy -> copy.queries().remove(index));
    }
    SortedMap<String, String> firstEdits = failing.queries().getFirst().edits();
    if (firstEdits != null) {
      addCandidate.accept(
          copy -> {
            CaseQuery first = copy.queries().getFirst();
            firstEdits.forEach(
                (name, sql) -> copy.mappings().compute(name, (_, _) -> sql.isEmpty() ? null : sql));
            copy.queries()
                .set(
                    0,
                    new CaseQuery(
                        first.peer(),
                        first.sql(),
                        first.params(),
                        first.rows(),
                        null,
                        first.failures()));
          });
    }
    failing
        .mappings()
        .keySet()
        .forEach(name -> addCandidate.accept(copy -> copy.mappings().remove(name)));
    failing
        .peers()
        .keySet()
        .forEach(name -> addCandidate.accept(copy -> copy.peers().remove(name)));
    failing
        .mappings()
        .forEach(
            (name, sql) ->
                shortenSql(sql)
                    .forEach(
                        shorter ->
                            addCandidate.accept(copy -> copy.mappings().put(name, shorter))));
    for (int index : IntStream.range(0, failing.queries().size()).toArray()) {
      shortenQuery(failing.queries().get(index))
          .forEach(shorter -> addCandidate.accept(copy -> copy.queries().set(index, shorter)));
    }
    failing
        .peers()
        .forEach(
            (name, peer) ->
                shortenSql(peer.sql())
                    .forEach(
                        shorter ->
                            addCandidate.accept(
                                copy ->
                                    copy.peers()
                                        .put(name, new CaseFile.Peer(shorter, peer.peerYaml())))));
    return candidates;
  }

  private static List<CaseQuery> shortenQuery(CaseQuery query) {
    List<CaseQuery> queries = new ArrayList<>();
    if (query.failures() != null) {
      queries.add(
          new CaseQuery(
              query.peer(), query.sql(), query.params(), query.rows(), query.edits(), null));
    }
    for (String sql : shortenSql(query.sql())) {
      List<Object> params =
          query
              .params()
              .subList(0, (int) sql.chars().filter(character -> character == '?').count());
      queries.add(
          new CaseQuery(query.peer(), sql, params, query.rows(), query.edits(), query.failures()));
    }
    if (query.edits() != null) {
      query
          .edits()
          .forEach(
              (name, sql) ->
                  shortenSql(sql)
                      .forEach(
                          shorter -> {
                            SortedMap<String, String> edits = new TreeMap<>(query.edits());
                            edits.put(name, shorter);
                            queries.add(
                                new CaseQuery(
                                    query.peer(),
                                    query.sql(),
                                    query.params(),
                                    query.rows(),
                                    edits,
                                    query.failures()));
                          }));
    }
    return queries;
  }

  /** Lists {@code sql} without one statement, without one line, and with one join made inner. */
  private static Set<String> shortenSql(String sql) {
    Set<String> results = new LinkedHashSet<>();
    List<String> statements = List.of(sql.split("(?<=;\n)"));
    for (int index = 0; index < statements.size(); index++) {
      List<String> rest = new ArrayList<>(statements);
      rest.remove(index);
      results.add(String.join("", rest));
    }
    List<String> lines = List.of(sql.split("\n", -1));
    for (int index = 0; index < lines.size(); index++) {
      if (!lines.get(index).matches("(INSERT|FROM|;).*|")) {
        results.add(deleteLine(lines, index));
      }
      if (lines.get(index).startsWith("LEFT ")) {
        List<String> inner = new ArrayList<>(lines);
        inner.set(index, lines.get(index).substring("LEFT ".length()));
        results.add(String.join("\n", inner));
      }
    }
    results.remove(sql);
    results.remove("");
    return results;
  }

  /** Deletes a line. An output takes its name out of the column list of its rule as well. */
  private static String deleteLine(List<String> lines, int index) {
    List<String> rest = new ArrayList<>(lines);
    Matcher output = OUTPUT_LINE.matcher(rest.remove(index));
    if (output.matches() && index < rest.size()) {
      rest.set(index, rest.get(index).replaceFirst("^, ", output.group(1)));
      for (int header = index - 1; header >= 0; header--) {
        if (rest.get(header).startsWith("INSERT INTO")) {
          rest.set(
              header,
              rest.get(header)
                  .replaceFirst(", %1$s\\b|(?<=\\()%1$s, ".formatted(output.group(2)), ""));
          break;
        }
      }
    }
    return String.join("\n", rest);
  }
}
