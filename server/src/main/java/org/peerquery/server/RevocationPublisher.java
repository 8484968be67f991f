package org.peerquery.server;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import org.peerquery.mirror.RepeatedTask;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.node.RegistryNode;
import org.peerquery.registry.node.RevocationBackups;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.server.http.PersonalTokens;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the revocations of {@link PersonalTokens} in the registry, and applies those that the state
 * directory lacks. That directory may be a backup from before one of them, so a start suspends its
 * tokens until the registry has been read. Thread-safe.
 */
final class RevocationPublisher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationPublisher.class);

  /** Outlasts an election. */
  private static final long TIMEOUT_MILLIS = 10_000;

  /** A request backs up this many of the latest ids, since it may repeat an earlier one. */
  private static final int MAX_BACKUP_ID_COUNT = 4_096;

  private static final long FIRST_READ_RETRY_MILLIS = 250;

  /** Finds the ids that a member saves from its backup after this one has started. */
  private static final long REFRESH_MILLIS = 60_000;

  private final String localName;
  private final PersonalTokens tokens;
  private final RegistryNode registry;
  private final RevocationBackups backups;
  private final ExecutorService refreshThread = Tasks.createPool("token-revocations", 1, 2);
  private final ExecutorService backupThread = Tasks.createPool("token-backups", 1, 2);
  private final RepeatedTask refresh;
  private final RepeatedTask backupCheck;
  private final CompletableFuture<Boolean> firstRead = new CompletableFuture<>();

  /** The lower-case names whose revocation no response has acknowledged yet. */
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

  private final Set<Long> savedIds = ConcurrentHashMap.newKeySet();

  RevocationPublisher(
      String localName,
      PersonalTokens tokens,
      RegistryNode registry,
      RevocationBackups backups,
      ScheduledExecutorService timer) {
    this.localName = localName;
    this.tokens = tokens;
    this.registry = registry;
    this.backups = backups;
    refresh = new RepeatedTask("save the revoked tokens", this::runRefresh, refreshThread, timer);
    backupCheck =
        new RepeatedTask(
            "compare the backups of other members' revoked tokens with the registry",
            () -> {
              backups.reconcileFiles();
              return RepeatedTask.NEVER;
            },
            backupThread,
            timer);
    if (tokens.listHolders().isEmpty()) {
      firstRead.complete(true);
    } else {
      tokens.suspendTokens("they have not answered yet");
    }
  }

  void startPublishing() {
    registry.addOwnVersionListener(refresh::requestRun);
    backups.setListener(backupCheck::requestRun);
    if (!firstRead.isDone() || !tokens.listRevokedIds().isEmpty()) {
      refresh.requestRun();
    }
    backupCheck.requestRun();
  }

  /** Completes once the tokens are no longer suspended. */
  CompletableFuture<Boolean> getFirstRead() {
    return firstRead.copy();
  }

  /**
   * Refuses the token of {@code name} from now on, and completes once the registry has saved all
   * revocations. After a failure they are retried in the background, and the call can be repeated.
   */
  CompletableFuture<Boolean> revokeToken(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (tokens.revokeToken(name)) {
      pendingNames.add(key);
    }
    boolean isKnown = pendingNames.contains(key);
    List<Long> latestIds =
        tokens.listRevokedIds().reversed().stream().limit(MAX_BACKUP_ID_COUNT).toList();
    return saveIds(Deadline.afterMillis(TIMEOUT_MILLIS))
        .thenCompose(
            _ -> isKnown ? backups.storeOwnIds(latestIds) : CompletableFuture.completedFuture(true))
        .handle(
            (_, failure) -> {
              refresh.requestRun();
              if (failure != null) {
                PeerQueryException cause = Tasks.convertFailure(failure);
                throw new PeerQueryException(
                    cause.getCode() == ErrorCode.TOO_LARGE
                        ? ErrorCode.TOO_LARGE
                        : ErrorCode.OUTCOME_UNKNOWN,
                    "this peer accepts no token named '%s', but the registry has not saved its revocations, so a restore from a backup can undo them. The peer keeps retrying; repeat the request to check. Cause: %s"
                        .formatted(name, cause.getMessage()),
                    cause);
              }
              if (!isKnown) {
                throw new PeerQueryException(
                    ErrorCode.NOT_FOUND,
                    "there is no token named '%s'; 'peerquery peer token list' prints the names"
                        .formatted(name));
              }
              pendingNames.remove(key);
              return true;
            });
  }

  @Override
  public void close() {
    refreshThread.shutdownNow();
    backupThread.shutdownNow();
    backups.close();
  }

  /** Returns the delay of the next run. */
  private long runRefresh() {
    if (!firstRead.isDone()) {
      try {
        applyIds(backups.fetchOwnIds(tokens.isRestored()));
        readSavedIds();
      } catch (PeerQueryException e) {
        // A backoff would prolong the suspension beyond the outage of the voters.
        tokens.suspendTokens(String.valueOf(e.getMessage()));
        return FIRST_READ_RETRY_MILLIS;
      }
      tokens.resumeTokens();
      firstRead.complete(true);
    } else if (tokens.listHolders().isEmpty() && tokens.listRevokedIds().isEmpty()) {
      return RepeatedTask.NEVER;
    } else {
      readSavedIds();
    }
    try {
      Tasks.awaitResult(saveIds(Deadline.afterMillis(TIMEOUT_MILLIS)));
    } finally {
      tokens.saveRevocations();
    }
    return REFRESH_MILLIS;
  }

  private void readSavedIds() {
    Set<Long> ids =
        Tasks.awaitResult(
            registry.readRevokedTokens(localName, Deadline.afterMillis(TIMEOUT_MILLIS)));
    applyIds(ids);
    // A recovery can have lost some.
    savedIds.retainAll(ids);
    savedIds.addAll(ids);
  }

  private CompletableFuture<Boolean> saveIds(Deadline deadline) {
    List<Long> ids = tokens.listRevokedIds().stream().filter(id -> !savedIds.contains(id)).toList();
    return ids.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : registry.revokeTokens(localName, ids, deadline).thenApply(_ -> savedIds.addAll(ids));
  }

  private void applyIds(Set<Long> ids) {
    List<String> names = tokens.applyRevocations(ids);
    if (!names.isEmpty()) {
      LOGGER.warn(
          "The personal tokens of {} stay revoked. The state directory lacked that, as after a restore",
          names);
    }
  }
}
