package org.peerquery.execute;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

/**
 * The tables of one query, and the fixpoint of their derivations.
 *
 * <p>Evaluation is driven by demand. Reading a table with filters demands those rows, and each pass
 * evaluates every derivation for the demands on its table, which can add rows and demands. A pass
 * that adds neither has read only demanded rows and derived nothing new from them, so by induction
 * on the depth of a derivation every demanded row is present. Only new filter values cause a round
 * trip; the rest of a pass is local and linear in the rows.
 */
final class RootTables {
  private final Execution execution;
  private final FilterStatistics statistics;
  private final Map<RootGoal, RootTable> tables = new LinkedHashMap<>();
  private CompletableFuture<Void> fixpoint = CompletableFuture.completedFuture(null);
  private boolean needsPass;

  RootTables(Execution execution, QueryPlan plan, FilterStatistics statistics) {
    this.statistics = statistics;
    this.execution = execution;
    plan.goalPlans()
        .forEach((root, goalPlan) -> tables.put(root, new RootTable(execution, goalPlan)));
  }

  FilterStatistics getStatistics() {
    return statistics;
  }

  RootTable getTable(RootGoal root) {
    return Objects.requireNonNull(tables.get(root));
  }

  /** Completes when {@code table} holds all stored and derived rows that pass {@code filters}. */
  CompletableFuture<Void> loadRows(RootTable table, Filters filters) {
    return CompletableFuture.allOf(table.loadStoredRows(filters), loadDerivedRows(table, filters));
  }

  CompletableFuture<Void> loadDerivedRows(RootTable table, Filters filters) {
    if (table.getPlan().derivations().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    addDemand(table, filters);
    fixpoint = fixpoint.thenComposeAsync(_ -> runPasses(), execution::enqueueTask);
    return fixpoint;
  }

  private void addDemand(RootTable table, Filters filters) {
    if (!table.getPlan().derivations().isEmpty()
        && table.getDemanded().findMissing(filters) != null) {
      table.getDemanded().addFilters(filters);
      needsPass = true;
    }
  }

  private CompletableFuture<Void> runPasses() {
    if (needsPass && execution.isExpired()) {
      abandonDerivations(UnreachedReason.TIMEOUT);
    }
    if (!needsPass) {
      return CompletableFuture.completedFuture(null);
    }
    needsPass = false;
    JoinEvaluator evaluator = new JoinEvaluator(this, this::loadRowsInPass, false);
    List<CompletableFuture<Void>> joins = new ArrayList<>();
    for (RootTable table : tables.values()) {
      for (Filters demand : table.getDemanded().listMembers()) {
        for (GoalPlan.Derivation derivation : table.getPlan().derivations()) {
          joins.add(
              evaluator
                  .joinComponents(JoinState.startJoin(execution, derivation.join(), demand), null)
                  .thenAccept(state -> needsPass |= state.projectRows(table.getDerivedRows())));
        }
      }
    }
    return Execution.combineFutures(joins)
        .thenComposeAsync(_ -> runPasses(), execution::enqueueTask);
  }

  private CompletableFuture<Void> loadRowsInPass(RootTable table, Filters filters) {
    addDemand(table, filters);
    return table.loadStoredRows(filters);
  }

  /** Marks every peer that feeds a derivation, since more may follow from its rows. */
  private void abandonDerivations(UnreachedReason reason) {
    needsPass = false;
    tables.values().stream()
        .flatMap(table -> table.getPlan().derivations().stream())
        .flatMap(derivation -> derivation.join().components().stream())
        .flatMap(component -> getTable(component.root()).streamPeers())
        .forEach(peer -> execution.markUnreached(peer, reason));
  }
}
