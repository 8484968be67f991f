package org.peerquery.trace;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.execute.Answer;
import org.peerquery.execute.RootUse;
import org.peerquery.model.Condition;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.rewrite.QueryPlan;

/**
 * Finds the paths that produced one row of an answer.
 *
 * <p>A query records no provenance, because a peer evaluates the goals of all its paths together.
 * So the tracer repeats the query, narrowed to the row, on subgraphs that hold only some of the
 * candidate paths. Answers are monotonic in the graph, so a bisection finds each necessary path
 * among n candidates with log n queries.
 */
public final class RowTracer {
  private final MappingGraph graph;
  private final String asker;
  private final Query query;
  private final QueryRunner runner;

  public RowTracer(MappingGraph graph, String asker, Query query, QueryRunner runner) {
    this.graph = graph;
    this.asker = asker;
    this.query = query;
    this.runner = runner;
  }

  /**
   * Traces the row of {@code answer} that has {@code cells}. Throws {@code NOT_FOUND} without such
   * a row, and {@code UNAVAILABLE} if it may be at an unreached peer.
   */
  public Trace traceRow(QueryPlan plan, Answer answer, List<@Nullable Object> cells) {
    if (query.aggregation() != null) {
      throw new PeerQueryException(
          ErrorCode.UNSUPPORTED_SQL,
          "a group has no single path; select its rows without aggregates and GROUP BY, and trace one of them");
    }
    int rowIndex = findRowIndex(answer, cells);
    Row row = answer.rows().get(rowIndex);
    List<Trace.Path> candidates = listCandidates(plan, answer.sources().get(rowIndex));
    if (!derivesRow(candidates, row)) {
      String warning =
          "no planned path yields the row: its records have just changed, or it comes through a cycle that rewriting does not close; run 'network check'";
      return new Trace(List.of(), List.of(), List.of(), List.of(warning));
    }
    List<Trace.Path> paths = findNecessaryPaths(candidates, row);
    Match match = findMatch(paths, row, /* readsRecords= */ true);
    if (match == null) {
      return new Trace(paths, List.of(), List.of(), List.of("the row's records have just changed"));
    }
    StoredRowReader reader = new StoredRowReader(graph, match.records(), this::readStoredRows);
    for (Trace.Path path : paths) {
      reader.readRows(
          path.peer(),
          path.mappings().isEmpty()
              ? List.of(match.branch())
              : getMapping(path.mappings().getLast()).rules().stream()
                  .map(rule -> rule.select())
                  .toList());
    }
    return new Trace(paths, match.records(), reader.listTables(), reader.listWarnings());
  }

  /** A narrowed {@code branch} that yields the row, and the records of its tables. */
  private record Match(Select branch, List<Trace.RecordName> records) {}

  private static int findRowIndex(Answer answer, List<@Nullable Object> cells) {
    for (int index = 0; index < answer.rows().size(); index++) {
      Row row = answer.rows().get(index);
      if (row.size() == cells.size() && startsWithCells(row, cells)) {
        return index;
      }
    }
    checkComplete(answer);
    throw new PeerQueryException(
        ErrorCode.NOT_FOUND,
        "the query's answer has no such row now; run the query again, and take all cells of one row");
  }

  /** Compares the spellings, since JSON has no type for dates and rounds repeating decimals. */
  private static boolean startsWithCells(Row row, List<@Nullable Object> cells) {
    for (int index = 0; index < cells.size(); index++) {
      if (!Objects.equals(formatCell(row.get(index)), formatCell(cells.get(index)))) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable String formatCell(@Nullable Object cell) {
    return cell == null ? null : Values.formatValue(cell);
  }

  /** Lists the paths by which {@code sources} were asked, the shortest first. */
  private static List<Trace.Path> listCandidates(QueryPlan plan, List<String> sources) {
    Set<Trace.Path> paths = new LinkedHashSet<>();
    for (RootUse use : RootUse.listUses(plan)) {
      use.plan().subqueries().stream()
          .filter(subquery -> sources.contains(subquery.peer()))
          .forEach(subquery -> addPaths(paths, subquery.peer(), use.prefixPaths(subquery.paths())));
      use.plan().unplanned().stream()
          .filter(gap -> sources.contains(gap.peer()))
          .forEach(gap -> addPaths(paths, gap.peer(), use.prefixPaths(List.of(gap.path()))));
    }
    return paths.stream().sorted(Comparator.comparingInt(path -> path.mappings().size())).toList();
  }

  private static void addPaths(Set<Trace.Path> target, String peer, List<MappingPath> paths) {
    for (MappingPath path : paths) {
      target.add(
          new Trace.Path(peer, path.listSteps().stream().map(MappingPath.Step::mapping).toList()));
    }
  }

  /** Requires that {@code candidates} together derive {@code row}. Prefers the earlier ones. */
  private List<Trace.Path> findNecessaryPaths(List<Trace.Path> candidates, Row row) {
    List<Trace.Path> necessary = new ArrayList<>();
    int remainingCount = candidates.size();
    while (remainingCount > 0 && (necessary.isEmpty() || !derivesRow(necessary, row))) {
      int low = 0;
      int high = remainingCount - 1;
      while (low < high) {
        int middle = (low + high) / 2;
        Stream<Trace.Path> prefix = candidates.subList(0, middle + 1).stream();
        if (derivesRow(Stream.concat(necessary.stream(), prefix).toList(), row)) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      necessary.addFirst(candidates.get(high));
      remainingCount = high;
    }
    return necessary;
  }

  private boolean derivesRow(List<Trace.Path> paths, Row row) {
    return findMatch(paths, row, /* readsRecords= */ false) != null;
  }

  private @Nullable Match findMatch(List<Trace.Path> paths, Row row, boolean readsRecords) {
    MappingGraph subgraph = createSubgraph(asker, paths);
    for (Select branch : query.branches()) {
      Select narrowed = narrowBranch(branch, row, readsRecords);
      Answer answer = runner.runQuery(subgraph, asker, createQuery(narrowed));
      for (Row candidate : answer.rows()) {
        if (startsWithCells(candidate, row.toList())) {
          return new Match(narrowed, listRecords(candidate, row.size()));
        }
      }
      checkComplete(answer);
    }
    return null;
  }

  private static List<Trace.RecordName> listRecords(Row row, int firstColumn) {
    Set<Trace.RecordName> records = new LinkedHashSet<>();
    for (int column = firstColumn; column < row.size(); column++) {
      if (row.get(column) instanceof String cell) {
        records.add(new Trace.RecordName(cell));
      }
    }
    return List.copyOf(records);
  }

  /** With {@code readsRecords}, the record column of each table follows the outputs. */
  private Select narrowBranch(Select branch, Row row, boolean readsRecords) {
    List<Condition> conditions = new ArrayList<>(List.of(branch.where()));
    List<Expression> outputs = new ArrayList<>(branch.outputs());
    for (int index = 0; index < outputs.size(); index++) {
      Object cell = row.get(index);
      // An answer may have rounded a decimal.
      if (cell != null
          && Values.getType(cell) != ValueType.DECIMAL
          && !Expressions.listColumns(List.of(outputs.get(index))).isEmpty()) {
        conditions.add(new Condition.In(outputs.get(index), List.of(cell)));
      }
    }
    for (int fromIndex = 0; readsRecords && fromIndex < branch.from().size(); fromIndex++) {
      outputs.add(StoredRowReader.getRecordColumn(graph.getLayout(asker), branch, fromIndex));
    }
    return new Select(
        branch.from(), new Condition.And(conditions), outputs, /* storedOnly= */ false);
  }

  private List<Row> readStoredRows(String peer, Select select) {
    MappingGraph subgraph = createSubgraph(peer, List.of(new Trace.Path(peer, List.of())));
    Answer answer = runner.runQuery(subgraph, peer, createQuery(select));
    checkComplete(answer);
    return answer.rows();
  }

  /** Only the peers at which {@code paths} start have rows in the result. */
  private MappingGraph createSubgraph(String root, List<Trace.Path> paths) {
    SortedMap<String, Layout> layouts = new TreeMap<>();
    SortedMap<String, Mapping> mappings = new TreeMap<>();
    layouts.put(root, graph.getLayout(root));
    for (Trace.Path path : paths) {
      for (String name : path.mappings()) {
        layouts.computeIfAbsent(
            mappings.computeIfAbsent(name, this::getMapping).source(), graph::getLayout);
      }
    }
    Set<String> peersWithoutRows = new HashSet<>(layouts.keySet());
    paths.forEach(path -> peersWithoutRows.remove(path.peer()));
    return new MappingGraph(
        graph.version(), layouts, mappings, new TreeMap<>(), Set.of(), peersWithoutRows);
  }

  private Mapping getMapping(String name) {
    return Objects.requireNonNull(graph.mappings().get(name));
  }

  private static Query createQuery(Select select) {
    List<String> columnNames = select.outputs().stream().map(_ -> "").toList();
    return new Query(columnNames, List.of(select), List.of(), OptionalLong.empty(), 0);
  }

  /** A partial answer proves the absence of no row. */
  private static void checkComplete(Answer answer) {
    if (!answer.isComplete()) {
      var failure = answer.unreached().firstEntry();
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "the row cannot be traced, because peer '%s' is unreached (%s); retry later"
              .formatted(failure.getKey(), failure.getValue().getWireName()));
    }
  }
}
