package org.peerquery.coordinate.coverage;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.peerquery.execute.Answer;
import org.peerquery.execute.Coverage;
import org.peerquery.execute.RootUse;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.MappingPath;
import org.peerquery.proto.ServiceProto;

/**
 * Merges the paths of a plan into the tree that {@link PathTree} decodes. An instance holds one
 * path of each peer, which depends only on the plan. Each answer adds the paths of its rows to a
 * copy. Immutable once built, and refers to no plan.
 */
public final class CoverageEncoder {
  private static final int ROOT = 0;

  /** The root is no child, so its index ends a list of children. */
  private static final int NO_CHILD = ROOT;

  private int nodeCount;

  /** For each node, its code in the message without the flags that give the tree's shape. */
  private int[] codes;

  private int[] firstChildren;
  private int[] nextSiblings;

  /** Lists the witness path of each peer with a subquery, and the path of each unplanned peer. */
  public CoverageEncoder(NameIndex names, List<RootUse> uses) {
    nodeCount = 1;
    codes = new int[64];
    firstChildren = new int[codes.length];
    nextSiblings = new int[codes.length];
    Set<String> witnessedPeers = new HashSet<>();
    for (RootUse use : uses) {
      UsePaths paths = new UsePaths(names, use, use.plan().subqueries().size());
      for (PeerSubquery subquery : use.plan().subqueries()) {
        if (uses.size() == 1 || witnessedPeers.add(subquery.peer())) {
          paths.addPath(subquery.getWitnessPath());
        }
      }
      use.plan().unplanned().forEach(peer -> paths.addPath(peer.path()));
    }
    resizeArrays(nodeCount);
  }

  private CoverageEncoder(CoverageEncoder original) {
    nodeCount = original.nodeCount;
    codes = original.codes;
    firstChildren = original.firstChildren;
    nextSiblings = original.nextSiblings;
    resizeArrays(2 * nodeCount);
  }

  /** {@code names} and {@code uses} must be those that this was built from. */
  public ServiceProto.Coverage encodeCoverage(
      NameIndex names, List<RootUse> uses, String asker, Set<String> sources, Answer answer) {
    CoverageEncoder tree = new CoverageEncoder(this);
    for (RootUse use : uses) {
      UsePaths paths = tree.new UsePaths(names, use, 8 * sources.size());
      List<String> peers = Coverage.listPeers(use.plan());
      for (String source : sources) {
        int index = Collections.binarySearch(peers, source);
        if (index >= 0) {
          answer.paths().apply(use.plan().subqueries().get(index)).forEach(paths::addPath);
        }
      }
    }
    var coverage = names.createCoverage().setAsker(names.getPeerIndex(asker));
    tree.writeNodes(coverage);
    answer
        .unreached()
        .forEach(
            (peer, reason) ->
                coverage
                    .addUnreachedPeers(names.getPeerIndex(peer))
                    .addUnreachedReasons(reason.getWireName()));
    return coverage.build();
  }

  /** Adds the paths of one use, and visits each step once, however many paths share it. */
  private final class UsePaths {
    private final NameIndex names;
    private final IdentityHashMap<MappingPath, Integer> nodesByStep;
    private final int start;

    UsePaths(NameIndex names, RootUse use, int expectedPathCount) {
      this.names = names;
      nodesByStep = new IdentityHashMap<>(2 * expectedPathCount);
      int node = ROOT;
      for (MappingPath.Step step : use.prefix().listSteps()) {
        node = findChild(node, names.getMappingRank(step.mapping()));
      }
      start = node;
    }

    void addPath(MappingPath path) {
      int node = findNode(path);
      codes[node] |= PathTree.IS_LISTED;
    }

    /** Returns the node to which {@code path} leads, and adds the missing nodes. */
    private int findNode(MappingPath path) {
      if (!(path instanceof MappingPath.Step step)) {
        return start;
      }
      Integer node = nodesByStep.get(step);
      if (node == null) {
        node = findChild(findNode(step.prefix()), names.getMappingRank(step.mapping()));
        nodesByStep.put(step, node);
      }
      return node;
    }
  }

  private void resizeArrays(int capacity) {
    codes = Arrays.copyOf(codes, capacity);
    firstChildren = Arrays.copyOf(firstChildren, capacity);
    nextSiblings = Arrays.copyOf(nextSiblings, capacity);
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
      resizeArrays(4 * nodeCount);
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
