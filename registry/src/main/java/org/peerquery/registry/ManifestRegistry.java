package org.peerquery.registry;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;

/**
 * The manifests, as the owners and mirrors of snapshots need them. The notes on {@link Registry}
 * apply. A change of the manifests makes a new data version, and no version of the graph.
 */
public interface ManifestRegistry {
  /**
   * Returns the manifests that name this member as owner or mirror, without any message. They are
   * committed and never move back, but may be stale; at first they are {@link Manifests#EMPTY}.
   */
  Manifests getLocalManifests();

  /**
   * Runs {@code listener} when {@link #getLocalManifests} has a newer version. It must not block.
   */
  void addManifestListener(Runnable listener);

  /** Brings {@link #getLocalManifests} up to every change acknowledged before this call. */
  CompletableFuture<Manifests> readLocalManifests(Deadline deadline);

  /**
   * Returns the manifests that name {@code member} as owner or mirror, or all if it is null. They
   * include every change acknowledged before this call.
   */
  CompletableFuture<Manifests> readManifests(@Nullable String member, Deadline deadline);

  /** Returns whether the voters have witnesses, so that none confirms from a restored disk. */
  boolean hasWitnesses();

  CompletableFuture<Layout> getLayout(String peer, OptionalLong version, Deadline deadline);

  /**
   * Saves this member's manifest and {@code layout} in one log entry. The result's {@code
   * dataVersion} is the new manifest version. Fails with {@link ErrorCode#PRECONDITION_FAILED}
   * unless {@code baseVersion} is still its {@link Manifests#getManifestVersion manifest version}.
   *
   * @param baseVersion read from the registry before the export began
   * @param draft from {@link Manifest#createDraft}, or {@link Manifest#createWithoutSnapshot} to
   *     become live
   */
  CompletableFuture<SavedChange> commitManifest(
      long baseVersion, Manifest draft, Layout layout, Deadline deadline);

  /**
   * Replaces the assigned mirrors, unless the manifest has changed since {@code base}. Besides the
   * owner, a mirror may do so if the network chooses the mirrors.
   */
  CompletableFuture<SavedChange> assignMirrors(
      Manifest base, List<String> mirrors, Deadline deadline);

  /**
   * Records whether this mirror holds the snapshot of {@code manifest}, if that is still current.
   */
  CompletableFuture<SavedChange> reportCopy(
      Manifest manifest, boolean holdsCopy, Deadline deadline);

  /** Saves this member's {@code mirror_capacity} in the directory, unless it is the saved one. */
  CompletableFuture<SavedChange> offerMirrorCapacity(long byteCount, Deadline deadline);
}
