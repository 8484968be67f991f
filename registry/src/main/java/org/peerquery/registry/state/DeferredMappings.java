package org.peerquery.registry.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The files of a new network that version 1 cannot hold, because no layout is known yet. That
 * version has a request record for each instead, whose id is the digest of its name and text.
 */
public final class DeferredMappings {
  private DeferredMappings() {}

  public static Revision createRevision(
      String target, long savedAtMillis, String name, String sql) {
    Revision initial =
        Revision.createInitial(target, savedAtMillis, new Change.RequestRecord(null, ""));
    return new Revision(
        initial.version(),
        target,
        savedAtMillis,
        computeDigest(name, sql),
        initial.change(),
        initial.versionHash());
  }

  public static boolean isDeferred(RegistryState state, String target, String name, String sql) {
    Revision record = state.findRequest(target, computeDigest(name, sql));
    return record != null && record.version() == 1;
  }

  private static long computeDigest(String name, String sql) {
    try {
      return ByteBuffer.wrap(
              MessageDigest.getInstance("SHA-256")
                  .digest((name + "\n" + sql).getBytes(StandardCharsets.UTF_8)))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
