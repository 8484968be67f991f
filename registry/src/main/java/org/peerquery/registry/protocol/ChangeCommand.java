package org.peerquery.registry.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RevokedTokens;
import org.peerquery.transport.Address;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

/** What a member asks the leader to change. The author is the authenticated sender. */
public sealed interface ChangeCommand {
  /**
   * Lists the keys of the mappings and members that this command of {@code sender} is about.
   * Commands with a common key take effect in order.
   */
  default List<Change.Key> listKeys(String sender) {
    return switch (this) {
      case PutMappings put ->
          createKeys(
              Change.Kind.MAPPING,
              Stream.concat(put.sqlByName().keySet().stream(), put.deletedNames().stream()));
      case DeleteMapping delete -> createKeys(Change.Kind.MAPPING, Stream.of(delete.name()));
      case SuspendMapping suspend -> createKeys(Change.Kind.MAPPING, Stream.of(suspend.name()));
      case Invite invite -> createKeys(Change.Kind.MEMBER, Stream.of(sender, invite.peer()));
      case RemoveMember remove -> createKeys(Change.Kind.MEMBER, Stream.of(remove.peer()));
      case SetRole set -> createKeys(Change.Kind.MEMBER, Stream.of(set.peer()));
      case ApproveRole approve -> createKeys(Change.Kind.MEMBER, Stream.of(approve.peer()));
      case RevokeTokens revoke -> List.of(RevokedTokens.createKey(revoke.owner(), 0));
      default -> createKeys(Change.Kind.MEMBER, Stream.of(sender));
    };
  }

  private static List<Change.Key> createKeys(Change.Kind kind, Stream<String> names) {
    return names.distinct().map(name -> new Change.Key(kind, name)).toList();
  }

  record PutMappings(
      Map<String, String> sqlByName,
      OptionalLong ifMatch,
      boolean reportsWarnings,
      Set<String> deletedNames)
      implements ChangeCommand {
    public PutMappings {
      sqlByName = Collections.unmodifiableMap(new TreeMap<>(sqlByName));
      deletedNames = Collections.unmodifiableSet(new TreeSet<>(deletedNames));
    }

    public PutMappings(
        Map<String, String> sqlByName, OptionalLong ifMatch, boolean reportsWarnings) {
      this(sqlByName, ifMatch, reportsWarnings, Set.of());
    }
  }

  record DeleteMapping(String name, OptionalLong ifMatch) implements ChangeCommand {}

  record SuspendMapping(String name, String reason) implements ChangeCommand {}

  record PublishLayout(Layout layout) implements ChangeCommand {}

  /**
   * A command that changes the manifests. It states the manifest that it expects, so a delayed
   * attempt needs no record of its request id, which would make a version of the graph.
   */
  sealed interface ManifestCommand extends ChangeCommand {}

  record CommitManifest(long baseVersion, Manifest draft, Layout layout)
      implements ManifestCommand {}

  record AssignMirrors(String owner, long baseRevision, List<String> mirrors)
      implements ManifestCommand {}

  record ReportCopy(String owner, long snapshotId, boolean holdsCopy) implements ManifestCommand {}

  record OfferCapacity(long byteCount) implements ChangeCommand {}

  /** {@code replaced} is the only address that it may replace, or null for any. */
  record PublishAddress(Address address, @Nullable Address replaced) implements ChangeCommand {}

  record Invite(String peer, String secretDigest, boolean replacesKey) implements ChangeCommand {}

  record RevokeInvitation(String id) implements ChangeCommand {}

  record RevokeTokens(String owner, List<Long> ids) implements ChangeCommand {}

  record Join(String secret, Address address, int releaseNumber) implements ChangeCommand {
    @Override
    public String toString() {
      return "Join[address=" + address + "]";
    }
  }

  /** The removal of a voter is refused if fewer than {@code minVoterCount} would remain. */
  record RemoveMember(String peer, RemovalMode mode, int minVoterCount) implements ChangeCommand {
    public RemoveMember(String peer, RemovalMode mode) {
      this(peer, mode, 0);
    }
  }

  /**
   * Grants or revokes a role.
   *
   * @param baseDirectoryVersion present if the network chose this change: the version that it chose
   *     from, which must still be current
   */
  record SetRole(String peer, Role role, boolean granted, OptionalLong baseDirectoryVersion)
      implements ChangeCommand {}

  record ApproveRole(String peer, Role role) implements ChangeCommand {}

  record RecordReleases(Map<String, Integer> numbersByMember) implements ChangeCommand {}

  record PublishOffer(Offer offer) implements ChangeCommand {}
}
