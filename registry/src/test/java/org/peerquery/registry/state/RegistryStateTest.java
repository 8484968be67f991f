package org.peerquery.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;

class RegistryStateTest {
  /** Compares a compacted state, and a follower of it, with a plain map for each version. */
  @Test
  void retainedVersionsEqualPlainModel() {
    Random random = new Random(1);
    RegistryState state = RegistryState.createInitial(1, List.of());
    RegistryState follower = RegistryState.EMPTY;
    List<Map<String, String>> models = new ArrayList<>(List.of(Map.of(), Map.of()));
    for (int step = 0; step < 400; step++) {
      String name = "mapping" + random.nextInt(8);
      String sql = random.nextInt(4) == 0 ? null : "x".repeat(random.nextInt(500));
      Map<String, String> model = new HashMap<>(models.getLast());
      model.compute(name, (key, old) -> sql);
      models.add(model);
      RegistryState draft =
          state.appendVersion(
              "bonn",
              0,
              step,
              List.of(new Change.MappingChange(name, "jena", "bonn", sql, OptionalLong.empty())));
      Delta delta = draft.createDelta(state.getVersions());
      state =
          state.applyDelta(
              new Delta(
                  delta.baseVersion(),
                  delta.version(),
                  draft.findOldestVersionWithin(5_000),
                  delta.directoryVersion(),
                  delta.revisions(),
                  delta.manifests()));
      for (int publishCount = random.nextInt(3); publishCount > 0; publishCount--) {
        Manifest manifest =
            Manifest.createDraft("peer" + random.nextInt(20), step, 1, 0, 0, MirrorSet.NONE);
        state =
            state.appendManifests(
                List.of(manifest.assignVersion(state.getManifests().dataVersion() + 1, false)));
      }

      assertThat(state.getTotalByteCount() - state.getCurrentByteCount())
          .isLessThanOrEqualTo(5_000);
      for (long version = state.getOldestVersion(); version <= state.getVersion(); version++) {
        assertThat(
                state.listRevisionsInForce(version).stream()
                    .map(revision -> (Change.MappingChange) revision.change())
                    .collect(
                        Collectors.toMap(Change.MappingChange::name, Change.MappingChange::sql)))
            .isEqualTo(models.get((int) version));
      }
      if (random.nextInt(8) == 0) {
        Delta missing = state.createDelta(follower.getVersions());
        follower =
            (missing.baseVersion() == 0 ? RegistryState.EMPTY : follower).applyDelta(missing);
        assertThat(follower.createWholeDelta()).isEqualTo(state.createWholeDelta());
      }
    }
    assertThat(state.getVersion() - state.getOldestVersion()).isBetween(5L, 20L);
  }
}
