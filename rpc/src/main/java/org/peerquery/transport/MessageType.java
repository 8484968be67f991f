package org.peerquery.transport;

/**
 * A kind of message, declared as a constant by the package that handles it. Codes 1 to 11 belong to
 * {@code dispatch}, 12 to 15 to the transport, 16 to 47 to {@code registry}, and 48 to 63 to the
 * packages above those.
 *
 * @param failsOnSilence whether a request fails as soon as its destination is suspected, so that
 *     the caller can fail over. While such a request waits, a silent destination is pinged several
 *     times a second, so long polls must not set it.
 */
public record MessageType(int code, String name, boolean failsOnSilence) {
  static final int CODE_COUNT = 64;

  public MessageType {
    if (code < 1 || code >= CODE_COUNT) {
      throw new IllegalArgumentException(
          "code " + code + " is not between 1 and " + (CODE_COUNT - 1));
    }
  }

  /** Returns the same type on the wire, for a sender that does not wait for a silent peer. */
  MessageType withFailureOnSilence() {
    return new MessageType(code, name, true);
  }
}
