package org.peerquery.storage.config;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MirrorSet;

/**
 * The settings of {@code peer.yaml} for snapshots.
 *
 * @param refreshInterval null for {@code refresh: manual}
 * @param mirrorCapacityBytes the disk space that this member offers for other members' snapshots
 */
public record Publishing(
    Mode mode, @Nullable Duration refreshInterval, Mirrors mirrors, long mirrorCapacityBytes) {
  public static final int MAX_MIRRORS = MirrorSet.MAX_COUNT;
  public static final Publishing DEFAULT =
      new Publishing(Mode.LIVE, Duration.ofHours(1), Mirrors.NONE, 0);

  public enum Mode {
    LIVE,
    SNAPSHOT
  }

  /**
   * The members that may keep a copy of this member's snapshot.
   *
   * @param names the listed members; empty if the network chooses {@code count} members
   * @param count the number of mirrors, which is the size of {@code names} if there are any
   */
  public record Mirrors(List<String> names, int count) {
    public static final Mirrors NONE = new Mirrors(List.of(), 0);
  }

  /**
   * Returns the defaults of {@code cluster up --publish MODE --mirrors N}. With mirrors, each
   * member offers unlimited capacity.
   */
  public static Publishing createClusterDefaults(Mode mode, int mirrorCount) {
    return new Publishing(
        mode,
        DEFAULT.refreshInterval,
        new Mirrors(List.of(), mirrorCount),
        mirrorCount > 0 ? Long.MAX_VALUE : 0);
  }
}
