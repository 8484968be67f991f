package org.peerquery.mirror;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.peerquery.storage.config.Publishing;
import org.peerquery.storage.snapshot.SnapshotRetention;

/**
 * The settings of a {@link MirrorService}.
 *
 * @param directory holds one directory for each member whose snapshots this member mirrors
 * @param lossMillis how long a mirror that the network chose may fail before it is replaced
 * @param idleMillis see {@link SnapshotRetention#IDLE_MILLIS}
 */
public record MirrorSettings(
    Path directory, Publishing publishing, long lossMillis, long idleMillis) {
  private static final long LOSS_SECONDS = Long.getLong("peerquery.mirror.lossSeconds", 600);

  public static MirrorSettings createDefault(Path directory, Publishing publishing) {
    return new MirrorSettings(
        directory,
        publishing,
        TimeUnit.SECONDS.toMillis(LOSS_SECONDS),
        SnapshotRetention.IDLE_MILLIS);
  }
}
