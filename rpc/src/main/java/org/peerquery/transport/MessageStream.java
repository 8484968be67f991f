package org.peerquery.transport;

/**
 * An ordered, two-way sequence of messages that lasts as long as one connection. Both ends can
 * therefore keep state that depends on every earlier message. Use it on the transport's event loop.
 */
public interface MessageStream {
  /** Queues {@code payload}. The caller bounds the queue by consulting {@link #isWritable}. */
  void sendData(byte[] payload);

  /**
   * Queues a large reply, which the stream's other messages may overtake. Its unsent part is
   * dropped once {@code timeoutMillis} have passed, or by {@link #discardReplies}.
   *
   * @param replyId is not 0
   */
  default void sendReply(int replyId, byte[] payload, long timeoutMillis) {
    sendData(payload);
  }

  /** Drops what is unsent of the replies with {@code replyId}. */
  default void discardReplies(int replyId) {}

  boolean isWritable();

  /** Why a stream ended. */
  enum CloseReason {
    /** No connection was established. */
    REFUSED,
    /** An established connection closed. */
    RESET,
    /** The other end did not respond to pings or to a connection attempt. */
    SILENT
  }

  /** One end of a stream. Its methods run on the event loop, never inside {@code sendData}. */
  interface Listener {
    /** Handles a message. An exception closes the connection. */
    void handleData(byte[] payload);

    /** Called exactly once. */
    void handleClose(CloseReason reason);

    /** Returns whether the other end owes a reply, so that its silence is a failure. */
    default boolean isAwaitingData() {
      return false;
    }
  }
}
