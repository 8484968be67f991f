package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.JoinPlan.Component;

/**
 * Orders the components of a join and fetches each with the values bound so far (a bind join).
 *
 * <p>The coordinator has no statistics, and the form of a filter cannot tell {@code name = ?} from
 * {@code kind = ?}. So when several components have filters that an index can serve, all are
 * requested at once with a small row limit, and the join starts from one that fits.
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
    List<CompletableFuture<Integer>> probes =
        components.stream()
            .map(
                component ->
                    tables
                        .getTable(component.root())
                        .probeStoredRows(state.getFilters(component), PROBE_ROW_LIMIT))
            .toList();
    return Execution.combineFutures(probes)
        .thenApply(
            _ -> {
              List<Integer> overflowCounts = probes.stream().map(CompletableFuture::join).toList();
              return components.get(overflowCounts.indexOf(Collections.min(overflowCounts)));
            });
  }

  private Selectivity classifyComponent(JoinState state, Component component) {
    Filters filters = state.getFilters(component);
    return tables.getTable(component.root()).isRequested(filters)
        ? Selectivity.REQUESTED
        : Selectivity.classifyComponent(component.root().goal(), filters);
  }
}
