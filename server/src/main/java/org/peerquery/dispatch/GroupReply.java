package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.Arrays;
import java.util.BitSet;
import org.peerquery.proto.DispatchProto;
import org.peerquery.wire.Messages;

/**
 * Some results of one relayed call: a bitmap of the empty ones, then the others by target index.
 */
final class GroupReply {
  private final BitSet emptyTargets = new BitSet();

  private final DispatchProto.GroupReply.Builder reply = DispatchProto.GroupReply.newBuilder();
  private long[] stateIdsByTarget = new long[0];
  private long byteCount;

  /** Reads a reply to a call with {@code targetCount} targets. */
  static void readFrom(DispatchProto.GroupReply reply, int targetCount, ResultListener listener) {
    BitSet emptyTargets = BitSet.valueOf(reply.getEmptyTargets().toByteArray());
    if (emptyTargets.length() > targetCount) {
      throw Messages.createError("bitmap has more than " + targetCount + " targets");
    }
    if (reply.getTargetIndexesCount() != reply.getResultsCount()) {
      throw Messages.createError(
          reply.getResultsCount() + " results have " + reply.getTargetIndexesCount() + " targets");
    }
    if (reply.getEmptyStateIdsCount() != emptyTargets.cardinality()) {
      throw Messages.createError(
          emptyTargets.cardinality()
              + " empty results have "
              + reply.getEmptyStateIdsCount()
              + " state ids");
    }

    int emptyCount = 0;
    for (int index = emptyTargets.nextSetBit(0);
        index >= 0;
        index = emptyTargets.nextSetBit(index + 1)) {
      listener.handleResult(index, Results.encodeEmpty(reply.getEmptyStateIds(emptyCount++)));
    }
    for (int index = 0; index < reply.getResultsCount(); index++) {
      int targetIndex = checkIndex(reply.getTargetIndexes(index), targetCount);
      listener.handleResult(targetIndex, reply.getResults(index).toByteArray());
    }
  }

  void addResult(int targetIndex, byte[] result) {

    if (Results.isEmpty(result)) {
      if (targetIndex >= stateIdsByTarget.length) {
        stateIdsByTarget = Arrays.copyOf(stateIdsByTarget, 2 * targetIndex + 1);
      }
      stateIdsByTarget[targetIndex] = Results.getEmptyStateId(result);
      emptyTargets.set(targetIndex);
    } else {
      reply.addTargetIndexes(targetIndex).addResults(Messages.wrapBytes(result));
      byteCount += result.length;
    }
  }

  boolean isEmpty() {
    return emptyTargets.isEmpty() && reply.getResultsCount() == 0;
  }

  long getByteCount() {
    return byteCount;
  }

  DispatchProto.GroupReply toProto() {
    emptyTargets.stream().forEach(index -> reply.addEmptyStateIds(stateIdsByTarget[index]));
    return reply.setEmptyTargets(Messages.wrapBytes(emptyTargets.toByteArray())).build();
  }
}
