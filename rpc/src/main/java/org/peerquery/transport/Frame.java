package org.peerquery.transport;

import static org.peerquery.wire.Messages.parseMessage;

import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.TransportProto;

/**
 * The unit of the wire protocol. The header holds, big-endian: protocol version (1 byte), kind (1),
 * message type (1), request id (4), timeout in milliseconds (4) and payload length (4).
 *
 * <p>If the kind's top bit is set, the payload follows in fragments, which are frames themselves.
 * Each continues the latest unfinished frame.
 */
@SuppressWarnings("ArrayRecordComponent") // The payload is handed over, never compared.
record Frame(Kind kind, int typeCode, int requestId, int timeoutMillis, byte[] payload) {
  static final int PROTOCOL_VERSION = 2;
  static final int HEADER_BYTES = 15;

  /** The most bytes of a payload in one fragment. They take 26 ms at 10 Mbit/s. */
  static final int FRAGMENT_BYTES = 32 << 10;

  /** The request id of an {@code ERROR} frame that states why the connection closes. */
  static final int CONNECTION_ERROR_ID = 0;

  /** The first release that reads {@link Kind#ABORT}. */
  static final int ABORT_RELEASE = 2;

  static final byte[] NO_PAYLOAD = new byte[0];
  static final Frame PING = new Frame(Kind.PING, 0, 0, 0, NO_PAYLOAD);
  static final Frame PONG = new Frame(Kind.PONG, 0, 0, 0, NO_PAYLOAD);

  private static final Kind[] KINDS = Kind.values();
  private static final int FRAGMENTED_BIT = 0x80;

  /** The ordinals are the wire values. */
  enum Kind {
    PING,
    PONG,
    REQUEST,
    RESPONSE,
    ERROR,
    CANCEL,
    MESSAGE,
    STREAM_DATA,
    FRAGMENT,
    DEFLATED_FRAGMENT,

    /** Discards the latest unfinished frame. Only the accepting end sends it. */
    ABORT;

    boolean isFragment() {
      return this == FRAGMENT || this == DEFLATED_FRAGMENT;
    }
  }

  /** The fields that decide whether a frame is accepted, known before its payload arrives. */
  record Header(
      Kind kind,
      int typeCode,
      int requestId,
      int timeoutMillis,
      int payloadLength,
      boolean isFragmented) {
    @SuppressWarnings("EnumOrdinal") // The protocol version covers the order of the kinds.
    byte[] encodeHeader() {
      byte[] bytes = new byte[HEADER_BYTES];
      bytes[0] = PROTOCOL_VERSION;
      bytes[1] = (byte) (kind.ordinal() | (isFragmented ? FRAGMENTED_BIT : 0));
      bytes[2] = (byte) typeCode;
      writeInt(bytes, 3, requestId);
      writeInt(bytes, 7, timeoutMillis);
      writeInt(bytes, 11, payloadLength);
      return bytes;
    }
  }

  /**
   * Returns whether a payload of {@code length} may be sent within one of {@code startedLength}.
   * All unfinished payloads of a connection then take at most 4/3 of the first, plus one fragment.
   */
  static boolean mayInterrupt(int length, int startedLength) {
    return startedLength > FRAGMENT_BYTES && length <= Math.max(FRAGMENT_BYTES, startedLength / 4);
  }

  static Frame ofStreamData(int typeCode, byte[] payload) {
    return new Frame(Kind.STREAM_DATA, typeCode, 0, 0, payload);
  }

  static Frame ofError(int requestId, PeerQueryException error) {
    byte[] payload =
        ErrorCodec.encodeError(error.getCode(), String.valueOf(error.getMessage())).toByteArray();
    return new Frame(Kind.ERROR, 0, requestId, 0, payload);
  }

  static Header decodeHeader(byte[] bytes) {
    int version = bytes[0] & 0xFF;
    int kind = bytes[1] & 0xFF & ~FRAGMENTED_BIT;
    int typeCode = bytes[2] & 0xFF;
    int length = readInt(bytes, 11);
    if (version != PROTOCOL_VERSION) {
      throw createError(
          "protocol version "
              + version
              + " is not "
              + PROTOCOL_VERSION
              + "; run the same release on both peers");
    }
    if (kind >= KINDS.length
        || typeCode >= MessageType.CODE_COUNT
        || length < 0
        || length > Transport.MAX_PAYLOAD_BYTES) {
      throw createError(
          "invalid header with kind " + kind + ", type " + typeCode + " and length " + length);
    }
    return new Header(
        KINDS[kind],
        typeCode,
        readInt(bytes, 3),
        readInt(bytes, 7),
        length,
        (bytes[1] & FRAGMENTED_BIT) != 0);
  }

  static PeerQueryException createError(String problem) {
    return new PeerQueryException(ErrorCode.MALFORMED_MESSAGE, "malformed frame: " + problem);
  }

  int getSize() {
    return HEADER_BYTES + payload.length;
  }

  Header createHeader(boolean isFragmented) {
    return new Header(kind, typeCode, requestId, timeoutMillis, payload.length, isFragmented);
  }

  /**
   * Frames of one lane keep their order: those of one request, one message type, one stream, or one
   * reply within a stream.
   */
  long getLane() {
    return kind == Kind.STREAM_DATA || kind == Kind.MESSAGE
        ? computeStreamLane(typeCode, requestId)
        : Integer.toUnsignedLong(requestId);
  }

  static long computeStreamLane(int typeCode, int replyId) {
    return -1L - typeCode - Integer.toUnsignedLong(replyId) * MessageType.CODE_COUNT;
  }

  /** Returns the exception that an {@code ERROR} frame carries. */
  PeerQueryException decodeError() {
    TransportProto.Error error = parseMessage(TransportProto.Error.parser(), payload);
    return new PeerQueryException(ErrorCodec.decodeCode(error), error.getMessage());
  }

  private static int readInt(byte[] bytes, int offset) {
    int value = 0;
    for (int index = 0; index < Integer.BYTES; index++) {
      value = (value << Byte.SIZE) | (bytes[offset + index] & 0xFF);
    }
    return value;
  }

  private static void writeInt(byte[] bytes, int offset, int value) {
    for (int index = 0; index < Integer.BYTES; index++) {
      bytes[offset + index] = (byte) (value >>> (Byte.SIZE * (Integer.BYTES - 1 - index)));
    }
  }
}
