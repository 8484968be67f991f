package org.peerquery.execute;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets only a few query threads compute at once, in order of arrival. Thread-safe.
 *
 * <p>The kernel shares the cores by thread, so dozens of runnable queries would leave the event
 * loops too little time even to refuse requests. A lease expires, so a thread that computes or
 * blocks for long delays the others only once. See journal/admission.md.
 */
public final class CpuLeases {
  /** The leases of the whole process, because its cores are what they share. */
  public static final CpuLeases SHARED =
      new CpuLeases(Runtime.getRuntime().availableProcessors() + 1, Duration.ofMillis(50));

  private final int capacity;
  private final long durationNanos;

  /** Only the thread that holds it waits for a lease. */
  private final ReentrantLock queueLock = new ReentrantLock(/* fair= */ true);

  private final LinkedHashMap<Thread, Long> expiryNanosByHolder = new LinkedHashMap<>();

  CpuLeases(int capacity, Duration duration) {
    this.capacity = capacity;
    this.durationNanos = duration.toNanos();
  }

  /** Blocks until the calling thread has a lease or is interrupted. */
  public void acquireLease() {
    queueLock.lock();
    try {
      awaitLease();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      queueLock.unlock();
    }
  }

  /** Ends the calling thread's lease, if it still has one. */
  public synchronized void releaseLease() {
    if (expiryNanosByHolder.remove(Thread.currentThread()) != null) {
      notifyAll();
    }
  }

  private synchronized void awaitLease() throws InterruptedException {
    while (expiryNanosByHolder.size() >= capacity) {
      long remainingNanos = expiryNanosByHolder.firstEntry().getValue() - System.nanoTime();
      if (remainingNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } else {
        expiryNanosByHolder.pollFirstEntry();
      }
    }
    expiryNanosByHolder.putLast(Thread.currentThread(), System.nanoTime() + durationNanos);
  }
}
