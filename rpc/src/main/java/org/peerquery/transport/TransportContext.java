package org.peerquery.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.peerquery.security.Identity;

/** What all connections of one transport share. */
record TransportContext(
    Identity identity,
    AddressBook addressBook,
    EventLoop eventLoop,
    TrafficMeter meter,
    TlsBuffers buffers,
    FragmentCodec codec,
    ReplyBudget replyBudget,
    MismatchLog mismatchLog) {
  Future<?> scheduleTask(Runnable task, long delayMillis) {
    return eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Refreshes the address book, then tells {@code listener} on the event loop if it succeeded. */
  void refreshMembers(Consumer<Boolean> listener) {
    var _ =
        addressBook
            .refreshMembers()
            .whenCompleteAsync((result, error) -> listener.accept(error == null), eventLoop);
  }
}
