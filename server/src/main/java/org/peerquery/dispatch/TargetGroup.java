package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * The subqueries of one list that take the same relay. It holds only their indexes, so that caching
 * it does not retain the plan. Its methods are confined to the event loop.
 */
final class TargetGroup {
  private final int[] indexes;

  /** The targets as references into the dictionary of {@code generation}. */
  private byte[] references = new byte[0];

  private @Nullable Object generation;

  TargetGroup(int[] indexes) {
    this.indexes = indexes;
  }

  static List<Target> readTargets(ByteReader reader, StreamDictionary<Target> dictionary) {
    ByteReader targetReader = new ByteReader(reader.readBytes());
    return targetReader.readList(() -> dictionary.readValue(targetReader));
  }

  /** Returns each target's index in the list of subqueries. The caller must not modify it. */
  int[] getIndexes() {
    return indexes;
  }

  List<Target> listTargets(List<PeerSubquery> subqueries) {
    List<Target> targets = new ArrayList<>(indexes.length);
    for (int index : indexes) {
      PeerSubquery subquery = subqueries.get(index);
      targets.add(new Target(subquery.peer(), subquery.subquery()));
    }
    return targets;
  }

  void writeTargets(
      ByteWriter writer, StreamDictionary<Target> dictionary, List<PeerSubquery> subqueries) {
    Object startGeneration = dictionary.getGeneration();
    if (startGeneration.equals(generation)) {
      writer.writeBytes(references);
      return;
    }
    ByteWriter targetWriter = new ByteWriter();
    targetWriter.writeVarint(indexes.length);
    boolean hasOnlyReferences = true;
    for (Target target : listTargets(subqueries)) {
      hasOnlyReferences &= dictionary.writeValue(targetWriter, target);
    }
    byte[] bytes = targetWriter.toByteArray();
    if (hasOnlyReferences) {
      references = bytes;
      generation = startGeneration;
    }
    writer.writeBytes(bytes);
  }
}
