package org.peerquery.storage.operator;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subsumption;
import org.peerquery.model.Fraction;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.storage.lookup.ByteMap;

/**
 * Computes a {@link Selection.Count} from the rows of one task, in about 50 bytes for each record.
 *
 * <p>Goals differ in the columns that they lose, so one record can arrive with and without a group
 * value. Each record therefore keeps the groups that none of its others subsumes. Nearly all
 * records have one.
 */
final class RecordCounter {
  private static final int BYTES_PER_SET_ENTRY = 64;

  private final Selection.Count count;

  /** The group values, and then the origin of the record. */
  private final IndexedSet<Row> groups = new IndexedSet<>();

  /** The tag is the index into {@code groupIndexes}. */
  private final ByteMap records = new ByteMap();

  /** For each record, its one group, or the complement of an index into {@code groupSets}. */
  private int[] groupIndexes = new int[16];

  private final List<Set<Integer>> groupSets = new ArrayList<>();
  private int recordCount;
  private long groupBytes;
  private boolean hasRowWithoutRecord;

  RecordCounter(Selection.Count count) {
    this.count = count;
  }

  int getGroupCount() {
    return groups.size();
  }

  long getByteCount() {
    return records.getByteCount() + (long) Integer.BYTES * groupIndexes.length + groupBytes;
  }

  void addRow(Row row) {
    if (!(row.get(count.recordColumn()) instanceof String recordId)) {
      hasRowWithoutRecord = true;
      return;
    }
    String origin = Records.getOrigin(recordId);
    int group = addGroup(row, origin);
    byte[] key = recordId.getBytes(StandardCharsets.UTF_8);
    ByteMap.Value known = records.findValue(key);
    if (known != null) {
      addMembership(known.tag(), group);
      return;
    }
    if (recordCount == groupIndexes.length) {
      groupIndexes = Arrays.copyOf(groupIndexes, 2 * recordCount);
    }
    records.putValue(key, recordCount, ByteString.EMPTY);
    groupIndexes[recordCount++] = group;
  }

  List<Row> listCounts() {
    long[] counts = new long[groups.size()];
    for (int record = 0; record < recordCount; record++) {
      int group = groupIndexes[record];
      if (group >= 0) {
        counts[group]++;
      } else {
        Set<Row> rows =
            groupSets.get(~group).stream().map(groups::getElement).collect(Collectors.toSet());
        Subsumption.removeSubsumed(rows).forEach(row -> counts[groups.findIndex(row)]++);
      }
    }
    List<Row> rows = new ArrayList<>();
    for (int group = 0; group < counts.length; group++) {
      if (counts[group] > 0) {
        rows.add(appendCount(groups.getElement(group), counts[group]));
      }
    }
    if (hasRowWithoutRecord) {
      rows.add(appendCount(new Row(new Object[count.groupColumns().size() + 1]), 0));
    }
    return rows;
  }

  private int addGroup(Row row, String origin) {
    @Nullable Object[] cells = new Object[count.groupColumns().size() + 1];
    for (int index = 0; index < cells.length - 1; index++) {
      cells[index] = row.get(count.groupColumns().get(index));
    }
    cells[cells.length - 1] = origin;
    Row values = Fraction.roundFractions(new Row(cells));
    int previousCount = groups.size();
    int group = groups.addElement(values);
    groupBytes += group < previousCount ? 0 : MemoryEstimates.estimateBytes(values);
    return group;
  }

  private void addMembership(int record, int group) {
    int known = groupIndexes[record];
    if (known < 0) {
      groupBytes += groupSets.get(~known).add(group) ? BYTES_PER_SET_ENTRY : 0;
    } else if (Subsumption.hasKnownCellsOf(groups.getElement(group), groups.getElement(known))) {
      groupIndexes[record] = group;
    } else if (!Subsumption.hasKnownCellsOf(groups.getElement(known), groups.getElement(group))) {
      groupIndexes[record] = ~groupSets.size();
      groupSets.add(new HashSet<>(List.of(known, group)));
      groupBytes += 4 * BYTES_PER_SET_ENTRY;
    }
  }

  private static Row appendCount(Row group, long recordCount) {
    @Nullable Object[] cells = Arrays.copyOf(group.toList().toArray(), group.size() + 1);
    cells[group.size()] = recordCount;
    return new Row(cells);
  }
}
