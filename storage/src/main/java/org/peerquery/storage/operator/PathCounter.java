package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;

/**
 * Counts the index entries on several paths of an SQLite file, only as far as it is asked to. That
 * reads no row, and takes about a twentieth of the time.
 */
final class PathCounter implements AutoCloseable {
  private final class Count {
    final @Nullable AccessPath path;
    final int tableIndex;
    final Iterator<Probe> probes;
    @Nullable Cursor cursor;
    long entryCount;

    Count(@Nullable AccessPath path, int tableIndex) throws SQLException {
      this.path = path;
      this.tableIndex = tableIndex;
      probes = reader.planProbes(tableIndex, path).iterator();
    }

    boolean exceedsCount(long limit) throws SQLException {
      while (entryCount <= limit && (cursor != null || probes.hasNext())) {
        if (cursor == null) {
          cursor = reader.openIndexCursor(tableIndex, probes.next());
        }
        if (cursor.advanceRow()) {
          entryCount++;
        } else {
          closeCursor();
        }
      }
      return entryCount > limit;
    }

    void closeCursor() throws SQLException {
      Cursor closing = cursor;
      cursor = null;
      if (closing != null) {
        closing.close();
      }
    }
  }

  private final TableReader reader;
  private final List<Count> counts = new ArrayList<>(2);
  private long limit = 1;

  PathCounter(TableReader reader) {
    this.reader = reader;
  }

  /** Returns whether {@code path}, or else the table, has more than {@code count} entries. */
  boolean exceedsCount(int tableIndex, @Nullable AccessPath path, long count) throws SQLException {
    counts.add(new Count(path, tableIndex));
    return counts.getLast().exceedsCount(count);
  }

  void addPath(int tableIndex, AccessPath path) throws SQLException {
    counts.add(new Count(path, tableIndex));
  }

  /**
   * Returns a path that has at most twice the entries of any other, or null if all have more than
   * {@code maxCount}. That must be at least the one of the previous call.
   */
  @Nullable AccessPath findSmallestPath(long maxCount) throws SQLException {
    while (!counts.isEmpty()) {
      for (Count count : counts) {
        if (!count.exceedsCount(limit)) {
          return count.path;
        }
      }
      if (limit >= maxCount) {
        break;
      }
      limit = Math.min(maxCount, 2 * limit);
    }
    return null;
  }

  @Override
  public void close() throws SQLException {
    for (Count count : counts) {
      count.closeCursor();
    }
  }
}
