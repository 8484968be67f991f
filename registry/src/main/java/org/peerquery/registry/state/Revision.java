package org.peerquery.registry.state;

import java.nio.charset.StandardCharsets;
import org.peerquery.wire.LayoutCodec;

/**
 * A saved change. One request makes one version, which can hold several revisions.
 *
 * @param requestId the random id of the request, which makes its retries idempotent
 */
public record Revision(
    long version, String author, long savedAtMillis, long requestId, Change change) {
  private static final int OVERHEAD_BYTES = 256;

  /** Estimates the encoded size, for the limits on pages, history and the whole registry. */
  public long estimateByteCount() {
    long byteCount = OVERHEAD_BYTES;
    if (change instanceof Change.MappingChange mapping && mapping.sql() != null) {
      byteCount += mapping.sql().getBytes(StandardCharsets.UTF_8).length;
    } else if (change instanceof Change.LayoutChange layout && layout.layout() != null) {
      byteCount += LayoutCodec.encodeLayout(layout.layout()).getSerializedSize();
    }
    return byteCount;
  }
}
