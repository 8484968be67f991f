package org.peerquery.coordinate.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides a resource, such as bytes of memory, among clients. One client may hold three quarters of
 * the capacity that the others do not hold, so it cannot lock them out. Thread-safe.
 */
public final class ClientQuota {
  private final long capacity;
  private final long guaranteedAmount;
  private final Map<Long, Long> amountsByClient = new HashMap<>();
  private long usedAmount;

  /** Each client may hold {@code guaranteedAmount}, whatever the others hold. */
  public ClientQuota(long capacity, long guaranteedAmount) {
    this.capacity = capacity;
    this.guaranteedAmount = guaranteedAmount;
  }

  public long getCapacity() {
    return capacity;
  }

  public synchronized long getUsedAmount() {
    return usedAmount;
  }

  public synchronized long getUsedAmount(long clientId) {
    return amountsByClient.getOrDefault(clientId, 0L);
  }

  /** Reserves {@code amount} if the client's share allows it. Any amount fits an unused quota. */
  public synchronized boolean tryReserve(long clientId, long amount) {
    long ownAmount = getUsedAmount(clientId);
    long share = Math.max(guaranteedAmount, (capacity - usedAmount + ownAmount) * 3 / 4);
    if (amount > 0 && usedAmount > 0 && ownAmount + amount > share) {
      return false;
    }
    forceReserve(clientId, amount);
    return true;
  }

  /** Reserves {@code amount} even beyond the client's share. */
  public synchronized void forceReserve(long clientId, long amount) {
    usedAmount += amount;
    if (amountsByClient.merge(clientId, amount, Long::sum) == 0) {
      amountsByClient.remove(clientId);
    }
  }

  public void releaseAmount(long clientId, long amount) {
    forceReserve(clientId, -amount);
  }
}
