package org.peerquery.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Parses and checks Protocol Buffers messages. Malformed input throws {@link
 * ErrorCode#MALFORMED_MESSAGE}. docs/wire-format.md has the rules for changing a message.
 */
public final class Messages {
  private Messages() {}

  public static <T> T parseMessage(Parser<T> parser, byte[] payload) {
    try {
      return parser.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  public static <T> T parseMessage(Parser<T> parser, ByteString payload) {
    try {
      return parser.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  public static PeerQueryException createError(String problem) {
    return new PeerQueryException(ErrorCode.MALFORMED_MESSAGE, "malformed message: " + problem);
  }

  /** Returns the error for a oneof or an enum value that this release does not define. */
  public static PeerQueryException createUnknownError(String description) {
    return createError("unknown " + description + "; upgrade the older peer");
  }

  /** Returns {@code index}, which must be at least 0 and less than {@code bound}. */
  public static int checkIndex(long index, int bound) {
    if (index < 0 || index >= bound) {
      throw createError("index " + index + " is negative or not less than " + bound);
    }
    return (int) index;
  }

  /** Returns the value of a {@code uint32} field, which must not overflow an int. */
  public static int checkUnsigned(int value) {
    if (value < 0) {
      throw createError(Integer.toUnsignedString(value) + " exceeds " + Integer.MAX_VALUE);
    }
    return value;
  }

  public static <S, T> List<T> convertAll(
      Collection<? extends S> elements, Function<? super S, ? extends T> converter) {
    List<T> converted = new ArrayList<>(elements.size());
    for (S element : elements) {
      converted.add(converter.apply(element));
    }
    return converted;
  }
}
