package org.peerquery.storage.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/**
 * Gathers the tasks that must read {@linkplain Selection.SharedSnapshot one snapshot}, and passes
 * them to a queue together. Thread-safe.
 *
 * <p>Each result names its state, so a task that misses its snapshot just runs on another.
 */
final class SharedSnapshots {
  /** The tasks of a group are sent at once. Only a failing relay separates or repeats them. */
  private static final long GATHER_TIMEOUT_MILLIS = 500;

  private record Member(Task task, Consumer<List<Completion>> listener) {}

  private final WorkerQueue queue;

  /** A held snapshot waits for the network, so it must not occupy {@code queue}. */
  private final WorkerQueue holdingQueue;

  private final Map<Long, List<Member>> incompleteGroups = new HashMap<>();
  private final Map<Long, HeldSnapshot> heldSnapshots = new HashMap<>();

  SharedSnapshots(WorkerQueue queue, WorkerQueue holdingQueue) {
    this.queue = queue;
    this.holdingQueue = holdingQueue;
  }

  void submitTask(
      Task task, Selection.SharedSnapshot snapshot, Consumer<List<Completion>> listener) {
    if (snapshot.groupSize() > 0) {
      addMember(snapshot, new Member(task, listener));
      return;
    }
    HeldSnapshot held;
    synchronized (this) {
      held = heldSnapshots.get(snapshot.id());
    }
    if (!snapshot.isHeld()) {
      if (held != null) {
        held.releaseSnapshot();
      }
      listener.accept(List.of(new Completion(task.id(), SubqueryResult.EMPTY)));
    } else if (held == null || !held.offerBatch(Batch.ofTasks(List.of(task), listener))) {
      queue.submitTask(task, listener);
    }
  }

  private void addMember(Selection.SharedSnapshot snapshot, Member member) {
    List<Member> group;
    int memberCount;
    synchronized (this) {
      group = incompleteGroups.computeIfAbsent(snapshot.id(), _ -> new ArrayList<>());
      group.add(member);
      memberCount = group.size();
    }
    if (memberCount >= snapshot.groupSize()) {
      startGroup(snapshot);
    } else if (memberCount == 1) {
      CompletableFuture.delayedExecutor(GATHER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> startGroup(snapshot));
    }
  }

  private void startGroup(Selection.SharedSnapshot snapshot) {
    List<Member> group;
    HeldSnapshot held = null;
    synchronized (this) {
      group = incompleteGroups.remove(snapshot.id());
      if (group == null) {
        return;
      }
      if (snapshot.isHeld()) {
        heldSnapshots.values().removeIf(HeldSnapshot::isReleased);
        held = new HeldSnapshot();
        heldSnapshots.put(snapshot.id(), held);
      }
    }
    (held == null ? queue : holdingQueue).submitGroup(mergeMembers(group), held);
  }

  /**
   * The members can come from several streams, whose task ids overlap, so indexes replace those.
   */
  private static Batch mergeMembers(List<Member> group) {
    return Batch.ofTasks(
        IntStream.range(0, group.size())
            .mapToObj(
                index -> {
                  Task task = group.get(index).task();
                  return new Task(
                      index, task.asker(), task.subquery(), task.selection(), task.deadline());
                })
            .toList(),
        completions -> {
          for (Completion completion : completions) {
            Member member = group.get((int) completion.taskId());
            member
                .listener()
                .accept(
                    List.of(
                        new Completion(
                            member.task().id(), completion.result(), completion.stateId())));
          }
        });
  }
}
