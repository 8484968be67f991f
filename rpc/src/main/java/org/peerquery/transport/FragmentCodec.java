package org.peerquery.transport;

import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * Compresses fragments, each by itself, so that all connections of an event loop share one state.
 * It allocates that at first use. Confined to the event loop.
 */
final class FragmentCodec {
  private @Nullable Deflater deflater;
  private @Nullable Inflater inflater;
  private byte[] deflatedBytes = new byte[0];

  /**
   * Compresses a fragment into {@link #getDeflatedBytes}. Returns the compressed length, or 0 if
   * that would save less than an eighth.
   */
  int deflateFragment(byte[] payload, int offset, int length) {
    if (deflater == null) {
      deflater = new Deflater(Deflater.BEST_SPEED, true);
      deflatedBytes = new byte[Frame.FRAGMENT_BYTES];
    }
    deflater.reset();
    deflater.setInput(payload, offset, length);
    deflater.finish();
    int deflatedLength = deflater.deflate(deflatedBytes, 0, length - length / 8);
    boolean isFinished = deflater.finished();
    // The deflater would keep the payload alive.
    deflater.setInput(Frame.NO_PAYLOAD);
    return isFinished ? deflatedLength : 0;
  }

  byte[] getDeflatedBytes() {
    return deflatedBytes;
  }

  /** Continues {@code payload} at {@code offset}, and returns the number of bytes added. */
  int inflateFragment(byte[] fragment, byte[] payload, int offset) {
    if (inflater == null) {
      inflater = new Inflater(true);
    }
    inflater.reset();
    inflater.setInput(fragment);
    try {
      int length =
          inflater.inflate(
              payload, offset, Math.min(Frame.FRAGMENT_BYTES, payload.length - offset));
      if (!inflater.finished()) {
        throw Frame.createError("a compressed fragment is incomplete or too long");
      }
      return length;
    } catch (DataFormatException e) {
      throw Frame.createError("a compressed fragment is damaged: " + e.getMessage());
    }
  }
}
