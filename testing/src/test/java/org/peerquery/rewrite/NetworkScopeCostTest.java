package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;

/** Counts the searches of a query after one mapping of 100 members has become network-scoped. */
final class NetworkScopeCostTest {
  private static final int ASKER = 50;

  private final GeneratedNetwork network =
      new GeneratedNetwork(NetworkSpec.createDefault(165, 100));

  @ParameterizedTest
  @ValueSource(strings = {"lalau_to_kufurt", "seitz_to_lotal"})
  void mappingThatJoinsOnlyLocalColumnsAddsNoSearch(String mapping) {
    assertThat(planQuery(mapping))
        .singleElement()
        .satisfies(plan -> assertThat(plan.unplanned()).isEmpty());
  }

  @Test
  void joinsWithinTheLimitAreFollowed() {
    assertThat(planQuery("lufeld_to_difeld"))
        .hasSizeGreaterThan(1)
        .allMatch(plan -> plan.unplanned().isEmpty());
  }

  @Test
  void joinsBeyondTheLimitAreReportedAndSendNoRequest() {
    Collection<GoalPlan> plans = planQuery("peberg_to_tifeld");

    assertThat(plans).filteredOn(plan -> !plan.subqueries().isEmpty()).hasSize(1);
    assertThat(plans.stream().flatMap(plan -> plan.warnings().stream()))
        .anyMatch(warning -> warning.contains("'peberg' produce more joins"));
  }

  @Test
  @ExpectedToFail("each variant of the join on authority numbers needs a search of its own")
  void unrefusedJoinWithManyVariantsListsNoMember() {
    assertThat(planQuery("peberg_to_tifeld")).allMatch(plan -> plan.unplanned().isEmpty());
  }

  private Collection<GoalPlan> planQuery(String scopedMapping) {
    MappingSpec spec =
        network.getMappings().stream()
            .filter(each -> each.name().equals(scopedMapping))
            .findFirst()
            .orElseThrow();
    MappingGraph original = network.createGraph();
    MappingGraph graph =
        original.replaceMapping(
            MappingParser.parseMapping(
                scopedMapping,
                "SET JOIN SCOPE NETWORK;\n" + network.formatMapping(spec),
                original::getLayout));
    LetterQuery.Statement statement =
        new Workload(network, 0).createFullQuery(ASKER, 0).formatStatement(network);
    String asker = network.getPeerNames().get(ASKER);
    Query query =
        new QueryParser()
            .parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
    return new Planner()
        .planQuery(graph, asker, query, Deadline.afterMillis(600_000))
        .goalPlans()
        .values();
  }
}
