package org.peerquery.mirror;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Keeps the copies for other members, with the files of running transfers, within {@code
 * mirror_capacity}. It also leaves the member free space for its own state. Thread-safe.
 */
final class MirrorCapacity {
  private static final long DISK_RESERVE_BYTES = 128 << 20;

  private final long capacityBytes;
  private final Path stateDirectory;
  private final Map<String, Long> storedBytesByOwner = new HashMap<>();
  private final Map<String, Long> reservedBytesByOwner = new HashMap<>();

  MirrorCapacity(long capacityBytes, Path stateDirectory) {
    this.capacityBytes = capacityBytes;
    this.stateDirectory = stateDirectory;
  }

  /**
   * Returns whether a copy of {@code byteCount} fits once it has replaced those for {@code owner}.
   */
  synchronized boolean canHold(String owner, long byteCount) {
    return reservedBytesByOwner.containsKey(owner)
        || byteCount - storedBytesByOwner.getOrDefault(owner, 0L) <= countFreeBytes();
  }

  private long countFreeBytes() {
    long reservedBytes = sumValues(reservedBytesByOwner);
    return Math.min(
            capacityBytes - sumValues(storedBytesByOwner),
            stateDirectory.toFile().getUsableSpace() - DISK_RESERVE_BYTES)
        - reservedBytes;
  }

  synchronized int countOwners() {
    return (int)
        Stream.of(storedBytesByOwner, reservedBytesByOwner)
            .flatMap(map -> map.keySet().stream())
            .distinct()
            .count();
  }

  synchronized boolean isExceeded() {
    return sumValues(storedBytesByOwner) > capacityBytes;
  }

  /** Replaces the reservation for {@code owner}, or throws {@code TOO_LARGE}. */
  synchronized void reserveBytes(String owner, long byteCount) {
    reservedBytesByOwner.remove(owner);
    long freeBytes = countFreeBytes();
    if (byteCount < 0 || byteCount > freeBytes) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the copy for peer '"
              + owner
              + "' needs "
              + byteCount
              + " bytes, but the mirror's disk and its mirror_capacity of "
              + capacityBytes
              + " bytes leave "
              + Math.max(0, freeBytes));
    }
    reservedBytesByOwner.put(owner, byteCount);
  }

  /** Records the size of all copies for {@code owner}, and ends its reservation. */
  synchronized void setStoredBytes(String owner, long byteCount) {
    reservedBytesByOwner.remove(owner);
    storedBytesByOwner.compute(owner, (_, _) -> byteCount == 0 ? null : byteCount);
  }

  private static long sumValues(Map<String, Long> bytesByOwner) {
    return bytesByOwner.values().stream().mapToLong(Long::longValue).sum();
  }
}
