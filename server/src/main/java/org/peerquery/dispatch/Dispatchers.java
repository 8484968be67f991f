package org.peerquery.dispatch;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MemoryBudget;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.FilterDirectory;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.NettyTransport;

/** Assembles the dispatch layer of one peer. */
public final class Dispatchers {
  static final MessageType EVALUATE = new MessageType(6, "evaluate", true);
  static final MessageType RELAY = new MessageType(7, "relay", true);
  static final MessageType SUMMARY = new MessageType(5, "summary", true);
  static final MessageType SHARED_RECORDS = new MessageType(8, "shared_records", true);

  private Dispatchers() {}

  /** Starts a dispatcher that holds all filters on the heap. */
  public static Dispatcher startDispatcher(
      DispatchMode mode,
      NettyTransport transport,
      AddressBook addressBook,
      SubqueryEvaluator evaluator,
      SnapshotSource snapshots) {
    return startDispatcher(mode, transport, addressBook, evaluator, snapshots, null);
  }

  /**
   * Lets this peer evaluate and relay subqueries for others, whatever their mode, and returns the
   * dispatcher for its own queries. Call it once, before the transport listens.
   *
   * @param filterDirectory holds the large filters of other members' snapshots
   */
  public static Dispatcher startDispatcher(
      DispatchMode mode,
      NettyTransport transport,
      AddressBook addressBook,
      SubqueryEvaluator evaluator,
      SnapshotSource snapshots,
      @Nullable Path filterDirectory) {
    Relay relay = new Relay(transport);
    // Every query waits for the event loop of a member that has a role.
    BooleanSupplier mayRunInline =
        () -> {
          Member local = addressBook.findMember(transport.getLocalName());
          return local != null && local.roles().isEmpty();
        };
    transport.registerStreamHandler(
        EVALUATE,
        stream ->
            new EvaluationSession(
                stream, transport.getEventLoop(), evaluator, snapshots, mayRunInline));
    SessionWarmUp.runCall(transport.getEventLoop());
    transport.registerStreamHandler(
        RELAY, stream -> new RelaySession(stream, transport.getEventLoop(), relay));
    transport.registerRequestHandler(SUMMARY, new SummaryService(transport, evaluator, snapshots));
    GroupDirectory groups = new GroupDirectory(transport, addressBook, mode);
    TargetRouter router = new TargetRouter(transport, relay, groups::getGroups);
    DispatchCounters counters = new DispatchCounters();
    RecordCache records = new RecordCache(addressBook, MemoryBudget.RECORDS.getBytes());
    SummaryStore summaries =
        new SummaryStore(
            transport,
            router,
            records,
            new MemoryPool(MemoryBudget.SUMMARIES.getBytes()),
            filterDirectory == null ? null : new FilterDirectory(filterDirectory),
            counters);
    groups.startWatching(summaries);
    addressBook.addChangeListener(records::updateMembers);
    RecordSharing sharing = new RecordSharing(transport, addressBook, records, counters);
    records.setFetchListener(sharing::offerEntry);
    transport.registerRequestHandler(SHARED_RECORDS, sharing);
    addressBook.addChangeListener(sharing::updateMembers);
    sharing.updateMembers();
    TableCopier copier =
        new TableCopier(new MemberReader(transport, router), addressBook, records, counters);
    addressBook.addChangeListener(copier::updateMembers);
    return new ScreeningDispatcher(
        transport.getEventLoop(),
        router,
        summaries,
        records,
        copier,
        counters,
        addressBook::isOutdated);
  }
}
