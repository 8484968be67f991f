package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.peerquery.model.Records;

/**
 * Numbers the equal rows of one table that {@linkplain Records#lacksKey lack a key}, which are
 * different records. From the second on, their ordinal follows the packed cells. It changes the
 * {@link RowHash}, and unpacking ignores it. Used by one thread.
 */
final class RowNumberer implements AutoCloseable {
  private final OccurrenceCounter counter;

  /** {@code directory} receives the temporary files. */
  RowNumberer(Path directory) throws IOException {
    counter = new OccurrenceCounter(directory);
  }

  /** For a caller that passes every row without a key. */
  ByteString numberRow(ByteString cells) throws IOException {
    long ordinal = counter.assignOrdinal(cells);
    return ordinal == 1 ? cells : OccurrenceCounter.appendOrdinal(cells, ordinal);
  }

  /** For a caller that omits the first of equal rows, which saves the memory for that. */
  ByteString numberRepetition(ByteString cells) throws IOException {
    return OccurrenceCounter.appendOrdinal(cells, 1 + counter.assignOrdinal(cells));
  }

  @Override
  public void close() {
    counter.close();
  }
}
