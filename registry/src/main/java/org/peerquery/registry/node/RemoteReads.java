package org.peerquery.registry.node;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.WithdrawnCodeRows;
import org.peerquery.registry.MappingRevision;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.OpenInvitation;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.StateReads;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.Revision;
import org.peerquery.registry.state.RevokedTokens;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.Transport;

/**
 * Reads mappings and layouts at a voter, for a process that need not hold the graph. Methods block.
 */
final class RemoteReads {
  private static final int MAX_HISTORY_REVISION_COUNT = 1_000;
  private static final long RETRY_MILLIS = 100;

  private final Transport transport;
  private final MemberDirectory directory;
  private final VersionConfirmer confirmer;
  private final LongSupplier highestVersion;

  RemoteReads(
      Transport transport,
      MemberDirectory directory,
      VersionConfirmer confirmer,
      LongSupplier highestVersion) {
    this.transport = transport;
    this.directory = directory;
    this.confirmer = confirmer;
    this.highestVersion = highestVersion;
  }

  static PeerQueryException createUnknownVersionError(long version, long currentVersion) {
    return new PeerQueryException(
        ErrorCode.NOT_FOUND,
        "version " + version + " does not exist; the current version is " + currentVersion);
  }

  NetworkListing listNetwork(OptionalLong version, Deadline deadline) {
    return StateReads.decodeListing(
        readAtVersion(Protocol.LISTING, StateReads::encodeListingRequest, version, deadline));
  }

  /** Omits the code rows that {@code peer} has withdrawn since {@code version}. */
  Layout getLayout(String peer, OptionalLong version, Deadline deadline) {
    Change.Key key = new Change.Key(Change.Kind.LAYOUT, peer);
    Revision revision = getRevision(key, "peer", version, deadline);
    Layout layout = Objects.requireNonNull(((Change.LayoutChange) revision.change()).layout());
    if (version.isEmpty() || layout.tables().stream().noneMatch(Table::isCodeTable)) {
      return layout;
    }
    List<Revision> current = readHistory(key, 1, OptionalLong.empty(), deadline);
    return WithdrawnCodeRows.removeRows(
        layout,
        current.isEmpty() ? null : ((Change.LayoutChange) current.getLast().change()).layout());
  }

  /** Reads one page of the history, which always has the current layout. */
  List<Layout> listLayouts(String peer, Deadline deadline) {
    return readHistory(
            new Change.Key(Change.Kind.LAYOUT, peer),
            MAX_HISTORY_REVISION_COUNT,
            OptionalLong.empty(),
            deadline)
        .reversed()
        .stream()
        .map(Revision::change)
        .takeWhile(change -> !change.isDeletion())
        .map(change -> Objects.requireNonNull(((Change.LayoutChange) change).layout()))
        .toList();
  }

  MappingRevision getMapping(String name, OptionalLong version, Deadline deadline) {
    return convertRevision(
        getRevision(new Change.Key(Change.Kind.MAPPING, name), "mapping", version, deadline));
  }

  long findIntactVersion(String name, long version, Deadline deadline) {
    return Revision.findVersionBeforeCreation(
            readHistory(
                new Change.Key(Change.Kind.SUSPENSION, name),
                MAX_HISTORY_REVISION_COUNT,
                OptionalLong.of(version),
                deadline))
        .orElse(version);
  }

  List<MappingRevision> getMappingHistory(String name, Deadline deadline) {
    List<Revision> history =
        readHistory(
            new Change.Key(Change.Kind.MAPPING, name),
            MAX_HISTORY_REVISION_COUNT,
            OptionalLong.empty(),
            deadline);
    if (history.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND, "mapping '" + name + "' does not exist in any retained version");
    }
    return history.stream().map(RemoteReads::convertRevision).toList();
  }

  /** Reads the manifests that name {@code member}, or all if that is null. */
  Manifests readManifests(@Nullable String member, Deadline deadline) {
    while (true) {
      QuorumReader.Reply confirmed = Tasks.awaitResult(confirmer.confirmStatus(deadline));
      byte[] request = StateReads.encodeManifestsRequest(confirmed.status().dataVersion(), member);
      byte[] reply =
          Tasks.awaitResultOrNull(
              transport.sendRequest(confirmed.voter(), Protocol.MANIFESTS, request, deadline));
      if (reply != null) {
        return StateReads.decodeManifests(reply);
      }
      if (deadline.isExpired()) {
        throw QuorumReader.createUnconfirmedError();
      }
      Tasks.sleepMillis(RETRY_MILLIS);
    }
  }

  /** Returns the ids of the revoked personal tokens of {@code owner}, at a confirmed version. */
  Set<Long> readRevokedTokens(String owner, Deadline deadline) {
    QuorumReader.Reply confirmed = Tasks.awaitResult(confirmer.confirmStatus(deadline));
    Set<Long> ids = new LinkedHashSet<>();
    // The number of pages is unknown, so each round trip asks for as many as it has read.
    for (int start = 0, end = 2; ; start = end, end *= 2) {
      List<CompletableFuture<byte[]>> replies =
          IntStream.range(start, end)
              .mapToObj(pageIndex -> RevokedTokens.createKey(owner, pageIndex))
              .map(key -> StateReads.encodeHistoryRequest(key, confirmed.status().version(), 1))
              .map(
                  request ->
                      transport.sendRequest(confirmed.voter(), Protocol.HISTORY, request, deadline))
              .toList();
      for (CompletableFuture<byte[]> reply : replies) {
        List<Revision> history = StateReads.decodeHistory(Tasks.awaitResult(reply));
        if (history.isEmpty()) {
          return ids;
        }
        ids.addAll(RevokedTokens.decodePage(history.getLast().change()));
      }
    }
  }

  List<OpenInvitation> listInvitations(Deadline deadline) {
    Instant now = Instant.now();
    return StateReads.decodeHistory(
            readAtVersion(
                Protocol.INVITATIONS,
                StateReads::encodeInvitationsRequest,
                OptionalLong.empty(),
                deadline))
        .stream()
        .map(RemoteReads::convertInvitation)
        .filter(invitation -> invitation.expiresAt().isAfter(now))
        .toList();
  }

  private static OpenInvitation convertInvitation(Revision revision) {
    Change.InvitationChange change = (Change.InvitationChange) revision.change();
    return new OpenInvitation(
        Invitation.computeId(change.secretDigest()),
        Objects.requireNonNull(change.peer()),
        revision.author(),
        change.replacesKey(),
        Instant.ofEpochMilli(revision.savedAtMillis()).plus(Invitation.LIFETIME));
  }

  private Revision getRevision(
      Change.Key key, String kind, OptionalLong version, Deadline deadline) {
    List<Revision> history = readHistory(key, 1, version, deadline);
    if (history.isEmpty() || history.getLast().change().isDeletion()) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          kind
              + " '"
              + key.name()
              + "' does not exist"
              + (version.isPresent() ? " in version " + version.getAsLong() : ""));
    }
    return history.getLast();
  }

  private List<Revision> readHistory(
      Change.Key key, int maxRevisionCount, OptionalLong version, Deadline deadline) {
    return StateReads.decodeHistory(
        readAtVersion(
            Protocol.HISTORY,
            atVersion -> StateReads.encodeHistoryRequest(key, atVersion, maxRevisionCount),
            version,
            deadline));
  }

  private byte[] readAtVersion(
      MessageType type,
      Function<Long, byte[]> requestEncoder,
      OptionalLong requestedVersion,
      Deadline deadline) {
    List<String> voters = new ArrayList<>(directory.listVoterNames());
    Collections.shuffle(voters);
    long version =
        requestedVersion.orElseGet(
            () -> {
              QuorumReader.Reply confirmed = Tasks.awaitResult(confirmer.confirmStatus(deadline));
              voters.addFirst(confirmed.voter());
              return confirmed.status().version();
            });
    while (true) {
      for (String voter : voters) {
        try {
          return Tasks.awaitResult(
              transport.sendRequest(voter, type, requestEncoder.apply(version), deadline));
        } catch (PeerQueryException e) {
          if (e.getCode() == ErrorCode.NOT_FOUND) {
            throw e;
          }
        }
      }
      Tasks.awaitResult(confirmer.confirmStatus(deadline));
      if (version > highestVersion.getAsLong()) {
        throw createUnknownVersionError(version, highestVersion.getAsLong());
      }
      if (deadline.isExpired()) {
        throw QuorumReader.createUnconfirmedError();
      }
      Tasks.sleepMillis(RETRY_MILLIS);
    }
  }

  private static MappingRevision convertRevision(Revision revision) {
    Change.MappingChange change = (Change.MappingChange) revision.change();
    return new MappingRevision(
        change.name(),
        revision.version(),
        change.source(),
        change.target(),
        change.sql(),
        revision.author(),
        Instant.ofEpochMilli(revision.savedAtMillis()),
        change.suspensionReason());
  }
}
