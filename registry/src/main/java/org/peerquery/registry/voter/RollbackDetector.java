package org.peerquery.registry.voter;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.RegistryState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what members have seen with this voter's history. A difference shows that the voters
 * have lost committed changes, and stays in force until this process ends. Thread-safe.
 */
final class RollbackDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);
  private final ManifestHistory manifestHistory;
  private volatile @Nullable String problem;

  RollbackDetector(ManifestHistory manifestHistory) {
    this.manifestHistory = manifestHistory;
  }

  /** Returns null unless a rollback was detected. */
  @Nullable String findProblem() {
    return problem;
  }

  void checkHashes(VersionStamp seen, RegistryState applied) {
    Versions versions = seen.versions();
    if (applied.conflictsWith(versions.version(), seen.versionHash())) {
      recordProblem("the voters have saved version " + versions.version() + " twice");
    } else if (manifestHistory.conflictsWith(versions.dataVersion(), seen.manifestHash())) {
      recordProblem("the voters have saved data version " + versions.dataVersion() + " twice");
    }
  }

  /** {@code image} must be the log of a voter that is known to have stored {@code seen}. */
  void checkLog(String member, VersionStamp seen, LogImage image) {
    String missingVersion = Recovery.describeMissingVersion(image, member, seen.versions());
    if (missingVersion != null) {
      recordProblem(missingVersion);
    }
  }

  private synchronized void recordProblem(String cause) {
    if (problem == null) {
      problem = cause + ", as after a restore from a backup; see 'peerquery peer recover --help'";
      LOGGER.error("this voter no longer confirms or saves versions: {}", problem);
    }
  }
}
