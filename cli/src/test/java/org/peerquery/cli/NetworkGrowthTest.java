package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandNetwork.checkSuccess;
import static org.peerquery.cli.CommandNetwork.listTitles;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.transport.TestProxy;

/**
 * Grows a network from 1 to 30 members with the commands, ten of them without an inbound port. It
 * then kills the founder and a hub under load. Both are gateways and hold roles.
 */
class NetworkGrowthTest {
  private static final List<String> MEMBERS =
      IntStream.range(0, 30).mapToObj("m%02d"::formatted).toList();
  private static final String FOUNDER = "m00";
  private static final String HUB = "m05";
  private static final String SECOND_HUB = "m06";
  private static final List<String> SURVIVORS =
      MEMBERS.stream().filter(name -> !name.equals(FOUNDER) && !name.equals(HUB)).toList();
  private static final Map<String, List<String>> MEMBERS_BY_ROLE =
      Map.of(
          "voter", List.of(FOUNDER, "m01", "m02", HUB, "m10"),
          "relay", List.of("m03", HUB),
          "coordinator", List.of(FOUNDER, "m04", "m12"));
  private static final int CLIENT_COUNT = 4;
  private static final int ANSWERS_PER_STAGE = 150;

  private final AtomicInteger answerCount = new AtomicInteger();
  private final List<Future<?>> clients = new ArrayList<>();
  private volatile Set<String> lostMembers = Set.of();
  private volatile boolean isExpelling;
  private volatile boolean isLoadStopped;

  @Test
  void everyAnswerIsRightWhileTheFounderAndAHubAreLost(@TempDir Path directory) throws Exception {
    try (CommandNetwork network = new CommandNetwork(directory);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      Set<Integer> gatewayPorts = Set.of(network.getPort(FOUNDER), network.getPort("m01"));
      try (TestProxy proxy = new TestProxy(gatewayPorts)) {
        network.createNetwork(FOUNDER, listRoles(FOUNDER));
        approveRoles(network, FOUNDER);
        int memberCount = 1;
        for (int nextCount : new int[] {3, 7, 13, 19, 25, 30}) {
          addMembers(network, memberCount, nextCount, proxy);
          memberCount = nextCount;
        }
        waitUntil(
            "the volunteers hold their roles",
            () -> {
              List<String> lines = network.callPeer(FOUNDER, "peer list").out().lines().toList();
              return MEMBERS_BY_ROLE.entrySet().stream()
                  .allMatch(
                      entry ->
                          lines.stream().filter(line -> line.contains(entry.getKey())).count()
                              == entry.getValue().size());
            });

        for (int seed = 0; seed < CLIENT_COUNT; seed++) {
          Random random = new Random(seed);
          clients.add(executor.submit(() -> sendQueries(network, random)));
        }
        waitForAnswers();
        lostMembers = Set.of(FOUNDER);
        network.killPeer(FOUNDER);
        waitForAnswers();
        lostMembers = Set.of(FOUNDER, HUB);
        network.killPeer(HUB);
        waitForAnswers();
        assertThat(listUnreached(network.queryTitles("m28", 1800)))
            .containsExactlyInAnyOrder(FOUNDER, HUB);

        isExpelling = true;
        for (String member : List.of(FOUNDER, HUB)) {
          checkSuccess(network.callPeer("m01", "peer expel --mappings keep", member));
        }
        waitForAnswers();
        JsonNode answer = network.queryTitles("m28", 1800);
        assertThat(answer.path("status").asText()).isEqualTo("complete");
        assertThat(listTitles(answer)).isEqualTo(SURVIVORS);
        assertThat(proxy.getRequestedPorts()).isEqualTo(gatewayPorts);
        isLoadStopped = true;
        for (Future<?> client : clients) {
          client.get();
        }
      } finally {
        isLoadStopped = true;
      }
    }
  }

  private static void addMembers(
      CommandNetwork network, int firstIndex, int endIndex, TestProxy proxy) throws IOException {
    List<String> names = MEMBERS.subList(firstIndex, endIndex);
    for (String name : names) {
      int index = MEMBERS.indexOf(name);
      boolean hasInboundPort = index < 10 || index % 2 == 1;
      boolean usesProxy = !hasInboundPort && index % 4 == 0;
      String gatewayOption =
          hasInboundPort ? "" : " --gateway " + (usesProxy ? FOUNDER + ",m01" : HUB + ",m02");
      network.createCatalog(name, listRoles(name));
      String arguments =
          "join "
              + network.invitePeer(MEMBERS.get(firstIndex - 1), name + gatewayOption)
              + (hasInboundPort ? " --host 127.0.0.1" : gatewayOption)
              + (usesProxy ? " --proxy " + proxy.getUrl() : "");
      assertThat(checkSuccess(network.createState(name, arguments)).err()).isEmpty();
      network.startPeer(name);
    }
    for (String name : names) {
      int index = MEMBERS.indexOf(name);
      network.waitUntilReady(name);
      network.linkPeers(name, index < 7 ? FOUNDER : index % 3 == 0 ? SECOND_HUB : HUB);
      approveRoles(network, name);
      assertThat(listTitles(network.queryTitles(name, 1800)))
          .isEqualTo(MEMBERS.subList(0, index + 1));
    }
  }

  private static String[] listRoles(String name) {
    return MEMBERS_BY_ROLE.keySet().stream()
        .filter(role -> MEMBERS_BY_ROLE.get(role).contains(name))
        .sorted()
        .toArray(String[]::new);
  }

  private static void approveRoles(CommandNetwork network, String name) throws IOException {
    for (String role : listRoles(name)) {
      checkSuccess(network.callPeer(FOUNDER, "peer role approve", role, name));
    }
  }

  /** Every running member's row must arrive once, and a missing row must be reported. */
  private boolean sendQueries(CommandNetwork network, Random random) throws IOException {
    while (!isLoadStopped) {
      JsonNode answer =
          network.queryTitles(
              SURVIVORS.get(random.nextInt(SURVIVORS.size())), 1800 + random.nextInt(1_000_000));
      List<String> titles = listTitles(answer);
      List<String> unreached = listUnreached(answer);
      Set<String> lost = lostMembers;
      assertThat(unreached).as("%s", answer).allMatch(lost::contains);
      assertThat(titles)
          .as("%s", answer)
          .doesNotHaveDuplicates()
          .isSubsetOf(MEMBERS)
          .containsAll(MEMBERS.stream().filter(name -> !lost.contains(name)).toList())
          .containsAll(answer.path("covered").findValuesAsText("peer"));
      assertThat(answer.path("status").asText())
          .isEqualTo(unreached.isEmpty() ? "complete" : "partial");
      if (!isExpelling) {
        assertThat(MEMBERS).allMatch(name -> titles.contains(name) || unreached.contains(name));
      }
      answerCount.incrementAndGet();
    }
    return true;
  }

  private void waitForAnswers() throws Exception {
    int expectedCount = answerCount.get() + ANSWERS_PER_STAGE;
    waitUntil(
        expectedCount + " answers are checked",
        () -> {
          for (Future<?> client : clients) {
            if (client.isDone()) {
              client.get();
            }
          }
          return answerCount.get() >= expectedCount;
        });
  }

  private static List<String> listUnreached(JsonNode answer) {
    return answer.path("unreached").findValuesAsText("peer");
  }
}
