package org.peerquery.lint;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Computes 64 independent least fixpoints at once, one in each bit (<em>lane</em>) of a mask.
 *
 * <p>A <em>condition</em> node has one mask. A <em>value</em> node has {@link #PLANE_COUNT}. An
 * edge adds the intersection of its input and a condition to its output, which is of the input's
 * kind. Propagation visits only what changes, and so does {@link #rollBack}. Not thread-safe.
 */
final class MaskGraph {
  static final long ALL_LANES = -1L;
  static final int PLANE_COUNT = Integer.SIZE;

  /** The condition that holds in every lane. */
  static final int TRUE_NODE = 0;

  private static final int INITIAL_CAPACITY = 64;

  private static final int MAX_RANKED_DISTANCE = 4;

  private record NodePair(int first, int second) {}

  private final Map<NodePair, Integer> intersections = new HashMap<>();

  /** For each node, pairs of the other input and the output of its edges. */
  private int[][] edges = new int[INITIAL_CAPACITY][];

  private int[] edgeLengths = new int[INITIAL_CAPACITY];

  /** The mask of a condition. For a value node, the planes that may not be 0. */
  private long[] masks = new long[INITIAL_CAPACITY];

  /** Null for a condition. */
  private long[][] planes = new long[INITIAL_CAPACITY][];

  /** The planes with changes that are not yet propagated. A condition has plane 0. */
  private int[] dirtyPlanes = new int[INITIAL_CAPACITY];

  private int nodeCount = 1;

  /** The changes in their order. The log is both the queue and the undo list. */
  private int[] changedNodes = new int[INITIAL_CAPACITY];

  private byte[] changedPlanes = new byte[INITIAL_CAPACITY];
  private long[] addedLanes = new long[INITIAL_CAPACITY];
  private int changeCount;
  private int propagatedCount;

  MaskGraph() {
    masks[TRUE_NODE] = ALL_LANES;
  }

  int addCondition() {
    if (nodeCount == masks.length) {
      edges = Arrays.copyOf(edges, 2 * nodeCount);
      edgeLengths = Arrays.copyOf(edgeLengths, 2 * nodeCount);
      masks = Arrays.copyOf(masks, 2 * nodeCount);
      planes = Arrays.copyOf(planes, 2 * nodeCount);
      dirtyPlanes = Arrays.copyOf(dirtyPlanes, 2 * nodeCount);
    }
    return nodeCount++;
  }

  int addValueNode() {
    int node = addCondition();
    planes[node] = new long[PLANE_COUNT];
    return node;
  }

  /** {@code input} must not be {@link #TRUE_NODE}, and no lane may be set yet. */
  void addEdge(int input, int condition, int output) {
    addListener(input, condition, output);
    if (condition != TRUE_NODE) {
      addListener(condition, input, output);
    }
  }

  /** Returns a condition that holds where both do. */
  int intersectConditions(int first, int second) {
    if (first == TRUE_NODE || first == second) {
      return second;
    }
    if (second == TRUE_NODE) {
      return first;
    }
    return intersections.computeIfAbsent(
        new NodePair(Math.min(first, second), Math.max(first, second)),
        _ -> {
          int output = addCondition();
          addEdge(first, second, output);
          return output;
        });
  }

  private void addListener(int node, int otherInput, int output) {
    int length = edgeLengths[node];
    if (length == 0) {
      edges[node] = new int[2];
    } else if (length == edges[node].length) {
      edges[node] = Arrays.copyOf(edges[node], 2 * length);
    }
    edges[node][length] = otherInput;
    edges[node][length + 1] = output;
    edgeLengths[node] += 2;
  }

  boolean hasEdges(int node) {
    return edgeLengths[node] > 0;
  }

  /**
   * Ranks the strongly connected components of the value nodes by falling size. Returns, for each
   * node, the rank of the largest among the nearest ones that are no single node.
   */
  int[] rankReachedComponents() {
    IntStream.Builder inputs = IntStream.builder();
    IntStream.Builder outputs = IntStream.builder();
    for (int node = 0; node < nodeCount; node++) {
      for (int index = 1; planes[node] != null && index < edgeLengths[node]; index += 2) {
        inputs.add(node);
        outputs.add(edges[node][index]);
      }
    }
    int[] from = inputs.build().toArray();
    int[] to = outputs.build().toArray();
    int[] components = StrongComponents.findComponents(nodeCount, from, to);
    int[] sizes = new int[nodeCount + 1];
    Arrays.stream(components).forEach(component -> sizes[component]++);
    int[] largest =
        IntStream.range(0, sizes.length)
            .filter(component -> sizes[component] > 1)
            .boxed()
            .sorted(Comparator.comparingInt(component -> -sizes[component]))
            .mapToInt(component -> component)
            .toArray();
    int[] componentRanks = new int[sizes.length];
    Arrays.fill(componentRanks, largest.length);
    IntStream.range(0, largest.length).forEach(rank -> componentRanks[largest[rank]] = rank);
    int[] ranks = Arrays.stream(components).map(component -> componentRanks[component]).toArray();
    for (int round = 0; round < MAX_RANKED_DISTANCE; round++) {
      for (int edge = 0; edge < from.length; edge++) {
        ranks[from[edge]] = Math.min(ranks[from[edge]], ranks[to[edge]]);
      }
    }
    return ranks;
  }

  boolean isSet(int node, int plane, int lane) {
    return (((planes[node] == null ? masks[node] : planes[node][plane]) >>> lane) & 1) != 0;
  }

  /** Takes effect on other nodes at the next {@link #propagateChanges}. */
  void setCondition(int node, long lanes) {
    long added = lanes & ~masks[node];
    if (added != 0) {
      masks[node] |= added;
      logChange(node, 0, added);
    }
  }

  /** Takes effect on other nodes at the next {@link #propagateChanges}. */
  void setValue(int node, int plane, long lanes) {
    long added = lanes & ~planes[node][plane];
    if (added != 0) {
      planes[node][plane] |= added;
      masks[node] |= 1L << plane;
      logChange(node, plane, added);
    }
  }

  /** What {@code node} has caused remains. */
  void clearCondition(int node) {
    masks[node] = 0;
  }

  private void logChange(int node, int plane, long added) {
    if (changeCount == changedNodes.length) {
      changedNodes = Arrays.copyOf(changedNodes, 2 * changeCount);
      changedPlanes = Arrays.copyOf(changedPlanes, 2 * changeCount);
      addedLanes = Arrays.copyOf(addedLanes, 2 * changeCount);
    }
    dirtyPlanes[node] |= 1 << plane;
    changedNodes[changeCount] = node;
    changedPlanes[changeCount] = (byte) plane;
    addedLanes[changeCount++] = added;
  }

  boolean hasPendingChanges() {
    return propagatedCount < changeCount;
  }

  void propagateChanges() {
    propagateChanges(Integer.MAX_VALUE);
  }

  void propagateChanges(int maxChangeCount) {
    for (int step = 0; step < maxChangeCount && hasPendingChanges(); step++, propagatedCount++) {
      int node = changedNodes[propagatedCount];
      int dirty = dirtyPlanes[node];
      dirtyPlanes[node] = 0;
      int[] pairs = edges[node];
      for (int index = 0; dirty != 0 && index < edgeLengths[node]; index += 2) {
        int other = pairs[index];
        if (masks[other] == 0) {
          continue;
        }
        if (planes[node] != null) {
          copyPlanes(node, dirty, masks[other], pairs[index + 1]);
        } else if (planes[other] != null) {
          copyPlanes(other, (int) masks[other], masks[node], pairs[index + 1]);
        } else {
          setCondition(pairs[index + 1], masks[node] & masks[other]);
        }
      }
    }
  }

  private void copyPlanes(int input, int planeSet, long lanes, int output) {
    for (int rest = planeSet; rest != 0; rest &= rest - 1) {
      int plane = Integer.numberOfTrailingZeros(rest);
      setValue(output, plane, planes[input][plane] & lanes);
    }
  }

  int getChangeCount() {
    return changeCount;
  }

  /** Receives one change of a value node. */
  interface ValueChangeVisitor {
    void visitChange(int node, int plane, long addedLanes);
  }

  /** Visits the changes since {@link #getChangeCount} was {@code earlierCount}. */
  void visitValueChanges(int earlierCount, ValueChangeVisitor visitor) {
    for (int index = earlierCount; index < changeCount; index++) {
      if (planes[changedNodes[index]] != null) {
        visitor.visitChange(changedNodes[index], changedPlanes[index], addedLanes[index]);
      }
    }
  }

  /** Restores the masks of the time at which {@link #getChangeCount} was {@code earlierCount}. */
  void rollBack(int earlierCount) {
    while (changeCount > earlierCount) {
      changeCount--;
      int node = changedNodes[changeCount];
      int plane = changedPlanes[changeCount];
      dirtyPlanes[node] = 0;
      if (planes[node] == null) {
        masks[node] &= ~addedLanes[changeCount];
      } else {
        planes[node][plane] &= ~addedLanes[changeCount];
        masks[node] &= planes[node][plane] == 0 ? ~(1L << plane) : ALL_LANES;
      }
    }
    propagatedCount = changeCount;
  }
}
