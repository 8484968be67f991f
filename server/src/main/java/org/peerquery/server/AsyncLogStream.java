package org.peerquery.server;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes to a stream on a thread of its own, so that a blocked terminal, pipe or disk blocks no
 * caller. While the queue is full, writes are dropped and counted. Thread-safe.
 */
final class AsyncLogStream extends OutputStream {
  /** A {@link java.io.PrintStream} writes one line at a time, in parts of up to 8 KiB. */
  static final int MAX_QUEUED_WRITES = 2_048;

  private static final long DRAIN_TIMEOUT_MILLIS = 2_000;

  private final PrintStream destination;
  private final BlockingQueue<Runnable> queue = new ArrayBlockingQueue<>(MAX_QUEUED_WRITES);
  private final AtomicLong droppedCount = new AtomicLong();

  AsyncLogStream(PrintStream destination) {
    this.destination = destination;
    Thread.ofPlatform().daemon().name("log-writer").start(this::runWrites);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    if (!queue.offer(() -> destination.writeBytes(copy))) {
      droppedCount.incrementAndGet();
    }
  }

  /** Waits for the queued writes, unless the destination stays blocked. */
  void drainQueue() {
    CountDownLatch drained = new CountDownLatch(1);
    try {
      var _ =
          queue.offer(drained::countDown, DRAIN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              && drained.await(DRAIN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWrites() {
    try {
      while (true) {
        queue.take().run();
        if (queue.isEmpty() && droppedCount.get() > 0) {
          destination.println(
              droppedCount.getAndSet(0)
                  + " log lines were dropped while standard error was blocked");
        }
        destination.flush();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
