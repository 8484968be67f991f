package org.peerquery.logic;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.FunctionProto;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;

/**
 * Converts functions or domains to and from their bytes, and keeps the latest conversions, because
 * the subqueries of all askers use those of the same mappings. Thread-safe: entries are immutable,
 * so a race only loses one.
 */
final class DefinitionCache<T> {
  static final DefinitionCache<ValueFunction> FUNCTIONS =
      new DefinitionCache<>(
          function -> FunctionCodec.encodeFunction(function).toByteString(),
          bytes ->
              FunctionCodec.decodeFunction(
                  Messages.parseMessage(FunctionProto.Function.parser(), bytes)));

  static final DefinitionCache<Domain> DOMAINS =
      new DefinitionCache<>(
          domain -> DomainCodec.encodeDomain(domain).toByteString(),
          bytes ->
              DomainCodec.decodeDomain(
                  Messages.parseMessage(SubqueryProto.Domain.parser(), bytes)));

  private static final int MAX_ENTRY_BYTES = 512;

  /** A coordinator encodes for every peer, and a peer decodes only for its own layout. */
  private static final int ENCODING_SLOT_COUNT = 4096;

  private static final int DECODING_SLOT_COUNT = 512;

  private record Entry<T>(T definition, ByteString bytes) {}

  private final Function<T, ByteString> encoder;
  private final Function<ByteString, T> decoder;
  private final @Nullable Entry<T>[] encodings = createSlots(ENCODING_SLOT_COUNT);
  private final @Nullable Entry<T>[] decodings = createSlots(DECODING_SLOT_COUNT);

  private DefinitionCache(Function<T, ByteString> encoder, Function<ByteString, T> decoder) {
    this.encoder = encoder;
    this.decoder = decoder;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the content costs as much as encoding it.
  ByteString encodeDefinition(T definition) {
    int slot = System.identityHashCode(definition) & (ENCODING_SLOT_COUNT - 1);
    Entry<T> entry = encodings[slot];
    if (entry != null && entry.definition == definition) {
      return entry.bytes;
    }
    ByteString bytes = encoder.apply(definition);
    if (bytes.size() <= MAX_ENTRY_BYTES) {
      encodings[slot] = new Entry<>(definition, bytes);
    }
    return bytes;
  }

  T decodeDefinition(ByteString bytes) {
    int slot = bytes.hashCode() & (DECODING_SLOT_COUNT - 1);
    Entry<T> entry = decodings[slot];
    if (entry != null && entry.bytes.equals(bytes)) {
      return entry.definition;
    }
    T definition = decoder.apply(bytes);
    if (bytes.size() <= MAX_ENTRY_BYTES) {
      // The copy releases the message that the bytes are part of.
      decodings[slot] = new Entry<>(definition, Messages.wrapBytes(bytes.toByteArray()));
    }
    return definition;
  }

  @SuppressWarnings("unchecked") // The array holds only entries of this cache.
  private static <T> @Nullable Entry<T>[] createSlots(int slotCount) {
    return (@Nullable Entry<T>[]) new Entry<?>[slotCount];
  }
}
