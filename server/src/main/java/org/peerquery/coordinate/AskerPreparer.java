package org.peerquery.coordinate;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.peerquery.coordinate.AskerSchedule.Task;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.GraphSource;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.search.CpuShare;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a coordinator {@link Planner#prepareAsker plan for each member} before that member asks, on
 * half of its cores, or a quarter while queries arrive. See journal/prepared-plans.md. Thread-safe.
 */
public final class AskerPreparer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AskerPreparer.class);
  private static final long STACK_BYTES = 8 << 20;
  private static final long IDLE_MILLIS = 1_000;

  /** How many times the duration of its last step a thread pauses if it competed for its core. */
  private static final int BACKOFF_FACTOR = 4;

  private final QueryRouter router;
  private final String name;
  private final AddressBook addressBook;
  private final GraphSource graphs;
  private final AskerSchedule schedule;
  private final int maxThreadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          DaemonThreads.createReplaceableBuilder()
              .name("asker-preparer-", 1)
              .stackSize(STACK_BYTES)
              .factory());

  // Guarded by this object, which the event loop locks.
  private int threadCount;
  private boolean followsGraph;
  private boolean isOutdated;

  private AskerPreparer(
      QueryRouter router, String name, AddressBook addressBook, GraphSource graphs) {
    this.router = router;
    this.name = name;
    this.addressBook = addressBook;
    this.graphs = graphs;
    schedule =
        new AskerSchedule(
            name, addressBook, () -> takeOutdatedFlag() ? graphs.getLatestGraph() : null);
  }

  /** Does nothing until the member {@code name} has the coordinator role. */
  public static AskerPreparer startPreparer(
      QueryRouter router, String name, AddressBook addressBook, GraphSource graphs) {
    AskerPreparer preparer = new AskerPreparer(router, name, addressBook, graphs);
    addressBook.addChangeListener(preparer::startThreads);
    preparer.startThreads();
    return preparer;
  }

  /** Returns how many of the members whose first choice this coordinator is have no plan yet. */
  public int getUnpreparedCount() {
    return schedule.getUrgentCount();
  }

  private void startThreads() {
    Member local = addressBook.findMember(name);
    if (local == null || !local.hasRole(Role.COORDINATOR)) {
      return;
    }
    boolean isFirstCall;
    synchronized (this) {
      isFirstCall = !followsGraph;
      followsGraph = true;
    }
    if (isFirstCall) {
      graphs.addGraphListener(_ -> startThreads());
    }
    MappingGraph graph = graphs.getLatestGraph();
    synchronized (this) {
      isOutdated = true;
      if (graph != null && Planner.preparesAskers(graph) && threadCount == 0) {
        addThread(/* isIdle= */ false);
      }
    }
  }

  private int getThreadLimit(boolean isIdle) {
    return isIdle ? maxThreadCount : Math.max(1, maxThreadCount / 2);
  }

  /** Returns whether the calling thread must end. */
  private synchronized boolean removeSurplusThread(boolean isIdle) {
    boolean isSurplus = threadCount > getThreadLimit(isIdle);
    threadCount -= isSurplus ? 1 : 0;
    return isSurplus;
  }

  private synchronized void addThread(boolean isIdle) {
    if (threadCount < getThreadLimit(isIdle) && !threads.isShutdown()) {
      try {
        threads.execute(this::runTasks);
        threadCount++;
      } catch (OutOfMemoryError e) {
        LOGGER.debug("The operating system refused a thread for preparing plans");
      }
    }
  }

  private synchronized boolean takeOutdatedFlag() {
    boolean wasOutdated = isOutdated;
    isOutdated = false;
    return wasOutdated;
  }

  /** Returns false if the calling thread must look for a task again. */
  private synchronized boolean tryRemoveThread() {
    threadCount -= isOutdated ? 0 : 1;
    return !isOutdated;
  }

  private void runTasks() {
    QueryPipeline pipeline = router.getCoordinator().startWarmUp().getPipeline();
    try {
      while (!Thread.interrupted()) {
        boolean isIdle = pipeline.measureIdleMillis() >= IDLE_MILLIS;
        if (removeSurplusThread(isIdle)) {
          return;
        }
        Task task = schedule.pollTask(isIdle);
        if (task != null) {
          addThread(isIdle);
          runTask(task, pipeline);
        } else if (!schedule.isEmpty()) {
          Thread.sleep(IDLE_MILLIS);
        } else if (tryRemoveThread()) {
          return;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runTask(Task task, QueryPipeline pipeline) throws InterruptedException {
    CpuShare cpu = new CpuShare();
    try {
      pipeline.prepareAsker(task.graph(), task.asker());
    } catch (PeerQueryException e) {
      LOGGER.debug("No plan was prepared for '{}': {}", task.asker(), e.getMessage());
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.warn("Preparing the plans of '{}' failed", task.asker(), e);
    }
    schedule.finishTask(task);
    if (cpu.measureShare() < CpuShare.UNCONTENDED
        && (!task.isUrgent() || pipeline.measureIdleMillis() < IDLE_MILLIS)) {
      TimeUnit.NANOSECONDS.sleep(BACKOFF_FACTOR * cpu.getElapsedNanos());
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }
}
