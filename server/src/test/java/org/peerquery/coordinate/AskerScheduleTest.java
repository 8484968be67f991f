package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.AskerSchedule.Task;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.StaticAddressBook;

/** The schedule of the coordinator bonn. */
final class AskerScheduleTest {
  private static final Mapping TEMPLATE =
      FakeGraphSource.GRAPHS.getLast().mappings().firstEntry().getValue();

  private final StaticAddressBook addressBook = new StaticAddressBook();
  private MappingGraph graph = createGraph(List.of("jena", "gotha", "jena"), Set.of());
  private final AskerSchedule schedule = new AskerSchedule("bonn", addressBook, () -> graph);

  AskerScheduleTest() {
    addCoordinator("bonn");
  }

  @Test
  void askersWithMoreMappingsComeFirstAndDepartedPeersAreOmitted() {
    graph =
        createGraph(
            List.of("gotha", "jena", "halle", "jena", "ulm", "ulm", "ulm"), Set.of("halle"));
    assertThat(finishTasks(/* isIdle= */ false)).containsExactly("ulm", "jena", "gotha");
    assertThat(schedule.isEmpty()).isTrue();
  }

  @Test
  void secondChoicesWaitForAnIdleCoordinatorAndThirdChoicesAreOmitted() {
    addCoordinator("kiel");
    addCoordinator("mainz");
    List<String> askers = IntStream.range(0, 30).mapToObj(index -> "peer" + index).toList();
    graph = createGraph(askers, Set.of());
    assertThat(selectAskers(askers, 2)).isNotEmpty();
    assertThat(finishTasks(/* isIdle= */ false))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(selectAskers(askers, 0));
    assertThat(schedule.getUrgentCount()).isZero();
    assertThat(finishTasks(/* isIdle= */ true))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(selectAskers(askers, 1));
    assertThat(schedule.getUrgentCount()).isZero();
  }

  @Test
  void afterAnEditOnlyNewAskersAreUrgent() {
    finishTasks(/* isIdle= */ false);
    graph = createGraph(List.of("jena", "gotha", "jena", "ulm"), Set.of());
    assertThat(finishTasks(/* isIdle= */ false)).containsExactly("ulm");
    assertThat(finishTasks(/* isIdle= */ true)).containsExactly("jena", "gotha");
  }

  @Test
  void askerOfARemovedCoordinatorBecomesUrgent() {
    addCoordinator("kiel");
    graph = createGraph(List.of("kiel"), Set.of());
    assertThat(finishTasks(/* isIdle= */ false)).isEmpty();
    addressBook.removeMember("kiel");
    assertThat(finishTasks(/* isIdle= */ false)).containsExactly("kiel");
  }

  @Test
  void urgentCountIncludesATaskThatRunsDuringAnEdit() {
    Task running = Objects.requireNonNull(schedule.pollTask(/* isIdle= */ false));
    assertThat(schedule.getUrgentCount()).isEqualTo(2);
    graph = createGraph(List.of("jena", "ulm"), Set.of());
    assertThat(finishTasks(/* isIdle= */ true)).containsExactly("ulm", "jena");
    assertThat(schedule.getUrgentCount()).isEqualTo(1);
    schedule.finishTask(running);
    assertThat(schedule.getUrgentCount()).isZero();
  }

  /** Finishes all available tasks, and returns their askers in order. */
  private List<String> finishTasks(boolean isIdle) {
    List<String> askers = new ArrayList<>();
    for (Task task = schedule.pollTask(isIdle); task != null; task = schedule.pollTask(isIdle)) {
      assertThat(task.graph()).isSameAs(graph);
      askers.add(task.asker());
      schedule.finishTask(task);
    }
    return askers;
  }

  private List<String> selectAskers(List<String> askers, int rank) {
    return askers.stream()
        .filter(
            asker ->
                new CoordinatorRanking(asker, () -> 0).updateMembers(addressBook).indexOf("bonn")
                    == rank)
        .toList();
  }

  private void addCoordinator(String name) {
    addressBook.putMember(new Member(name, "localhost", 7401, Set.of(Role.COORDINATOR), ""));
  }

  /** Creates a graph with one mapping for each element of {@code targets}. */
  private static MappingGraph createGraph(List<String> targets, Set<String> departedPeers) {
    SortedMap<String, Mapping> mappings = new TreeMap<>();
    for (String target : targets) {
      String name = "mapping" + mappings.size();
      mappings.put(
          name,
          new Mapping(
              name,
              TEMPLATE.source(),
              target,
              false,
              TEMPLATE.keyMode(),
              TEMPLATE.rules(),
              Set.of()));
    }
    return new MappingGraph(1, new TreeMap<>(), mappings, new TreeMap<>(), Set.of(), departedPeers);
  }
}
