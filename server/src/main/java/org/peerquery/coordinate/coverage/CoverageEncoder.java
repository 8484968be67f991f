package org.peerquery.coordinate.coverage;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.execute.RootUse;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.ServiceProto;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;

/**
 * Merges the paths of a plan into the tree that {@link PathTree} decodes. It visits each {@link
 * MappingPath.Step} once, however many paths share it. Used once.
 */
public final class CoverageEncoder {
  private static final int ROOT = 0;

  /** The root is no child, so its index ends a list of children. */
  private static final int NO_CHILD = ROOT;

  private final NameIndex names;

  /** The nodes of the steps of one use, whose paths have one start. */
  private IdentityHashMap<MappingPath, Integer> nodesByStep = new IdentityHashMap<>();

  private int nodeCount = 1;

  /** For each node, its code in the message without the flags that give the tree's shape. */
  private int[] codes = new int[64];

  private int[] firstChildren = new int[codes.length];
  private int[] nextSiblings = new int[codes.length];

  private CoverageEncoder(NameIndex names) {
    this.names = names;
  }

  public static ServiceProto.Coverage encodeCoverage(
      NameIndex names, String asker, QueryPlan plan, Map<String, UnreachedReason> unreached) {
    CoverageEncoder encoder = new CoverageEncoder(names);
    RootUse.listUses(plan).forEach(encoder::addUse);
    var coverage = names.createCoverage().setAsker(names.getPeerIndex(asker));
    encoder.writeNodes(coverage);
    unreached.forEach(
        (peer, reason) ->
            coverage
                .addUnreachedPeers(names.getPeerIndex(peer))
                .addUnreachedReasons(reason.getWireName()));
    return coverage.build();
  }

  private void addUse(RootUse use) {
    nodesByStep = new IdentityHashMap<>(0);
    int start = findNode(ROOT, use.prefix());
    nodesByStep = new IdentityHashMap<>(4 * use.plan().subqueries().size());
    for (PeerSubquery subquery : use.plan().subqueries()) {
      addPaths(start, subquery.paths());
    }
    for (GoalPlan.UnplannedPeer peer : use.plan().unplanned()) {
      addPaths(start, List.of(peer.path()));
    }
  }

  private void addPaths(int start, List<MappingPath> paths) {
    for (int index = 0; index < paths.size(); index++) {
      int node = findNode(start, paths.get(index));
      codes[node] |= PathTree.IS_LISTED;
    }
  }

  /**
   * Returns the node to which {@code path} leads from {@code start}, and adds the missing nodes.
   */
  private int findNode(int start, MappingPath path) {
    if (!(path instanceof MappingPath.Step step)) {
      return start;
    }
    Integer node = nodesByStep.get(step);
    if (node == null) {
      node = findChild(findNode(start, step.prefix()), names.getMappingRank(step.mapping()));
      nodesByStep.put(step, node);
    }
    return node;
  }

  /** Keeps the children in the order of their ranks, which makes the codes more compressible. */
  private int findChild(int parent, int rank) {
    int previous = NO_CHILD;
    int next = firstChildren[parent];
    for (; next != NO_CHILD && getRank(next) < rank; next = nextSiblings[next]) {
      previous = next;
    }
    if (next != NO_CHILD && getRank(next) == rank) {
      return next;
    }
    if (nodeCount == codes.length) {
      codes = Arrays.copyOf(codes, 4 * nodeCount);
      firstChildren = Arrays.copyOf(firstChildren, codes.length);
      nextSiblings = Arrays.copyOf(nextSiblings, codes.length);
    }
    codes[nodeCount] = rank << PathTree.FLAG_COUNT;
    nextSiblings[nodeCount] = next;
    if (previous == NO_CHILD) {
      firstChildren[parent] = nodeCount;
    } else {
      nextSiblings[previous] = nodeCount;
    }
    return nodeCount++;
  }

  private int getRank(int node) {
    return codes[node] >>> PathTree.FLAG_COUNT;
  }

  private void writeNodes(ServiceProto.Coverage.Builder coverage) {
    int[] queue = new int[nodeCount];
    int queuedCount = 1;
    for (int node : queue) {
      for (int child = firstChildren[node]; child != NO_CHILD; child = nextSiblings[child]) {
        queue[queuedCount++] = child;
      }
      coverage.addNodes(
          codes[node]
              | (firstChildren[node] == NO_CHILD ? 0 : PathTree.HAS_CHILDREN)
              | (nextSiblings[node] == NO_CHILD ? PathTree.IS_LAST_CHILD : 0));
    }
  }
}
