package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;

/** Compares a planner that reuses its work from earlier graph versions with a new planner. */
final class PlanRepairTest {
  private final GeneratedNetwork network =
      new GeneratedNetwork(NetworkSpec.createForSize(1, 20, 100_000, 0.3));
  private final NavigableMap<String, Layout> layouts = new TreeMap<>();
  private final NavigableMap<String, Mapping> mappings = new TreeMap<>();
  private final QueryParser parser = new QueryParser();

  @Test
  void repairedPlanEqualsFreshPlan() {
    for (int peer = 0; peer < network.getPeerNames().size(); peer++) {
      layouts.put(network.getPeerNames().get(peer), network.getLayout(peer));
    }
    network.getMappings().forEach(this::saveMapping);
    List<LetterQuery> queries =
        Stream.generate(new Workload(network, 1)::drawQuery).limit(6).toList();
    AnswerOracle oracle = new AnswerOracle(network);
    Random random = new Random(1);
    Planner repairing = new Planner();
    List<MappingGraph> graphs = new ArrayList<>();
    Set<QueryPlan> distinctPlans = new HashSet<>();
    for (int version = 1; version <= 20; version++) {
      graphs.add(new MappingGraph(version, layouts, mappings, new TreeMap<>()));
      // Queries can name an earlier version, whose plans must not replace those of the newest.
      for (MappingGraph graph :
          List.of(graphs.getLast(), graphs.get(random.nextInt(version)), graphs.getLast())) {
        Planner fresh = new Planner();
        for (LetterQuery query : queries) {
          QueryPlan expected = planQuery(fresh, graph, query);
          assertThat(planQuery(repairing, graph, query))
              .as("version %d of %d: %s", graph.version(), version, query)
              .isEqualTo(expected);
          distinctPlans.add(expected);
        }
      }
      if (version % 3 == 0) {
        mappings.remove(network.getMappings().get(random.nextInt(mappings.size())).name());
      } else {
        saveMapping(oracle.drawEdit(random).mapping());
      }
    }
    assertThat(distinctPlans)
        .as("plans that the edits changed")
        .hasSizeGreaterThan(2 * queries.size());
  }

  private void saveMapping(MappingSpec mapping) {
    mappings.put(
        mapping.name(),
        MappingParser.parseMapping(mapping.name(), network.formatMapping(mapping), layouts::get));
  }

  private QueryPlan planQuery(Planner planner, MappingGraph graph, LetterQuery query) {
    String peer = network.getPeerNames().get(query.asker());
    LetterQuery.Statement statement = query.formatStatement(network);
    return planner.planQuery(
        graph,
        peer,
        parser.parseQuery(statement.sql(), statement.params(), peer, graph.getLayout(peer)),
        Deadline.afterMillis(120_000));
  }
}
