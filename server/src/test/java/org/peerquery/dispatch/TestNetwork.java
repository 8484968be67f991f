package org.peerquery.dispatch;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.security.Identity;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.transport.Member;
import org.peerquery.transport.MessageStream;
import org.peerquery.transport.NettyTransport;
import org.peerquery.transport.Role;
import org.peerquery.transport.StaticAddressBook;
import org.peerquery.transport.TestPeer;

/** Peers p0, p1, ... on a chain of mappings. p0 dispatches, and the peers after it are relays. */
public final class TestNetwork implements AutoCloseable {
  static final int PEER_COUNT = 8;
  static final String ASKER = "asker";

  private final StaticAddressBook addressBook = new StaticAddressBook();
  private final DispatchMode mode;
  private final int relayCount;
  private final TestPeer[] peers = new TestPeer[PEER_COUNT];
  private final ScriptedEvaluator[] evaluators = new ScriptedEvaluator[PEER_COUNT];
  private final Dispatcher[] dispatchers = new Dispatcher[PEER_COUNT];
  private final Map<List<Object>, SubqueryEvaluator> snapshots = new ConcurrentHashMap<>();

  public TestNetwork(DispatchMode mode, int relayCount) {
    this.mode = mode;
    this.relayCount = relayCount;
    for (int index = 0; index < PEER_COUNT; index++) {
      startPeer(index, Identity.generateIdentity("p" + index), 0);
    }
  }

  public TestPeer getPeer(int index) {
    return peers[index];
  }

  ScriptedEvaluator getEvaluator(int index) {
    return evaluators[index];
  }

  /** Lets the peer at {@code index} evaluate a snapshot of {@code owner}. */
  void addSnapshot(int index, String owner, long snapshotId, SubqueryEvaluator snapshot) {
    snapshots.put(List.of("p" + index, owner, snapshotId), snapshot);
  }

  /** Makes the other peers reach the relay at {@code index} through {@code proxyPort}. */
  void redirectRelay(int index, int proxyPort) {
    Identity identity = peers[index].getIdentity();
    addressBook.putMember(
        new Member(
            identity.getName(),
            "127.0.0.1",
            proxyPort,
            Set.of(Role.RELAY),
            identity.getFingerprint()));
  }

  /** Gives the peer at {@code index} the coordinator's role, and returns its dispatcher. */
  Dispatcher promoteCoordinator(int index) {
    Identity identity = peers[index].getIdentity();
    addressBook.putMember(
        new Member(
            identity.getName(),
            "127.0.0.1",
            peers[index].getPort(),
            Set.of(Role.COORDINATOR),
            identity.getFingerprint()));
    return dispatchers[index];
  }

  /** Changes only the directory entry of the peer at {@code index}. */
  void setReleaseNumber(int index, int releaseNumber) {
    Member member = addressBook.findMember("p" + index);
    addressBook.putMember(
        Member.fromProto(member.toProto().toBuilder().setReleaseNumber(releaseNumber).build()));
  }

  void restartPeer(int index) {
    startPeer(index, peers[index].getIdentity(), peers[index].getPort());
  }

  /** Restarts a peer with a copy of the directory, which it returns and which gets no changes. */
  StaticAddressBook detachDirectory(int index) {
    StaticAddressBook copy = new StaticAddressBook();
    addressBook.listMembers().forEach(copy::putMember);
    TestPeer previous = peers[index];
    previous.close();
    peers[index] = new TestPeer(previous.getIdentity(), copy);
    dispatchers[index] =
        Dispatchers.startDispatcher(
            mode, peers[index].getTransport(), copy, evaluators[index], SnapshotSource.NONE);
    peers[index].bindPort(previous.getPort());
    return copy;
  }

  /** Gives the name of a peer to a process with a new key. The caller closes the former one. */
  TestPeer replaceMember(int index) {
    TestPeer former = peers[index];
    startPeer(index, Identity.generateIdentity("p" + index), 0);
    return former;
  }

  /** Restarts a peer with {@code evaluator} instead of its scripted one. */
  void replaceEvaluator(int index, SubqueryEvaluator evaluator) {
    peers[index].close();
    startPeer(index, peers[index].getIdentity(), peers[index].getPort(), evaluator);
  }

  /** Restarts a peer as a release that knows none of this release's message types. */
  void restartAsOtherRelease(int index) {
    TestPeer previous = peers[index];
    previous.close();
    peers[index] = new TestPeer(previous.getIdentity(), addressBook);
    peers[index].bindPort(previous.getPort());
  }

  /** Restarts a relay so that it evaluates subqueries, but fails every call to relay them. */
  void restartWithoutRelaying(int index) {
    restartAsOtherRelease(index);
    NettyTransport transport = peers[index].getTransport();
    transport.registerStreamHandler(
        Dispatchers.EVALUATE,
        stream ->
            new EvaluationSession(
                stream,
                transport.getEventLoop(),
                evaluators[index],
                SnapshotSource.NONE,
                () -> true));
  }

  /**
   * Restarts a relay whose calls from coordinators go to the listeners of {@code sessionFactory}.
   */
  void replaceRelaying(
      int index, BiFunction<NettyTransport, MessageStream, MessageStream.Listener> sessionFactory) {
    restartWithoutRelaying(index);
    NettyTransport transport = peers[index].getTransport();
    transport.registerStreamHandler(
        Dispatchers.RELAY, stream -> sessionFactory.apply(transport, stream));
  }

  static Dispatcher createDirectDispatcher(
      NettyTransport transport, Relay relay, MemoryPool summaryBudget) {
    TargetRouter router = new TargetRouter(transport, relay, () -> RelayGroups.NONE);
    DispatchCounters counters = new DispatchCounters();
    RecordCache records = new RecordCache(new StaticAddressBook(), 1 << 20);
    return new ScreeningDispatcher(
        transport.getEventLoop(),
        router,
        new SummaryStore(transport, router, records, summaryBudget, null, counters),
        records,
        new TableCopier(
            new MemberReader(transport, router), new StaticAddressBook(), records, counters),
        counters,
        _ -> false);
  }

  public Dispatcher getDispatcher() {
    return dispatchers[0];
  }

  /** Sends each peer the command for its index, with {@code rowLimit} as the selection. */
  CompletableFuture<List<SubqueryResult>> dispatchCommands(
      IntFunction<String> commands, int rowLimit, Deadline deadline) {
    return dispatchCommands(dispatchers[0], commands, rowLimit, deadline);
  }

  static CompletableFuture<List<SubqueryResult>> dispatchCommands(
      Dispatcher dispatcher, IntFunction<String> commands, int rowLimit, Deadline deadline) {
    return dispatchCommands(
        dispatcher, commands, new Selection(List.of(), null, rowLimit), deadline);
  }

  static CompletableFuture<List<SubqueryResult>> dispatchCommands(
      Dispatcher dispatcher, IntFunction<String> commands, Selection selection, Deadline deadline) {
    List<PeerSubquery> subqueries = new ArrayList<>();
    MappingPath path = MappingPath.Empty.INSTANCE;
    for (int index = 0; index < PEER_COUNT; index++) {
      subqueries.add(
          new PeerSubquery(
              "p" + index,
              new EncodedSubquery(commands.apply(index).getBytes(StandardCharsets.UTF_8)),
              List.of(path)));
      path = new MappingPath.Step(path, "m" + index, "p" + (index + 1));
    }
    return dispatcher.dispatchSubqueries(ASKER, subqueries, selection, deadline);
  }

  @Override
  public void close() {
    Arrays.stream(peers).forEach(TestPeer::close);
  }

  private void startPeer(int index, Identity identity, int port) {
    evaluators[index] = new ScriptedEvaluator(identity.getName());
    startPeer(index, identity, port, evaluators[index]);
  }

  private void startPeer(int index, Identity identity, int port, SubqueryEvaluator evaluator) {
    peers[index] = new TestPeer(identity, addressBook);
    dispatchers[index] =
        Dispatchers.startDispatcher(
            mode,
            peers[index].getTransport(),
            addressBook,
            new CircuitBreaker(evaluator),
            (owner, id) -> snapshots.get(List.of(identity.getName(), owner, id)));
    addressBook.putMember(
        index >= 1 && index <= relayCount
            ? peers[index].bindPort(port, Role.RELAY)
            : peers[index].bindPort(port));
  }
}
