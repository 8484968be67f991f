package org.peerquery.storage.connector;

import java.util.List;
import org.peerquery.storage.catalog.PublishedTable;

/** The likely reason why a session's statements took long. */
public sealed interface SlowAccess {
  /** One of {@code tables} is locked. */
  record LockWait(List<PublishedTable> tables) implements SlowAccess {}

  /** No index serves {@code probe}. */
  record TableScan(PublishedTable table, Probe probe) implements SlowAccess {}

  /** Even a statement without work takes {@code nanos}. */
  record RoundTrip(long nanos) implements SlowAccess {}
}
