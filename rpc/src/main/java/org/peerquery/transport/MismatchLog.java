package org.peerquery.transport;

import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.slf4j.LoggerFactory;

/** Warns of peers with another wire format, at a limited rate. Confined to the event loop. */
final class MismatchLog {
  private static final long INTERVAL_MILLIS = 10_000;

  private Deadline nextWarning = Deadline.afterMillis(0);

  void logMismatch(PeerQueryException error) {
    if (nextWarning.isExpired()) {
      nextWarning = Deadline.afterMillis(INTERVAL_MILLIS);
      LoggerFactory.getLogger(MismatchLog.class).warn("{}", error.getMessage());
    }
  }
}
