package org.peerquery.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.PeerMain;
import org.peerquery.storage.config.Publishing;

/** The {@code publish} and {@code mirrors} of a cluster's peers whose peer.yaml names none. */
public record PublishDefaults(Publishing.Mode mode, int mirrorCount) {
  static final PublishDefaults INITIAL = new PublishDefaults(Publishing.Mode.LIVE, 0);

  public PublishDefaults {
    if (mirrorCount < 0 || mirrorCount > Publishing.MAX_MIRRORS) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--mirrors is %d; it must lie between 0 and %d"
              .formatted(mirrorCount, Publishing.MAX_MIRRORS));
    }
  }

  /** Returns {@code jvmOptions} after the {@code ROLE=OPTION} entries that pass these to a peer. */
  List<String> addJvmOptions(List<String> jvmOptions) {
    return Stream.concat(
            Stream.of(
                "all=-D" + PeerMain.PUBLISH_PROPERTY + "=" + mode.name(),
                "all=-D" + PeerMain.MIRRORS_PROPERTY + "=" + mirrorCount),
            jvmOptions.stream())
        .toList();
  }
}
