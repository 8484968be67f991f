package org.peerquery.server;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.peerquery.registry.protocol.Tasks;

/**
 * Gives the JDK's scheduler of virtual threads a fixed set of platform threads. It does not recover
 * from a thread that the operating system refuses: its class fails to initialize, or a carrier dies
 * with the virtual thread that it was about to run, or the queued ones never run.
 */
final class CarrierThreads {
  private static final String PARALLELISM_PROPERTY = "jdk.virtualThreadScheduler.parallelism";
  private static final int DEFAULT_MAX_COUNT = 4;

  /** The JDK ends the carriers once all of them have been idle for 30 s. */
  private static final long KEEP_ALIVE_INTERVAL_MILLIS = 10_000;

  private CarrierThreads() {}

  /** Must precede the first virtual thread of the process. */
  static void startCarriers() {
    int count =
        Math.min(
            Integer.getInteger(PARALLELISM_PROPERTY, DEFAULT_MAX_COUNT),
            Runtime.getRuntime().availableProcessors());
    System.setProperty(PARALLELISM_PROPERTY, Integer.toString(count));
    System.setProperty("jdk.virtualThreadScheduler.maxPoolSize", Integer.toString(count));
    AtomicInteger missingCount = new AtomicInteger(count);
    Semaphore started = new Semaphore(0);
    for (int index = 0; index < count; index++) {
      Thread.startVirtualThread(() -> occupyCarrier(missingCount, started));
      started.acquireUninterruptibly();
    }
    Thread.ofVirtual().name("carrier-keep-alive").start(() -> keepCarriersAlive(started));
    started.acquireUninterruptibly();
  }

  /** Spins, because a virtual thread that waits frees its carrier for the next one. */
  private static void occupyCarrier(AtomicInteger missingCount, Semaphore started) {
    missingCount.decrementAndGet();
    started.release();
    while (missingCount.get() > 0) {
      Thread.onSpinWait();
    }
  }

  /** The first sleep starts the scheduler's timer thread. */
  private static void keepCarriersAlive(Semaphore started) {
    Tasks.sleepMillis(1);
    started.release();
    while (true) {
      Tasks.sleepMillis(KEEP_ALIVE_INTERVAL_MILLIS);
    }
  }
}
