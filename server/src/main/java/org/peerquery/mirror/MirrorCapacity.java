package org.peerquery.mirror;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.peerquery.model.DiskReserve;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Tasks;

/**
 * Keeps the copies for other members, with the files of running transfers, within {@code
 * mirror_capacity}. It also leaves the member free space for its own state. Thread-safe.
 */
final class MirrorCapacity {
  private final long capacityBytes;
  private final Path stateDirectory;
  private final Map<String, Long> storedBytesByOwner = new HashMap<>();
  private final Map<String, Long> reservedBytesByOwner = new HashMap<>();

  /** For an owner whose last whole copy did not fit: the space it needed, divided by its size. */
  private final Map<String, Double> overheadByOwner = new HashMap<>();

  /** What {@link #extendReservation} has granted a running build beyond its reservation. */
  private final Map<String, Long> extensionBytesByOwner = new HashMap<>();

  MirrorCapacity(long capacityBytes, Path stateDirectory) {
    this.capacityBytes = capacityBytes;
    this.stateDirectory = stateDirectory;
  }

  /**
   * Returns whether a copy of {@code byteCount} fits once it has replaced those for {@code owner}.
   */
  synchronized boolean canHold(String owner, long byteCount) {
    Double overhead = overheadByOwner.get(owner);
    return overhead == null
        ? reservedBytesByOwner.containsKey(owner) || byteCount <= countAvailableBytes(owner)
        : byteCount * overhead <= countAvailableBytes(owner);
  }

  /** Returns the free space together with that which {@code owner} uses. */
  synchronized long countAvailableBytes(String owner) {
    return countFreeBytes()
        + storedBytesByOwner.getOrDefault(owner, 0L)
        + reservedBytesByOwner.getOrDefault(owner, 0L);
  }

  /** Records that a copy of {@code byteCount} needed {@code requiredBytes}, which were not free. */
  synchronized void recordShortage(String owner, long byteCount, long requiredBytes) {
    overheadByOwner.put(owner, (double) requiredBytes / Math.max(1, byteCount));
  }

  synchronized void clearShortage(String owner) {
    overheadByOwner.remove(owner);
  }

  /** Counts the extensions as free, since they end with their build. */
  private long countFreeBytes() {
    long reservedBytes = sumValues(reservedBytesByOwner);
    return Math.min(
            capacityBytes - sumValues(storedBytesByOwner),
            DiskReserve.countAvailableBytes(stateDirectory))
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

  /**
   * Replaces the reservation for {@code owner}, or throws {@code TOO_LARGE}. Blocks while another
   * owner's extension takes the space.
   */
  synchronized void reserveBytes(String owner, long byteCount) {
    endReservation(owner);
    long freeBytes = countFreeBytes();
    while (byteCount <= freeBytes && byteCount > freeBytes - sumValues(extensionBytesByOwner)) {
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw Tasks.createStoppedError();
      }
      freeBytes = countFreeBytes();
    }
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

  /** Raises the reservation for {@code owner} towards {@code maxByteCount}, and returns it. */
  synchronized long extendReservation(String owner, long maxByteCount) {
    long reservedBytes = reservedBytesByOwner.getOrDefault(owner, 0L);
    long freeBytes = countFreeBytes() - sumValues(extensionBytesByOwner);
    long extensionBytes = Math.max(0, Math.min(maxByteCount - reservedBytes, freeBytes));
    extensionBytesByOwner.put(owner, extensionBytes);
    return reservedBytes + extensionBytes;
  }

  synchronized void endReservation(String owner) {
    reservedBytesByOwner.remove(owner);
    extensionBytesByOwner.remove(owner);
    notifyAll();
  }

  /** Records the size of all copies for {@code owner}. */
  synchronized void setStoredBytes(String owner, long byteCount) {
    storedBytesByOwner.compute(owner, (_, _) -> byteCount == 0 ? null : byteCount);
  }

  private static long sumValues(Map<String, Long> bytesByOwner) {
    return bytesByOwner.values().stream().mapToLong(Long::longValue).sum();
  }
}
