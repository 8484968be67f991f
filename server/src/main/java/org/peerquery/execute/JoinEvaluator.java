package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.JoinPlan.Component;

/**
 * Orders the components of a join and fetches each with the values bound so far (a bind join).
 *
 * <p>When several components have filters that an index can serve, the one that {@link
 * FilterStatistics} favors is requested with a small row limit. If it exceeds that at more peers
 * than the others did before, they are probed too, and the join continues with the one that fits
 * best. See journal/joins.md.
 */
final class JoinEvaluator {
  /**
   * Up to this many bindings can be codes, which select most rows of the connected components. An
   * unconnected one then competes with those, at the price of a small cross product.
   */
  private static final int MAX_CROSS_PRODUCT_BINDING_COUNT = 16;

  /** A filter that exceeds the row limit at a smaller share of the peers counts as selective. */
  private static final double MIN_UNSELECTIVE_SHARE = 1.0 / 16;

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
    if (!usesProbes
        || best == Selectivity.REQUESTED
        || state.getBindingCount() > MAX_CROSS_PRODUCT_BINDING_COUNT) {
      return CompletableFuture.completedFuture(candidates.getFirst());
    }
    List<Component> indexable =
        Stream.concat(candidates.stream(), state.getRemaining().stream())
            .distinct()
            .filter(
                component -> classifyComponent(state, component).compareTo(Selectivity.RANGE) <= 0)
            .toList();
    return indexable.size() > 1 && !connected.containsAll(indexable)
        ? probeComponents(state, indexable)
        : CompletableFuture.completedFuture(candidates.getFirst());
  }

  /** Returns the first of the components that exceed the probe's limit on the fewest peers. */
  private CompletableFuture<Component> probeComponents(
      JoinState state, List<Component> components) {
    Map<Component, Double> knownShares = new HashMap<>();
    for (Component component : components) {
      Double share = findKnownShare(state, component);
      knownShares.put(component, share == null || share < MIN_UNSELECTIVE_SHARE ? 0 : share);
    }
    ToDoubleFunction<Component> shareGetter = each -> knownShares.getOrDefault(each, 0.0);
    List<Component> ordered =
        components.stream().sorted(Comparator.comparingDouble(shareGetter)).toList();
    return probeComponent(state, ordered.getFirst())
        .thenCompose(
            firstShare -> {
              if (firstShare <= shareGetter.applyAsDouble(ordered.get(1))) {
                return CompletableFuture.completedFuture(ordered.getFirst());
              }
              List<CompletableFuture<Double>> probes = new ArrayList<>();
              probes.add(CompletableFuture.completedFuture(firstShare));
              ordered.stream().skip(1).forEach(each -> probes.add(probeComponent(state, each)));
              return Execution.combineFutures(probes)
                  .thenApply(
                      _ -> {
                        List<Double> shares = probes.stream().map(CompletableFuture::join).toList();
                        return ordered.get(shares.indexOf(Collections.min(shares)));
                      });
            });
  }

  /**
   * An unselective probe keeps every peer busy at once, so a sample precedes it unless the columns
   * are known to be selective. That is never known of a range, whose width varies.
   */
  private CompletableFuture<Double> probeComponent(JoinState state, Component component) {
    Filters filters = state.getFilters(component);
    RootTable table = tables.getTable(component.root());
    Double knownShare = findKnownShare(state, component);
    boolean isSelective =
        knownShare != null
            && knownShare < MIN_UNSELECTIVE_SHARE
            && Selectivity.classifyFilters(filters) == Selectivity.POINTS;
    return (isSelective ? CompletableFuture.completedFuture(0.0) : table.probeSample(filters))
        .thenCompose(
            share ->
                share > MIN_UNSELECTIVE_SHARE
                    ? CompletableFuture.completedFuture(share)
                    : table.probeStoredRows(filters))
        .thenApply(
            share -> {
              tables.getStatistics().recordOverflowShare(component.root(), filters, share);
              return share;
            });
  }

  private @Nullable Double findKnownShare(JoinState state, Component component) {
    return tables.getStatistics().findOverflowShare(component.root(), state.getFilters(component));
  }

  private Selectivity classifyComponent(JoinState state, Component component) {
    Filters filters = state.getFilters(component);
    return tables.getTable(component.root()).isRequested(filters)
        ? Selectivity.REQUESTED
        : Selectivity.classifyFilters(filters);
  }
}
