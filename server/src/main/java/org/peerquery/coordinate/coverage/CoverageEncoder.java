package org.peerquery.coordinate.coverage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.peerquery.execute.RootUse;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.ServiceProto;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;

/**
 * Merges the paths of a plan into the tree that {@link PathTree} decodes: all paths of each source,
 * and one of any other peer. It visits each {@link MappingPath.Step} once, however many paths share
 * it. Used once.
 */
public final class CoverageEncoder {
  private static final int ROOT = 0;

  /** The root is no child, so its index ends a list of children. */
  private static final int NO_CHILD = ROOT;

  private final NameIndex names;
  private final Set<String> sources;
  private final BitSet witnessedPeers = new BitSet();

  /** The nodes of the steps of one use, whose paths have one start. */
  private IdentityHashMap<MappingPath, Integer> nodesByStep = new IdentityHashMap<>();

  private int nodeCount = 1;

  /** For each node, its code in the message without the flags that give the tree's shape. */
  private int[] codes = new int[64];

  private int[] firstChildren = new int[codes.length];
  private int[] nextSiblings = new int[codes.length];

  private CoverageEncoder(NameIndex names, Set<String> sources) {
    this.names = names;
    this.sources = sources;
  }

  public static ServiceProto.Coverage encodeCoverage(
      NameIndex names,
      String asker,
      QueryPlan plan,
      Set<String> sources,
      Map<String, UnreachedReason> unreached) {
    CoverageEncoder encoder = new CoverageEncoder(names, sources);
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
    nodesByStep = new IdentityHashMap<>(2 * use.plan().subqueries().size());
    for (PeerSubquery subquery : use.plan().subqueries()) {
      if (sources.contains(subquery.peer())) {
        subquery.paths().forEach(path -> addPath(start, path));
      } else if (markWitnessed(subquery.peer())) {
        addPath(start, subquery.getWitnessPath());
      }
    }
    for (GoalPlan.UnplannedPeer peer : use.plan().unplanned()) {
      addPath(start, peer.path());
    }
  }

  /** Returns false if an earlier use has given {@code peer} its path. */
  private boolean markWitnessed(String peer) {
    int peerIndex = names.getPeerIndex(peer);
    boolean isFirst = !witnessedPeers.get(peerIndex);
    witnessedPeers.set(peerIndex);
    return isFirst;
  }

  private void addPath(int start, MappingPath path) {
    int node = findNode(start, path);
    codes[node] |= PathTree.IS_LISTED;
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
