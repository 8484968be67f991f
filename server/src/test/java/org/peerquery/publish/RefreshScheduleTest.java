package org.peerquery.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.storage.config.Publishing;

final class RefreshScheduleTest {
  private static final Instant NOW = Instant.parse("2030-01-01T12:00:00Z");
  private static final Publishing HOURLY =
      Publishing.createClusterDefaults(Publishing.Mode.SNAPSHOT, 0);
  private static final Publishing MANUAL =
      new Publishing(Publishing.Mode.SNAPSHOT, null, Publishing.Mirrors.NONE, 0);

  private final Random random = new Random(1);
  private long clockNanos;

  @Test
  void spreadsRefreshesOverTheLastFifthOfTheInterval() {
    Set<Instant> starts = new HashSet<>();
    for (int index = 0; index < 100; index++) {
      RefreshSchedule schedule = new RefreshSchedule(HOURLY, random, () -> clockNanos);
      Instant start = schedule.findNextStart(createManifest(NOW), true, NOW);
      assertThat(start).isBetween(NOW.plusSeconds(48 * 60), NOW.plusSeconds(60 * 60));
      clockNanos += Duration.ofSeconds(5).toNanos();
      assertThat(schedule.findNextStart(createManifest(NOW), true, NOW.plusSeconds(5)))
          .isEqualTo(start);
      starts.add(start);
    }
    assertThat(starts).hasSizeGreaterThan(90);
  }

  @Test
  void overdueOrFutureExportTimeDelaysNoRefresh() {
    assertThat(findStart(HOURLY, createManifest(NOW.minus(Duration.ofDays(1)))))
        .isBetween(NOW, NOW.plusSeconds(60));
    assertThat(findStart(HOURLY, createManifest(NOW.plus(Duration.ofDays(1)))))
        .isBefore(NOW.plusSeconds(3601));
  }

  @Test
  void wallClockCorrectionDelaysNoRefresh() {
    RefreshSchedule schedule = new RefreshSchedule(HOURLY, random, () -> clockNanos);
    Instant wrongTime = NOW.plus(Duration.ofHours(2));
    schedule.recordPublish(Duration.ZERO, true);
    schedule.findNextStart(createManifest(wrongTime), true, wrongTime);

    assertThat(schedule.findNextStart(createManifest(wrongTime), true, NOW))
        .isBetween(NOW.plusSeconds(47 * 60), NOW.plusSeconds(60 * 60));
  }

  @Test
  void onlyAChangeOfTheModeOverridesManual() {
    assertThat(findStart(MANUAL, createManifest(Instant.EPOCH))).isNull();
    assertThat(findStart(MANUAL, createManifest(NOW).assignVersion(2, true))).isNull();
    assertThat(findStart(HOURLY, createManifest(NOW).assignVersion(2, true))).isEqualTo(NOW);
    assertThat(findStart(MANUAL, null)).isEqualTo(NOW);
    assertThat(findStart(Publishing.DEFAULT, createManifest(NOW))).isEqualTo(NOW);
    assertThat(findStart(Publishing.DEFAULT, null)).isNull();
  }

  @Test
  void failuresBackOffAfterThePublishsOwnDuration() {
    RefreshSchedule schedule = new RefreshSchedule(HOURLY, random, () -> clockNanos);
    schedule.recordPublish(Duration.ofSeconds(30), false);
    assertThat(schedule.findNextStart(null, false, NOW)).isEqualTo(NOW.plusMillis(30_500));
    for (int count = 0; count < 20; count++) {
      schedule.recordPublish(Duration.ZERO, false);
    }
    assertThat(schedule.findNextStart(null, false, NOW)).isEqualTo(NOW.plusSeconds(300));
  }

  private Instant findStart(Publishing settings, Manifest manifest) {
    return new RefreshSchedule(settings, random, () -> clockNanos)
        .findNextStart(manifest, true, NOW);
  }

  private static Manifest createManifest(Instant exportedAt) {
    return Manifest.createDraft("weimar", 1, 7, exportedAt.toEpochMilli(), 0, MirrorSet.NONE)
        .assignVersion(1, false);
  }
}
