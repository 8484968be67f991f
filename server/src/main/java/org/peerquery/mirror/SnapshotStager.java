package org.peerquery.mirror;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.config.Publishing;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's step between the export and the commit: it has its mirrors store the snapshot.
 * Thread-safe.
 */
final class SnapshotStager {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStager.class);

  private record Staging(long baseVersion, long snapshotId, List<String> mirrors) {}

  private final Transport transport;
  private final AddressBook addressBook;
  private final SnapshotStore store;
  private final MirrorChooser chooser;
  private final Publishing.Mirrors allowed;
  private volatile Staging staging = new Staging(0, 0, List.of());

  SnapshotStager(
      Transport transport,
      AddressBook addressBook,
      SnapshotStore store,
      MirrorChooser chooser,
      Publishing.Mirrors allowed) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.store = store;
    this.chooser = chooser;
    this.allowed = allowed;
  }

  /** See {@link MirrorService#stageSnapshot}. */
  MirrorSet stageSnapshot(@Nullable Manifest base, Snapshot snapshot, Duration buildDuration) {
    long baseVersion = base == null ? 0 : base.version();
    List<String> assigned = listMirrors(base, snapshot);
    staging = new Staging(baseVersion, snapshot.getId(), assigned);
    byte[] request =
        MirrorProto.StageRequest.newBuilder()
            .setSnapshotId(snapshot.getId())
            .setBaseVersion(baseVersion)
            .setByteCount(snapshot.getByteCount())
            .build()
            .toByteArray();
    Deadline deadline =
        base != null && base.hasSnapshot()
            ? MirrorProtocol.createUpdateDeadline(
                snapshot.getByteCount(), getTransferBytes(base, snapshot), buildDuration)
            : MirrorProtocol.createWorkDeadline(snapshot.getByteCount());
    Map<String, byte[]> replies =
        Tasks.collectReplies(
            assigned,
            mirror ->
                transport
                    .sendRequest(mirror, MirrorProtocol.STAGE, request, deadline)
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null) {
                            LOGGER.warn(
                                "Publishing without a copy at mirror '{}': {}",
                                mirror,
                                Tasks.convertFailure(failure).getMessage());
                          }
                        }));
    return new MirrorSet(assigned, List.copyOf(replies.keySet()), getTargetCount());
  }

  /** Returns what a mirror must fetch that holds the snapshot of {@code base}. */
  private long getTransferBytes(Manifest base, Snapshot snapshot) {
    if (base.snapshotId() == snapshot.getId()) {
      return 0;
    }
    Path diffFile = store.findDiffFile(snapshot.getId());
    return diffFile == null ? snapshot.getByteCount() : diffFile.toFile().length();
  }

  /** Returns how many mirrors peer.yaml lets the network choose. */
  int getTargetCount() {
    return allowed.names().isEmpty() ? allowed.count() : 0;
  }

  /**
   * Returns whether a publish that is undecided at {@code manifestVersion} has asked {@code mirror}
   * to fetch {@code snapshotId}.
   */
  boolean isStagedAt(String mirror, long snapshotId, long manifestVersion) {
    Staging last = staging;
    return last.baseVersion >= manifestVersion
        && last.snapshotId == snapshotId
        && last.mirrors.contains(mirror);
  }

  /** Chosen mirrors stay, since they hold the base of the diff. */
  private List<String> listMirrors(@Nullable Manifest previous, Snapshot snapshot) {
    String owner = transport.getLocalName();
    if (!allowed.names().isEmpty()) {
      return listNamedMirrors();
    }
    List<String> mirrors =
        new ArrayList<>(
            previous == null
                ? List.of()
                : previous.mirrors().assigned().stream().limit(allowed.count()).toList());
    mirrors.addAll(
        chooser.chooseMirrors(
            new SnapshotFetcher.Target(owner, snapshot.getId(), snapshot.getByteCount()),
            mirrors,
            List.of(),
            allowed.count() - mirrors.size()));
    return List.copyOf(mirrors);
  }

  /** Lists those of the named mirrors that are members. */
  List<String> listNamedMirrors() {
    return allowed.names().stream()
        .filter(
            name -> !name.equals(transport.getLocalName()) && addressBook.findMember(name) != null)
        .toList();
  }
}
