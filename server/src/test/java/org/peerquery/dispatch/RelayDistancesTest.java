package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RelayDistancesTest {
  private static final List<String> RELAYS = List.of("a", "b", "c", "d", "e", "f");

  private final Map<String, Integer> roundTripMillis =
      new HashMap<>(Map.of("a", 1, "b", 4, "c", 9, "d", 30, "e", 45, "f", 80));
  private final RelayDistances distances =
      new RelayDistances(
          relay ->
              roundTripMillis.containsKey(relay)
                  ? CompletableFuture.completedFuture(
                      TimeUnit.MILLISECONDS.toNanos(roundTripMillis.get(relay)))
                  : new CompletableFuture<>());
  private final BitSet unusable = new BitSet();
  private long nowNanos;

  @Test
  void relaysOfOtherSitesAreFar() {
    assertThat(refreshFarRelays()).containsExactly("d", "e", "f");
  }

  @Test
  void nextSiteIsNearWhileTheNearestRelaysAreUnusable() {
    unusable.set(0, 3);
    assertThat(refreshFarRelays()).containsExactly("f");
    unusable.set(0, RELAYS.size());
    assertThat(refreshFarRelays()).isEmpty();
  }

  @Test
  void oneNearRelayDoesNotGetAllGroups() {
    roundTripMillis.putAll(Map.of("b", 30, "c", 30));
    assertThat(refreshFarRelays()).containsExactly("f");
  }

  @Test
  void relayBecomesFarAfterTwoProbes() {
    roundTripMillis.remove("f");
    assertThat(refreshFarRelays()).containsExactly("d", "e");
    roundTripMillis.put("c", 300);
    assertThat(refreshFarRelays()).containsExactly("d", "e");
    assertThat(refreshFarRelays()).containsExactly("c", "d", "e");
  }

  private List<String> refreshFarRelays() {
    nowNanos += RelayDistances.REFRESH_NANOS;
    return distances.findFarRelays(RELAYS, unusable, nowNanos).stream()
        .mapToObj(RELAYS::get)
        .toList();
  }
}
