package org.peerquery.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Feeds damaged copies of a valid message to a decoder. */
public final class ByteFuzzer {
  private static final int ROUND_COUNT = 20_000;

  private ByteFuzzer() {}

  /**
   * Asserts that {@code decoder} rejects each truncation of {@code message}, and that it reports
   * any other damage only as {@link ErrorCode#MALFORMED_MESSAGE}.
   */
  public static void fuzzDecoder(byte[] message, Consumer<byte[]> decoder) {
    for (int length = 0; length < message.length; length++) {
      assertThat(isAccepted(Arrays.copyOf(message, length), decoder))
          .as("the first %d bytes", length)
          .isFalse();
    }
    fuzzMutations(message, decoder);
  }

  /** Like {@link #fuzzDecoder}, for a Protocol Buffers message, which may end after any field. */
  public static void fuzzMutations(byte[] message, Consumer<byte[]> decoder) {
    assertThat(isAccepted(message, decoder)).as("the undamaged message").isTrue();
    for (int length = 0; length < message.length; length++) {
      var _ = isAccepted(Arrays.copyOf(message, length), decoder);
    }
    Random random = new Random(1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      byte[] damaged = message.clone();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        int index = random.nextInt(damaged.length);
        switch (random.nextInt(3)) {
          case 0 -> damaged[index] = (byte) random.nextInt(8);
          case 1 -> damaged[index] = (byte) random.nextInt();
          // A run of continuation bytes makes a huge or negative varint.
          default ->
              Arrays.fill(
                  damaged,
                  index,
                  Math.min(damaged.length, index + random.nextInt(11)),
                  (byte) 0xFF);
        }
      }
      var _ = isAccepted(damaged, decoder);
    }
  }

  private static boolean isAccepted(byte[] message, Consumer<byte[]> decoder) {
    try {
      decoder.accept(message);
      return true;
    } catch (PeerQueryException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.MALFORMED_MESSAGE);
      return false;
    }
  }
}
