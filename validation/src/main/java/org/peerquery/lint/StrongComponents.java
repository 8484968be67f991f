package org.peerquery.lint;

import java.util.Arrays;

/**
 * Tarjan's algorithm with explicit stacks, since a path can run through every peer. Linear time.
 */
final class StrongComponents {
  private static final int NONE = -1;

  private StrongComponents() {}

  /**
   * Returns the component of each node, for the edges from {@code sources[i]} to {@code
   * targets[i]}.
   */
  static int[] findComponents(int nodeCount, int[] sources, int[] targets) {
    int[] pendingEdges = new int[nodeCount];
    int[] nextEdges = new int[sources.length];
    Arrays.fill(pendingEdges, NONE);
    for (int edge = 0; edge < sources.length; edge++) {
      nextEdges[edge] = pendingEdges[sources[edge]];
      pendingEdges[sources[edge]] = edge;
    }
    int[] components = new int[nodeCount];
    Arrays.fill(components, NONE);
    int[] preorder = new int[nodeCount];
    int[] lowLinks = new int[nodeCount];
    int[] path = new int[nodeCount];
    int[] unassigned = new int[nodeCount];
    int visitedCount = 0;
    int unassignedCount = 0;
    for (int root = 0; root < nodeCount; root++) {
      int depth = preorder[root] == 0 ? 0 : NONE;
      path[0] = root;
      while (depth >= 0) {
        int node = path[depth];
        if (preorder[node] == 0) {
          preorder[node] = ++visitedCount;
          lowLinks[node] = visitedCount;
          unassigned[unassignedCount++] = node;
        }
        int edge = pendingEdges[node];
        if (edge == NONE) {
          while (lowLinks[node] == preorder[node] && components[node] == NONE) {
            components[unassigned[--unassignedCount]] = node;
          }
          depth--;
        } else if (preorder[targets[edge]] == 0) {
          // The edge stays pending, so it is seen again once its target is finished.
          path[++depth] = targets[edge];
        } else {
          if (components[targets[edge]] == NONE) {
            lowLinks[node] = Math.min(lowLinks[node], lowLinks[targets[edge]]);
          }
          pendingEdges[node] = nextEdges[edge];
        }
      }
    }
    return components;
  }
}
