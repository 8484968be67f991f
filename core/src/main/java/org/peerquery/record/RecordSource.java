package org.peerquery.record;

import java.util.List;
import org.peerquery.model.Row;

/** At least the records of one fetch, as a small database of stored rows. */
public abstract sealed class RecordSource permits RecordSet, CopiedRecords {
  public abstract boolean isEmpty();

  /** {@code tableIndex} is that of the fetch's anchor. */
  abstract List<Row> listAnchorRows(int tableIndex);

  /** Returns at least the rows that have {@code key} in {@code column}. */
  abstract List<Row> findCandidateRows(int tableIndex, int column, Object key);
}
