package org.peerquery.server;

import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.Registry;
import org.peerquery.storage.catalog.AcceptedLayout;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.config.Publishing;

/**
 * This peer's catalog, restricted to the tables and columns that its administrator has accepted.
 *
 * <p>A state directory without that record belongs to a new member, which accepts what its database
 * has, or to one that was upgraded or lost its disk, which keeps what the registry has from it.
 */
final class LayoutSource {
  private final AcceptedLayoutFile file;
  private final Catalog catalog;
  private volatile boolean isRestricted;

  LayoutSource(StateDirectory state, Path configFile, Publishing defaults) {
    file = state.getAcceptedLayoutFile();
    AcceptedLayout accepted = file.loadLayout();
    isRestricted = accepted != null;
    catalog =
        Catalog.openForServing(
            PeerConfig.loadFile(configFile, defaults),
            accepted == null ? null : new Catalog.Acceptance(accepted, file::saveLayout));
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Must complete before the catalog's layout is published. Calls must not overlap. */
  CompletableFuture<Boolean> restrictCatalog(Registry registry, String peer, Deadline deadline) {
    return isRestricted
        ? CompletableFuture.completedFuture(true)
        : registry
            .getLayout(peer, OptionalLong.empty(), deadline)
            .handleAsync(
                this::restrictToSavedLayout, task -> Thread.ofPlatform().daemon().start(task));
  }

  private boolean restrictToSavedLayout(@Nullable Layout saved, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (failure != null
        && !(cause instanceof PeerQueryException coded && coded.getCode() == ErrorCode.NOT_FOUND)) {
      throw new CompletionException(cause);
    }
    catalog.restrictLayout(
        new Catalog.Acceptance(
            saved == null ? null : AcceptedLayout.ofLayout(saved), file::saveLayout));
    isRestricted = true;
    return true;
  }
}
