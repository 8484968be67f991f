package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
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
  private final RowHashSet hashes;

  /** {@code directory} receives the temporary files. */
  RowPacker(Table table, Path directory) throws IOException {
    this.table = table;
    hashes = new RowHashSet(directory, 0);
  }

  ByteString packRow(Row row) throws IOException {
    ByteString cells = PackedValues.packRow(row);
    if (!Records.lacksKey(table, row) || hashes.markHash(RowHash.hashRow(cells))) {
      return cells;
    }
    ByteString packedRow = appendOrdinal(cells, findNextOrdinal(cells));
    hashes.addHash(RowHash.hashRow(packedRow));
    return packedRow;
  }

  @Override
  public void close() {
    hashes.close();
  }

  /** An exponential search of the assigned ordinals, which needs no counter in the heap. */
  private long findNextOrdinal(ByteString cells) {
    long assigned = 1;
    while (isAssigned(cells, 2 * assigned)) {
      assigned *= 2;
    }
    for (long step = assigned / 2; step > 0; step /= 2) {
      if (isAssigned(cells, assigned + step)) {
        assigned += step;
      }
    }
    return assigned + 1;
  }

  private boolean isAssigned(ByteString cells, long ordinal) {
    return hashes.containsHash(RowHash.hashRow(appendOrdinal(cells, ordinal)));
  }

  private static ByteString appendOrdinal(ByteString cells, long ordinal) {
    return cells.concat(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, ordinal)));
  }
}
