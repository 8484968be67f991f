package org.peerquery.coordinate;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingGraph;
import org.peerquery.transport.AddressBook;

/**
 * The askers whose plans a coordinator has yet to prepare for the newest graph. Thread-safe.
 *
 * <p>The members whose first choice it is come first, those with the most mappings before the
 * others. Those of other coordinators, and the repairs after an edit, wait for a pause between
 * queries.
 */
final class AskerSchedule {
  /** Beyond its first choices, an asker comes here only if several coordinators fail. */
  private static final int MAX_CHOICE_COUNT = 2;

  private final String name;
  private final AddressBook addressBook;
  private final Supplier<@Nullable MappingGraph> graphAfterChange;

  /** The urgent tasks that wait or run. */
  private final AtomicInteger urgentCount = new AtomicInteger();

  private final Deque<Task> tasks = new ArrayDeque<>();
  private final Set<String> visitedAskers = new HashSet<>();
  private @Nullable MappingGraph graph;
  private List<String> coordinators = List.of();

  record Task(MappingGraph graph, String asker, boolean isUrgent) {}

  /** {@code graphAfterChange} returns null unless the graph or the members may have changed. */
  AskerSchedule(
      String name, AddressBook addressBook, Supplier<@Nullable MappingGraph> graphAfterChange) {
    this.name = name;
    this.addressBook = addressBook;
    this.graphAfterChange = graphAfterChange;
  }

  int getUrgentCount() {
    return urgentCount.get();
  }

  void finishTask(Task task) {
    urgentCount.addAndGet(task.isUrgent() ? -1 : 0);
  }

  synchronized boolean isEmpty() {
    return tasks.isEmpty();
  }

  @SuppressWarnings("ReferenceEquality") // Each graph version is compiled once.
  synchronized @Nullable Task pollTask(boolean isIdle) {
    MappingGraph newGraph = graphAfterChange.get();
    if (newGraph != null) {
      List<String> newCoordinators = listChoices(name);
      if (newGraph != graph || !newCoordinators.equals(coordinators)) {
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
