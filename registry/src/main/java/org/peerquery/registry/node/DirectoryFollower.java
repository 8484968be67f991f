package org.peerquery.registry.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.witness.MarkStore;
import org.peerquery.transport.Address;
import org.peerquery.transport.Message;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches newer versions of the member directory, stores them, and has this member take up the
 * roles that they give it. Thread-safe.
 */
final class DirectoryFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryFollower.class);
  private static final long FETCH_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 1_000;

  /** Acts on this member's roles in the newest directory. It may block. */
  interface RoleApplier {
    void applyRoles() throws IOException;
  }

  private final MemberDirectory directory;
  private final Transport transport;
  private final ScheduledExecutorService timer;
  private final RoleApplier roleApplier;
  private final Fetcher fetcher;

  // One waiting task is enough, since it acts on the newest directory.
  private final ExecutorService directoryThread = Tasks.createPool("registry-directory", 1, 1);
  private final AtomicBoolean isRetryScheduled = new AtomicBoolean();
  private volatile @Nullable Address localAddress;
  // Confined to directoryThread.
  private long failedVersion;

  DirectoryFollower(
      MemberDirectory directory,
      Transport transport,
      ScheduledExecutorService timer,
      RoleApplier roleApplier) {
    this.directory = directory;
    this.transport = transport;
    this.timer = timer;
    this.roleApplier = roleApplier;
    fetcher = new Fetcher(directory::getVersion, this::fetchDirectory);
  }

  /** Applies the current roles in the caller's thread, and later ones in the background. */
  void startFollowing() throws IOException {
    directory.addChangeListener(this::submitDirectoryTask);
    roleApplier.applyRoles();
  }

  /** Has the stored directory include this process's {@code address}. It does not block. */
  void storeLocalAddress(Address address) {
    localAddress = address;
    if (directory.lacksStoredAddress(transport.getLocalName(), address)) {
      submitDirectoryTask();
    }
  }

  /** Fetches the directory from the voter of {@code reply}, if that reports a newer one. */
  CompletableFuture<Long> fetchReportedVersion(QuorumReader.Reply reply) {
    return fetchVersion(reply.voter(), reply.status().directoryVersion());
  }

  CompletableFuture<Long> fetchVersion(String voter, long version) {
    return fetcher.fetchVersion(voter, version);
  }

  /** Takes the directory of a recovery from a voter, and replies once it is stored. */
  CompletableFuture<byte[]> handleFence(Message request) {
    if (!directory.hasRole(request.sender(), Role.VOTER)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '"
              + transport.getLocalName()
              + "' does not know '"
              + request.sender()
              + "' as a voter");
    }
    Directory recovered = Directory.decodeDirectory(request.payload());
    return Tasks.submitTask(
        directoryThread,
        () -> {
          directory.offerDirectory(recovered);
          try {
            if (applyDirectory() && directory.getDirectory().equals(recovered)) {
              return MarkStore.encodeFenceReply(directory.getStateDirectory());
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          throw new PeerQueryException(
              ErrorCode.UNAVAILABLE,
              "peer '"
                  + transport.getLocalName()
                  + "' has not stored version "
                  + recovered.version()
                  + " of the member directory");
        });
  }

  @Override
  public void close() {
    directoryThread.close();
  }

  private CompletableFuture<?> fetchDirectory(String source) {
    return transport
        .sendRequest(
            source,
            Protocol.DIRECTORY,
            Protocol.encodeEmptyRequest(),
            Deadline.afterMillis(FETCH_TIMEOUT_MILLIS))
        .thenAccept(reply -> directory.offerDirectory(Directory.decodeDirectory(reply)));
  }

  private void submitDirectoryTask() {
    var _ = Tasks.submitTask(directoryThread, this::applyDirectory);
  }

  /** Returns whether the directory was stored and its roles taken up. A failure is retried. */
  private boolean applyDirectory() {
    try {
      try {
        directory.saveFile(transport.getLocalName(), localAddress);
      } finally {
        roleApplier.applyRoles();
      }
      return true;
    } catch (IOException | RuntimeException e) {
      if (failedVersion != directory.getVersion()) {
        failedVersion = directory.getVersion();
        LOGGER.error(
            "cannot store or apply version {} of the member directory; retrying. {}",
            failedVersion,
            e.toString());
      }
      if (!isRetryScheduled.getAndSet(true)) {
        Tasks.scheduleUnlessDone(
            new CompletableFuture<>(),
            timer,
            RETRY_MILLIS,
            () -> {
              isRetryScheduled.set(false);
              submitDirectoryTask();
            });
      }
      return false;
    }
  }
}
