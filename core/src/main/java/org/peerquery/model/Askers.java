package org.peerquery.model;

/**
 * The <i>asker</i> of a subquery is the asking peer's name, optionally followed by a slash and one
 * of its clients. It only selects a queue. An earlier release takes the whole text for a peer's
 * name.
 */
public final class Askers {
  private static final char SEPARATOR = '/';

  private Askers() {}

  public static String formatAsker(String peer, long clientId) {
    return peer + SEPARATOR + Long.toHexString(clientId);
  }

  public static String getPeer(String asker) {
    int end = asker.indexOf(SEPARATOR);
    return end < 0 ? asker : asker.substring(0, end);
  }
}
