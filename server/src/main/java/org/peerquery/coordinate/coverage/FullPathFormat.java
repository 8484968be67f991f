package org.peerquery.coordinate.coverage;

import static org.peerquery.coordinate.coverage.PathTree.ROOT;

/** Writes a path as an array of mapping names. It copies the longest prefix that it has written. */
final class FullPathFormat implements CoverageWriter.PathFormat {
  private static final int NOT_WRITTEN = 0;

  private final NameTable names;
  private final PathTree tree;

  /** For each node, the length of its array without the closing bracket. */
  private final long[] lengths;

  /** For each node, the position in the output of an array that begins with its path. */
  private final int[] offsets;

  private final int[] unwrittenNodes;

  FullPathFormat(NameTable names, PathTree tree) {
    this.names = names;
    this.tree = tree;
    lengths = new long[tree.getNodeCount()];
    offsets = new int[lengths.length];
    unwrittenNodes = new int[lengths.length];
    lengths[ROOT] = 1;
    for (int node = 1; node < lengths.length; node++) {
      int parent = tree.parents[node];
      lengths[node] =
          lengths[parent] + (parent == ROOT ? 0 : 1) + names.getMappingLength(tree.mappings[node]);
    }
  }

  @Override
  public long measurePath(int node) {
    return lengths[node] + 1;
  }

  @Override
  public void writePath(int node, TextBuffer output) {
    int start = output.getPosition();
    int unwrittenCount = 0;
    int prefix = node;
    for (; prefix != ROOT && offsets[prefix] == NOT_WRITTEN; prefix = tree.parents[prefix]) {
      unwrittenNodes[unwrittenCount++] = prefix;
    }
    if (prefix == ROOT) {
      output.writeByte('[');
    } else {
      output.repeatBytes(offsets[prefix], (int) lengths[prefix]);
    }
    while (unwrittenCount > 0) {
      int next = unwrittenNodes[--unwrittenCount];
      offsets[next] = start;
      output.separateElements();
      names.writeMapping(tree.mappings[next], output);
    }
    output.writeByte(']');
  }
}
