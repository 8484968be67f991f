package org.peerquery.registry.state;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.registry.NetworkListing;
import org.peerquery.transport.Member;

/**
 * Every retained version of the registry, as one immutable list of revisions in version order. The
 * value of a key at version N is that of its last revision up to N. Of the revisions up to {@link
 * #getOldestVersion}, only those in force at that version remain, and those that its broken
 * mappings need.
 *
 * <p>The list is a function of {@code version} and {@code oldestVersion}, so it is the same in
 * every process. Applying a delta copies references, in time linear in the number of revisions.
 *
 * <p>The manifests are kept beside the revisions, under their own data version and without history,
 * so that publishes neither grow the state nor make versions of the graph.
 */
public final class RegistryState {
  public static final RegistryState EMPTY =
      new RegistryState(
          0, 0, new Directory(0, List.of()), List.of(), Map.of(), 0, 0, Manifests.EMPTY);

  private final long version;
  private final long oldestVersion;
  private final Directory directory;
  private final List<Revision> revisions;

  /** Iterates in the order of {@code revisions}. */
  private final Map<Change.Key, Revision> lastRevisions;

  private final long totalByteCount;
  private final long currentByteCount;
  private final Manifests manifests;
  private final long manifestHash;

  private RegistryState(
      long version,
      long oldestVersion,
      Directory directory,
      List<Revision> revisions,
      Map<Change.Key, Revision> lastRevisions,
      long totalByteCount,
      long currentByteCount,
      Manifests manifests) {
    this.manifests = manifests;
    manifestHash =
        manifests.byMember().values().stream()
            .mapToLong(manifest -> manifest.requestId() * (2 * manifest.revision() + 1))
            .sum();
    this.version = version;
    this.oldestVersion = oldestVersion;
    this.directory = directory;
    this.revisions = revisions;
    this.lastRevisions = lastRevisions;
    this.totalByteCount = totalByteCount;
    this.currentByteCount = currentByteCount;
  }

  /** Returns a state that retains only {@code version}, which consists of {@code revisions}. */
  public static RegistryState createInitial(long version, List<Revision> revisions) {
    return EMPTY.applyDelta(new Delta(0, version, version, version, revisions));
  }

  public long getVersion() {
    return version;
  }

  public Versions getVersions() {
    return new Versions(version, manifests.dataVersion());
  }

  public Manifests getManifests() {
    return manifests;
  }

  /**
   * Differs between two histories that have reached one data version, since request ids are random.
   */
  public long getManifestHash() {
    return manifestHash;
  }

  public long getOldestVersion() {
    return oldestVersion;
  }

  public Directory getDirectory() {
    return directory;
  }

  /** Returns the size of the revisions in force, which excludes history. */
  public long getCurrentByteCount() {
    return currentByteCount;
  }

  /**
   * Returns the size of the revisions in force that {@code author} saved. A mapping counts for its
   * target, also if another member has suspended it.
   */
  public long countAuthorBytes(String author) {
    return lastRevisions.values().stream()
        .filter(
            revision ->
                author.equals(
                    revision.change() instanceof Change.MappingChange mapping
                            && mapping.isSuspended()
                        ? mapping.target()
                        : revision.author()))
        .mapToLong(RegistryState::countReplacedBytes)
        .sum();
  }

  public long getTotalByteCount() {
    return totalByteCount;
  }

  public RegistryState applyDelta(Delta delta) {
    if (!delta.getBaseVersions().equals(getVersions())) {
      throw new IllegalArgumentException(
          "delta is based on " + delta.getBaseVersions() + ", not on " + getVersions());
    }
    Manifests nextManifests = delta.manifests().applyTo(manifests);
    if (delta.version() == version && delta.oldestVersion() == oldestVersion) {
      return replaceManifests(nextManifests);
    }
    List<Revision> nextRevisions = new ArrayList<>(revisions);
    nextRevisions.addAll(delta.revisions());
    if (version > 0 && delta.oldestVersion() > oldestVersion) {
      return EMPTY
          .applyDelta(
              new Delta(
                  0,
                  delta.version(),
                  delta.oldestVersion(),
                  delta.directoryVersion(),
                  HistoryCompactor.dropHistory(nextRevisions, delta.oldestVersion())))
          .replaceManifests(nextManifests);
    }
    LinkedHashMap<Change.Key, Revision> nextLastRevisions = new LinkedHashMap<>(lastRevisions);
    long nextTotalByteCount = totalByteCount;
    long nextCurrentByteCount = currentByteCount;
    for (Revision revision : delta.revisions()) {
      long byteCount = revision.estimateByteCount();
      nextTotalByteCount += byteCount;
      nextCurrentByteCount += revision.change().isDeletion() ? 0 : byteCount;
      nextCurrentByteCount -=
          countReplacedBytes(nextLastRevisions.putLast(revision.change().getKey(), revision));
    }
    Directory nextDirectory =
        delta.directoryVersion() == directory.version()
            ? directory
            : new Directory(delta.directoryVersion(), listMembers(nextLastRevisions.values()));
    return new RegistryState(
        delta.version(),
        delta.oldestVersion(),
        nextDirectory,
        nextRevisions,
        nextLastRevisions,
        nextTotalByteCount,
        nextCurrentByteCount,
        nextManifests);
  }

  /**
   * Returns the next data version, at which {@code changed} replace the manifests of their members.
   */
  public RegistryState appendManifests(List<Manifest> changed) {
    return replaceManifests(manifests.replaceManifests(manifests.dataVersion() + 1, changed));
  }

  /** Returns this state with {@code recovered}, all suspended, {@code gap} data versions later. */
  public RegistryState suspendManifests(Manifests recovered, long gap) {
    long dataVersion = recovered.dataVersion() + gap;
    return replaceManifests(
        recovered.replaceManifests(
            dataVersion,
            recovered.byMember().values().stream()
                .map(manifest -> manifest.assignVersion(dataVersion, manifest.hasSnapshot()))
                .toList()));
  }

  private RegistryState replaceManifests(Manifests nextManifests) {
    return new RegistryState(
        version,
        oldestVersion,
        directory,
        revisions,
        lastRevisions,
        totalByteCount,
        currentByteCount,
        nextManifests);
  }

  /** Returns the next version, which consists of {@code changes}. */
  public RegistryState appendVersion(
      String author, long savedAtMillis, long requestId, List<Change> changes) {
    long nextVersion = version + 1;
    // A request's random id and its parent determine a version's content.
    String hashInput =
        findVersionHash(version).orElse(0) + " " + author + " " + savedAtMillis + " " + requestId;
    long versionHash =
        UUID.nameUUIDFromBytes(hashInput.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
    boolean changesMember = changes.stream().anyMatch(Change.MemberChange.class::isInstance);
    return applyDelta(
        new Delta(
            version,
            nextVersion,
            oldestVersion,
            changesMember ? nextVersion : directory.version(),
            changes.stream()
                .map(
                    change ->
                        new Revision(
                            nextVersion, author, savedAtMillis, requestId, change, versionHash))
                .toList(),
            ManifestDelta.createDelta(manifests, manifests.dataVersion())));
  }

  /** Returns the delta that creates this state from {@link #EMPTY}. */
  public Delta createWholeDelta() {
    return createDelta(EMPTY.getVersions());
  }

  /** Returns the delta from {@code baseVersions}, or the whole state if those are not retained. */
  public Delta createDelta(Versions baseVersions) {
    long base = baseVersions.version() < oldestVersion ? 0 : baseVersions.version();
    int start = revisions.size();
    while (start > 0 && revisions.get(start - 1).version() > base) {
      start--;
    }
    return new Delta(
        base,
        version,
        oldestVersion,
        directory.version(),
        revisions.subList(start, revisions.size()),
        ManifestDelta.createDelta(manifests, base == 0 ? 0 : baseVersions.dataVersion()));
  }

  /** Returns the earliest version from which the history takes at most {@code maxHistoryBytes}. */
  public long findOldestVersionWithin(long maxHistoryBytes) {
    long excessByteCount = totalByteCount - currentByteCount - maxHistoryBytes;
    long candidate = oldestVersion;
    Map<Change.Key, Revision> earlierRevisions = new HashMap<>();
    for (Revision revision : revisions) {
      if (excessByteCount <= 0) {
        break;
      }
      candidate = Math.max(candidate, revision.version());
      excessByteCount -=
          countReplacedBytes(earlierRevisions.put(revision.change().getKey(), revision));
      excessByteCount -= revision.change().isDeletion() ? revision.estimateByteCount() : 0;
    }
    return candidate;
  }

  /** Returns the last revision of {@code key}, which may be a deletion. */
  public @Nullable Revision findLastRevision(Change.Key key) {
    return lastRevisions.get(key);
  }

  public @Nullable Member findMember(String name) {
    Revision revision = findLastRevision(new Change.Key(Change.Kind.MEMBER, name));
    return revision != null && revision.change() instanceof Change.MemberChange change
        ? change.member()
        : null;
  }

  public @Nullable Layout findLayout(String peer) {
    Revision revision = findLastRevision(new Change.Key(Change.Kind.LAYOUT, peer));
    return revision != null && revision.change() instanceof Change.LayoutChange change
        ? change.layout()
        : null;
  }

  /** Returns whether {@code peer} has left, and its layout remains as a link. */
  public boolean isDeparted(String peer) {
    return findMember(peer) == null && findLayout(peer) != null;
  }

  /** Returns, by name, the last retained version in which a member left or was expelled. */
  public Map<String, Long> listDepartureVersions() {
    Map<String, Long> versions = new HashMap<>();
    for (Revision revision : revisions) {
      if (revision.change() instanceof Change.MemberChange change && change.member() == null) {
        versions.put(change.name(), revision.version());
      }
    }
    return versions;
  }

  /** Lists the peers and mappings in force at {@code atVersion}. */
  public NetworkListing listNetwork(long atVersion) {
    Set<String> members = new HashSet<>();
    Set<String> peers = new TreeSet<>();
    List<NetworkListing.MappingLink> mappings = new ArrayList<>();
    List<NetworkListing.MappingLink> suspended = new ArrayList<>();
    for (Revision revision : listRevisionsInForce(atVersion)) {
      if (revision.change() instanceof Change.MemberChange member) {
        members.add(member.name());
      } else if (revision.change() instanceof Change.LayoutChange layout) {
        peers.add(layout.peer());
      } else if (revision.change() instanceof Change.MappingChange mapping) {
        (mapping.isSuspended() ? suspended : mappings)
            .add(
                new NetworkListing.MappingLink(mapping.name(), mapping.source(), mapping.target()));
      }
    }
    mappings.sort(Comparator.comparing(NetworkListing.MappingLink::name));
    suspended.sort(Comparator.comparing(NetworkListing.MappingLink::name));
    return new NetworkListing(
        atVersion,
        peers.stream().filter(members::contains).toList(),
        mappings,
        peers.stream().filter(peer -> !members.contains(peer)).toList(),
        suspended,
        listDeletedMappings(atVersion, peers),
        members.stream().filter(member -> !peers.contains(member)).sorted().toList());
  }

  /** Lists the mappings between {@code peers} that have stayed deleted since {@code atVersion}. */
  private List<NetworkListing.MappingLink> listDeletedMappings(long atVersion, Set<String> peers) {
    List<NetworkListing.MappingLink> links = new ArrayList<>();
    for (Revision revision : lastRevisions.values()) {
      if (revision.version() <= atVersion
          && revision.change() instanceof Change.MappingChange mapping
          && mapping.isDeletion()
          && peers.containsAll(List.of(mapping.source(), mapping.target()))) {
        links.add(
            new NetworkListing.MappingLink(mapping.name(), mapping.source(), mapping.target()));
      }
    }
    links.sort(Comparator.comparing(NetworkListing.MappingLink::name));
    return links;
  }

  /** Returns a revision that the request {@code requestId} of {@code author} created. */
  public @Nullable Revision findRequest(String author, long requestId) {
    return revisions.stream()
        .filter(revision -> revision.requestId() == requestId && revision.author().equals(author))
        .findAny()
        .orElse(null);
  }

  /** Returns the hash of {@code atVersion}, unless this state has none of its revisions. */
  public OptionalLong findVersionHash(long atVersion) {
    for (Revision revision : revisions.reversed()) {
      if (revision.version() <= atVersion) {
        return revision.version() == atVersion && atVersion >= oldestVersion
            ? OptionalLong.of(revision.versionHash())
            : OptionalLong.empty();
      }
    }
    return OptionalLong.empty();
  }

  /** Returns whether this state knows {@code atVersion} under another hash than {@code hash}. */
  public boolean conflictsWith(long atVersion, OptionalLong hash) {
    OptionalLong knownHash = findVersionHash(atVersion);
    return hash.isPresent() && knownHash.isPresent() && !knownHash.equals(hash);
  }

  /** Returns the revisions in force at {@code atVersion}, without deletions, in version order. */
  public List<Revision> listRevisionsInForce(long atVersion) {
    checkRetained(atVersion);
    if (atVersion == version) {
      return lastRevisions.values().stream()
          .filter(revision -> !revision.change().isDeletion())
          .toList();
    }
    Set<Change.Key> seenKeys = HashSet.newHashSet(revisions.size());
    List<Revision> inForce = new ArrayList<>();
    for (Revision revision : revisions.reversed()) {
      if (revision.version() <= atVersion
          && seenKeys.add(revision.change().getKey())
          && !revision.change().isDeletion()) {
        inForce.add(revision);
      }
    }
    return List.copyOf(inForce.reversed());
  }

  /** Returns the retained revisions of {@code key} up to {@code atVersion}, oldest first. */
  public List<Revision> listHistory(Change.Key key, long atVersion) {
    checkRetained(atVersion);
    return revisions.stream()
        .filter(
            revision -> revision.version() <= atVersion && revision.change().getKey().equals(key))
        .toList();
  }

  private void checkRetained(long atVersion) {
    if (atVersion > version) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "version " + atVersion + " has not reached this replica, which is at " + version);
    }
    if (atVersion < oldestVersion) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "version "
              + atVersion
              + " is not retained; the oldest retained version is "
              + oldestVersion);
    }
  }

  private static long countReplacedBytes(@Nullable Revision replaced) {
    return replaced == null || replaced.change().isDeletion() ? 0 : replaced.estimateByteCount();
  }

  private static List<Member> listMembers(Collection<Revision> lastRevisions) {
    List<Member> members = new ArrayList<>();
    for (Revision revision : lastRevisions) {
      if (revision.change() instanceof Change.MemberChange change && change.member() != null) {
        members.add(change.member());
      }
    }
    return members;
  }
}
