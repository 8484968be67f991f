package org.peerquery.coordinate;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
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
 *
 * <p>The members whose first choice it is come first, those with the most mappings before the
 * others. Those of other coordinators, and the repairs after an edit, wait for a pause between
 * queries.
 */
public final class AskerPreparer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AskerPreparer.class);
  private static final long STACK_BYTES = 8 << 20;
  private static final long IDLE_MILLIS = 1_000;

  /** How many times the duration of its last step a thread pauses if it competed for its core. */
  private static final int BACKOFF_FACTOR = 4;

  /** Beyond its first choices, an asker comes here only if several coordinators fail. */
  private static final int MAX_CHOICE_COUNT = 2;

  private final QueryRouter router;
  private final String name;
  private final AddressBook addressBook;
  private final GraphSource graphs;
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

  /** The urgent tasks that wait or run. */
  private final AtomicInteger urgentCount = new AtomicInteger();

  private final Schedule schedule = new Schedule();

  private record Task(MappingGraph graph, String asker, boolean isUrgent) {}

  private AskerPreparer(
      QueryRouter router, String name, AddressBook addressBook, GraphSource graphs) {
    this.router = router;
    this.name = name;
    this.addressBook = addressBook;
    this.graphs = graphs;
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
    return urgentCount.get();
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
    urgentCount.addAndGet(task.isUrgent() ? -1 : 0);
    if (cpu.measureShare() < CpuShare.UNCONTENDED
        && (!task.isUrgent() || pipeline.measureIdleMillis() < IDLE_MILLIS)) {
      TimeUnit.NANOSECONDS.sleep(BACKOFF_FACTOR * cpu.getElapsedNanos());
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }

  /** The askers that remain for the newest graph and the current coordinators. */
  private final class Schedule {
    private final Deque<Task> tasks = new ArrayDeque<>();
    private final Set<String> visitedAskers = new HashSet<>();
    private @Nullable MappingGraph graph;
    private List<String> coordinators = List.of();

    synchronized boolean isEmpty() {
      return tasks.isEmpty();
    }

    @SuppressWarnings("ReferenceEquality") // Each graph version is compiled once.
    synchronized @Nullable Task pollTask(boolean isIdle) {
      if (takeOutdatedFlag()) {
        MappingGraph newGraph = graphs.getLatestGraph();
        List<String> newCoordinators = listChoices(name);
        if (newGraph != null && (newGraph != graph || !newCoordinators.equals(coordinators))) {
          graph = newGraph;
          coordinators = newCoordinators;
          listTasks(newGraph);
        }
      }
      Task task = tasks.peekFirst();
      if (task == null || !(isIdle || task.isUrgent())) {
        return null;
      }
      visitedAskers.add(task.asker());
      return tasks.removeFirst();
    }

    private void listTasks(MappingGraph newGraph) {
      Map<String, Integer> mappingCounts = new HashMap<>();
      newGraph
          .mappings()
          .values()
          .forEach(each -> mappingCounts.merge(each.target(), 1, Integer::sum));
      mappingCounts.keySet().removeAll(newGraph.departedPeers());
      Map<String, Integer> ranks = new HashMap<>();
      mappingCounts.keySet().forEach(asker -> ranks.put(asker, listChoices(asker).indexOf(name)));
      ranks.values().removeIf(rank -> rank < 0 || rank >= MAX_CHOICE_COUNT);
      long droppedCount = countUrgentTasks();
      tasks.clear();
      ranks.keySet().stream()
          .map(
              asker ->
                  new Task(
                      newGraph,
                      asker,
                      ranks.getOrDefault(asker, 0) == 0 && !visitedAskers.contains(asker)))
          .sorted(
              Comparator.comparing((Task task) -> !task.isUrgent())
                  .thenComparingInt(task -> ranks.getOrDefault(task.asker(), 0))
                  .thenComparingInt(task -> -mappingCounts.getOrDefault(task.asker(), 0)))
          .forEach(tasks::add);
      urgentCount.addAndGet((int) (countUrgentTasks() - droppedCount));
    }

    private long countUrgentTasks() {
      return tasks.stream().filter(Task::isUrgent).count();
    }

    private List<String> listChoices(String asker) {
      return new CoordinatorRanking(asker, System::nanoTime).updateMembers(addressBook);
    }
  }
}
