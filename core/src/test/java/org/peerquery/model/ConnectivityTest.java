package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectivityTest {
  /** Each link is two letters, its source and its target. */
  private static Connectivity createNetwork(String links, String... departedPeers) {
    Connectivity connectivity =
        new Connectivity(List.of("a", "b", "c", "d"), List.of(departedPeers));
    for (String link : links.split(" ", -1)) {
      connectivity.addLink(link.substring(0, 1), link.substring(1));
    }
    return connectivity;
  }

  @Test
  void namesBothSidesOfTwoWayHub() {
    Connectivity network = createNetwork("ab ba bc cb cd dc");
    assertThat(network.findCuts("b"))
        .containsExactly(
            new Connectivity.Cut(List.of("a"), List.of("c", "d")),
            new Connectivity.Cut(List.of("c", "d"), List.of("a")));
    assertThat(network.findCuts("a")).isEmpty();
  }

  @Test
  void needsEveryMemberOfOneWayRingAndNoneOfTwoWayRing() {
    assertThat(createNetwork("ab bc ca").findCuts("b"))
        .containsExactly(new Connectivity.Cut(List.of("a"), List.of("c")));
    assertThat(createNetwork("ab ba bc cb ca ac").findCuts("b")).isEmpty();
  }

  @Test
  void passesThroughDepartedPeerWithoutNamingIt() {
    assertThat(createNetwork("ab bc cd", "b").findCuts("c"))
        .containsExactly(new Connectivity.Cut(List.of("a"), List.of("d")));
    assertThat(createNetwork("bc cd", "b").findCuts("c")).isEmpty();
  }
}
