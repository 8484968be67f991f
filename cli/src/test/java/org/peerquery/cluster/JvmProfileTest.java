package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.MemoryBudget;

final class JvmProfileTest {
  @Test
  void relaysAndVotersUseOnlyC1OnOneCore() {
    assertThat(listC1Profiles(1))
        .containsExactly(JvmProfile.ORDINARY, JvmProfile.RELAY, JvmProfile.VOTER);
    assertThat(listC1Profiles(2)).containsExactly(JvmProfile.ORDINARY);
  }

  @Test
  void ordinaryMemberWithALargeSnapshotUsesC2() {
    assertThat(JvmProfile.ORDINARY.listOptions(1, 800, 2_000_000_000L))
        .contains("-XX:+UseSerialGC")
        .doesNotContain("-XX:TieredStopAtLevel=1");
  }

  /** A fixed initial size or young generation would stop the JVM, or leave it no old generation. */
  @Test
  void coordinatorOfALargeNetworkNamesNoSizeThatASmallerMaximumContradicts() {
    assertThat(JvmProfile.COORDINATOR.listOptions(32, 800, 0))
        .contains("-XX:NewRatio=8")
        .noneMatch(option -> option.matches("-Xm[sn].*"));
  }

  /** A voter keeps a third of its heap for the registry. A coordinator has a machine of 4 GB. */
  @ParameterizedTest
  @CsvSource({
    "ORDINARY, 512, -Xmx512m, 86",
    "RELAY, 768, -Xmx768m, 78",
    "VOTER, 1024, -Xmx1g, 66",
    "COORDINATOR, 2457, -XX:MaxRAMPercentage=60, 81",
    "GENERAL, 2048, -Xmx2g, 86"
  })
  void sharesOfEachProfileLeaveRoomInItsHeap(
      JvmProfile profile, long heapMebibytes, String heapOption, long maxPercentage) {
    List<String> options = profile.listOptions(4, 800, 0);
    assertThat(options).contains(heapOption).doesNotContain("");
    boolean isStandIn = options.contains("-D" + MemoryBudget.STAND_IN_PROPERTY + "=true");
    long heapBytes = heapMebibytes << 20;
    long receivedBytes =
        MemoryBudget.FAST_REPLIES.computeBytes(heapBytes)
            + MemoryBudget.SLOW_REPLIES.computeBytes(heapBytes);
    assertThat(MemoryBudget.computeReservedBytes(heapBytes, isStandIn) + receivedBytes)
        .isLessThan(heapBytes * maxPercentage / 100);
  }

  private static Stream<JvmProfile> listC1Profiles(int coreCount) {
    return Stream.of(JvmProfile.values())
        .filter(
            profile ->
                profile.listOptions(coreCount, 4, 10_000_000).contains("-XX:TieredStopAtLevel=1"));
  }
}
