package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.storage.connector.sqlite.PageChecksums;
import org.peerquery.storage.connector.sqlite.PageFile;
import org.slf4j.LoggerFactory;

/**
 * Writes the pages of an {@linkplain PageFile overlay} into its base file, which then becomes the
 * snapshot's file. That erases the rows that only deleted snapshots had. The other overlays on the
 * same base file must read none of the changed pages from it; see journal/snapshot-overlays.md.
 * Guarded by the store's monitor.
 */
final class OverlayMerger {
  private final SnapshotStore store;

  /** The real paths of deleted snapshots, which a transfer may still read. */
  private final Set<Path> deletedFiles = new HashSet<>();

  private boolean hasLoggedFailure;

  OverlayMerger(SnapshotStore store) {
    this.store = store;
  }

  void addDeletedFile(Path file) throws IOException {
    deletedFiles.add(store.getDirectory().toRealPath().resolve(file.getFileName()));
  }

  /** Returns whether a later call may merge more, even if no snapshot is deleted until then. */
  boolean mergeOverlays() {
    deletedFiles.removeIf(file -> !PageFile.isOpen(file) || Files.exists(file));
    boolean isIncomplete = false;
    for (Snapshot snapshot : store.listSnapshots()) {
      if (!snapshot.isOverlay()) {
        continue;
      }
      if (!deletedFiles.isEmpty()) {
        return true;
      }
      try {
        mergeIfPossible(snapshot);
      } catch (IOException e) {
        if (!hasLoggedFailure) {
          LoggerFactory.getLogger(OverlayMerger.class)
              .warn(
                  "Cannot merge {} into its base file, which may keep withdrawn rows until a retry succeeds: {}",
                  snapshot.getFile(),
                  e.toString());
        }
        isIncomplete = true;
      }
    }
    hasLoggedFailure = isIncomplete;
    return isIncomplete;
  }

  /**
   * Returns the pages that a merge into the base file of {@code base} can overwrite. A new overlay
   * holds them all, so that it never blocks the merge of an earlier one.
   */
  BitSet findPagesToMerge(Snapshot base) throws IOException {
    BitSet pageIndexes = new BitSet();
    int basePageCount = Math.toIntExact(PageChecksums.countPages(base.getByteCount()));
    for (Snapshot user : listUsers(base.getBaseFile())) {
      try (PageFile pages = PageFile.openFile(user.getFile())) {
        pageIndexes.or(pages.findChangedPages());
        if (pages.isOverlay() && pages.getPageCount() < basePageCount) {
          pageIndexes.set(pages.getPageCount(), basePageCount);
        }
      }
    }
    return pageIndexes;
  }

  private List<Snapshot> listUsers(Path baseFile) throws IOException {
    List<Snapshot> users = new ArrayList<>();
    for (Snapshot snapshot : store.listSnapshots()) {
      if (Files.exists(snapshot.getFile())
          && Files.exists(snapshot.getBaseFile())
          && Files.isSameFile(snapshot.getBaseFile(), baseFile)) {
        users.add(snapshot);
      }
    }
    return users;
  }

  private void mergeIfPossible(Snapshot snapshot) throws IOException {
    Path baseFile = snapshot.getBaseFile();
    List<Snapshot> otherUsers = listUsers(baseFile);
    otherUsers.remove(snapshot);
    if (!otherUsers.stream().allMatch(Snapshot::isOverlay)) {
      return;
    }
    try (PageFile pages = PageFile.openFile(snapshot.getFile())) {
      // A backup can consist of hard links, and must not change.
      if ((int) Files.getAttribute(baseFile, "unix:nlink") > otherUsers.size() + 1) {
        replaceByCopy(snapshot, pages);
        return;
      }
      BitSet changedPages = pages.findChangedPages();
      for (Snapshot other : otherUsers) {
        if (readsAnyPage(other, changedPages, pages.getPageCount())) {
          return;
        }
      }
      // After a power loss, a deleted snapshot must not return with the pages of this one.
      SnapshotStore.syncFile(store.getDirectory());
      pages.mergeIntoBase(changedPages);
    }
    snapshot.replaceOverlay(baseFile);
    SnapshotStore.syncFile(store.getDirectory());
  }

  /** The merge also writes its trailer, from the page at {@code trailerIndex} on. */
  private static boolean readsAnyPage(Snapshot overlay, BitSet changedPages, int trailerIndex)
      throws IOException {
    try (PageFile pages = PageFile.openFile(overlay.getFile())) {
      BitSet affected = changedPages.get(0, pages.getPageCount());
      affected.set(Math.min(trailerIndex, pages.getPageCount()), pages.getPageCount());
      affected.andNot(pages.getOverlayPages());
      return !affected.isEmpty();
    }
  }

  private void replaceByCopy(Snapshot snapshot, PageFile pages) throws IOException {
    Path baseFile = snapshot.getBaseFile();
    Path copy = store.createTemporaryFile();
    try {
      pages.copyPages(copy);
      PageChecksums.writeTrailer(copy, snapshot.getId());
      SnapshotStore.syncFile(copy);
      snapshot.replaceOverlay(copy);
      SnapshotStore.syncFile(store.getDirectory());
      Files.delete(baseFile);
    } finally {
      Files.deleteIfExists(copy);
    }
  }
}
