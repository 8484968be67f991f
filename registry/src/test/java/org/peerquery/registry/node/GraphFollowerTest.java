package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Deadline;
import org.peerquery.registry.protocol.StateReads;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Transport;

class GraphFollowerTest {
  private static final RegistryState LARGE_STATE = createLargeState();

  private final List<String> askedVoters = new CopyOnWriteArrayList<>();

  @Test
  void slowVoterDelaysNoVersionThatAnotherVoterHas() {
    try (GraphFollower follower = new GraphFollower(createTransport(Set.of("a")))) {
      var slowFetch = follower.fetchVersions("a", LARGE_STATE.getVersions());
      waitUntil(
          "the version has arrived from b",
          () -> follower.fetchVersions("b", LARGE_STATE.getVersions()).isDone());
      assertThat(follower.getVersions()).isEqualTo(LARGE_STATE.getVersions());
      assertThat(slowFetch).succeedsWithin(Duration.ofSeconds(30));
      assertThat(askedVoters).containsExactly("a", "b", "b");
    }
  }

  @Test
  void slowPageIsRequestedFromTwoVotersAtMost() {
    List<String> voters = List.of("a", "b", "c");
    try (GraphFollower follower = new GraphFollower(createTransport(Set.copyOf(voters)))) {
      Deadline end = Deadline.afterMillis(1_000);
      waitUntil(
          "all voters have reported the version for a second",
          () -> {
            boolean hasEnded = end.isExpired();
            for (String voter : voters) {
              var _ = follower.fetchVersions(voter, LARGE_STATE.getVersions());
            }
            return hasEnded && askedVoters.size() > 1;
          });
      assertThat(askedVoters).hasSize(2).doesNotHaveDuplicates();
    }
  }

  @Test
  void newVersionWaitsForOneEarlierVersionAtMost() {
    List<RegistryState> states = new ArrayList<>(List.of(RegistryState.EMPTY));
    for (int version = 1; version <= 6; version++) {
      states.add(
          states
              .getLast()
              .appendVersion(
                  "a",
                  0,
                  version,
                  List.of(
                      new Change.LayoutChange(
                          "a", RegistryNetwork.createLayout("column" + version)))));
    }
    List<Long> compiledVersions = new CopyOnWriteArrayList<>();
    try (GraphFollower follower = new GraphFollower(null)) {
      List<CompletableFuture<?>> requests = new ArrayList<>();
      requests.add(
          follower.requestGraph(6).thenAccept(graph -> compiledVersions.add(graph.version())));
      for (int version = 1; version <= 4; version++) {
        requests.add(
            follower
                .requestGraph(version)
                .thenAccept(
                    graph -> {
                      compiledVersions.add(graph.version());
                      follower.offerState(states.get(6));
                    }));
      }
      follower.offerState(states.get(5));
      follower.startFollowing();
      requests.forEach(CompletableFuture::join);
    }
    assertThat(compiledVersions).element(1).isEqualTo(6L);
  }

  /** Returns a state whose delta has two pages. */
  private static RegistryState createLargeState() {
    RegistryState state = RegistryState.EMPTY;
    for (int version = 1; version <= 3; version++) {
      String sql = RegistryNetwork.createSql("b", "a", "l.title") + " -- " + "x".repeat(600_000);
      state =
          state.appendVersion(
              "a",
              0,
              version,
              List.of(new Change.MappingChange("m", "b", "a", sql, OptionalLong.empty())));
    }
    return state;
  }

  /** Its voters answer from {@link #LARGE_STATE}, except that {@code slowVoters} never finish. */
  private Transport createTransport(Set<String> slowVoters) {
    InvocationHandler handler =
        (_, _, arguments) -> {
          askedVoters.add((String) arguments[0]);
          return slowVoters.contains(arguments[0])
              ? new CompletableFuture<>()
              : CompletableFuture.completedFuture(
                  StateReads.answerDelta(LARGE_STATE, (byte[]) arguments[2]));
        };
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, handler);
  }
}
