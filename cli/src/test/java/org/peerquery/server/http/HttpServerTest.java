package org.peerquery.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Deadline;
import org.peerquery.model.Json;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.security.Identity;
import org.peerquery.security.TlsContexts;
import org.peerquery.transport.EventLoops;

@Timeout(60)
class HttpServerTest {
  private static final Tokens TOKENS = new Tokens("query-token", "admin-token");
  private static final String HEADERS = " HTTP/1.1\r\nAuthorization: Bearer admin-token\r\n";
  private static final String QUERY_HEADERS = HEADERS.replace("admin", "query");
  private static final int MAX_CONNECTIONS = 64;

  private record HeldCall(ApiCall call, CompletableFuture<ApiResponse> response) {}

  private final EventLoopGroup eventLoops = EventLoops.createGroup(1);
  private final HttpCounters counters = new HttpCounters(MAX_CONNECTIONS, 80 << 20);
  private final BlockingQueue<HeldCall> heldCalls = new LinkedBlockingQueue<>();
  private final CompletableFuture<ApiResponse> blockedResponse = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final Routes routes = new Routes();
  private volatile boolean isRevoked;
  private HttpServer server;
  private String url;
  private PeerClient admin;

  @BeforeEach
  void startServer() throws IOException {
    routes.addBlockingRoute(
        "PUT",
        "/echo/{name}",
        Access.ADMIN,
        call ->
            ApiResponse.ofText(
                call.getPathParameter("name") + call.getVersion().orElse(0) + call.getBodyText()));
    routes.addRoute(
        "GET",
        "/ready",
        Access.PUBLIC,
        call -> CompletableFuture.completedFuture(ApiResponse.ofText("ready")));
    routes.addRoute(
        "GET",
        "/defect",
        Access.PUBLIC,
        call -> {
          throw new IllegalStateException("private detail");
        });
    routes.addRoute(
        "GET",
        "/held",
        Access.QUERY,
        call -> {
          HeldCall held = new HeldCall(call, new CompletableFuture<>());
          heldCalls.add(held);
          return held.response();
        });
    routes.addBlockingRoute(
        "GET",
        "/parameter",
        Access.PUBLIC,
        call -> ApiResponse.ofText("=" + call.getQueryParameter("value")));
    routes.addRoute(
        "GET",
        "/slow",
        Access.PUBLIC,
        call -> {
          Tasks.sleepMillis(30);
          return CompletableFuture.completedFuture(ApiResponse.ofText("slow"));
        });
    routes.addBlockingRoute("GET", "/blocking", Access.QUERY, call -> blockedResponse.join());
    server = createServer(null);
    url = "http://127.0.0.1:" + server.getPort();
    admin = new PeerClient(url, TOKENS.adminToken(), null);
  }

  private HttpServer createServer(@Nullable SslContext tlsContext) {
    return new HttpServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        tlsContext,
        routes,
        token -> isRevoked ? Client.ANONYMOUS : TOKENS.authenticateToken(token),
        counters,
        eventLoops);
  }

  @AfterEach
  void stopServerAndCheckForLeaks() throws Exception {
    admin.close();
    blockedResponse.complete(ApiResponse.ofText(""));
    for (Socket socket : sockets) {
      socket.close();
    }
    waitUntil(
        "no request is active",
        () -> counters.activeRequests.get() == 0 && counters.bodyBytes.getUsedAmount() == 0);
    server.close();
    eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
  }

  @Test
  void passesParametersAndUnicodeBody() throws IOException {
    assertThat(admin.requestText("PUT", "/echo/a?version=7", "Müller 𝄞")).isEqualTo("a7Müller 𝄞");
  }

  @Test
  void reportsEveryRefusalInOneShape() throws IOException {
    assertError(
        admin.withPeer(url, "wrong").sendRequest("PUT", "/echo/a", "x"), 401, "unauthenticated");
    assertError(admin.withPeer(url, "").sendRequest("GET", "/held", ""), 401, "unauthenticated");
    assertError(
        admin.withPeer(url, TOKENS.queryToken()).sendRequest("PUT", "/echo/a", "x"),
        403,
        "forbidden");
    assertError(admin.sendRequest("GET", "/missing", ""), 404, "not_found");
    assertError(admin.sendRequest("GET", "/echo/a", ""), 405, "method_not_allowed");
    assertError(admin.sendRequest("PUT", "/echo/a?version=new", ""), 400, "invalid_request");
    assertError(
        admin.sendRequest("PUT", "/echo/a", "x".repeat(AuthorizedRequest.MAX_BODY_BYTES + 1)),
        413,
        "too_large");
    HttpResponse<String> defect = admin.sendRequest("GET", "/defect", "");
    assertError(defect, 500, "internal_error");
    assertThat(defect.body()).doesNotContain("private detail");
    assertThat(admin.requestText("PUT", "/echo/a", "")).isEqualTo("a0");
  }

  @Test
  void acceptsARequestTargetInAbsoluteForm() throws IOException {
    try (Socket socket = sendBytes("GET " + url + "/ready HTTP/1.1\r\nConnection: close\r\n\r\n")) {
      assertThat(readAll(socket)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void answersHeadLikeGetWithoutTheBody() throws IOException {
    try (Socket socket =
        sendBytes("HEAD /ready HTTP/1.1\r\n\r\nHEAD /held HTTP/1.1\r\nConnection: close\r\n\r\n")) {
      assertThat(readAll(socket))
          .startsWith("HTTP/1.1 200")
          .containsIgnoringCase("content-length: 5\r\n")
          .contains("\r\n\r\nHTTP/1.1 401")
          .endsWith("\r\n\r\n");
    }
  }

  @Test
  @Timeout(60)
  void clientTimesOutOnASilentPeerAndCancelsItsRequest() throws Exception {
    assertThatThrownBy(() -> admin.withTimeout(Duration.ofMillis(200)).getJson("/held"))
        .isInstanceOf(HttpTimeoutException.class);
    waitUntil("the request has ended", () -> counters.activeRequests.get() == 0);
  }

  @Test
  void refusesMalformedRequests() throws IOException {
    for (String request :
        List.of(
            "NONSENSE\r\n\r\n",
            "PUT /echo/%zz" + HEADERS + "Connection: close\r\n\r\n",
            "PUT /echo/a" + HEADERS + "Content-Length: many\r\n\r\n",
            "PUT /echo/a" + HEADERS + "Connection: close\r\nContent-Length: 1\r\n\r\n\u00fc",
            "PUT /echo/a" + HEADERS + "Transfer-Encoding: chunked\r\n\r\nzz\r\n")) {
      try (Socket socket = sendBytes(request)) {
        assertThat(readAll(socket))
            .as(request)
            .startsWith("HTTP/1.1 400")
            .contains("invalid_request");
      }
    }
  }

  @Test
  void limitsChunkedBodyAndRefusesLargeUploadBeforeItIsSent() throws IOException {
    String chunk = "100000\r\n" + "x".repeat(1 << 20) + "\r\n";
    try (Socket socket =
        sendBytes(
            "PUT /echo/a"
                + HEADERS
                + "Transfer-Encoding: chunked\r\n\r\n"
                + chunk.repeat(5)
                + "0\r\n\r\nPUT /echo/b"
                + HEADERS
                + "Connection: close\r\n\r\n")) {
      assertThat(readAll(socket)).startsWith("HTTP/1.1 413").endsWith("b0");
    }
    try (Socket socket =
        sendBytes(
            "PUT /echo/a"
                + HEADERS
                + "Expect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n")) {
      assertThat(readAll(socket)).startsWith("HTTP/1.1 413");
    }
  }

  @Test
  void waitForContinueCountsAsAgeAndNotAsUpload() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Semaphore resumption = pauseEventLoop();
    Socket socket =
        sendBytes("GET /held" + HEADERS + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n");
    Thread.sleep(600);
    resumption.release();
    assertThat(readStatus(socket)).isEqualTo("100");
    socket.getOutputStream().write('x');
    assertThat(takeCallAgeMillis()).isGreaterThan(500);
  }

  @Test
  void pipelinedRequestDoesNotRestartTheTimeoutOfAnUnreadOne() throws Exception {
    assumeTrue(Epoll.isAvailable());
    requestHeldResponse(HEADERS, ApiResponse.ofText("warm"));
    Semaphore resumption = pauseEventLoop();
    Socket socket = sendBytes("GET /held" + HEADERS + "\r\n");
    Thread.sleep(3_000);
    socket.getOutputStream().write('G');
    resumption.release();
    assertThat(takeCallAgeMillis()).isGreaterThan(2_800);
  }

  @Test
  void singleRequestIsNotChargedForTheStallBeforeItsArrival() throws Exception {
    assumeTrue(Epoll.isAvailable());
    requestHeldResponse(HEADERS, ApiResponse.ofText("warm"));
    Semaphore resumption = pauseEventLoop();
    Thread.sleep(1_500);
    long sendNanos = System.nanoTime();
    sendBytes("GET /held" + HEADERS + "Content-Length: 2\r\n\r\n{}");
    resumption.release();
    ApiCall call = heldCalls.take().call();
    assertThat(call.getBodyText()).isEqualTo("{}");
    assertThat(TimeUnit.NANOSECONDS.toMillis(sendNanos - call.arrivalNanos())).isLessThan(100);
  }

  @Test
  void backlogOfConnectionsAtASlowEventLoopGets429() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Semaphore resumption = pauseEventLoop();
    for (int index = 0; index < MAX_CONNECTIONS; index++) {
      sendBytes("GET /slow HTTP/1.1\r\nConnection: close\r\n\r\n");
    }
    TimeUnit.NANOSECONDS.sleep(2 * HandshakeLimit.MAX_WAIT_NANOS);
    resumption.release();
    assertThat(readAll(sockets.getFirst())).startsWith("HTTP/1.1 200");
    assertThat(readAll(sockets.getLast()))
        .startsWith("HTTP/1.1 429")
        .contains("\"overloaded\"", "Retry-After: 1");
  }

  @Test
  void backlogOfConnectionsRefusesNoReadinessProbe() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Semaphore resumption = pauseEventLoop();
    for (int index = 0; index < MAX_CONNECTIONS; index++) {
      sendBytes("GET /slow HTTP/1.1\r\nConnection: close\r\n\r\n");
    }
    Socket refused = sockets.getLast();
    Socket probe = sendBytes("GET /ready HTTP/1.1\r\nConnection: close\r\n\r\n");
    TimeUnit.NANOSECONDS.sleep(2 * HandshakeLimit.MAX_WAIT_NANOS);
    resumption.release();
    assertThat(readAll(refused)).startsWith("HTTP/1.1 429");
    assertThat(readAll(probe)).startsWith("HTTP/1.1 200").endsWith("ready");
  }

  @Test
  @ExpectedToFail("the path is unknown before the handshake, whose cost the refusal saves")
  void backlogOfTlsConnectionsClosesNoReadinessProbe() throws Exception {
    assumeTrue(Epoll.isAvailable());
    server.close();
    server = createServer(TlsContexts.createHttpsContext(Identity.generateIdentity("bonn")));
    SSLContext clientContext = SSLContext.getInstance("TLS");
    clientContext.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    Semaphore resumption = pauseEventLoop();
    for (int index = 0; index < MAX_CONNECTIONS - 1; index++) {
      sendBytes("");
    }
    Socket probe = clientContext.getSocketFactory().createSocket(sendBytes(""), "bonn", 0, true);
    TimeUnit.NANOSECONDS.sleep(2 * HandshakeLimit.MAX_WAIT_NANOS);
    // Stands for the work of the handshakes, which keeps the backlog from draining.
    Future<?> load =
        eventLoops.scheduleWithFixedDelay(() -> Tasks.sleepMillis(50), 0, 1, TimeUnit.NANOSECONDS);
    resumption.release();
    try {
      probe
          .getOutputStream()
          .write(
              "GET /ready HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(readAll(probe)).startsWith("HTTP/1.1 200").endsWith("ready");
    } finally {
      load.cancel(false);
    }
  }

  @Test
  void blockingRouteGets429WhileThreadsAreRefused() throws Exception {
    String request = "GET /parameter HTTP/1.1\r\nConnection: close\r\n\r\n";
    // No operating system provides a stack of this size.
    routes.threadBuilder.stackSize(1L << 60);
    assertThat(readAll(sendBytes(request)))
        .startsWith("HTTP/1.1 429")
        .contains("new thread", "Retry-After: 1");
    routes.threadBuilder.stackSize(0);
    assertThat(readAll(sendBytes(request))).startsWith("HTTP/1.1 200");
  }

  private long takeCallAgeMillis() throws InterruptedException {
    ApiCall call = heldCalls.take().call();
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - call.arrivalNanos());
  }

  /** Blocks the event loop until the returned semaphore is released. */
  private Semaphore pauseEventLoop() {
    Semaphore resumption = new Semaphore(0);
    eventLoops.execute(resumption::acquireUninterruptibly);
    waitUntil("the event loop is blocked", resumption::hasQueuedThreads);
    return resumption;
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    try (Socket socket =
        sendBytes(
            "GET /held" + HEADERS + "\r\nGET /held" + HEADERS + "Connection: close\r\n\r\n")) {
      HeldCall first = heldCalls.take();
      heldCalls.take().response().complete(ApiResponse.ofText("second"));
      first.response().complete(ApiResponse.ofText("first"));
      assertThat(readAll(socket)).containsSubsequence("first", "second");
    }
  }

  @Test
  void disconnectCancelsTheDeadline() throws Exception {
    Socket socket = sendBytes("GET /held" + HEADERS + "\r\n");
    Deadline deadline = heldCalls.take().call().createChangeDeadline();
    assertThat(deadline.isCancelled()).isFalse();
    socket.close();
    waitUntil("the deadline is cancelled", deadline::isCancelled);
  }

  @Test
  void requestArrivesWhenTheKernelReceivesItAlthoughTheEventLoopIsBusy() throws Exception {
    assumeTrue(Epoll.isAvailable());
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    CountDownLatch blocked = new CountDownLatch(1);
    eventLoops.execute(
        () -> {
          blocked.countDown();
          resumption.join();
        });
    blocked.await();
    try (Socket _ = sendBytes("GET /held" + HEADERS + "\r\n")) {
      waitUntil("the request is several clock ticks old", Deadline.afterMillis(300)::isExpired);
      long resumptionNanos = System.nanoTime();
      resumption.complete(true);
      assertThat(heldCalls.take().call().arrivalNanos() - resumptionNanos).isNegative();
    }
  }

  @Test
  void requestArrivesWithItsLastByteAndReportsItsUploadTime() throws Exception {
    try (Socket socket = sendBytes("GET /held" + HEADERS + "Content-Length: 1\r\n\r\n")) {
      waitUntil("the headers are read", () -> counters.activeRequests.get() == 1);
      waitUntil("the headers are several clock ticks old", Deadline.afterMillis(200)::isExpired);
      long middleNanos = System.nanoTime();
      waitUntil("more clock ticks have passed", Deadline.afterMillis(200)::isExpired);
      socket.getOutputStream().write('x');
      ApiCall call = heldCalls.take().call();
      assertThat(call.arrivalNanos() - middleNanos).isPositive();
      assertThat(call.arrivalNanos() - call.transferNanos() - middleNanos).isNegative();
    }
  }

  @Test
  void refusesRequestWhoseTokenIsRevokedDuringItsUpload() throws Exception {
    try (Socket socket =
        sendBytes("GET /held" + HEADERS + "Connection: close\r\nContent-Length: 2\r\n\r\nx")) {
      waitUntil("the first byte is accepted", () -> counters.bodyBytes.getUsedAmount() == 1);
      isRevoked = true;
      socket.getOutputStream().write('y');
      assertThat(readAll(socket)).startsWith("HTTP/1.1 401").contains("revoked");
      assertThat(heldCalls).isEmpty();
    }
  }

  @Test
  void shutdownFinishesActiveRequests() throws Exception {
    try (Socket socket = sendBytes("GET /held" + HEADERS + "\r\n")) {
      HeldCall held = heldCalls.take();
      Thread closer = Thread.ofPlatform().start(server::close);
      waitUntil("the server drains", () -> closer.getState() == Thread.State.TIMED_WAITING);
      assertThatThrownBy(() -> admin.getJson("/held")).hasMessageContaining("cannot connect");
      held.response().complete(ApiResponse.ofText("finished"));
      assertThat(readAll(socket)).startsWith("HTTP/1.1 200").endsWith("finished");
      closer.join();
    }
  }

  @Test
  void boundsUnreadResponsesOfOneTokenAndServesOthers() throws Exception {
    ApiResponse large = ApiResponse.ofText("x".repeat(14 << 20));
    assertThat(requestHeldResponse(QUERY_HEADERS, large)).isEqualTo("200");
    assertThat(requestHeldResponse(QUERY_HEADERS, large)).isEqualTo("429");
    assertThat(requestHeldResponse(QUERY_HEADERS, ApiResponse.ofText("x".repeat(9000))))
        .isEqualTo("200");
    assertThat(requestHeldResponse(HEADERS, ApiResponse.ofText("x".repeat(1 << 20))))
        .isEqualTo("200");
  }

  @Test
  void bodiesOfOneTokenLeaveMemoryForOthers() throws Exception {
    for (int byteCount = AuthorizedRequest.MAX_BODY_BYTES; byteCount > 0; ) {
      Socket socket =
          sendBytes(
              "GET /held"
                  + QUERY_HEADERS
                  + "Content-Length: "
                  + byteCount
                  + "\r\n\r\n"
                  + "x".repeat(byteCount));
      waitUntil(
          "the request is held or refused",
          () -> !heldCalls.isEmpty() || socket.getInputStream().available() > 0);
      if (heldCalls.poll() == null) {
        assertThat(readStatus(socket)).isEqualTo("429");
        byteCount /= 2;
      }
    }
    assertThat(admin.requestText("PUT", "/echo/a", "body")).isEqualTo("a0body");
  }

  @Test
  void connectionsWithoutATokenDisplaceNoTokenHolder() throws Exception {
    Socket authenticated = sendBytes("GET /held" + HEADERS + "\r\n");
    HeldCall held = heldCalls.take();
    for (int index = 0; index < 2 * MAX_CONNECTIONS; index++) {
      sendBytes("");
    }
    assertThat(admin.requestText("PUT", "/echo/a", "")).isEqualTo("a0");
    held.response().complete(ApiResponse.ofText(""));
    assertThat(readStatus(authenticated)).isEqualTo("200");
  }

  @Test
  void connectionsOfOneTokenLockOutNoOtherToken() throws Exception {
    for (int index = 0; index < MAX_CONNECTIONS; index++) {
      assertThat(requestHeldResponse(QUERY_HEADERS, ApiResponse.ofText(""))).isEqualTo("200");
    }
    assertThat(admin.requestText("PUT", "/echo/a", "")).isEqualTo("a0");
  }

  @Test
  void queryTokenCannotOccupyTheWorkersOfTheAdminToken() throws Exception {
    for (int index = 0; index < 20; index++) {
      sendBytes("GET /blocking" + QUERY_HEADERS + "\r\nGET /held" + QUERY_HEADERS + "\r\n");
      heldCalls.take();
    }
    assertThat(admin.requestText("PUT", "/echo/a", "")).isEqualTo("a0");
  }

  @Test
  void readsQueryParametersAsUtf8AndKeepsSemicolons() throws IOException {
    String suffix = " HTTP/1.1\r\nConnection: close\r\n\r\n";
    assertThat(readAll(sendBytes("GET /parameter?value=a;%20b+c" + suffix))).endsWith("=a; b c");
    String rawBytes =
        new String("Müllerà…".getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    assertThat(readAll(sendBytes("GET /parameter?value=%C3%BC" + rawBytes + suffix)))
        .endsWith("=üMüllerà…");
    for (String latin1 : List.of("M%FCller", "Müller")) {
      assertThat(readAll(sendBytes("GET /parameter?value=" + latin1 + suffix)))
          .startsWith("HTTP/1.1 400")
          .contains("UTF-8");
    }
  }

  @Test
  void survivesMutatedRequests() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      char[] request =
          ("PUT /echo/a?version=1"
                  + HEADERS
                  + "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n")
              .toCharArray();
      for (int mutation = 0; mutation < 3; mutation++) {
        request[random.nextInt(request.length)] = (char) random.nextInt(256);
      }
      try (Socket socket = sendBytes(new String(request))) {
        socket.shutdownOutput();
        assertThat(readAll(socket)).as("round %s", round).doesNotContain("HTTP/1.1 500");
      }
    }
    assertThat(admin.requestText("PUT", "/echo/a", "")).isEqualTo("a0");
  }

  private Socket sendBytes(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
    return socket;
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8)
        .replace("HTTP/1.1 ", "");
  }

  private String requestHeldResponse(String headers, ApiResponse response) throws Exception {
    Socket socket = sendBytes("GET /held" + headers + "\r\n");
    heldCalls.take().response().complete(response);
    return readStatus(socket);
  }

  private static String readAll(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static void assertError(
      HttpResponse<String> response, int expectedStatus, String expectedCode) throws IOException {
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    var error = Json.MAPPER.readTree(response.body()).path("error");
    assertThat(error.path("code").asText()).isEqualTo(expectedCode);
    assertThat(error.path("message").asText()).isNotEmpty();
  }
}
