package org.peerquery.coordinate.coverage;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.Arrays;
import org.peerquery.proto.ServiceProto;
import org.peerquery.wire.Messages;

/**
 * The paths of one answer at the asking peer. Each node is a path, which is its parent's and one
 * more mapping. Nodes are numbered breadth-first from the empty path, so each peer's shortest path
 * comes first.
 */
final class PathTree {
  static final int ROOT = 0;
  static final int NO_NODE = -1;

  // The low bits of a node's code. The others hold its mapping's rank.
  static final int IS_LISTED = 1;
  static final int HAS_CHILDREN = 2;
  static final int IS_LAST_CHILD = 4;
  static final int FLAG_COUNT = 3;

  final int[] parents;
  final int[] mappings;

  /** For each peer, the first listed path that leads to it. */
  final int[] firstPaths;

  /** For each listed path, the next one to the same peer. */
  final int[] nextPaths;

  private final NameTable names;
  private final int[] lastPaths;
  private final int[] peers;

  /** The nodes that have children, of which {@code finishedCount} have got their last. */
  private final int[] parentQueue;

  private int queuedCount;
  private int finishedCount;

  PathTree(NameTable names, ServiceProto.Coverage coverage) {
    this.names = names;
    int nodeCount = coverage.getNodesCount();
    if (nodeCount == 0) {
      throw Messages.createError("the path tree has no root");
    }
    parents = new int[nodeCount];
    mappings = new int[nodeCount];
    nextPaths = new int[nodeCount];
    peers = new int[nodeCount];
    parentQueue = new int[nodeCount];
    lastPaths = new int[names.getPeerCount()];
    firstPaths = new int[names.getPeerCount()];
    Arrays.fill(firstPaths, NO_NODE);
    addNode(ROOT, checkIndex(coverage.getAsker(), names.getPeerCount()), coverage.getNodes(ROOT));
    for (int node = 1; node < nodeCount; node++) {
      addChild(node, coverage.getNodes(node));
    }
    if (finishedCount != queuedCount) {
      throw Messages.createError("the path tree ends early");
    }
  }

  int getNodeCount() {
    return parents.length;
  }

  private void addChild(int node, int code) {
    int parent = parentQueue[checkIndex(finishedCount, queuedCount)];
    if ((code & IS_LAST_CHILD) != 0) {
      finishedCount++;
    }
    parents[node] = parent;
    mappings[node] = names.findMapping(peers[parent], code >>> FLAG_COUNT);
    addNode(node, names.getSource(mappings[node]), code);
  }

  private void addNode(int node, int peer, int code) {
    peers[node] = peer;
    if ((code & HAS_CHILDREN) != 0) {
      parentQueue[queuedCount++] = node;
    }
    if ((code & IS_LISTED) != 0) {
      if (firstPaths[peer] == NO_NODE) {
        firstPaths[peer] = node;
      } else {
        nextPaths[lastPaths[peer]] = node;
      }
      lastPaths[peer] = node;
      nextPaths[node] = NO_NODE;
    }
  }
}
