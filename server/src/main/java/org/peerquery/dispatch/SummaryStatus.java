package org.peerquery.dispatch;

/** A peer's reply to a check of its data summary. The ordinals are the wire values. */
enum SummaryStatus {
  /** No summary describes the database now. */
  NONE,
  /** The summary that this stream carried last is current. */
  UNCHANGED,
  /** The current summary follows. */
  REPLACED
}
