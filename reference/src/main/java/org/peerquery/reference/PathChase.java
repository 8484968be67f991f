package org.peerquery.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/**
 * Moves rows along paths that the caller chooses, one mapping at a time, whatever its join scope.
 * {@code ONLY} rules yield nothing. Thread-safe.
 */
public final class PathChase {
  /** The rows that one path yields at its last peer. */
  public final class Arrival {
    private final String peer;
    private final Instance instance;

    private Arrival(String peer, Instance instance) {
      this.peer = peer;
      this.instance = instance;
    }

    /** Returns null if one of {@code mappings} passes a limit. */
    public @Nullable Arrival followMappings(List<Mapping> mappings) {
      Arrival arrival = this;
      Set<String> unfinishedPeers = new HashSet<>();
      for (Mapping mapping : mappings) {
        Instance storedRows = Instance.createEmpty(graph.getLayout(mapping.source()));
        arrival =
            new Arrival(
                mapping.target(),
                chase.applyMapping(mapping, arrival.instance, storedRows, unfinishedPeers));
      }
      return unfinishedPeers.isEmpty() ? arrival : null;
    }

    /** Returns the rows by table as the peer could store them, with a number for each key. */
    public List<List<Row>> freezeRows() {
      Map<Key, Long> numbers = new HashMap<>();
      List<List<Row>> tables = new ArrayList<>();
      for (Table table : graph.getLayout(peer).tables()) {
        Set<Row> rows = new LinkedHashSet<>();
        for (Row row : instance.tables().get(tables.size())) {
          @Nullable Object[] cells = new Object[table.columns().size()];
          for (int column = 0; column < cells.length; column++) {
            cells[column] = row.get(column);
            if (cells[column] instanceof Key key) {
              Long number = numbers.computeIfAbsent(key, _ -> numbers.size() + 1L);
              cells[column] =
                  switch (table.columns().get(column).type()) {
                    case INTEGER, DECIMAL -> number;
                    case TEXT -> number.toString();
                    case DATE, PERIOD, BOOLEAN -> null;
                  };
            }
          }
          rows.add(new Row(cells));
        }
        tables.add(List.copyOf(rows));
      }
      return tables;
    }

    /**
     * Returns the rows of {@code select}, with keys as NULL, or null if they pass the row limit.
     */
    public @Nullable Set<Row> evaluateSelect(Select select) {
      Set<Row> rows = new LinkedHashSet<>();
      AtomicInteger rowCount = new AtomicInteger();
      try {
        SelectEvaluator.evaluateSelect(
            compiledGraph.compileQuery(peer, select),
            instance,
            new HashMap<>(),
            () -> {},
            row -> {
              if (rowCount.incrementAndGet() > limits.rowCount()) {
                throw new Chase.LimitException();
              }
              rows.add(Rows.replaceKeys(row, _ -> null));
            });
      } catch (Chase.LimitException e) {
        return null;
      }
      return rows;
    }
  }

  private final MappingGraph graph;
  private final ChaseLimits limits;
  private final CompiledGraph compiledGraph;
  private final Chase chase;

  public PathChase(MappingGraph graph, ChaseLimits limits) {
    this.graph = graph;
    this.limits = limits;
    compiledGraph = new CompiledGraph(graph, /* tracksRecords= */ false);
    chase = new Chase(graph, compiledGraph, limits);
  }

  /** Starts a path at the rows that {@code peer} stores, by table. */
  public Arrival startPath(String peer, List<List<Row>> tables) {
    return new Arrival(peer, compiledGraph.extendStoredRows(peer, tables));
  }
}
