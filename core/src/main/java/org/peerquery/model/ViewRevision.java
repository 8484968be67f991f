package org.peerquery.model;

/**
 * The state under which a member's administrator has accepted a view. The member stores it, and the
 * registry's copy exposes a record that is lost or restored from a backup.
 *
 * @param number grows with each change of the view's SQL, its source columns or {@code
 *     sourceDigest}
 * @param sourceDigest that of the columns that the view may read, or 0 while it is withheld
 */
public record ViewRevision(long number, long sourceDigest) {
  public static final ViewRevision NONE = new ViewRevision(0, 0);

  /** Returns whether this saved revision proves that {@code local} is out of date. */
  public boolean supersedes(ViewRevision local) {
    return number >= local.number && !equals(local);
  }
}
