package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  private static Stream<JvmProfile> listC1Profiles(int coreCount) {
    return Stream.of(JvmProfile.values())
        .filter(
            profile ->
                profile.listOptions(coreCount, 4, 10_000_000).contains("-XX:TieredStopAtLevel=1"));
  }
}
