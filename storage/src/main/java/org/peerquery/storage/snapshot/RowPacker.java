package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.wire.PackedValues;

/**
 * Packs all rows of one table for a diff. Used once, by one thread.
 *
 * <p>Equal rows that {@linkplain Records#lacksKey lack a key} are different records. From the
 * second on, their ordinal follows the packed cells. It changes the {@link RowHash}, and unpacking
 * ignores it.
 */
final class RowPacker implements AutoCloseable {
  private final Table table;
  private final OccurrenceCounter counter;

  /** {@code directory} receives the temporary files. */
  RowPacker(Table table, Path directory) throws IOException {
    this.table = table;
    counter = new OccurrenceCounter(directory);
  }

  ByteString packRow(Row row) throws IOException {
    ByteString cells = PackedValues.packRow(row);
    long ordinal = Records.lacksKey(table, row) ? counter.assignOrdinal(cells) : 1;
    return ordinal == 1 ? cells : OccurrenceCounter.appendOrdinal(cells, ordinal);
  }

  @Override
  public void close() {
    counter.close();
  }
}
