package org.peerquery.publish;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.wire.Messages;
import org.slf4j.LoggerFactory;

/**
 * The publishes that this state directory has sent, as far as their manifest is the current one or
 * can still become it. A disk that lacks the current manifest's request was restored or replaced.
 * Used by one thread.
 */
final class PublishLog {
  private final Path file;
  private final int configHash;
  private List<SnapshotProto.PublishLog.Request> requests = List.of();

  /** A damaged file reads as empty, which suspends the refresh as a lost disk does. */
  PublishLog(Path file, int configHash) throws IOException {
    this.file = file;
    this.configHash = configHash;
    if (Files.exists(file)) {
      try {
        for (byte[] record :
            RecordFile.decodeFile(Files.readAllBytes(file), file.toString()).records()) {
          requests =
              Messages.parseMessage(SnapshotProto.PublishLog.parser(), record).getRequestsList();
        }
      } catch (PeerQueryException e) {
        LoggerFactory.getLogger(PublishLog.class).warn("Ignoring {}: {}", file, e.getMessage());
      }
    }
  }

  /** Returns whether this disk is at least as new as the publish of {@code manifest}. */
  boolean knowsManifest(@Nullable Manifest manifest) {
    // The registry itself writes the manifest of a member that leaves, without a request.
    return manifest == null
        || manifest.requestId() == 0
        || requests.stream().anyMatch(request -> request.getRequestId() == manifest.requestId())
        || (manifest.isSuspended() && hasPendingRequest(manifest.version()));
  }

  /** Returns whether peer.yaml has changed since the publish of {@code manifest}. */
  boolean hasConfigChanged(Manifest manifest) {
    return requests.stream()
        .filter(request -> request.getRequestId() == manifest.requestId())
        .anyMatch(request -> request.getConfigHash() != 0 && request.getConfigHash() != configHash);
  }

  boolean hasPendingRequest(long manifestVersion) {
    return requests.stream().anyMatch(request -> request.getBaseVersion() >= manifestVersion);
  }

  /** Returns the snapshot of the last request, or 0. */
  long getLastSnapshotId() {
    return requests.isEmpty() ? 0 : requests.getLast().getSnapshotId();
  }

  /** Saves {@code draft} durably, as a publish that replaces {@code base}. */
  void recordRequest(@Nullable Manifest base, Manifest draft) throws IOException {
    long baseVersion = base == null ? 0 : base.version();
    SnapshotProto.PublishLog.Builder log = SnapshotProto.PublishLog.newBuilder();
    for (SnapshotProto.PublishLog.Request request : requests) {
      if (request.getBaseVersion() >= baseVersion
          || (base != null && request.getRequestId() == base.requestId())) {
        log.addRequests(request);
      }
    }
    log.addRequests(
        SnapshotProto.PublishLog.Request.newBuilder()
            .setRequestId(draft.requestId())
            .setSnapshotId(draft.snapshotId())
            .setConfigHash(configHash)
            .setBaseVersion(baseVersion));
    DurableFiles.replaceFile(file, RecordFile.encodeFile(List.of(log.build().toByteArray())));
    requests = log.build().getRequestsList();
  }
}
