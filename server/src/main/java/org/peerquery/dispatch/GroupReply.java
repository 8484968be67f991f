package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * Some results of one relayed call: a bitmap of the empty ones, then the others by target index.
 */
final class GroupReply {
  private final BitSet emptyTargets = new BitSet();
  private final List<Integer> targetIndexes = new ArrayList<>();
  private final List<byte[]> results = new ArrayList<>();
  private long byteCount;

  /** Reads a reply to a call with {@code targetCount} targets. */
  static void readFrom(ByteReader reader, int targetCount, Relay.ResultListener listener) {
    BitSet emptyTargets = BitSet.valueOf(reader.readBytes());
    if (emptyTargets.length() > targetCount) {
      throw reader.createError("bitmap has more than " + targetCount + " targets");
    }
    for (int index = emptyTargets.nextSetBit(0);
        index >= 0;
        index = emptyTargets.nextSetBit(index + 1)) {
      listener.handleResult(index, Results.EMPTY);
    }
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      listener.handleResult(reader.readIndex(targetCount), reader.readBytes());
    }
  }

  void addResult(int targetIndex, byte[] result) {
    if (result.length == 0) {
      emptyTargets.set(targetIndex);
    } else {
      targetIndexes.add(targetIndex);
      results.add(result);
      byteCount += result.length;
    }
  }

  boolean isEmpty() {
    return emptyTargets.isEmpty() && results.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(emptyTargets.toByteArray());
    writer.writeVarint(results.size());
    for (int index = 0; index < results.size(); index++) {
      writer.writeVarint(targetIndexes.get(index));
      writer.writeBytes(results.get(index));
    }
  }
}
