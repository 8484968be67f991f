package org.peerquery.registry.state;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.peerquery.wire.LayoutCodec;

/**
 * A saved change. One request makes one version, which can hold several revisions.
 *
 * @param requestId the random id of the request, which makes its retries idempotent
 * @param versionHash identifies {@code version} and all before it, so that a reused number shows
 */
public record Revision(
    long version,
    String author,
    long savedAtMillis,
    long requestId,
    Change change,
    long versionHash) {
  private static final int OVERHEAD_BYTES = 256;
  private static final long INITIAL_VERSION_HASH = 1;

  /** Creates a revision of a network's first version, which no request made. */
  public static Revision createInitial(String author, long savedAtMillis, Change change) {
    return new Revision(1, author, savedAtMillis, 0, change, INITIAL_VERSION_HASH);
  }

  /** Returns whether release 0.1.0, which stored no hashes, saved this revision. */
  boolean isFromFormat1() {
    return versionHash == 0;
  }

  /** Returns the version before {@code history} last created its key, unless that is now absent. */
  public static OptionalLong findVersionBeforeCreation(List<Revision> history) {
    return history.reversed().stream()
        .takeWhile(revision -> !revision.change().isDeletion())
        .mapToLong(revision -> revision.version() - 1)
        .min();
  }

  public Revision replaceChange(Change otherChange) {
    return new Revision(version, author, savedAtMillis, requestId, otherChange, versionHash);
  }

  /** Estimates the encoded size, for the limits on pages, history and the whole registry. */
  public long estimateByteCount() {
    long byteCount = OVERHEAD_BYTES;
    if (change instanceof Change.MappingChange mapping && mapping.sql() != null) {
      byteCount += mapping.sql().getBytes(StandardCharsets.UTF_8).length;
      byteCount += Objects.requireNonNullElse(mapping.suspensionReason(), "").length();
    } else if (change instanceof Change.SuspensionChange suspension && suspension.isAdvisory()) {
      byteCount += Objects.requireNonNullElse(suspension.problem(), "").length();
    } else if (change instanceof Change.LayoutChange layout && layout.layout() != null) {
      byteCount += LayoutCodec.encodeLayout(layout.layout()).getSerializedSize();
    } else if (change instanceof Change.RequestRecord request) {
      byteCount += request.refusalMessage().length();
    }
    return byteCount;
  }
}
