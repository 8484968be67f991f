package org.peerquery.rewrite;

import java.util.concurrent.locks.ReentrantLock;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.rewrite.graph.CompiledPeer;

/**
 * Keeps the memos of a {@link CompiledGraphCache} within a budget. Thread-safe.
 *
 * <p>It evicts the transfers and verdicts of one peer after the other, which no plan refers to.
 * Plans do refer to factors. If those fill the budget, all memos and plans start empty. See
 * journal/search-stream.md.
 */
final class MemoBudget {
  /** The share of the budget past which the factors leave a search too few other memos. */
  private static final double MAX_PERMANENT_SHARE = 0.9;

  private final CompiledGraphCache graphs;
  private final long maxBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private int nextPeerIndex;

  MemoBudget(CompiledGraphCache graphs, long maxBytes) {
    this.graphs = graphs;
    this.maxBytes = maxBytes;
  }

  double measureUsedShare(CompiledGraph graph) {
    return (double) graph.measureMemoBytes() / maxBytes;
  }

  /** Call it after each search, which can have added memos to {@code graph}. */
  void evictMemos(CompiledGraph graph) {
    long excessBytes = graph.measureMemoBytes() - maxBytes;
    if (excessBytes <= 0 || !lock.tryLock()) {
      return;
    }
    try {
      if (maxBytes + excessBytes - measureEvictableBytes(graph) > MAX_PERMANENT_SHARE * maxBytes) {
        graphs.replaceMemos(graph);
        return;
      }
      for (int count = 0; count < graph.getPeerCount() && excessBytes > 0; count++) {
        nextPeerIndex = (nextPeerIndex + 1) % graph.getPeerCount();
        CompiledPeer peer = graph.getPeer(nextPeerIndex);
        excessBytes -= peer.getFactors().evictMemos() + peer.getStoredFactors().evictMemos();
      }
    } finally {
      lock.unlock();
    }
  }

  private static long measureEvictableBytes(CompiledGraph graph) {
    long bytes = 0;
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      CompiledPeer peer = graph.getPeer(peerIndex);
      bytes += peer.getFactors().getEvictableBytes() + peer.getStoredFactors().getEvictableBytes();
    }
    return bytes;
  }
}
