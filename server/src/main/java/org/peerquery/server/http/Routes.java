package org.peerquery.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The routing table of the HTTP API. It is filled before the server starts and then only read. */
public final class Routes {
  private static final int WORKER_COUNT = 2;
  private static final int WORKER_QUEUE_CAPACITY = 16;

  /** Runs on an event loop, so it must not block. It reports an error by throwing or failing. */
  public interface Handler {
    CompletableFuture<ApiResponse> handleCall(ApiCall call);
  }

  /** An operation. In {@code pattern}, a segment in braces matches any one segment. */
  public record Route(String method, String pattern, Access access, Handler handler) {}

  record Match(Route route, Map<String, String> pathParameters) {}

  final Thread.Builder.OfPlatform threadBuilder = Thread.ofPlatform().name("http-worker").daemon();

  private final List<Route> routes = new ArrayList<>();
  private final List<String[]> segmentsByRouteIndex = new ArrayList<>();
  private final Executor workers = createWorkers();

  /** Other tokens cannot delay or refuse the admin token's requests, such as their revocation. */
  private final Executor adminWorkers = createWorkers();

  private final ClientConfirmations confirmations = new ClientConfirmations();

  /** Adds the route at which clients confirm that they still wait for a change. */
  public void addConfirmationRoute() {
    addRoute(
        "POST",
        ClientConfirmations.PATH_PREFIX + "{id}",
        Access.ADMIN,
        confirmations::handleConfirmation);
  }

  /**
   * Adds an admin route that changes this peer's own state. Its handler starts on a worker, and
   * never after that of a later request behind the same {@code fence}.
   */
  public void addFencedRoute(String method, String pattern, LocalFence fence, Handler handler) {
    addRoute(method, pattern, Access.ADMIN, call -> fence.runChange(call, handler, adminWorkers));
  }

  public void addRoute(String method, String pattern, Access access, Handler handler) {
    routes.add(new Route(method, pattern, access, handler));
    segmentsByRouteIndex.add(pattern.split("/", -1));
  }

  /** Adds a route whose handler may block or compute. A full queue answers 429. */
  public void addBlockingRoute(
      String method, String pattern, Access access, Function<ApiCall, ApiResponse> handler) {
    addWorkerRoute(
        method, pattern, access, call -> CompletableFuture.completedFuture(handler.apply(call)));
  }

  /**
   * Adds a route whose handler starts on a worker, which is free again once the handler has
   * returned its future. A full queue answers 429.
   */
  public void addWorkerRoute(String method, String pattern, Access access, Handler handler) {
    addRoute(
        method,
        pattern,
        access,
        call ->
            CompletableFuture.completedFuture(call)
                .thenComposeAsync(
                    handler::handleCall, call.access() == Access.ADMIN ? adminWorkers : workers));
  }

  public List<Route> listRoutes() {
    return List.copyOf(routes);
  }

  ClientConfirmations getConfirmations() {
    return confirmations;
  }

  /** Throws {@code NOT_FOUND} or {@code METHOD_NOT_ALLOWED} if no route matches. */
  Match matchRoute(String method, String path) {
    String[] segments = path.split("/", -1);
    List<String> otherMethods = new ArrayList<>();
    for (int index = 0; index < routes.size(); index++) {
      Route route = routes.get(index);
      Map<String, String> parameters = matchSegments(segmentsByRouteIndex.get(index), segments);
      if (parameters != null) {
        // The HTTP codec drops the body of a response to HEAD.
        if (route.method().equals(method.equals("HEAD") ? "GET" : method)) {
          return new Match(route, parameters);
        }
        otherMethods.add(route.method());
      }
    }
    if (otherMethods.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "there is no endpoint " + path + "; /openapi.yaml lists the endpoints");
    }
    throw new PeerQueryException(
        ErrorCode.METHOD_NOT_ALLOWED,
        path + " does not accept " + method + "; use " + String.join(" or ", otherMethods));
  }

  private static @Nullable Map<String, String> matchSegments(String[] pattern, String[] segments) {
    if (pattern.length != segments.length) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < pattern.length; index++) {
      if (pattern[index].startsWith("{") && !segments[index].isEmpty()) {
        parameters.put(pattern[index].substring(1, pattern[index].length() - 1), segments[index]);
      } else if (!pattern[index].equals(segments[index])) {
        return null;
      }
    }
    return parameters;
  }

  /** The threads exist only while they have work. */
  private Executor createWorkers() {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            WORKER_COUNT,
            WORKER_COUNT,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(WORKER_QUEUE_CAPACITY),
            threadBuilder::unstarted,
            (task, _) -> {
              throw new PeerQueryException(
                  ErrorCode.OVERLOADED,
                  WORKER_QUEUE_CAPACITY + " long-running requests are already queued; retry later");
            });
    executor.allowCoreThreadTimeOut(true);
    return task -> executeTask(executor, task);
  }

  /** Either runs {@code task} or throws {@code OVERLOADED}. */
  private static void executeTask(Executor executor, Runnable task) {
    // The executor can queue a task before it fails to start a thread.
    AtomicBoolean isClaimed = new AtomicBoolean();
    try {
      executor.execute(
          () -> {
            if (!isClaimed.getAndSet(true)) {
              task.run();
            }
          });
    } catch (OutOfMemoryError e) {
      if (!isClaimed.getAndSet(true)) {
        throw DaemonThreads.createRefusalError(e);
      }
    }
  }
}
