package org.peerquery.coordinate.coverage;

import static org.peerquery.coordinate.coverage.PathTree.NO_NODE;
import static org.peerquery.wire.Messages.checkIndex;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.ServiceProto;
import org.peerquery.wire.Messages;

/**
 * Completes the JSON of an answer at the asking peer with {@code unreached} and {@code covered}.
 * Used once.
 *
 * <p>It copies names that are already JSON, and uses no JSON library, because an ordinary peer's
 * code is interpreted or compiled by C1. See journal/coverage-cost.md.
 */
public final class CoverageWriter {
  private static final byte[] UNREACHED = encodeText(",\"unreached\":[");
  private static final byte[] COVERED = encodeText("],\"covered\":[");
  private static final byte[] COVERED_COUNT = encodeText("],\"covered_count\":");
  private static final byte[] PEER = encodeText("{\"peer\":");
  private static final byte[] PATHS = encodeText(",\"paths\":[");
  private static final byte[] REASON = encodeText(",\"reason\":\"");

  private final NameTable names;
  private final PathTree tree;
  private final PathFormat format;
  private final byte[] @Nullable [] reasons;
  private final int coveredCount;
  private long maxLength = (long) UNREACHED.length + COVERED.length + "]}".length();

  /** How a path appears in {@code paths}. */
  interface PathFormat {
    /** Returns at least the number of bytes that {@link #writePath} writes. */
    long measurePath(int node);

    void writePath(int node, TextBuffer output);

    /** Returns at least the number of bytes that {@link #writeFields} writes. */
    default long measureFields() {
      return 0;
    }

    /** Writes any further fields of the answer, each after a comma. */
    default void writeFields(TextBuffer output) {}
  }

  /** {@code names} must be the table that {@code coverage} refers to. */
  public CoverageWriter(NameTable names, ServiceProto.Coverage coverage, CoverageForm form) {
    this.names = names;
    tree = new PathTree(names, coverage);
    format =
        form == CoverageForm.COMPACT
            ? new CompactPathFormat(names, tree)
            : new FullPathFormat(names, tree);
    reasons = new byte[names.getPeerCount()][];
    for (int index = 0; index < coverage.getUnreachedPeersCount(); index++) {
      int peer = checkIndex(coverage.getUnreachedPeers(index), reasons.length);
      if (tree.firstPaths[peer] == NO_NODE || index >= coverage.getUnreachedReasonsCount()) {
        throw Messages.createError("an unreached peer has no path or no reason");
      }
      reasons[peer] =
          JsonStringEncoder.getInstance().quoteAsUTF8(coverage.getUnreachedReasons(index));
    }
    maxLength += format.measureFields();
    for (int peer = 0; peer < reasons.length; peer++) {
      if (form != CoverageForm.REFERENCE || reasons[peer] != null) {
        maxLength += measureEntry(peer);
      }
    }
    // The first entry of each list has no comma.
    int listedCount = 0;
    for (int firstPath : tree.firstPaths) {
      listedCount += firstPath == NO_NODE ? 0 : 1;
    }
    int unreachedCount = Math.min(listedCount, coverage.getUnreachedPeersCount());
    coveredCount = listedCount - unreachedCount;
    maxLength -= Integer.signum(unreachedCount) + Integer.signum(coveredCount);
  }

  /** Returns a bound on the bytes that {@link #completeAnswer} adds. It is exact for full paths. */
  public long getMaxLength() {
    return maxLength;
  }

  /** Returns {@code openObject}, which lacks its closing brace, with the remaining fields. */
  public byte[] completeAnswer(ByteString openObject) {
    TextBuffer output = writeUnreached(openObject, maxLength);
    output.writeBytes(COVERED);
    for (int peer = 0; peer < reasons.length; peer++) {
      if (reasons[peer] == null && tree.firstPaths[peer] != NO_NODE) {
        writeEntry(peer, output);
      }
    }
    output.writeByte(']');
    format.writeFields(output);
    output.writeByte('}');
    return output.getText();
  }

  /**
   * Returns {@code openObject} with {@code unreached}, the count of the others, and {@code end}.
   */
  byte[] completeReference(ByteString openObject, byte[] end) {
    byte[] count = encodeText(Integer.toString(coveredCount));
    TextBuffer output =
        writeUnreached(openObject, maxLength + COVERED_COUNT.length + count.length + end.length);
    output.writeBytes(COVERED_COUNT);
    output.writeBytes(count);
    output.writeBytes(end);
    return output.getText();
  }

  /** Leaves the list open, in a buffer with room for {@code addedLength} after the object. */
  private TextBuffer writeUnreached(ByteString openObject, long addedLength) {
    byte[] bytes = new byte[Math.toIntExact(openObject.size() + addedLength)];
    openObject.copyTo(bytes, 0);
    TextBuffer output = new TextBuffer(bytes, openObject.size());
    output.writeBytes(UNREACHED);
    for (int peer = 0; peer < reasons.length; peer++) {
      if (reasons[peer] != null) {
        writeEntry(peer, output);
      }
    }
    return output;
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** Counts a comma before the entry. */
  private long measureEntry(int peer) {
    if (tree.firstPaths[peer] == NO_NODE) {
      return 0;
    }
    long length = (long) PEER.length + names.getPeerLength(peer) + PATHS.length + "]}".length();
    for (int node = tree.firstPaths[peer]; node != NO_NODE; node = tree.nextPaths[node]) {
      length += format.measurePath(node) + 1;
    }
    byte[] reason = reasons[peer];
    return reason == null ? length : length + REASON.length + reason.length + 1;
  }

  private void writeEntry(int peer, TextBuffer output) {
    output.separateElements();
    output.writeBytes(PEER);
    names.writePeer(peer, output);
    output.writeBytes(PATHS);
    for (int node = tree.firstPaths[peer]; node != NO_NODE; node = tree.nextPaths[node]) {
      output.separateElements();
      format.writePath(node, output);
    }
    output.writeByte(']');
    byte[] reason = reasons[peer];
    if (reason != null) {
      output.writeBytes(REASON);
      output.writeBytes(reason);
      output.writeByte('"');
    }
    output.writeByte('}');
  }
}
