package org.peerquery.conformance;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkWriter;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/** A generated network in this process, on which each query may use a different planner. */
final class GeneratedLocalNetwork implements AutoCloseable {
  private final GeneratedNetwork generated;
  private final LocalNetwork network;
  private Planner activePlanner;
  private QueryPlan lastPlan;

  GeneratedLocalNetwork(GeneratedNetwork generated, Path directory) throws Exception {
    this.generated = generated;
    NetworkWriter writer = new NetworkWriter(generated, directory);
    writer.writeDefinitions();
    writer.writeDatabases(
        IntStream.range(0, generated.getPeerNames().size()).boxed().toList(), 0, () -> {});
    network = new LocalNetwork(NetworkDirectory.scanDirectory(directory), this::planQuery);
  }

  Answer runQuery(Planner planner, LetterQuery query) {
    activePlanner = planner;
    String asker = generated.getPeerNames().get(query.asker());
    LetterQuery.Statement statement = query.formatStatement(generated);
    Query parsed = network.parseQuery(asker, statement.sql(), statement.params());
    return network.executeQuery(asker, parsed, Map.of(), ExecutionLimits.DEFAULT);
  }

  QueryPlan getLastPlan() {
    return lastPlan;
  }

  MappingGraph getGraph() {
    return network.getGraph();
  }

  void setGraph(MappingGraph graph) {
    network.setGraph(graph);
  }

  void saveMapping(String name, String sql) {
    network.saveMapping(name, sql);
  }

  private QueryPlan planQuery(MappingGraph graph, String peer, Query query, Deadline deadline) {
    lastPlan = activePlanner.planQuery(graph, peer, query, deadline);
    return lastPlan;
  }

  @Override
  public void close() {
    network.close();
  }
}
