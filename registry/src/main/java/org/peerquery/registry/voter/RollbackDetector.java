package org.peerquery.registry.voter;

import java.util.NavigableMap;
import java.util.TreeMap;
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
  private static final int MAX_MANIFEST_HASH_COUNT = 65_536;

  /** The state keeps no history of the manifests, so this has those that this process applied. */
  private final NavigableMap<Long, Long> manifestHashByDataVersion = new TreeMap<>();

  private volatile @Nullable String problem;

  /** Returns null unless a rollback was detected. */
  @Nullable String findProblem() {
    return problem;
  }

  synchronized void recordState(RegistryState state) {
    manifestHashByDataVersion.put(state.getManifests().dataVersion(), state.getManifestHash());
    if (manifestHashByDataVersion.size() > MAX_MANIFEST_HASH_COUNT) {
      manifestHashByDataVersion.pollFirstEntry();
    }
  }

  synchronized void checkHashes(VersionStamp seen, RegistryState applied) {
    Versions versions = seen.versions();
    if (applied.conflictsWith(versions.version(), seen.versionHash())) {
      recordProblem("the voters have saved version " + versions.version() + " twice");
    } else if (manifestHashByDataVersion.getOrDefault(versions.dataVersion(), seen.manifestHash())
        != seen.manifestHash()) {
      recordProblem("the voters have saved data version " + versions.dataVersion() + " twice");
    }
  }

  /** {@code image} must be the log of a leader without which nothing can be committed. */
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
