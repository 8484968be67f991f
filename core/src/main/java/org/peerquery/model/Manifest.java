package org.peerquery.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The registry's record of a member's last publish, mode switch or leave.
 *
 * @param version the data version that committed it; the next publish compares and sets this
 * @param revision the data version that last changed it, which a change of its mirrors also does
 * @param requestId the random id that the owner gave the publish
 * @param snapshotId the hash of the snapshot's rows and layout; 0 if the member is live or has left
 * @param exportedAtMillis the owner's wall clock at the export, for display only
 * @param byteCount the disk space that one copy takes
 * @param isSuspended set by {@code peer recover}, which can lose a withdrawal: no query reads the
 *     snapshot until its owner publishes again
 * @param viewHashes for each table of the layout, the hash of its view's SQL, or 0; empty if
 *     unknown
 * @param replacedRequestId after a leave, the request id of the member's last publish, or {@link
 *     #NEVER_PUBLISHED}; 0 if it is unknown or was suspended
 */
public record Manifest(
    String member,
    long version,
    long revision,
    long requestId,
    long snapshotId,
    long exportedAtMillis,
    long byteCount,
    MirrorSet mirrors,
    boolean isSuspended,
    List<Integer> viewHashes,
    long replacedRequestId) {

  /** Even, unlike each request id. */
  public static final long NEVER_PUBLISHED = 2;

  public Manifest {
    viewHashes = List.copyOf(viewHashes);
  }

  /** Creates a manifest to commit. The registry assigns its version. */
  public static Manifest createDraft(
      String member,
      long requestId,
      long snapshotId,
      long exportedAtMillis,
      long byteCount,
      MirrorSet mirrors) {
    return new Manifest(
        member,
        0,
        0,
        requestId,
        snapshotId,
        exportedAtMillis,
        byteCount,
        mirrors,
        false,
        List.of(),
        0);
  }

  /** Creates the draft that makes {@code member} live. */
  public static Manifest createWithoutSnapshot(String member, long requestId) {
    return createDraft(member, requestId, 0, 0, 0, MirrorSet.NONE);
  }

  /** Creates the draft that records the leave of {@code member}, and replaces {@code last}. */
  public static Manifest createForLeave(String member, @Nullable Manifest last) {
    long replacedRequestId = NEVER_PUBLISHED;
    if (last != null) {
      replacedRequestId =
          last.isSuspended ? 0 : last.requestId == 0 ? last.replacedRequestId : last.requestId;
    }
    return new Manifest(
        member, 0, 0, 0, 0, 0, 0, MirrorSet.NONE, false, List.of(), replacedRequestId);
  }

  public boolean hasSnapshot() {
    return snapshotId != 0;
  }

  /** Returns whether {@code name} is the owner or an assigned mirror. */
  public boolean involvesMember(String name) {
    return member.equals(name) || mirrors.assigned().contains(name);
  }

  public Manifest withViewHashes(List<Integer> hashes) {
    return new Manifest(
        member,
        version,
        revision,
        requestId,
        snapshotId,
        exportedAtMillis,
        byteCount,
        mirrors,
        isSuspended,
        hashes,
        replacedRequestId);
  }

  /** Returns this manifest as committed at {@code dataVersion}. */
  public Manifest assignVersion(long dataVersion, boolean suspends) {
    return new Manifest(
        member,
        dataVersion,
        dataVersion,
        requestId,
        snapshotId,
        exportedAtMillis,
        byteCount,
        mirrors,
        suspends,
        viewHashes,
        replacedRequestId);
  }

  /** Keeps the manifest version, so that a publish in progress still commits. */
  public Manifest reviseMirrors(long dataVersion, MirrorSet otherMirrors) {
    return new Manifest(
        member,
        version,
        dataVersion,
        requestId,
        snapshotId,
        exportedAtMillis,
        byteCount,
        otherMirrors,
        isSuspended,
        viewHashes,
        replacedRequestId);
  }
}
