package org.peerquery.registry.state;

import java.util.List;
import org.peerquery.model.Versions;

/**
 * The revisions that turn version {@code baseVersion} into {@code version}. It is the operation of
 * a Raft log entry, and what a process that follows the graph receives. With a {@code baseVersion}
 * of 0 it is a whole state.
 *
 * @param oldestVersion the earliest version that the resulting state retains
 * @param directoryVersion the last version that changed a member
 */
public record Delta(
    long baseVersion,
    long version,
    long oldestVersion,
    long directoryVersion,
    List<Revision> revisions,
    ManifestDelta manifests) {

  public Delta {
    revisions = List.copyOf(revisions);
  }

  /** Creates a delta of a registry that has no manifest. */
  public Delta(
      long baseVersion,
      long version,
      long oldestVersion,
      long directoryVersion,
      List<Revision> revisions) {
    this(baseVersion, version, oldestVersion, directoryVersion, revisions, ManifestDelta.NONE);
  }

  public Versions getBaseVersions() {
    return new Versions(baseVersion, manifests.baseDataVersion());
  }

  public Versions getVersions() {
    return new Versions(version, manifests.dataVersion());
  }

  public long estimateByteCount() {
    return revisions.stream().mapToLong(Revision::estimateByteCount).sum();
  }

  public Delta replaceRevisions(List<Revision> otherRevisions) {
    return new Delta(
        baseVersion, version, oldestVersion, directoryVersion, otherRevisions, manifests);
  }
}
