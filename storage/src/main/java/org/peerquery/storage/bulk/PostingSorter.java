package org.peerquery.storage.bulk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerquery.model.SubqueryPriority;

/**
 * Inverts rows of keys into keys with their row ids, both in ascending order. It is an external
 * merge sort that compares each key once for each run, however many rows have it. Used once.
 */
public final class PostingSorter implements AutoCloseable {
  /** The heap that a run takes for each, including spare capacity and the arrays of its sort. */
  private static final int POSTING_BYTES = 12;

  private static final int KEY_BYTES = 40;
  private static final int MIN_READ_BYTES = 4 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  private final long maxBytes;
  private final SpillFile file;
  private final List<Long> runEnds = new ArrayList<>();
  private KeyDictionary dictionary = new KeyDictionary();

  /** The ids of the current run's keys, with a -1 after each row. */
  private int[] keyIds = new int[64];

  private int keyIdCount;
  private int rowCount;

  /** The id of the last row before the current run. */
  private long baseRowId;

  /** Uses about {@code maxBytes} of heap, and a temporary file in {@code directory}. */
  public PostingSorter(Path directory, long maxBytes) {
    this.maxBytes = maxBytes;
    file = new SpillFile(directory);
  }

  /** Adds a key to the current row, which may have it already. A row has at most 1.5 million. */
  public void addKey(byte[] key, int offset, int length) {
    appendKeyId(dictionary.addKey(key, offset, length));
  }

  /** The first row has the id 1. */
  public void finishRow() throws IOException {
    appendKeyId(-1);
    rowCount++;
    if ((long) keyIdCount * POSTING_BYTES
                + (long) dictionary.getSize() * KEY_BYTES
                + dictionary.getKeyBytes() * 3 / 2
            >= maxBytes
        || dictionary.getSize() >= KeyDictionary.MAX_SIZE / 4) {
      writeRun();
    }
  }

  /** Ends the input. */
  public PostingCursor openCursor() throws IOException {
    writeRun();
    dictionary = new KeyDictionary();
    keyIds = new int[0];
    int readBytes = Math.clamp(maxBytes / runEnds.size(), MIN_READ_BYTES, MAX_READ_BYTES);
    List<SpillFile.Reader> runs = new ArrayList<>();
    long start = 0;
    for (long end : runEnds) {
      runs.add(file.openReader(start, end, readBytes));
      start = end;
    }
    return new PostingCursor(runs);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void appendKeyId(int keyId) {
    if (keyIdCount == keyIds.length) {
      keyIds = Arrays.copyOf(keyIds, keyIdCount + keyIdCount / 2);
    }
    keyIds[keyIdCount++] = keyId;
  }

  /**
   * A run starts with its base row id. Each key follows with its length, the differences of its row
   * ids, and a 0.
   */
  private void writeRun() throws IOException {
    int[] positions = new int[dictionary.getSize() + 1];
    int[] rowNumbers = groupRows(positions);
    file.writeVarint(baseRowId);
    ByteArrayBuilder key = new ByteArrayBuilder();
    for (int id : dictionary.sortIds()) {
      SubqueryPriority.yieldToSubqueries();
      dictionary.readKey(id, key);
      file.writeVarint(key.size);
      file.writeBytes(key.bytes, 0, key.size);
      int previous = 0;
      for (int index = positions[id]; index < positions[id + 1]; index++) {
        if (rowNumbers[index] != previous) {
          file.writeVarint(rowNumbers[index] - previous);
          previous = rowNumbers[index];
        }
      }
      file.writeVarint(0);
    }
    runEnds.add(file.getSize());
    baseRowId += rowCount;
    rowCount = 0;
    keyIdCount = 0;
    dictionary.clear();
  }

  /** A counting sort. The row numbers of a key begin at the element of its id in {@code starts}. */
  private int[] groupRows(int[] starts) {
    int[] ids = keyIds;
    for (int index = 0; index < keyIdCount; index++) {
      if (ids[index] >= 0) {
        starts[ids[index]]++;
      }
    }
    for (int id = 1; id < starts.length; id++) {
      starts[id] += starts[id - 1];
    }
    int[] rowNumbers = new int[keyIdCount - rowCount];
    for (int index = keyIdCount - 1, rowNumber = rowCount + 1; index >= 0; index--) {
      if (ids[index] < 0) {
        rowNumber--;
      } else {
        rowNumbers[--starts[ids[index]]] = rowNumber;
      }
    }
    return rowNumbers;
  }
}
