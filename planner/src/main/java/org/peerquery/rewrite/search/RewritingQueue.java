package org.peerquery.rewrite.search;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rewritings that await their expansion, by priority and then by arrival. */
final class RewritingQueue {
  /** There are few priorities, so this reads far less memory than a heap of the rewritings. */
  private final TreeMap<Long, ArrayDeque<Rewriting>> rewritingsByPriority = new TreeMap<>();

  void addRewriting(Rewriting rewriting) {
    rewritingsByPriority
        .computeIfAbsent(rewriting.getPriority(), _ -> new ArrayDeque<>())
        .add(rewriting);
  }

  @Nullable Rewriting pollRewriting() {
    Map.Entry<Long, ArrayDeque<Rewriting>> first = rewritingsByPriority.firstEntry();
    if (first == null) {
      return null;
    }
    if (first.getValue().size() == 1) {
      rewritingsByPriority.pollFirstEntry();
    }
    return first.getValue().removeFirst();
  }
}
