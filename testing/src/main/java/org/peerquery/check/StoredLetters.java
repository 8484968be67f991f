package org.peerquery.check;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.reference.ReferenceEvaluator;

/** Tells which rows were stored during a query, and chases them. Thread-safe. */
final class StoredLetters {
  private static final int MAX_CACHED_CHASE_COUNT = 512;

  private record Lifetime(Letter letter, Operation insert, @Nullable Operation delete) {}

  private record ChaseKey(long version, List<Letter> letters) {}

  private final Map<String, List<Lifetime>> lifetimesBySender = new HashMap<>();
  private final Cache<ChaseKey, ReferenceEvaluator> chases =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_CHASE_COUNT).build();
  private final long skewMicros;

  StoredLetters(List<Operation> operations, long skewMicros) {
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

  /** Chases the rows that were certainly stored throughout {@code query}. */
  ReferenceEvaluator chaseRequired(MappingGraph graph, String sender, Operation query) {
    return chaseLetters(
        graph,
        sender,
        lifetime ->
            lifetime.insert().hasSucceeded()
                && lifetime.insert().endsBefore(query, skewMicros)
                && (lifetime.delete() == null || query.endsBefore(lifetime.delete(), skewMicros)));
  }

  /** Chases the rows that may have been stored at some moment of {@code query}. */
  ReferenceEvaluator chasePermitted(MappingGraph graph, String sender, Operation query) {
    return chaseLetters(
        graph,
        sender,
        lifetime ->
            !query.endsBefore(lifetime.insert(), skewMicros)
                && !(lifetime.delete() != null
                    && lifetime.delete().hasSucceeded()
                    && lifetime.delete().endsBefore(query, skewMicros)));
  }

  private ReferenceEvaluator chaseLetters(
      MappingGraph graph, String sender, Predicate<Lifetime> isIncluded) {
    List<Letter> letters =
        lifetimesBySender.getOrDefault(sender, List.of()).stream()
            .filter(isIncluded)
            .map(Lifetime::letter)
            .filter(letter -> graph.layouts().containsKey(letter.peer()))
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
          return ReferenceEvaluator.chaseNetwork(graph, storedRows);
        });
  }

  private static List<Row> listRows(String peer, Table table, List<Letter> letters) {
    Stream<Function<String, Object>> rows =
        table.name().equals("bundle")
            ? Bundle.listBundles(peer).stream().map(bundle -> bundle::getCell)
            : letters.stream()
                .filter(letter -> letter.peer().equals(peer))
                .map(letter -> letter::getCell);
    return rows.map(row -> new Row(table.columns().stream().map(Column::name).map(row).toArray()))
        .toList();
  }
}
