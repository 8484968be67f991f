package org.peerquery.registry.voter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hashes of the last data versions that this voter has applied, of which the state keeps only
 * the newest. One thread writes at a time, and any may read.
 */
final class ManifestHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestHistory.class);

  /** Less than the gap of a recovery, which therefore drops all earlier hashes. */
  private static final int RETAINED_VERSION_COUNT = 65_536;

  private final Path file;
  private final NavigableMap<Long, Long> hashByDataVersion = new ConcurrentSkipListMap<>();
  private boolean hasRecorded;
  private boolean hasWriteFailed;

  /** At 0, the next write replaces the file, which drops torn and outdated records. */
  private int remainingAppendCount;

  ManifestHistory(Path stateDirectory) throws IOException {
    file = DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("data-versions");
    for (byte[] record : RecordFile.readRecords(file)) {
      VersionStamp stamp = VersionStamp.decodeStamp(record);
      hashByDataVersion.put(stamp.versions().dataVersion(), stamp.manifestHash());
    }
  }

  boolean conflictsWith(long dataVersion, long hash) {
    return hashByDataVersion.getOrDefault(dataVersion, hash) != hash;
  }

  /**
   * Records the {@code hash} that one log entry made by going from {@code baseVersion} to {@code
   * dataVersion}. The numbers in between name no state, so any hash of theirs is a conflict.
   */
  void recordHash(long baseVersion, long dataVersion, long hash, boolean isDurable) {
    if (!hasRecorded) {
      // The file is ahead of a log that was restored by itself.
      hashByDataVersion.tailMap(dataVersion, false).clear();
      hasRecorded = true;
    }
    hashByDataVersion.headMap(dataVersion - RETAINED_VERSION_COUNT).clear();
    for (long version = Math.max(baseVersion, 0) + 1; version <= dataVersion; version++) {
      if (!Objects.equals(hashByDataVersion.put(version, hash), hash) && isDurable) {
        storeHash(version, hash);
      }
    }
  }

  private void storeHash(long dataVersion, long hash) {
    try {
      if (remainingAppendCount > 0) {
        remainingAppendCount--;
        Files.write(
            file,
            RecordFile.encodeRecord(encodeHash(dataVersion, hash)),
            StandardOpenOption.APPEND,
            StandardOpenOption.DSYNC);
      } else {
        DurableFiles.replaceFile(
            file,
            RecordFile.encodeFile(
                hashByDataVersion.entrySet().stream()
                    .map(entry -> encodeHash(entry.getKey(), entry.getValue()))
                    .toList()));
        remainingAppendCount = RETAINED_VERSION_COUNT;
      }
      hasWriteFailed = false;
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOGGER.warn("cannot write {}: {}", file, e.toString());
      }
      hasWriteFailed = true;
      remainingAppendCount = 0;
    }
  }

  private static byte[] encodeHash(long dataVersion, long hash) {
    return RegistryProto.VersionStamp.newBuilder()
        .setDataVersion(dataVersion)
        .setManifestHash(hash)
        .build()
        .toByteArray();
  }
}
