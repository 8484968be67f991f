package org.peerquery.dispatch;

import java.net.InetAddress;
import java.util.List;
import java.util.function.Consumer;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.NettyTransport;

/**
 * Passes tasks to this peer's own evaluator through a TLS connection on the loopback interface, so
 * that a warm-up runs all the code that serves a relay. Thread-safe.
 */
public final class LoopbackEvaluator implements SubqueryEvaluator {
  private final String localName;
  private final Dispatcher dispatcher;

  /** {@code transport} must be new. It listens on a free port until the caller closes it. */
  public LoopbackEvaluator(
      NettyTransport transport, AddressBook addressBook, SubqueryEvaluator evaluator) {
    localName = transport.getLocalName();
    dispatcher =
        Dispatchers.startDispatcher(
            DispatchMode.DIRECT, transport, addressBook, evaluator, SnapshotSource.NONE);
    transport.bindPort(InetAddress.getLoopbackAddress().getHostAddress(), 0);
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    for (Task task : tasks) {
      var _ =
          dispatcher
              .dispatchSubqueries(
                  task.asker(),
                  List.of(new PeerSubquery(localName, task.subquery(), List.of())),
                  task.selection(),
                  task.deadline())
              .thenAccept(
                  results ->
                      listener.accept(List.of(new Completion(task.id(), results.getFirst()))));
    }
  }
}
