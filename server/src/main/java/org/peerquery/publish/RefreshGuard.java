package org.peerquery.publish;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.storage.config.PeerConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this member may publish or read its database without a command. A disk that may
 * be a backup could bring back withdrawn rows. Used by the {@link Publisher}'s thread, except for
 * the removal check.
 */
final class RefreshGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefreshGuard.class);
  private static final String SUSPENDED_MESSAGE =
      "the state directory is older than the last publish, as after a restore, so nothing is published by itself. Check the database, then run `peerquery peer publish`";

  private static final String RECOVERED_MESSAGE =
      "the registry was recovered, and cannot show whether this member was restored from a backup, so nothing is published by itself. Check the database, then run `peerquery peer publish`";

  private static final String LOST_SWITCH_MESSAGE =
      "the registry was recovered from before this member's first snapshot, so nothing is published by itself. Check the database, then run `peerquery peer publish`";

  private static final String LEFT_MESSAGE =
      "this peer has left the network or was expelled, so nothing is published by itself";

  private final ManifestRegistry registry;
  private final PeerConfig config;
  private final PublishLog log;
  private volatile BooleanSupplier hasLeft = () -> false;

  /**
   * Whether this process is known not to run on a restored disk: it has published on command, or
   * voters with witnesses have confirmed a manifest that the disk knows, before any recovery. A
   * suspension of the refresh resets it.
   */
  private boolean isDiskVerified;

  RefreshGuard(ManifestRegistry registry, PeerConfig config, PublishLog log) {
    this.registry = registry;
    this.config = config;
    this.log = log;
  }

  void setRemovalCheck(BooleanSupplier check) {
    hasLeft = check;
  }

  void recordCommand() {
    isDiskVerified = true;
  }

  /** Records that the voters have confirmed {@code manifest}. */
  void recordConfirmation(@Nullable Manifest manifest) {
    isDiskVerified |= registry.hasWitnesses() && findSuspension(manifest) == null;
  }

  /** Like {@link #findSuspension}, but a suspension then lasts until the disk is verified again. */
  @Nullable String applySuspension(@Nullable Manifest manifest) {
    String suspension = findSuspension(manifest);
    isDiskVerified &= suspension == null;
    return suspension;
  }

  /** Returns why only a command may replace {@code manifest}, or null if a refresh may. */
  @Nullable String findSuspension(@Nullable Manifest manifest) {
    if (hasLeft.getAsBoolean()) {
      return LEFT_MESSAGE;
    }
    // A recovered log can be older than every request of this disk, or come from the same backup.
    // Only isDiskVerified counts then.
    if (isSwitchLost(manifest)) {
      return isDiskVerified && config.publishing().refreshInterval() != null
          ? null
          : LOST_SWITCH_MESSAGE;
    }
    boolean isSuspended = manifest != null && manifest.isSuspended();
    if (isSuspended && isDiskVerified) {
      return null;
    }
    if (!log.knowsManifest(manifest)) {
      return SUSPENDED_MESSAGE;
    }
    return isSuspended ? RECOVERED_MESSAGE : null;
  }

  void recordMode(@Nullable Manifest manifest) {
    // Read first, so that a recovery which arrives during the checks is not recorded unchecked.
    long dataVersion = registry.getLocalManifests().dataVersion();
    try {
      if (!isSwitchLost(manifest)) {
        boolean hasSnapshot = manifest != null && manifest.hasSnapshot();
        log.recordCommittedSnapshot(hasSnapshot);
        if ((!publishesSnapshots() && !hasSnapshot) || findSuspension(manifest) == null) {
          log.recordActiveVersion(manifest, dataVersion);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Updating the record of publishes failed: {}", e.toString());
    }
    log.markUsed();
  }

  /** Returns whether a query can find this member live, now or once a sent manifest commits. */
  boolean needsDatabase(@Nullable Manifest manifest) {
    if (isSwitchLost(manifest)) {
      return false;
    }
    if (manifest == null) {
      return true;
    }
    if (manifest.hasSnapshot()) {
      return !publishesSnapshots() && log.hasPendingRequest(manifest.version());
    }
    // A snapshot member that has left, and may have joined again, has no layout to be asked for.
    return !publishesSnapshots() || manifest.requestId() != 0;
  }

  /**
   * Returns whether {@code peer recover} has returned to a time at which this member had no
   * snapshot. If this disk has not run since the recovery, it may be a backup from that time too.
   * The manifest of a leave does not rule that out, since the recovered log can lack publishes.
   */
  private boolean isSwitchLost(@Nullable Manifest manifest) {
    long dataVersion = registry.getLocalManifests().dataVersion();
    boolean isLeave = manifest != null && manifest.requestId() == 0;
    return publishesSnapshots()
        && ((log.hasCommittedSnapshot() && !isLeave) || log.hasRunBeforeRecovery(dataVersion))
        && (manifest == null || !manifest.hasSnapshot())
        && dataVersion >= Manifests.RECOVERY_GAP;
  }

  private boolean publishesSnapshots() {
    return config.publishesSnapshots();
  }
}
