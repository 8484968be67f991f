package org.peerquery.registry.voter;

import java.util.List;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.transport.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns requests into versions of a draft state, one after another. Not thread-safe. */
final class ChangeValidator {
  /** The limit on the revisions in force. With the history, a snapshot still fits one message. */
  static final long MAX_CURRENT_BYTES = 40L << 20;

  /** The limit on the revisions in force of one member, which leaves room for the others. */
  static final long MAX_MEMBER_BYTES = 4L << 20;

  /** Past this size, history is dropped down to {@link #RETAINED_HISTORY_BYTES}. */
  static final long MAX_HISTORY_BYTES = 16L << 20;

  static final long RETAINED_HISTORY_BYTES = 12L << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeValidator.class);

  private final MappingValidator mappingValidator;

  /** The draft after a request, and the reply that is due once that draft is saved. */
  record Outcome(RegistryState draft, ChangeReply reply) {}

  /** Starts to compile the graph of {@code state} in the background. */
  ChangeValidator(GraphValidator graphValidator, RegistryState state) {
    mappingValidator = new MappingValidator(graphValidator);
    mappingValidator.startWarmUp(state);
  }

  boolean isWarmingUp() {
    return mappingValidator.isWarmingUp();
  }

  Outcome applyRequest(RegistryState state, PendingChange change, long nowMillis) {
    try {
      Manifest committed =
          change.getCommand() instanceof ChangeCommand.CommitManifest commit
                  && change.isFromMemberOf(state)
              ? ManifestValidator.findCommitted(state, change.getSender(), commit)
              : null;
      if (committed != null) {
        return createSavedOutcome(
            state, change, new SavedChange(state.getVersion(), committed.version(), List.of()));
      }
      Revision earlier =
          change.getCommand() instanceof ChangeCommand.ManifestCommand
              ? null
              : state.findRequest(change.getSender(), change.request().requestId());
      if (earlier != null) {
        if (earlier.change() instanceof Change.RequestRecord record
            && record.refusalCode() != null) {
          throw new PeerQueryException(record.refusalCode(), record.refusalMessage());
        }
        // The sender may have left by this very request, so a repeat needs no membership.
        return createSavedOutcome(
            state,
            change,
            new SavedChange(earlier.version(), state.getManifests().dataVersion(), List.of()));
      }
      Proposal proposal = validateRequest(state, change, nowMillis);
      RegistryState draft =
          proposal.changes().isEmpty()
              ? state
              : state.appendVersion(
                  change.getSender(), nowMillis, change.request().requestId(), proposal.changes());
      if (!proposal.manifests().isEmpty()) {
        draft = draft.appendManifests(proposal.manifests());
      }
      checkSize(state, draft);
      checkQuota(state, draft, change);
      return createSavedOutcome(
          draft,
          change,
          new SavedChange(
              draft.getVersion(), draft.getManifests().dataVersion(), proposal.warnings()));
    } catch (PeerQueryException e) {
      return createRefusedOutcome(state, e);
    } catch (OutOfMemoryError e) {
      // Virtual threads and parallel streams start threads. An exhausted heap ends the JVM itself.
      return createRefusedOutcome(state, DaemonThreads.createRefusalError(e));
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.error("cannot validate a change from {}", change.getSender(), e);
      return new Outcome(
          state,
          new ChangeReply.Refused(
              ErrorCode.INTERNAL_ERROR, "the leader cannot validate the change: " + e));
    }
  }

  private static Outcome createRefusedOutcome(RegistryState state, PeerQueryException error) {
    return new Outcome(
        state, new ChangeReply.Refused(error.getCode(), String.valueOf(error.getMessage())));
  }

  /**
   * Adds a version that only holds the request's id, if the request made none and another attempt
   * of it may still arrive. That attempt would otherwise run on a later state, and could undo a
   * change.
   */
  static Outcome recordRequest(Outcome outcome, PendingChange change, long nowMillis) {
    RegistryState state = outcome.draft();
    long requestId = change.request().requestId();
    if (!change.request().hasPendingAttempt()
        || change.getCommand() instanceof ChangeCommand.ManifestCommand
        || !change.isFromMemberOf(state)
        || state.findRequest(change.getSender(), requestId) != null) {
      return outcome;
    }
    Change.RequestRecord record =
        outcome.reply() instanceof ChangeReply.Refused refused
            ? new Change.RequestRecord(refused.code(), refused.message())
            : new Change.RequestRecord(null, "");
    return new Outcome(
        state.appendVersion(change.getSender(), nowMillis, requestId, List.of(record)),
        outcome.reply());
  }

  /** Refuses a {@code draft} that is past the limit and larger than {@code state}. */
  static void checkSize(RegistryState state, RegistryState draft) {
    if (draft.getCurrentByteCount() > Math.max(MAX_CURRENT_BYTES, state.getCurrentByteCount())) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the network's mappings and layouts would exceed "
              + MAX_CURRENT_BYTES
              + " bytes; delete unused mappings");
    }
  }

  /**
   * Exempts changes of the members, so that a member past its quota can still publish its address.
   */
  private static void checkQuota(RegistryState state, RegistryState draft, PendingChange change) {
    String author = change.getSender();
    long byteCount = draft.countAuthorBytes(author);
    if (byteCount > MAX_MEMBER_BYTES
        && byteCount > state.countAuthorBytes(author)
        && draft.getDirectory().version() == state.getDirectory().version()) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the mappings, layout, invitations and revoked tokens of peer '"
              + author
              + "' would exceed its quota of "
              + MAX_MEMBER_BYTES
              + " bytes; delete unused mappings");
    }
  }

  /** Returns the log entry that turns {@code saved} into {@code draft} and bounds the history. */
  static Delta createEntry(RegistryState saved, RegistryState draft) {
    Delta delta = draft.createDelta(saved.getVersions());
    boolean dropsHistory =
        draft.getTotalByteCount() - draft.getCurrentByteCount() > MAX_HISTORY_BYTES;
    return new Delta(
        delta.baseVersion(),
        delta.version(),
        dropsHistory
            ? draft.findOldestVersionWithin(RETAINED_HISTORY_BYTES)
            : delta.oldestVersion(),
        delta.directoryVersion(),
        delta.revisions(),
        delta.manifests());
  }

  private static Outcome createSavedOutcome(
      RegistryState draft, PendingChange change, SavedChange saved) {
    if (change.getCommand() instanceof ChangeCommand.Join) {
      MemberValidator.authenticateSender(
          draft, change.getSender(), change.message().senderFingerprint());
      return new Outcome(draft, new ChangeReply.Saved(saved, draft.getDirectory()));
    }
    return new Outcome(draft, new ChangeReply.Saved(saved, null));
  }

  private Proposal validateRequest(RegistryState state, PendingChange change, long nowMillis) {
    String sender = change.getSender();
    String fingerprint = change.message().senderFingerprint();
    if (change.getCommand() instanceof ChangeCommand.Join join) {
      return MemberValidator.validateJoin(state, sender, fingerprint, join, nowMillis);
    }
    if (change.getCommand() instanceof ChangeCommand.RemoveMember remove
        && remove.peer().equals(sender)
        && MemberValidator.hasLeft(state, sender, fingerprint)
        && state.isDeparted(sender) == (remove.mode() == RemovalMode.KEEP)) {
      // The repetition of a leave whose outcome was unknown.
      return Proposal.NO_CHANGE;
    }
    Member author = MemberValidator.authenticateSender(state, sender, fingerprint);
    return switch (change.getCommand()) {
      case ChangeCommand.PutMappings put -> mappingValidator.validatePut(state, sender, put);
      case ChangeCommand.DeleteMapping delete ->
          mappingValidator.validateDelete(state, sender, delete);
      case ChangeCommand.SuspendMapping suspend ->
          MappingValidator.validateSuspension(state, sender, suspend);
      case ChangeCommand.PublishLayout publish -> {
        ManifestValidator.checkSeparateLayout(state, sender, publish.layout());
        yield mappingValidator.validateLayout(state, sender, publish.layout());
      }
      case ChangeCommand.CommitManifest commit ->
          ManifestValidator.validateCommit(state, sender, commit, mappingValidator);
      case ChangeCommand.AssignMirrors assign ->
          ManifestValidator.validateAssignment(state, sender, assign);
      case ChangeCommand.ReportCopy report ->
          ManifestValidator.validateReport(state, sender, report);
      case ChangeCommand.OfferCapacity offer ->
          MemberValidator.validateCapacity(author, offer.byteCount());
      case ChangeCommand.PublishAddress publish ->
          MemberValidator.validateAddress(state, author, publish);
      case ChangeCommand.Invite invite ->
          MemberValidator.validateInvite(state, author, invite, nowMillis);
      case ChangeCommand.RevokeInvitation revoke ->
          MemberValidator.validateRevocation(state, author, revoke.id());
      case ChangeCommand.RevokeTokens revoke ->
          RevocationValidator.validateRevocation(state, author, revoke);
      case ChangeCommand.RemoveMember remove -> {
        RoleValidator.checkRemainingVoters(state, remove);
        yield MemberValidator.validateRemove(state, author, remove.peer(), remove.mode());
      }
      case ChangeCommand.SetRole set -> RoleValidator.validateRole(state, author, set);
      case ChangeCommand.ApproveRole approve ->
          RoleValidator.validateApproval(state, author, approve);
      case ChangeCommand.PublishOffer publish ->
          RoleValidator.validateOffer(author, publish.offer());
      case ChangeCommand.RecordReleases record ->
          ReleaseValidator.validateNumbers(state, author, record.numbersByMember());
      case ChangeCommand.Join _ -> throw new IllegalStateException("a join needs no membership");
    };
  }
}
