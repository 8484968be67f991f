package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.transport.Message;
import org.peerquery.transport.NettyTransport;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * Forwards subqueries from neighbour to neighbour along the first mapping path of each, as classic
 * peer data systems do, and gathers the results on the way back. A peer that fails is skipped.
 */
final class PathDispatcher implements Dispatcher {
  /**
   * Each hop ends this much earlier than its caller, so that its partial results arrive in time.
   */
  private static final long HOP_MARGIN_MILLIS = 20;

  /** A subquery and the peers that it still has to visit, which end with its target. */
  private record Route(List<String> hops, EncodedSubquery subquery) {
    Route skipHop() {
      return new Route(hops.subList(1, hops.size()), subquery);
    }
  }

  private final NettyTransport transport;
  private final SubqueryEvaluator evaluator;

  PathDispatcher(NettyTransport transport, SubqueryEvaluator evaluator) {
    this.transport = transport;
    this.evaluator = evaluator;
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
    return forwardSubqueries(
        RequestHeader.encodeHeader(asker, selection, deadline),
        subqueries.stream().map(PathDispatcher::createRoute).toList(),
        deadline);
  }

  CompletableFuture<byte[]> handleRequest(Message request) {
    ByteReader reader = new ByteReader(request.payload());
    RequestHeader header = RequestHeader.readFrom(reader);
    List<Route> routes =
        reader.readList(
            () ->
                new Route(
                    reader.readList(reader::readString), new EncodedSubquery(reader.readBytes())));
    return forwardSubqueries(header, routes, request.deadline().shortenBy(HOP_MARGIN_MILLIS))
        .thenApply(
            results -> {
              GroupReply reply = new GroupReply();
              for (int index = 0; index < results.size(); index++) {
                reply.addResult(index, Results.encodeResult(results.get(index)));
              }
              ByteWriter writer = new ByteWriter();
              reply.writeTo(writer);
              return writer.toByteArray();
            });
  }

  private static Route createRoute(PeerSubquery subquery) {
    List<String> hops = new ArrayList<>();
    subquery.paths().stream()
        .limit(1)
        .flatMap(path -> path.listSteps().stream())
        .map(MappingPath.Step::peer)
        .takeWhile(peer -> !peer.equals(subquery.peer()))
        .forEach(hops::add);
    hops.add(subquery.peer());
    return new Route(hops, subquery.subquery());
  }

  private CompletableFuture<List<SubqueryResult>> forwardSubqueries(
      RequestHeader header, List<Route> routes, Deadline deadline) {
    ResultCollector collector = new ResultCollector(routes.size(), MemoryBudget.SHARED);
    RequestHeader hopHeader =
        new RequestHeader(header.asker(), header.selection(), deadline.shortenBy(0));
    return collector.collectResults(
        transport.getEventLoop(),
        deadline,
        () -> {
          collector.addCancellation(hopHeader.deadline()::cancel);
          Map<Integer, Route> remoteRoutes = new LinkedHashMap<>();
          for (int index = 0; index < routes.size(); index++) {
            Route route = routes.get(index);
            if (route.hops().isEmpty()) {
              evaluateSubquery(hopHeader.createTask(index, route.subquery()), collector);
            } else {
              remoteRoutes.put(index, route);
            }
          }
          sendRoutes(hopHeader, remoteRoutes, collector);
        });
  }

  private void evaluateSubquery(SubqueryEvaluator.Task task, ResultCollector collector) {
    evaluator.submitBatch(
        List.of(task),
        completions -> {
          byte[] result = Results.encodeResult(completions.getFirst().result());
          transport.getEventLoop().execute(() -> collector.addResult((int) task.id(), result));
        });
  }

  private void sendRoutes(
      RequestHeader header, Map<Integer, Route> routes, ResultCollector collector) {
    Map<String, Map<Integer, Route>> routesByHop = new LinkedHashMap<>();
    routes.forEach(
        (index, route) ->
            routesByHop
                .computeIfAbsent(route.hops().getFirst(), hop -> new LinkedHashMap<>())
                .put(index, route.skipHop()));
    routesByHop.forEach((hop, onwardRoutes) -> sendToHop(header, hop, onwardRoutes, collector));
  }

  private void sendToHop(
      RequestHeader header, String hop, Map<Integer, Route> routes, ResultCollector collector) {
    List<Integer> indexes = List.copyOf(routes.keySet());
    ByteWriter writer = new ByteWriter();
    header.writeTo(writer);
    writer.writeList(
        routes.values(),
        route -> {
          writer.writeList(route.hops(), writer::writeString);
          writer.writeBytes(route.subquery().getBytes());
        });
    var _ =
        transport
            .sendRequest(hop, Dispatchers.FORWARD, writer.toByteArray(), header.deadline())
            .thenAcceptAsync(
                reply ->
                    GroupReply.readFrom(
                        new ByteReader(reply),
                        indexes.size(),
                        (targetIndex, result) ->
                            collector.addResult(indexes.get(targetIndex), result)),
                transport.getEventLoop())
            .exceptionallyAsync(
                error -> {
                  if (!header.deadline().isExpired()) {
                    skipFailedHop(header, routes, collector);
                  }
                  return null;
                },
                transport.getEventLoop());
  }

  private void skipFailedHop(
      RequestHeader header, Map<Integer, Route> routes, ResultCollector collector) {
    routes.forEach(
        (index, route) -> {
          if (route.hops().isEmpty()) {
            collector.addResult(index, Results.encodeFailure(UnreachedReason.UNREACHABLE));
          }
        });
    routes.values().removeIf(route -> route.hops().isEmpty());
    sendRoutes(header, routes, collector);
  }
}
