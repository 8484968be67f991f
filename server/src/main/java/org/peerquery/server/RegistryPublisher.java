package org.peerquery.server;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.Registry;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this peer's address, offer and newest layout saved in the registry. One change is in flight
 * at a time, so that a retry cannot overwrite a newer layout. Its state is confined to {@code
 * executor}.
 */
final class RegistryPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegistryPublisher.class);
  private static final long CHANGE_TIMEOUT_MILLIS = 15_000;
  private static final long MIN_RETRY_MILLIS = 50;
  private static final long MAX_RETRY_MILLIS = 2000;

  /** Refused {@code defaults} stay refused until someone repairs a mapping. */
  private static final long REFUSAL_RETRY_MILLIS = 30_000;

  private final Registry registry;
  private final PeerSettings settings;
  private final AddressKeeper addressKeeper;
  private final LayoutSource source;
  private final ScheduledExecutorService executor;
  private final CompletableFuture<Boolean> firstPublication = new CompletableFuture<>();
  private CompletableFuture<SavedChange> nextPublication = new CompletableFuture<>();
  private @Nullable Layout sentLayout;
  private boolean isPublishing;

  /** Whether a call of {@link #publishChanges} came after the running attempt had begun. */
  private boolean hasPendingNotice;

  private long retryMillis = MIN_RETRY_MILLIS;
  private volatile @Nullable ErrorCode lastErrorCode;

  RegistryPublisher(
      Registry registry,
      PeerSettings settings,
      AddressKeeper addressKeeper,
      LayoutSource source,
      ScheduledExecutorService executor) {
    this.registry = registry;
    this.settings = settings;
    this.addressKeeper = addressKeeper;
    this.source = source;
    this.executor = executor;
  }

  /** Completes once the registry has confirmed the address and any layout known by then. */
  CompletableFuture<Boolean> getFirstPublication() {
    return firstPublication;
  }

  /** Returns whether the voters refused the last attempt because this peer is not a member. */
  boolean isRefused() {
    return lastErrorCode == ErrorCode.FORBIDDEN;
  }

  /** Saves the address and the newest layout, and retries until that succeeds. */
  void publishChanges() {
    executor.execute(
        () -> {
          hasPendingNotice = true;
          startPublishing();
        });
  }

  /** Like {@link #publishChanges}, and completes once the newest layout is saved. */
  CompletableFuture<SavedChange> awaitPublication() {
    return CompletableFuture.completedFuture(true)
        .thenComposeAsync(
            _ -> {
              startPublishing();
              return nextPublication;
            },
            executor);
  }

  private void startPublishing() {
    if (!isPublishing) {
      isPublishing = true;
      sendChanges();
    }
  }

  private void sendChanges() {
    hasPendingNotice = false;
    Deadline deadline = Deadline.afterMillis(CHANGE_TIMEOUT_MILLIS);
    var _ =
        addressKeeper
            .publishAddress(CHANGE_TIMEOUT_MILLIS)
            .thenCompose(change -> publishOffer(change, deadline))
            .thenCompose(
                change ->
                    source
                        .restrictCatalog(registry, settings.name(), deadline)
                        .thenApply(_ -> change))
            .thenComposeAsync(
                change -> {
                  sentLayout = findLiveLayout();
                  return sentLayout == null
                      ? CompletableFuture.completedFuture(change)
                      : registry
                          .publishLayout(sentLayout, deadline)
                          .exceptionally(failure -> ignoreSnapshotConflict(failure, change));
                },
                executor)
            .whenCompleteAsync(
                (change, failure) -> {
                  if (failure != null) {
                    scheduleRetry(
                        failure instanceof CompletionException ? failure.getCause() : failure);
                    return;
                  }
                  change.warnings().forEach(LOGGER::warn);
                  retryMillis = MIN_RETRY_MILLIS;
                  lastErrorCode = null;
                  firstPublication.complete(true);
                  isPublishing = !Objects.equals(sentLayout, findLiveLayout());
                  if (isPublishing) {
                    sendChanges();
                  } else {
                    nextPublication.complete(change);
                    nextPublication = new CompletableFuture<>();
                    if (hasPendingNotice) {
                      startPublishing();
                    }
                  }
                },
                executor);
  }

  /** Returns {@code current} if this member neither has nor had an offer, as most do not. */
  private CompletableFuture<SavedChange> publishOffer(SavedChange current, Deadline deadline) {
    Offer offer = Offer.fromSettings(source.getCatalog().getConfig().volunteering());
    Member saved = registry.getAddressBook().findMember(settings.name());
    return offer.equals(Offer.NONE) && saved != null && saved.offer().equals(offer)
        ? CompletableFuture.completedFuture(current)
        : registry.publishOffer(offer, deadline);
  }

  /** Returns null until the database has been readable, and if each snapshot brings its layout. */
  private @Nullable Layout findLiveLayout() {
    Catalog catalog = source.getCatalog();
    return catalog.getConfig().publishesSnapshots() ? null : catalog.findLayout();
  }

  /** The registry refuses a layout until the switch to live is committed, which then brings it. */
  private static SavedChange ignoreSnapshotConflict(Throwable failure, SavedChange current) {
    PeerQueryException coded = Tasks.convertFailure(failure);
    if (coded.getCode() != ErrorCode.PRECONDITION_FAILED) {
      throw coded;
    }
    return current;
  }

  private void scheduleRetry(@Nullable Throwable failure) {
    ErrorCode code =
        failure instanceof PeerQueryException coded ? coded.getCode() : ErrorCode.INTERNAL_ERROR;
    if (code != lastErrorCode) {
      LOGGER.warn(
          "Cannot save the address and layout in the registry; retrying. {}",
          String.valueOf(failure));
    }
    lastErrorCode = code;
    var _ =
        executor.schedule(
            this::sendChanges,
            code == ErrorCode.INVALID_MAPPING ? REFUSAL_RETRY_MILLIS : retryMillis,
            TimeUnit.MILLISECONDS);
    retryMillis = Math.min(MAX_RETRY_MILLIS, 2 * retryMillis);
  }
}
