package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.state.RegistryState;

/**
 * Checks changes of the manifests. Only its owner commits a manifest, by compare-and-set on the
 * manifest version: a delayed publish could otherwise restore withdrawn rows.
 */
final class ManifestValidator {
  private ManifestValidator() {}

  /** Returns the manifest that {@code commit} has already saved, or null if it is no repetition. */
  static @Nullable Manifest findCommitted(
      RegistryState state, String author, ChangeCommand.CommitManifest commit) {
    Manifest saved = state.getManifests().byMember().get(author);
    return saved != null
            && saved.version() > commit.baseVersion()
            && saved.requestId() == commit.draft().requestId()
            && saved.snapshotId() == commit.draft().snapshotId()
            && !saved.isSuspended()
        ? saved
        : null;
  }

  static Proposal validateCommit(
      RegistryState state,
      String author,
      ChangeCommand.CommitManifest commit,
      MappingValidator mappingValidator) {
    Manifests manifests = state.getManifests();
    Manifest draft = commit.draft();
    if (!draft.member().equals(author)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '" + author + "' cannot publish for peer '" + draft.member() + "'");
    }
    if (draft.byteCount() < 0) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST, "the byte count " + draft.byteCount() + " is negative");
    }
    if (draft.viewHashes().size() > commit.layout().tables().size()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "the manifest has more view hashes than its layout has tables");
    }
    if (manifests.getManifestVersion(author) != commit.baseVersion()) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "the manifest of peer '"
              + author
              + "' has version "
              + manifests.getManifestVersion(author)
              + ", not "
              + commit.baseVersion()
              + "; publish again");
    }
    MirrorSet mirrors =
        draft.hasSnapshot() ? restrictMirrors(state, author, draft.mirrors()) : MirrorSet.NONE;
    Proposal layout = mappingValidator.validatePublishedLayout(state, draft, commit.layout());
    long dataVersion = manifests.dataVersion() + 1;
    return new Proposal(
        layout.changes(),
        List.of(draft.assignVersion(dataVersion, false).reviseMirrors(dataVersion, mirrors)),
        layout.warnings());
  }

  /**
   * A mirror may replace another only if the owner has let the network choose. Beyond the owner's
   * count, it may only keep holders.
   */
  static Proposal validateAssignment(
      RegistryState state, String author, ChangeCommand.AssignMirrors assign) {
    Manifest saved = getInvolvingManifest(state, author, assign.owner());
    if (!author.equals(assign.owner())
        && (assign.mirrors().stream()
                .skip(saved.mirrors().targetCount())
                .anyMatch(mirror -> !saved.mirrors().holders().contains(mirror))
            || saved.mirrors().targetCount() == 0
            || !assign.mirrors().contains(author))) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '"
              + assign.owner()
              + "' lets its mirror '"
              + author
              + "' choose "
              + Math.max(0, saved.mirrors().targetCount() - 1)
              + " other mirrors");
    }
    MirrorSet mirrors =
        restrictMirrors(state, assign.owner(), saved.mirrors().replaceAssigned(assign.mirrors()));
    if (saved.revision() != assign.baseRevision() && !mirrors.equals(saved.mirrors())) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "the manifest of peer '"
              + assign.owner()
              + "' has revision "
              + saved.revision()
              + ", not "
              + assign.baseRevision());
    }
    return proposeMirrors(state, saved, mirrors);
  }

  static Proposal validateReport(
      RegistryState state, String author, ChangeCommand.ReportCopy report) {
    Manifest saved = getInvolvingManifest(state, author, report.owner());
    return saved.snapshotId() == report.snapshotId()
        ? proposeMirrors(state, saved, saved.mirrors().setHolder(author, report.holdsCopy()))
        : Proposal.NO_CHANGE;
  }

  /** Refuses a layout that would differ from that of the author's snapshot. */
  static void checkSeparateLayout(RegistryState state, String author, Layout layout) {
    if (state.getManifests().findSnapshotManifest(author) != null
        && !layout.equals(state.findLayout(author))) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "peer '"
              + author
              + "' publishes snapshots, so its layout changes only with 'peerquery peer publish'");
    }
  }

  /**
   * Returns the manifests that change when {@code peer} leaves. Its own stays without a snapshot,
   * so that its version does not restart if the name joins again.
   */
  static List<Manifest> removeMember(Manifests manifests, String peer) {
    long dataVersion = manifests.dataVersion() + 1;
    List<Manifest> changed = new ArrayList<>();
    changed.add(
        Manifest.createForLeave(peer, manifests.byMember().get(peer))
            .assignVersion(dataVersion, false));
    for (Manifest manifest : manifests.listSnapshotManifests()) {
      List<String> assigned = new ArrayList<>(manifest.mirrors().assigned());
      if (assigned.remove(peer)) {
        changed.add(
            manifest.reviseMirrors(dataVersion, manifest.mirrors().replaceAssigned(assigned)));
      }
    }
    return changed;
  }

  private static Proposal proposeMirrors(RegistryState state, Manifest saved, MirrorSet mirrors) {
    return mirrors.equals(saved.mirrors())
        ? Proposal.NO_CHANGE
        : new Proposal(
            List.of(),
            List.of(saved.reviseMirrors(state.getManifests().dataVersion() + 1, mirrors)),
            List.of());
  }

  /** Drops the mirrors that have left meanwhile, since no mirror may block a publish. */
  private static MirrorSet restrictMirrors(RegistryState state, String owner, MirrorSet mirrors) {
    if (Math.max(mirrors.assigned().size(), mirrors.targetCount()) > MirrorSet.MAX_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE, "a snapshot can have at most " + MirrorSet.MAX_COUNT + " mirrors");
    }
    return mirrors.replaceAssigned(
        mirrors.assigned().stream()
            .distinct()
            .filter(name -> !name.equals(owner) && state.findMember(name) != null)
            .toList());
  }

  private static Manifest getInvolvingManifest(RegistryState state, String author, String owner) {
    Manifest manifest = state.getManifests().findSnapshotManifest(owner);
    if (manifest == null || !manifest.involvesMember(author)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '" + author + "' is no mirror of a snapshot of peer '" + owner + "'");
    }
    return manifest;
  }
}
