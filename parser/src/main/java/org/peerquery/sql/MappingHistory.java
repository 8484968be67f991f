package org.peerquery.sql;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;

/** The earlier states of the mappings that one version of the graph has. */
public interface MappingHistory {
  /** The text of a mapping, with the layouts that give its rules their meaning. */
  record Text(String sql, Layout source, Layout target) {}

  /**
   * Returns the last version at which all rules of {@code mapping} fitted the layouts. It is empty
   * if the history lacks that version, or if a check has taken the mapping out of force.
   */
  OptionalLong findIntactVersion(String mapping);

  /**
   * Returns {@code mapping} at {@code version}, which is the intact version of a mapping with a
   * common end. If it was broken then, the text has the layouts of its own intact version. Returns
   * null if it was out of force then, or has been deleted or suspended since.
   */
  @Nullable Text findText(String mapping, long version);
}
