package org.peerquery.check;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.check.PublishHistory.Window;
import org.peerquery.model.Column;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.reference.ChaseLimits;
import org.peerquery.reference.ReferenceEvaluator;

/** Tells which rows were stored or published during a query, and chases them. Thread-safe. */
final class StoredLetters {
  /** A network of 40 peers has more distinct paths than the default permits. */
  private static final ChaseLimits CHASE_LIMITS =
      new ChaseLimits(
          10_000,
          ChaseLimits.DEFAULT.rowCount(),
          ChaseLimits.DEFAULT.roundCount(),
          ChaseLimits.DEFAULT.textLength());

  private static final int MAX_CACHED_CHASE_COUNT = 512;

  private record Lifetime(Letter letter, Operation insert, @Nullable Operation delete) {}

  private record Observation(String shelfmark, long dataVersion) {}

  private record ChaseKey(long version, List<Letter> letters) {}

  private final Map<String, List<Lifetime>> lifetimesBySender = new HashMap<>();
  private final Cache<ChaseKey, ReferenceEvaluator> chases =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_CHASE_COUNT).build();
  private final PublishHistory publishes;
  private final Map<Observation, Boolean> observations = new ConcurrentHashMap<>();
  private final long skewMicros;

  StoredLetters(List<Operation> operations, PublishHistory publishes, long skewMicros) {
    this.publishes = publishes;
    this.skewMicros = skewMicros;
    Map<Letter, Operation> deletes = new HashMap<>();
    for (Operation operation : operations) {
      if (operation.request() instanceof Request.Delete delete) {
        deletes.put(delete.letter(), operation);
      }
    }
    for (Operation operation : operations) {
      if (operation.request() instanceof Request.Insert(Letter letter)) {
        lifetimesBySender
            .computeIfAbsent(letter.sender(), _ -> new ArrayList<>())
            .add(new Lifetime(letter, operation, deletes.get(letter)));
      }
    }
  }

  /** Chases the rows that are certainly in the states that {@code query} reads. */
  ReferenceEvaluator chaseRequired(
      MappingGraph graph, String sender, Operation query, long dataVersion) {
    return chaseLetters(
        graph,
        sender,
        query,
        dataVersion,
        (lifetime, window) ->
            lifetime.insert().hasSucceeded()
                && lifetime.insert().endsBefore(window.earliest(), skewMicros)
                && (lifetime.delete() == null
                    || window.latest().endsBefore(lifetime.delete(), skewMicros)));
  }

  /** Chases the rows that may be in the states that {@code query} reads. */
  ReferenceEvaluator chasePermitted(
      MappingGraph graph, String sender, Operation query, long dataVersion) {
    return chaseLetters(
        graph,
        sender,
        query,
        dataVersion,
        (lifetime, window) ->
            !window.latest().endsBefore(lifetime.insert(), skewMicros)
                && !(lifetime.delete() != null
                    && lifetime.delete().hasSucceeded()
                    && lifetime.delete().endsBefore(window.earliest(), skewMicros)));
  }

  /**
   * Records whether {@code query} found a letter. Returns false if its owner is a snapshot member,
   * and another query with the same data version found the opposite.
   */
  boolean recordObservation(String shelfmark, boolean isFound, Operation query, long dataVersion) {
    return !publishes.findWindow(Letter.getOwner(shelfmark), query, dataVersion).isSnapshot()
        || observations.computeIfAbsent(new Observation(shelfmark, dataVersion), _ -> isFound)
            == isFound;
  }

  private ReferenceEvaluator chaseLetters(
      MappingGraph graph,
      String sender,
      Operation query,
      long dataVersion,
      BiPredicate<Lifetime, Window> isIncluded) {
    Map<String, Window> windows = new HashMap<>();
    for (String peer : graph.layouts().keySet()) {
      if (!publishes.hasLeft(peer, query)) {
        windows.put(peer, publishes.findWindow(peer, query, dataVersion));
      }
    }
    List<Letter> letters =
        lifetimesBySender.getOrDefault(sender, List.of()).stream()
            .filter(
                lifetime -> {
                  Window window = windows.get(lifetime.letter().peer());
                  return window != null && isIncluded.test(lifetime, window);
                })
            .map(Lifetime::letter)
            .toList();
    return chases.get(
        new ChaseKey(graph.version(), letters),
        _ -> {
          Map<String, List<List<Row>>> storedRows = new TreeMap<>();
          for (String peer : letters.stream().map(Letter::peer).distinct().toList()) {
            storedRows.put(
                peer,
                graph.getLayout(peer).tables().stream()
                    .map(table -> listRows(peer, table, letters))
                    .toList());
          }
          return ReferenceEvaluator.chaseNetwork(graph, storedRows, CHASE_LIMITS);
        });
  }

  private static List<Row> listRows(String peer, Table table, List<Letter> letters) {
    Stream<Function<String, @Nullable Object>> rows =
        table.name().equals("bundle")
            ? Bundle.listBundles(peer).stream().map(bundle -> bundle::getCell)
            : letters.stream()
                .filter(letter -> letter.peer().equals(peer))
                .map(letter -> letter::getCell);
    return rows.map(row -> new Row(table.columns().stream().map(Column::name).map(row).toArray()))
        .toList();
  }
}
