package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.record.RecordBody;
import org.peerquery.record.RecordPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.sql.QueryParser;

/** The planner's subquery for the names in the table {@code person}. It counts its uses. */
final class PlannedNames implements RecordBody {
  private final PeerSubquery planned;
  private final AtomicInteger assemblyCount = new AtomicInteger();

  PlannedNames(String peer, Layout layout) {
    this(peer, layout, "person");
  }

  /** {@code tables} is a FROM clause. */
  PlannedNames(String peer, Layout layout, String tables) {
    planned = planSubquery(peer, layout, "SELECT name FROM " + tables + " WHERE name = 'Kant'");
  }

  /** Returns the subquery of {@code sql} in a network that has only {@code peer}. */
  static PeerSubquery planSubquery(String peer, Layout layout, String sql) {
    return new Planner()
        .planQuery(
            new MappingGraph(
                1, new TreeMap<>(Map.of(peer, layout)), new TreeMap<>(), new TreeMap<>()),
            peer,
            new QueryParser().parseQuery(sql, List.of(), peer, layout),
            Deadline.afterMillis(30_000))
        .goalPlans()
        .values()
        .iterator()
        .next()
        .subqueries()
        .getFirst();
  }

  List<PeerSubquery> listSubqueries() {
    return List.of(new PeerSubquery(planned.peer(), this, List.of()));
  }

  int getAssemblyCount() {
    return assemblyCount.get();
  }

  @Override
  public EncodedSubquery getEncoding() {
    assertThat(Thread.currentThread().getName()).doesNotStartWith("event-loop");
    assemblyCount.incrementAndGet();
    return planned.subquery();
  }

  @Override
  public boolean isAssembled() {
    return false;
  }

  @Override
  public @Nullable RecordPlan findRecordPlan() {
    return RecordBody.findRecordPlan(planned);
  }

  @Override
  public boolean excludesFilters(
      long layoutFingerprint, List<Selection.Filter> filters, OutputSources.SourceTest test) {
    return planned.excludesFilters(layoutFingerprint, filters, test);
  }
}
