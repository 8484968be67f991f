package org.peerquery.dryrun;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.parseMessage;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.dispatch.PinnedDispatcher;
import org.peerquery.lint.ColumnReach;
import org.peerquery.lint.Finding;
import org.peerquery.lint.LossRanker;
import org.peerquery.lint.MappingChecker;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Connectivity;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NetworkView;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.ServiceProto;
import org.peerquery.reach.TableReach;
import org.peerquery.registry.GraphSource;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Message;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/**
 * Runs {@code mapping check} and {@code network check}, {@code reach} and {@code losses}. They need
 * the compiled graph, so a peer hands them to a coordinator if one is up, and never loads the graph
 * into a small heap for them. Thread-safe; no method blocks.
 */
public final class CheckService {
  public static final int MAX_ROW_LIMIT = 50_000;

  private static final int MAX_CONCURRENT_TASKS = 4;
  private static final int MAX_CUT_NAME_COUNT = 32;
  private static final int FLOW_RELEASE_NUMBER = 1;
  private static final MessageType CHECK_MAPPING = new MessageType(56, "check_mapping", true);
  private static final MessageType CHECK_NETWORK = new MessageType(57, "check_network", true);
  private static final MessageType COUNT_INVALID_VALUES =
      new MessageType(58, "count_invalid_values", true);

  private static final MessageType FOLLOW_COLUMNS = new MessageType(55, "follow_columns", true);
  private static final MessageType RANK_LOSSES = new MessageType(59, "rank_losses", true);

  record NetworkReport(
      long version,
      int mappingCount,
      List<Finding> findings,
      String peer,
      List<TableReach> tables,
      List<CriticalPeer> criticalPeers) {}

  /** A peer without whose mappings some members' rows would no longer reach others. */
  record CriticalPeer(String peer, String detail) {}

  private final Transport transport;
  private final AddressBook addressBook;
  private final GraphSource graphs;
  private final Dispatcher dispatcher;
  private final Catalog catalog;
  private final RowSource rows;

  /** A check waits for counts, possibly from this peer, so each has permits of its own. */
  private final Semaphore checkPermits = new Semaphore(MAX_CONCURRENT_TASKS);

  private final Semaphore countPermits = new Semaphore(MAX_CONCURRENT_TASKS);

  /** A ranking takes a core for seconds, so one runs at a time, and its report is reused. */
  private final ReentrantLock rankingLock = new ReentrantLock();

  private LossRanker.@Nullable Report latestRanking;

  private CheckService(
      Transport transport,
      AddressBook addressBook,
      GraphSource graphs,
      Dispatcher dispatcher,
      Catalog catalog,
      RowSource rows) {
    this.rows = rows;
    this.transport = transport;
    this.addressBook = addressBook;
    this.graphs = graphs;
    this.dispatcher = dispatcher;
    this.catalog = catalog;
  }

  public static CheckService startService(
      Transport transport,
      AddressBook addressBook,
      GraphSource graphs,
      Dispatcher dispatcher,
      Catalog catalog,
      RowSource rows) {
    CheckService service =
        new CheckService(transport, addressBook, graphs, dispatcher, catalog, rows);
    transport.registerRequestHandler(
        CHECK_MAPPING,
        request -> startTask(service.checkPermits, () -> service.handleMappingCheck(request)));
    transport.registerRequestHandler(
        CHECK_NETWORK,
        request -> startTask(service.checkPermits, () -> service.handleNetworkCheck(request)));
    transport.registerRequestHandler(
        COUNT_INVALID_VALUES,
        request -> startTask(service.countPermits, () -> service.handleCount(request)));
    transport.registerRequestHandler(
        FOLLOW_COLUMNS,
        request -> startTask(service.checkPermits, () -> service.handleColumnReach(request)));
    transport.registerRequestHandler(
        RANK_LOSSES,
        request -> startTask(service.checkPermits, () -> service.handleRanking(request)));
    return service;
  }

  /** Returns a {@link MappingReport} in JSON, from at most {@code rowLimit} rows for each rule. */
  public CompletableFuture<byte[]> checkMapping(
      String name, String sql, int rowLimit, Deadline deadline) {
    var request =
        ServiceProto.CheckMappingRequest.newBuilder()
            .setName(name)
            .setSql(sql)
            .setRowLimit(rowLimit)
            .build();
    return transport.sendRequest(chooseChecker(), CHECK_MAPPING, request.toByteArray(), deadline);
  }

  /** Returns the findings of the current version, and the reach of {@code peer}, in JSON. */
  public CompletableFuture<byte[]> checkNetwork(@Nullable String peer, Deadline deadline) {
    return transport.sendRequest(chooseChecker(), CHECK_NETWORK, encodePeer(peer), deadline);
  }

  /** Returns a {@link ColumnReach.Report} in JSON. */
  public CompletableFuture<byte[]> followColumns(@Nullable String peer, Deadline deadline) {
    return transport.sendRequest(
        chooseCurrentChecker(), FOLLOW_COLUMNS, encodePeer(peer), deadline);
  }

  /** Returns a {@link LossRanker.Report} in JSON. */
  public CompletableFuture<byte[]> rankLosses(Deadline deadline) {
    return transport.sendRequest(chooseCurrentChecker(), RANK_LOSSES, new byte[0], deadline);
  }

  private byte[] encodePeer(@Nullable String peer) {
    return ServiceProto.CheckNetworkRequest.newBuilder()
        .setPeer(peer == null ? transport.getLocalName() : peer)
        .build()
        .toByteArray();
  }

  private static String decodePeer(Message request) {
    return parseMessage(ServiceProto.CheckNetworkRequest.parser(), request.payload()).getPeer();
  }

  public RowSource getRows() {
    return rows;
  }

  private String chooseChecker() {
    List<String> coordinators =
        Releases.listActiveHolders(addressBook.listMembers(), Role.COORDINATOR).stream()
            .filter(name -> !transport.isSuspected(name))
            .toList();
    String self = transport.getLocalName();
    return coordinators.isEmpty() || coordinators.contains(self)
        ? self
        : coordinators.get(Math.floorMod(self.hashCode(), coordinators.size()));
  }

  /** A coordinator of an earlier release does not know the request. */
  private String chooseCurrentChecker() {
    String checker = chooseChecker();
    return addressBook.listMembers().stream()
            .anyMatch(
                member ->
                    member.name().equals(checker) && member.releaseNumber() >= FLOW_RELEASE_NUMBER)
        ? checker
        : transport.getLocalName();
  }

  /** Checks are rare, so each gets a thread, and an idle peer has none. */
  private static CompletableFuture<byte[]> startTask(Semaphore permits, Supplier<byte[]> task) {
    if (!permits.tryAcquire()) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED, MAX_CONCURRENT_TASKS + " checks are already running; retry later");
    }
    return DaemonThreads.startTask("mapping-check", task).whenComplete((_, _) -> permits.release());
  }

  private byte[] handleMappingCheck(Message request) {
    var check = parseMessage(ServiceProto.CheckMappingRequest.parser(), request.payload());
    int rowLimit = checkIndex(check.getRowLimit(), MAX_ROW_LIMIT + 1);
    NetworkView view = graphs.getCurrentView(request.deadline()).join();
    // A silent source must cost its sample, not the whole report.
    Deadline sampleDeadline =
        request.deadline().shortenBy(request.deadline().getRemainingMillis() / 4);
    return encodeJson(
        new DryRun(
                PinnedDispatcher.pinView(dispatcher, view),
                this::requestCounts,
                request.sender(),
                rowLimit,
                sampleDeadline)
            .checkMapping(
                view.graph().removeRetainedLinks(),
                check.getName(),
                check.getSql(),
                rows,
                request.deadline()));
  }

  private byte[] handleNetworkCheck(Message request) {
    String peer = decodePeer(request);
    MappingGraph linkedGraph = graphs.getCurrentGraph(request.deadline()).join();
    List<TableReach> tables = TableReach.planTables(linkedGraph, peer, request.deadline());
    MappingGraph graph = linkedGraph.removeRetainedLinks();
    return encodeJson(
        new NetworkReport(
            graph.version(),
            (int)
                Stream.concat(
                        graph.mappings().keySet().stream(),
                        graph.brokenMappings().keySet().stream())
                    .distinct()
                    .count(),
            MappingChecker.checkNetwork(graph, rows, request.deadline()),
            peer,
            tables,
            listCriticalPeers(graph)));
  }

  private byte[] handleColumnReach(Message request) {
    MappingGraph graph = graphs.getCurrentGraph(request.deadline()).join();
    return encodeJson(ColumnReach.describeMember(graph, decodePeer(request)));
  }

  private byte[] handleRanking(Message request) {
    MappingGraph graph = graphs.getCurrentGraph(request.deadline()).join();
    rankingLock.lock();
    try {
      if (latestRanking == null || latestRanking.version() < graph.version()) {
        latestRanking = LossRanker.rankMappings(graph.removeRetainedLinks(), request.deadline());
      }
      return encodeJson(latestRanking);
    } finally {
      rankingLock.unlock();
    }
  }

  private static List<CriticalPeer> listCriticalPeers(MappingGraph graph) {
    Connectivity connectivity = Connectivity.ofGraph(graph);
    List<CriticalPeer> criticalPeers = new ArrayList<>();
    for (String peer : graph.layouts().keySet()) {
      List<Connectivity.Cut> cuts = connectivity.findCuts(peer);
      if (!cuts.isEmpty()) {
        criticalPeers.add(
            new CriticalPeer(peer, Connectivity.describeCuts(cuts, MAX_CUT_NAME_COUNT)));
      }
    }
    return criticalPeers;
  }

  private List<Long> requestCounts(
      String peer, Layout layout, int tableIndex, int rowLimit, Deadline deadline) {
    var request =
        ServiceProto.CountInvalidValuesRequest.newBuilder()
            .setLayoutFingerprint(layout.computeFingerprint())
            .setTableIndex(tableIndex)
            .setRowLimit(rowLimit)
            .build();
    try {
      byte[] reply =
          transport.sendRequest(peer, COUNT_INVALID_VALUES, request.toByteArray(), deadline).join();
      return parseMessage(ServiceProto.InvalidValueCounts.parser(), reply).getCountsList();
    } catch (CompletionException failure) {
      // The report shows these counts as unknown.
      return List.of();
    }
  }

  private byte[] handleCount(Message request) {
    var count = parseMessage(ServiceProto.CountInvalidValuesRequest.parser(), request.payload());
    if (catalog.getConfig().publishesSnapshots()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "'" + transport.getLocalName() + "' publishes snapshots, which hold no invalid values");
    }
    Layout layout = catalog.getLayout();
    if (count.getLayoutFingerprint() != layout.computeFingerprint()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "the layout of '" + transport.getLocalName() + "' changed; repeat the check");
    }
    long[] counts =
        catalog.countInvalidValues(
            checkIndex(count.getTableIndex(), layout.tables().size()),
            checkIndex(count.getRowLimit(), MAX_ROW_LIMIT + 1));
    return ServiceProto.InvalidValueCounts.newBuilder()
        .addAllCounts(Arrays.stream(counts).boxed().toList())
        .build()
        .toByteArray();
  }

  private static byte[] encodeJson(Object report) {
    try {
      return Json.MAPPER.writeValueAsBytes(report);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
