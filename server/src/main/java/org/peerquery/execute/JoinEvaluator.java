package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.JoinPlan.Component;

/**
 * Orders the components of a join and fetches each with the values bound so far (a bind join).
 *
 * <p>When several components have filters that an index can serve, the one that {@link
 * FilterStatistics} favors is requested with a small row limit. If it exceeds that, so are the
 * others, and the join starts from the one that fits best.
 */
final class JoinEvaluator {
  private static final int PROBE_ROW_LIMIT = 128;

  private final RootTables tables;
  private final BiFunction<RootTable, Filters, CompletableFuture<Void>> loader;
  private final boolean usesProbes;

  JoinEvaluator(
      RootTables tables,
      BiFunction<RootTable, Filters, CompletableFuture<Void>> loader,
      boolean usesProbes) {
    this.tables = tables;
    this.loader = loader;
    this.usesProbes = usesProbes;
  }

  /** Joins components until the join is finished or it is the turn of {@code pagedComponent}. */
  CompletableFuture<JoinState> joinComponents(JoinState state, @Nullable Component pagedComponent) {
    if (state.isFinished()) {
      return CompletableFuture.completedFuture(state);
    }
    if (state.getRemaining().size() > 1) {
      for (Component component : state.getRemaining()) {
        if (!component.equals(pagedComponent) && !state.canNarrowLater(component)) {
          // Starts the round trip now. The component's own turn waits for it.
          var _ = loader.apply(tables.getTable(component.root()), state.getFilters(component));
        }
      }
    }
    return chooseComponent(state, pagedComponent)
        .thenCompose(
            component -> {
              if (component.equals(pagedComponent)) {
                return CompletableFuture.completedFuture(state);
              }
              RootTable table = tables.getTable(component.root());
              Filters filters = state.getFilters(component);
              return loader
                  .apply(table, filters)
                  .thenCompose(
                      _ ->
                          joinComponents(
                              state.joinRows(component, table.selectRows(filters)),
                              pagedComponent));
            });
  }

  private CompletableFuture<Component> chooseComponent(
      JoinState state, @Nullable Component pagedComponent) {
    if (state.getRemaining().size() == 1) {
      return CompletableFuture.completedFuture(state.getRemaining().getFirst());
    }
    List<Component> connected = state.getRemaining().stream().filter(state::isConnected).toList();
    List<Component> candidates =
        new ArrayList<>(connected.isEmpty() ? state.getRemaining() : connected);
    candidates.sort(
        Comparator.comparing((Component component) -> classifyComponent(state, component))
            .thenComparing(component -> !component.equals(pagedComponent)));
    Selectivity best = classifyComponent(state, candidates.getFirst());
    if (pagedComponent != null
        && best.compareTo(Selectivity.RANGE) > 0
        && candidates.contains(pagedComponent)) {
      return CompletableFuture.completedFuture(pagedComponent);
    }
    List<Component> indexable =
        candidates.stream()
            .filter(
                component -> classifyComponent(state, component).compareTo(Selectivity.RANGE) <= 0)
            .toList();
    return usesProbes
            && connected.isEmpty()
            && best != Selectivity.REQUESTED
            && indexable.size() > 1
        ? probeComponents(state, indexable)
        : CompletableFuture.completedFuture(candidates.getFirst());
  }

  /** Returns the first of the components that exceed the probe's limit on the fewest peers. */
  private CompletableFuture<Component> probeComponents(
      JoinState state, List<Component> components) {
    Map<Component, Double> knownShares = new HashMap<>();
    for (Component component : components) {
      knownShares.put(
          component,
          tables.getStatistics().getOverflowShare(component.root(), state.getFilters(component)));
    }
    List<Component> ordered =
        components.stream()
            .sorted(Comparator.comparingDouble(each -> knownShares.getOrDefault(each, 0.0)))
            .toList();
    return probeComponent(state, ordered.getFirst())
        .thenCompose(
            firstShare -> {
              if (firstShare == 0) {
                return CompletableFuture.completedFuture(ordered.getFirst());
              }
              List<CompletableFuture<Double>> probes =
                  ordered.stream().map(component -> probeComponent(state, component)).toList();
              return Execution.combineFutures(probes)
                  .thenApply(
                      _ -> {
                        List<Double> shares = probes.stream().map(CompletableFuture::join).toList();
                        return ordered.get(shares.indexOf(Collections.min(shares)));
                      });
            });
  }

  private CompletableFuture<Double> probeComponent(JoinState state, Component component) {
    Filters filters = state.getFilters(component);
    return tables
        .getTable(component.root())
        .probeStoredRows(filters, PROBE_ROW_LIMIT)
        .thenApply(
            share -> {
              tables.getStatistics().recordOverflowShare(component.root(), filters, share);
              return share;
            });
  }

  private Selectivity classifyComponent(JoinState state, Component component) {
    Filters filters = state.getFilters(component);
    return tables.getTable(component.root()).isRequested(filters)
        ? Selectivity.REQUESTED
        : Selectivity.classifyFilters(filters);
  }
}
