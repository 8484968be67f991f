package org.peerquery.storage.operator;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.snapshot.OccurrenceCounter;

/**
 * Numbers the equal rows without a key that the probes of one read return, one probe after another.
 *
 * <p>Rows that are equal after conversion can differ in the stored spelling of the probed column. A
 * probe returns all rows of a spelling or none, and a later probe can return them again.
 */
final class ProbeRowNumbering implements AutoCloseable {
  private static final Path TEMPORARY_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));

  private final int probeCount;
  private int probeIndex = -1;

  /** Null until a row needs it. */
  private @Nullable OccurrenceCounter counter;

  ProbeRowNumbering(int probeCount) {
    this.probeCount = probeCount;
  }

  void beginProbe() {
    probeIndex++;
  }

  /**
   * A row that an earlier probe has returned gets 1, and so adds no record.
   *
   * @throws UncheckedIOException if the temporary file cannot be written
   */
  int assignOrdinal(byte[] digest, @Nullable Object probedCell) {
    return probeCount > 1 && isRepeated(digest, probedCell)
        ? 1
        : Math.toIntExact(countOccurrence(digest, ""));
  }

  @Override
  public void close() {
    if (counter != null) {
      counter.close();
    }
  }

  /** Returns whether all probes together have returned this spelling more often than this one. */
  private boolean isRepeated(byte[] digest, @Nullable Object probedCell) {
    String spelling = (probedCell instanceof String ? "'" : "=") + probedCell;
    return countOccurrence(digest, spelling) > countOccurrence(digest, probeIndex + spelling);
  }

  private long countOccurrence(byte[] digest, String scope) {
    try {
      if (counter == null) {
        counter = new OccurrenceCounter(TEMPORARY_DIRECTORY);
      }
      return counter.assignOrdinal(
          ByteString.copyFrom(digest)
              .concat(ByteString.copyFromUtf8(scope.length() + ":" + scope)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
