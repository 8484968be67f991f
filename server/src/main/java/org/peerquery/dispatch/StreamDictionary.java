package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.proto.DispatchProto;
import org.peerquery.wire.Messages;

/**
 * Replaces a target that a stream has already carried by its index.
 *
 * <p>Each end of the stream has one instance, and uses it only to write or only to read. Both add
 * the same values in the same order and forget all of them at the same size, so they agree without
 * acknowledgements, and a reference never misses. The sizes are therefore part of the protocol.
 *
 * <p>A value is added when it is written for the second time. The subqueries of a never-seen shape
 * would otherwise displace the others, and survive into the old generation at both ends.
 */
final class StreamDictionary {
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int PEER_CAPACITY_BYTES = 128 << 10;
  private static final int RELAY_CAPACITY_BYTES = 4 << 20;
  private static final int CAPACITY_BYTES_PER_RECENT_HASH = 128;

  private static final int TRANSIENT_LITERAL = 0;
  private static final int ADDED_LITERAL = 1;
  private static final int FIRST_REFERENCE = 2;

  private final int capacityBytes;
  private final Map<Target, Integer> writtenIndexes = new HashMap<>();
  private final List<Target> readValues = new ArrayList<>();
  private int @Nullable [] recentHashes;
  private Object generation = new Object();
  private long usedBytes;

  private StreamDictionary(int capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Creates the dictionary of a stream to one peer. */
  static StreamDictionary createForPeer() {
    return new StreamDictionary(PEER_CAPACITY_BYTES);
  }

  static StreamDictionary createForRelay() {
    return new StreamDictionary(RELAY_CAPACITY_BYTES);
  }

  /** Returns an object that is replaced when the references written so far become invalid. */
  Object getGeneration() {
    return generation;
  }

  DispatchProto.Targets encodeTargets(List<Target> targets) {
    DispatchProto.Targets.Builder encoded = DispatchProto.Targets.newBuilder();
    for (Target target : targets) {
      Integer index = writtenIndexes.get(target);
      if (index != null) {
        encoded.addTags(FIRST_REFERENCE + index);
        continue;
      }
      boolean isRepeated = recordHash(target.hashCode());
      encoded.addTags(isRepeated ? ADDED_LITERAL : TRANSIENT_LITERAL);
      encoded.addLiterals(
          DispatchProto.Targets.Literal.newBuilder()
              .setPeer(target.peer())
              .setSubquery(Messages.wrapBytes(target.subquery().getBytes())));
      if (isRepeated) {
        reserveSpace(target);
        writtenIndexes.put(target, writtenIndexes.size());
      }
    }
    return encoded.build();
  }

  List<Target> decodeTargets(DispatchProto.Targets encoded) {
    List<Target> targets = new ArrayList<>(encoded.getTagsCount());
    int literalIndex = 0;
    for (int index = 0; index < encoded.getTagsCount(); index++) {
      int tag = checkIndex(encoded.getTags(index), FIRST_REFERENCE + readValues.size());
      if (tag >= FIRST_REFERENCE) {
        targets.add(readValues.get(tag - FIRST_REFERENCE));
        continue;
      }
      var literal = encoded.getLiterals(checkIndex(literalIndex++, encoded.getLiteralsCount()));
      Target target =
          new Target(literal.getPeer(), new EncodedSubquery(literal.getSubquery().toByteArray()));
      if (tag == ADDED_LITERAL) {
        reserveSpace(target);
        readValues.add(target);
      }
      targets.add(target);
    }
    return targets;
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

  private void reserveSpace(Target target) {
    int size = target.peer().length() + target.subquery().getBytes().length + ENTRY_OVERHEAD_BYTES;
    usedBytes += size;
    if (usedBytes > capacityBytes) {
      writtenIndexes.clear();
      readValues.clear();
      generation = new Object();
      usedBytes = size;
    }
  }
}
