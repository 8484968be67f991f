package org.peerquery.dispatch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Manifest;
import org.peerquery.storage.summary.DataSummary;

/**
 * One member's part of a dispatch.
 *
 * @param index that of {@code subquery} in the dispatch
 * @param manifest null if the member is live
 * @param summary null if the read presumes none
 * @param filters the dispatch's filters, without the listed values that {@code summary} excludes
 * @param isConfirmed whether the query may read the state of {@code manifest} or {@code summary}
 */
record MemberRead(
    int index,
    PeerSubquery subquery,
    @Nullable Manifest manifest,
    @Nullable DataSummary summary,
    List<Selection.Filter> filters,
    boolean isConfirmed) {
  String getPeer() {
    return subquery.peer();
  }

  /** Returns the state that the read presumes, or null. */
  @Nullable Long findStateId() {
    if (manifest != null) {
      return manifest.snapshotId();
    }
    return summary == null ? null : summary.getStateId();
  }

  MemberRead omitSummary(List<Selection.Filter> allFilters) {
    return new MemberRead(index, subquery, manifest, null, allFilters, manifest != null);
  }
}
