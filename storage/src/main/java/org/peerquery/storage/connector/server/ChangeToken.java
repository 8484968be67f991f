package org.peerquery.storage.connector.server;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.peerquery.storage.connector.Session;

/**
 * A server-wide value that each commit changes (journal/change-tokens.md).
 *
 * @param text never recurs after another was seen
 */
record ChangeToken(String text, Precision precision) {
  /** Another process may convert the same rows differently. */
  private static final long PROCESS_SALT = Session.createStateId();

  enum Precision {
    /** It names the snapshot of the transaction that read it. */
    SNAPSHOT,
    /** It names a log position. No commit was in progress at some time during the read. */
    IDLE_LOG,
    /** It names a log position, before which a commit may still have to become visible. */
    BUSY_LOG
  }

  /** Returns the state id of a token that names a snapshot, which all connections agree on. */
  long computeStateId() {
    byte[] bytes = (PROCESS_SALT + text).getBytes(StandardCharsets.UTF_8);
    UUID hash = UUID.nameUUIDFromBytes(bytes);
    return (hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) | 1;
  }
}
