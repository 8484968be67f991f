package org.peerquery.coordinate.coverage;

import static org.peerquery.coordinate.coverage.CoverageWriter.encodeText;

/** Writes a path as its number in the field {@code path_tree}, which docs/querying.md defines. */
final class CompactPathFormat implements CoverageWriter.PathFormat {
  private static final byte[] NAMES = encodeText(",\"path_tree\":{\"names\":[");
  private static final byte[] PARENTS = encodeText("],\"parents\":[");
  private static final byte[] MAPPINGS = encodeText("],\"mappings\":[");
  private static final byte[] END = encodeText("]}");

  private final NameTable names;
  private final PathTree tree;
  private final int maxDigitCount;

  CompactPathFormat(NameTable names, PathTree tree) {
    this.names = names;
    this.tree = tree;
    maxDigitCount = Integer.toString(tree.getNodeCount()).length();
  }

  @Override
  public long measurePath(int node) {
    return maxDigitCount;
  }

  @Override
  public void writePath(int node, TextBuffer output) {
    output.writeNumber(node);
  }

  @Override
  public long measureFields() {
    return (long) NAMES.length
        + PARENTS.length
        + MAPPINGS.length
        + END.length
        + names.getTextLength()
        + names.getMappingCount()
        + 2L * (maxDigitCount + 1) * tree.getNodeCount();
  }

  @Override
  public void writeFields(TextBuffer output) {
    // One more than each mapping's index in the list of names, or 0 if no path has it.
    int[] nameNumbers = new int[names.getMappingCount()];
    int nameCount = 0;
    output.writeBytes(NAMES);
    for (int node = 1; node < tree.getNodeCount(); node++) {
      int mapping = tree.mappings[node];
      if (nameNumbers[mapping] == 0) {
        nameNumbers[mapping] = ++nameCount;
        output.separateElements();
        names.writeMapping(mapping, output);
      }
    }
    output.writeBytes(PARENTS);
    for (int node = 1; node < tree.getNodeCount(); node++) {
      output.separateElements();
      output.writeNumber(tree.parents[node]);
    }
    output.writeBytes(MAPPINGS);
    for (int node = 1; node < tree.getNodeCount(); node++) {
      output.separateElements();
      output.writeNumber(nameNumbers[tree.mappings[node]] - 1);
    }
    output.writeBytes(END);
  }
}
