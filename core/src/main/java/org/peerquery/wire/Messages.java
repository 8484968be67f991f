package org.peerquery.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Parses and checks Protocol Buffers messages. Malformed input throws {@link
 * ErrorCode#MALFORMED_MESSAGE}. docs/wire-format.md has the rules for changing a message.
 */
public final class Messages {
  /** The revision that added word patterns. */
  public static final int SEARCH_REVISION = 1;

  /** The revision that added period patterns. */
  public static final int OVERLAPS_REVISION = 2;

  /** The revision that added counts. */
  public static final int COUNT_REVISION = 3;

  /** The revision that added the aggregates of a count. */
  public static final int AGGREGATE_REVISION = 4;

  /** The revision that added year ranges, EDTF and short years to the spellings of periods. */
  public static final int PERIOD_REVISION = 5;

  /** The revision that added near spellings to word patterns. */
  public static final int NEAR_WORD_REVISION = 6;

  /** The newest revision of subqueries and selections that this release understands. */
  private static final int REVISION = NEAR_WORD_REVISION;

  /** Bounds the stack. */
  private static final int MAX_NESTING_DEPTH = 160;

  private Messages() {}

  /** The {@code bytes} fields of the result share {@code payload}, which must not change. */
  public static <T> T parseMessage(Parser<T> parser, byte[] payload) {
    return parseMessage(parser, wrapBytes(payload));
  }

  public static <T> T parseMessage(Parser<T> parser, ByteString payload) {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    input.setRecursionLimit(MAX_NESTING_DEPTH);
    try {
      T message = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Parses the message in field 1 alone. Returns null unless {@code payload} starts with it. */
  public static <T extends MessageLite> @Nullable T parseFirstField(
      Parser<T> parser, byte[] payload) {
    CodedInputStream input = CodedInputStream.newInstance(payload);
    try {
      return input.readTag() == (1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)
          ? input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry())
          : null;
    } catch (IOException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Returns {@code bytes} as the value of a field, without a copy. They must not change. */
  public static ByteString wrapBytes(byte[] bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /**
   * Refuses a message that has a field of a newer release which changes the rows that it asks for.
   * Ignoring that field would give a wrong answer.
   */
  public static void checkRevision(int requiredRevision) {
    if (Integer.compareUnsigned(requiredRevision, REVISION) > 0) {
      throw createUnknownError("revision " + Integer.toUnsignedString(requiredRevision));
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
