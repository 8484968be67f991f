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

  private static Stream<JvmProfile> listC1Profiles(int coreCount) {
    return Stream.of(JvmProfile.values())
        .filter(profile -> profile.listOptions(coreCount).contains("-XX:TieredStopAtLevel=1"));
  }
}
