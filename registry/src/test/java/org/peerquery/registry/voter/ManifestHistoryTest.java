package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestHistoryTest {
  @TempDir Path directory;

  @BeforeEach
  void recordThreeDataVersionsInTwoEntries() throws IOException {
    ManifestHistory history = new ManifestHistory(directory);
    history.recordHash(0, 1, 11, true);
    history.recordHash(1, 3, 33, true);
  }

  @Test
  void dataVersionInsideOneEntryConflicts() throws IOException {
    ManifestHistory history = new ManifestHistory(directory);
    assertThat(history.conflictsWith(1, 11)).isFalse();
    assertThat(history.conflictsWith(2, 22)).isTrue();
    assertThat(history.conflictsWith(3, 33)).isFalse();
    assertThat(history.conflictsWith(4, 44)).isFalse();
  }

  @Test
  void forgetsDataVersionsBeyondARestoredLog() throws IOException {
    ManifestHistory history = new ManifestHistory(directory);
    history.recordHash(0, 1, 11, true);
    history.recordHash(1, 2, 22, true);
    assertThat(new ManifestHistory(directory).conflictsWith(3, 34)).isFalse();
  }
}
