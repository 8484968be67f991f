package org.peerquery.coordinate;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.peerquery.execute.RootUse;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Json;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.model.RetainedNames;
import org.peerquery.proto.ServiceProto;
import org.peerquery.reach.Reach;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.PlanPrinter;
import org.peerquery.rewrite.QueryPlan;

/**
 * Writes the JSON that describes a plan: each peer's paths and SQL, the counts, its reach, and
 * missing indexes.
 */
final class ExplanationWriter {
  private ExplanationWriter() {}

  static ServiceProto.QueryReply writeExplanation(
      MappingGraph graph, Query query, QueryPlan plan, List<String> warnings) {
    ByteString body =
        JsonFragment.renderFragment(
            json -> {
              json.writeStartObject();
              json.writeNumberField("version", graph.version());
              JsonFragment.writeStrings(json, "columns", query.columnNames());
              writeCounts(json, plan.goalPlans().values());
              json.writeArrayFieldStart("goals");
              for (RootUse use : RootUse.listUses(plan)) {
                writeGoal(json, graph, use);
              }
              json.writeEndArray();
              Reach reach = Reach.describePlan(plan, query.withoutAggregation().columnNames());
              json.writeFieldName("reached");
              Json.MAPPER.writeValue(json, reach.reached());
              JsonFragment.writeStrings(json, "unplanned", reach.unplanned());
              JsonFragment.writeExclusions(json, reach.excluded());
              json.writeArrayFieldStart("missing_indexes");
              for (IndexAdvisor.MissingIndex index :
                  IndexAdvisor.findMissingIndexes(graph, query.withoutAggregation(), plan)) {
                json.writeStartObject();
                json.writeStringField("peer", index.peer());
                json.writeStringField("table", index.table());
                json.writeStringField("column", index.column());
                json.writeStringField("use", index.use().name().toLowerCase(Locale.ROOT));
                json.writeEndObject();
              }
              json.writeEndArray();
              JsonFragment.writeStrings(json, "warnings", warnings);
              json.writeEndObject();
            });
    return ServiceProto.QueryReply.newBuilder().setJson(body).build();
  }

  private static void writeGoal(JsonGenerator json, MappingGraph graph, RootUse use)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("peer", use.root().peer());
    json.writeStringField(
        "sql",
        PlanPrinter.formatGoal(
            use.root().goal(),
            KeyedLayout.of(graph.getLayout(use.root().peer())).getExtendedLayout()));
    writeCounts(json, List.of(use.plan()));
    json.writeArrayFieldStart("subqueries");
    for (PeerSubquery subquery : use.plan().subqueries()) {
      Layout layout = graph.getLayout(subquery.peer());
      json.writeStartObject();
      writePeer(json, subquery.peer(), use.prefixPaths(subquery.paths()));
      JsonFragment.writeStrings(
          json,
          "sql",
          GoalCodec.decodeSubquery(subquery.subquery()).goals().stream()
              .map(goal -> PlanPrinter.formatGoal(goal, layout))
              .toList());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("unplanned");
    for (GoalPlan.UnplannedPeer peer : use.plan().listAllUnplannedPeers()) {
      json.writeStartObject();
      writePeer(json, peer.peer(), use.prefixPaths(List.of(peer.path())));
      json.writeStringField("reason", peer.reason().getWireName());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writePeer(JsonGenerator json, String peer, List<MappingPath> paths)
      throws IOException {
    json.writeStringField("peer", peer);
    JsonFragment.writeStringLists(
        json,
        "paths",
        paths.stream()
            .map(
                path ->
                    path.listSteps().stream()
                        .map(MappingPath.Step::mapping)
                        .map(RetainedNames::removeSuffixes)
                        .toList())
            .distinct()
            .toList());
  }

  private static void writeCounts(JsonGenerator json, Collection<GoalPlan> plans)
      throws IOException {
    json.writeNumberField(
        "rewritings_made",
        plans.stream().mapToLong(plan -> plan.statistics().rewritingCount()).sum());
    json.writeNumberField(
        "rewritings_pruned",
        plans.stream().mapToLong(plan -> plan.statistics().prunedCount()).sum());
  }
}
