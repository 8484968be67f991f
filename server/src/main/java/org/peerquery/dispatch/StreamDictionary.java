package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * Replaces a value that a stream has already carried by its index.
 *
 * <p>Each end of the stream has one instance, and uses it only to write or only to read. Both add
 * the same values in the same order and forget all of them at the same size, so they agree without
 * acknowledgements, and a reference never misses.
 *
 * <p>A value is added when it is written for the second time. The subqueries of a never-seen shape
 * would otherwise displace the others, and survive into the old generation at both ends.
 */
abstract class StreamDictionary<T> {
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int SUBQUERY_CAPACITY_BYTES = 128 << 10;
  private static final int TARGET_CAPACITY_BYTES = 4 << 20;
  private static final int CAPACITY_BYTES_PER_RECENT_HASH = 128;

  private static final int TRANSIENT_LITERAL = 0;
  private static final int ADDED_LITERAL = 1;
  private static final int FIRST_REFERENCE = 2;

  private final int capacityBytes;
  private final Map<T, Integer> writtenIndexes = new HashMap<>();
  private final List<T> readValues = new ArrayList<>();
  private int @Nullable [] recentHashes;
  private Object generation = new Object();
  private long usedBytes;

  private StreamDictionary(int capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  static StreamDictionary<EncodedSubquery> createForSubqueries() {
    return new StreamDictionary<>(SUBQUERY_CAPACITY_BYTES) {
      @Override
      void writeLiteral(ByteWriter writer, EncodedSubquery value) {
        writer.writeBytes(value.getBytes());
      }

      @Override
      EncodedSubquery readLiteral(ByteReader reader) {
        return new EncodedSubquery(reader.readBytes());
      }

      @Override
      int getSize(EncodedSubquery value) {
        return value.getBytes().length;
      }
    };
  }

  static StreamDictionary<Target> createForTargets() {
    return new StreamDictionary<>(TARGET_CAPACITY_BYTES) {
      @Override
      void writeLiteral(ByteWriter writer, Target value) {
        value.writeTo(writer);
      }

      @Override
      Target readLiteral(ByteReader reader) {
        return Target.readFrom(reader);
      }

      @Override
      int getSize(Target value) {
        return value.peer().length() + value.subquery().getBytes().length;
      }
    };
  }

  abstract void writeLiteral(ByteWriter writer, T value);

  abstract T readLiteral(ByteReader reader);

  abstract int getSize(T value);

  /** Returns an object that is replaced when the references written so far become invalid. */
  final Object getGeneration() {
    return generation;
  }

  /** Returns whether {@code value} was written as a reference. */
  final boolean writeValue(ByteWriter writer, T value) {
    Integer index = writtenIndexes.get(value);
    if (index != null) {
      writer.writeVarint((long) FIRST_REFERENCE + index);
      return true;
    }
    boolean isRepeated = recordHash(value.hashCode());
    writer.writeVarint(isRepeated ? ADDED_LITERAL : TRANSIENT_LITERAL);
    writeLiteral(writer, value);
    if (isRepeated) {
      reserveSpace(value);
      writtenIndexes.put(value, writtenIndexes.size());
    }
    return false;
  }

  final T readValue(ByteReader reader) {
    int tag = reader.readIndex(FIRST_REFERENCE + readValues.size());
    if (tag >= FIRST_REFERENCE) {
      return readValues.get(tag - FIRST_REFERENCE);
    }
    T value = readLiteral(reader);
    if (tag == ADDED_LITERAL) {
      reserveSpace(value);
      readValues.add(value);
    }
    return value;
  }

  /** Returns whether {@code hash} was recorded recently. */
  private boolean recordHash(int hash) {
    if (recentHashes == null) {
      recentHashes = new int[capacityBytes / CAPACITY_BYTES_PER_RECENT_HASH];
    }
    int slot = Math.floorMod(hash ^ (hash >>> 16), recentHashes.length);
    boolean isRecent = recentHashes[slot] == hash;
    recentHashes[slot] = hash;
    return isRecent;
  }

  private void reserveSpace(T value) {
    int size = getSize(value) + ENTRY_OVERHEAD_BYTES;
    usedBytes += size;
    if (usedBytes > capacityBytes) {
      writtenIndexes.clear();
      readValues.clear();
      generation = new Object();
      usedBytes = size;
    }
  }
}
