package org.peerquery.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.coordinate.QueryRequest;
import org.peerquery.coordinate.QueryResponse;
import org.peerquery.coordinate.admission.ClientQuota;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.protocol.Formats;
import org.peerquery.postgres.protocol.FrontendMessage;
import org.peerquery.postgres.protocol.MessageWriter;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.statement.Backend;
import org.peerquery.transport.EventLoops;
import org.postgresql.PGConnection;

/** The JDBC driver against a server whose answers the test supplies. */
@Timeout(120)
class PostgresServerTest {
  private static final String QUERY = "SELECT title FROM letter";
  private static final String PARTIAL_ANSWER =
      """
      {"status": "partial", "version": 1, "rows": [["Ode"]], "warnings": [],
       "unreached": [{"peer": "jena", "paths": [1], "reason": "timeout"}]}
      """;

  private final EventLoopGroup eventLoops = EventLoops.createGroup(1);
  private final Map<String, OptionalLong> clientIds =
      new ConcurrentHashMap<>(Map.of("token", OptionalLong.of(7), "other", OptionalLong.of(8)));
  private final BlockingQueue<QueryRequest> requests = new LinkedBlockingQueue<>();
  private volatile CompletableFuture<QueryResponse> response = new CompletableFuture<>();
  private volatile CompletableFuture<Layout> currentLayout =
      CompletableFuture.completedFuture(createLayout(ValueType.TEXT));
  private volatile Thread sessionThread;
  private PostgresServer server;
  private Connection connection;
  private Statement statement;

  @BeforeEach
  void startServer() throws SQLException {
    Backend backend =
        new Backend(
            "bonn",
            (request, _) -> {
              sessionThread = Thread.currentThread();
              requests.add(request);
              return response;
            },
            (version, _) ->
                version.isEmpty()
                    ? currentLayout
                    : CompletableFuture.completedFuture(
                        createLayout(version.orElse(1) == 2 ? ValueType.INTEGER : ValueType.TEXT)));
    server =
        new PostgresServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            token -> clientIds.getOrDefault(token, OptionalLong.empty()),
            backend,
            eventLoops);
    connection = openConnection("token");
    statement = connection.createStatement();
  }

  @AfterEach
  void stopServerAndCheckForLeaks() throws Exception {
    connection.close();
    waitUntil("the connections' memory is released", () -> server.getUsedBytes() == 0);
    server.close();
    eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
  }

  @Test
  void partialAnswerIsAnErrorUnlessAllowed() throws SQLException {
    setAnswer(PARTIAL_ANSWER);
    assertError(() -> statement.executeQuery(QUERY), "58Q01", "jena (timeout)");

    statement.execute("SET peerquery.allow_partial = on");
    assertThat(readCell(QUERY)).isEqualTo("Ode");
    assertThat(statement.getWarnings().getMessage()).contains("partial", "jena (timeout)");
    assertThat(readCell("SHOW peerquery.last_answer")).contains("\"status\":\"partial\"", "jena");

    statement.execute("RESET ALL; BEGIN; SET LOCAL peerquery.allow_partial TO true");
    assertThat(readCell(QUERY)).isEqualTo("Ode");
    statement.execute("COMMIT; BEGIN; SET peerquery.allow_partial = on; ROLLBACK");
    assertError(() -> statement.executeQuery(QUERY), "58Q01", "allow_partial");
    statement.execute(
        "BEGIN; SAVEPOINT s; SET peerquery.allow_partial = on; ROLLBACK TO s; RELEASE s");
    assertThat(readCell("SHOW peerquery.allow_partial")).isEqualTo("off");
  }

  @Test
  void passesTheClientAndTheStartupOptions() throws Exception {
    setAnswer(PARTIAL_ANSWER);
    try (Connection other =
        openConnection(
            "other&options=-c%20peerquery.allow_partial=on%20--statement-timeout=2s%20-cpeerquery.version=1")) {
      other
          .createStatement()
          .execute("SELECT /* ; */ title FROM public.letter WHERE title = E'\\'$1'");
    }
    QueryRequest request = requests.take();
    assertThat(request.clientId()).isEqualTo(8);
    assertThat(new String(request.body(), UTF_8).replaceAll(" +", " "))
        .contains(QUERY + " WHERE title = '''$1'", "\"timeout_ms\":2000", "\"version\":1");
  }

  @Test
  void cancelRequestCancelsOnlyTheRunningQuery() throws Exception {
    FutureTask<SQLException> query = startQuery();
    statement.cancel();
    assertThat(query.get().getSQLState()).isEqualTo("57014");
    assertThat(response).isCancelled();
    setAnswer(PARTIAL_ANSWER.replace("partial", "complete"));
    assertThat(readCell(QUERY)).isEqualTo("Ode");
  }

  @Test
  void disconnectCancelsTheQuery() throws Exception {
    FutureTask<SQLException> query = startQuery();
    connection.abort(Runnable::run);
    waitUntil("the query is cancelled", response::isCancelled);
    assertThat(query.get().getSQLState()).startsWith("08");
  }

  @Test
  void refusesUnknownAndRevokedTokens() {
    assertError(() -> openConnection("wrong"), "28P01", "not a token");
    clientIds.remove("token");
    assertError(() -> statement.executeQuery(QUERY), "28P01", "revoked");
    assertThat(requests).isEmpty();
  }

  @Test
  void revocationEndsAPreparedStatement() throws SQLException {
    setAnswer(PARTIAL_ANSWER.replace("partial", "complete"));
    PreparedStatement prepared = connection.prepareStatement(QUERY);
    prepared.execute();
    requests.clear();
    clientIds.remove("token");
    assertError(prepared::executeQuery, "28P01", "revoked");
    assertThat(requests).isEmpty();
  }

  @Test
  void oneTokenCannotTakeAllConnections() throws SQLException {
    List<Connection> connections = new ArrayList<>(List.of(connection));
    while (connections.size() < SessionTable.MAX_SESSIONS_PER_CLIENT) {
      connections.add(openConnection("token"));
    }
    assertError(() -> openConnection("token"), "53300", "for each token");
    connections.add(openConnection("other"));
    for (Connection open : connections) {
      open.close();
    }
  }

  @Test
  void sendsNoRowsOfAnotherTypeThanItDescribed() {
    setAnswer("{\"status\": \"complete\", \"version\": 2, \"rows\": [[1]]}");
    assertError(() -> statement.executeQuery(QUERY), "0A000", "columns have changed");
  }

  @Test
  void sessionSurvivesEachRefusedStatement() throws SQLException {
    String table =
        """
        25006 | read-only       | DELETE FROM letter
        42601 | line 2          | SELECT title,\\n nothing FROM letter
        0A000 | READ COMMITTED  | BEGIN ISOLATION LEVEL SERIALIZABLE
        0A000 | 'copy'          | COPY letter TO STDOUT
        42704 | no setting      | SET peerquery.partial = on
        22023 | on or off       | SET peerquery.allow_partial = maybe
        22023 | only 'UTF8'     | SET client_encoding = 'LATIN1'
        0A000 | load_extension  | SELECT "load_extension"('x')
        0A000 | not available   | SELECT * FROM pg_class, pragma_database_list
        0A000 | not available   | WITH t AS (SELECT 1) DELETE FROM pg_class
        0A000 | no such column  | SELECT "nothing" FROM pg_class
        54000 | 2000 ms         | SELECT count(*) FROM pg_type%s
        """
            .formatted(", pg_type".repeat(16));
    for (String line : table.lines().toList()) {
      String[] cells = line.replace("\\n", "\n").split(" +\\| ", -1);
      assertError(() -> statement.execute(cells[2]), cells[0], cells[1]);
      assertThat(readCell("SELECT count(*) FROM pg_class")).isEqualTo("1");
    }
    assertThat(requests).isEmpty();
  }

  @Test
  void catalogQueriesFollowPostgresSemantics() throws SQLException {
    for (String condition :
        List.of(
            "relname ILIKE 'LET%' AND relname NOT LIKE 'LET%' AND relname NOT LIKE 'lette\\_'",
            "relname OPERATOR(pg_catalog.~) '^(let.*)$' COLLATE pg_catalog.default AND relname ~* 'T'",
            "relname NOT LIKE 'lette/_' ESCAPE '/' AND relname LIKE 'letttter' ESCAPE 't'",
            "relname || '_' LIKE 'letter/_' ESCAPE '/' AND relname NOT LIKE '\\l%' ESCAPE ''",
            "oid = 'public.\"letter\"'::regclass AND relnatts = CAST('1' AS integer)",
            "relkind = ANY (ARRAY['v', 'r']) AND relkind <> ALL ('{v,\"i\"}'::text[])",
            "NOT EXISTS (SELECT 1 FROM pg_trigger) AND (SELECT count(*) FROM pg_index) = 0",
            "EXISTS (SELECT 1 FROM pg_class LEFT JOIN pg_index ON false)",
            "(SELECT coalesce(max(indrelid), 7) FROM pg_index) = 7",
            "(current_schemas(true))[2] = 'public'")) {
      assertThat(readCell("SELECT relname FROM pg_catalog.pg_class WHERE " + condition))
          .isEqualTo("letter");
    }
  }

  @Test
  void catalogQueriesExpandArraysAndSeries() throws SQLException {
    for (String source :
        List.of(
            "unnest(current_schemas(true)) WITH ORDINALITY AS entry(name, position)",
            "(SELECT entry AS name, ordinality AS position FROM unnest(current_schemas(true)) WITH ORDINALITY entry) named",
            "(SELECT path[position] AS name, position FROM (SELECT *, generate_subscripts(path, 1) AS position FROM (SELECT current_schemas(true) AS path) a) b) c",
            "(SELECT (current_schemas(true))[s.position] AS name, position FROM generate_series(1, array_upper(current_schemas(true), 1)) AS s(position)) named")) {
      assertThat(
              readCell(
                  "SELECT string_agg(position || name, ',' ORDER BY position) FROM "
                      + source
                      + " JOIN pg_namespace ON nspname = name"))
          .isEqualTo("1pg_catalog,2public");
    }
    assertError(
        () -> readCell("SELECT n FROM generate_series(0, 1000) n JOIN pg_class ON true"),
        "0A000",
        "at most 1000 values");
  }

  @Test
  void selectedExistenceTestIsBoolean() throws SQLException {
    assertThat(readCell("SELECT EXISTS (SELECT 1 FROM pg_user)")).isEqualTo("t");
    assertThat(readCell("SELECT EXISTS (SELECT 1 FROM pg_stat_activity)")).isEqualTo("f");
  }

  @Test
  void showsTheFullNamesOfTheLastAnswer() throws SQLException {
    setAnswer(
        """
        {"status": "complete", "version": 1, "full_names": {"jena": "Stadtarchiv Jena"}, "rows": [["Ode"]]}""");
    assertThat(readCell(QUERY)).isEqualTo("Ode");
    ResultSet rows = statement.executeQuery("SHOW peerquery.full_names");
    assertThat(rows.next()).isTrue();
    assertThat(List.of(rows.getString("peer"), rows.getString("full_name")))
        .containsExactly("jena", "Stadtarchiv Jena");
  }

  @Test
  void refusesAnOversizedMessageBeforeItsBody() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      new DataOutputStream(socket.getOutputStream()).writeInt(1 << 20);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("08P01", "8192 bytes");
    }
  }

  @Test
  void failedWriteEndsTheConnection() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                promise.tryFailure(new IOException("no direct memory"));
              }
            });
    assertThatThrownBy(new MessageWriter(channel, _ -> {})::flushMessages)
        .isInstanceOf(PostgresException.class);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void chargesAMessageBeforeItsBodyArrives() {
    EmbeddedChannel channel = new EmbeddedChannel();
    MessageReader reader =
        new MessageReader(channel, null, new ConnectionMemory(new ClientQuota(8000, 0)));
    channel.pipeline().addLast(reader);
    channel.writeInbound(Unpooled.copyInt(5000));
    reader.endMessages(SqlState.ADMIN_SHUTDOWN.createError("not refused"));
    assertThatThrownBy(reader::takeMessage).hasMessageContaining("retry later");
  }

  @Test
  void fullQueueStopsTheReadsUntilItIsEmpty() throws InterruptedException {
    AtomicInteger readCount = new AtomicInteger();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void read(ChannelHandlerContext context) {
                readCount.incrementAndGet();
              }
            });
    MessageReader reader =
        new MessageReader(channel, null, new ConnectionMemory(new ClientQuota(1 << 20, 0)));
    channel.pipeline().addLast(reader);
    readCount.set(0);
    channel.writeInbound(Unpooled.copiedBuffer("\0\0\0\4" + "S\0\0\0\4".repeat(99), UTF_8));
    for (int index = 0; index < 100; index++) {
      reader.takeMessage();
    }
    assertThat(readCount).hasValue(0);
    FutureTask<FrontendMessage> next = new FutureTask<>(reader::takeMessage);
    Thread thread = Thread.ofPlatform().start(next);
    waitUntil("the reads resume", () -> channel.config().isAutoRead());
    thread.interrupt();
  }

  @Test
  void extendedProtocolKeepsNamedObjectsAndDropsUnnamedOnes() throws IOException {
    try (Socket socket = openRawSession()) {
      String bind = "portal\0\0\0\0\0\0\0";
      sendMessage(socket, "P", "\0SELECT 1\0\0");
      sendMessage(socket, "B", bind);
      sendMessage(socket, "B", bind);
      socket.getOutputStream().write("S\0\0\0\4c\0\0\0\4".getBytes(UTF_8));
      sendMessage(socket, "Q", "SELECT 'after CopyDone'");
      sendMessage(socket, "B", bind);
      sendMessage(socket, "X", "");
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("42P03", "after CopyDone", "no prepared statement ''");
    }
  }

  @Test
  void connectionsOfOneTokenLeaveMemoryForOthers() {
    ClientQuota quota = new ClientQuota(8 << 20, 0);
    List<ConnectionMemory> memories = new ArrayList<>();
    for (long clientId : new long[] {7, 7, 8}) {
      memories.add(new ConnectionMemory(quota));
      memories.getLast().setClientId(clientId);
    }
    memories.get(0).reserveBytes(4 << 20);
    assertThatThrownBy(() -> memories.get(1).reserveBytes(4 << 20))
        .hasMessageContaining("retry later");
    memories.get(2).reserveBytes(2 << 20);
  }

  @Test
  void repeatedParameterCountsForEachUse() throws Exception {
    setAnswer(PARTIAL_ANSWER);
    PreparedStatement prepared =
        connection.prepareStatement(QUERY + " WHERE title IN (?" + ", $1".repeat(50) + ")");
    prepared.setString(1, "x".repeat(100_000));
    assertError(prepared::execute, "54000", "each use");
    assertThat(requests).isEmpty();
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nestedCatalogQueriesDoNotExpandExponentially() throws SQLException {
    String derived = "SELECT relnatts AS a FROM pg_class";
    String aliased = derived;
    String ordered = derived;
    for (int depth = 0; depth < 20; depth++) {
      derived = "SELECT a + a AS a FROM (" + derived + ") t";
      aliased = "SELECT (" + aliased + ") a FROM pg_class ORDER BY a";
      ordered = "SELECT (" + ordered + ") FROM pg_class ORDER BY 1";
    }
    for (String sql : List.of(ordered, aliased)) {
      assertError(() -> readCell(sql), "54000", "expansion");
    }
    assertThat(readCell(derived)).isEqualTo(Integer.toString(1 << 20));
  }

  @Test
  void timeoutCoversTheLayoutReadAndCatalogQueries() throws SQLException {
    statement.execute("SET statement_timeout = 200");
    assertError(
        () -> readCell("SELECT count(*) FROM pg_type" + ", pg_type".repeat(16)),
        "57014",
        "statement_timeout");
    currentLayout = new CompletableFuture<>();
    assertError(() -> readCell(QUERY), "57014", "statement_timeout");
    assertThat(readCell("SHOW statement_timeout")).isEqualTo("200");
  }

  @Test
  void timeoutCountsFromTheArrivalInTheKernel() throws Exception {
    assertThat(measureSocketWaitNanos(300, new byte[0])).isPositive();
  }

  @Test
  void pipelinedStatementDoesNotRestartTheTimeoutOfAnUnreadOne() throws Exception {
    assertThat(measureSocketWaitNanos(3_000, new byte[] {'Q'}))
        .isGreaterThan(TimeUnit.MILLISECONDS.toNanos(2_000));
  }

  /**
   * Blocks the event loop for {@code pauseMillis} after a query, and then sends {@code laterData}.
   * Returns by how much the query's start precedes the end of the pause.
   */
  private long measureSocketWaitNanos(long pauseMillis, byte[] laterData) throws Exception {
    assumeTrue(Epoll.isAvailable());
    setAnswer(PARTIAL_ANSWER);
    try (Socket socket = openRawSession()) {
      CompletableFuture<Boolean> blocking = new CompletableFuture<>();
      CompletableFuture<Boolean> resumption = new CompletableFuture<>();
      eventLoops.execute(
          () -> {
            blocking.complete(true);
            resumption.join();
          });
      blocking.join();
      sendMessage(socket, "Q", QUERY);
      waitUntil(
          "the query is several clock ticks old", Deadline.afterMillis(pauseMillis)::isExpired);
      socket.getOutputStream().write(laterData);
      long resumptionNanos = System.nanoTime();
      resumption.complete(true);
      return resumptionNanos - requests.take().arrivalNanos();
    }
  }

  /** The JDK does not preempt a virtual thread, and a peer has at most four carriers. */
  @Test
  void statementOccupiesNoCarrierThread() throws SQLException {
    setAnswer(PARTIAL_ANSWER);
    statement.execute("SET peerquery.allow_partial = on");
    assertThat(readCell(QUERY)).isEqualTo("Ode");
    assertThat(sessionThread.isVirtual()).isFalse();
  }

  @Test
  void timeoutCoversTheEncodingOfRows() throws SQLException {
    setAnswer(PARTIAL_ANSWER.replace("partial", "complete"));
    assertThat(readCell(QUERY)).isEqualTo("Ode");
    setAnswer(
        PARTIAL_ANSWER
            .replace("partial", "complete")
            .replace("[[", "[" + "[null],".repeat(2_000_000) + "["));
    statement.execute("SET statement_timeout = 20");
    assertError(() -> readCell(QUERY), "57014", "statement_timeout");
  }

  @Test
  void eachStatementUsesTheCurrentLayout() throws SQLException {
    String sql = "SELECT data_type FROM information_schema.columns";
    assertThat(readCell(sql)).isEqualTo("text");
    currentLayout = CompletableFuture.completedFuture(createLayout(ValueType.INTEGER));
    assertThat(readCell(sql)).isEqualTo("bigint");
  }

  @Test
  void binaryIntegerAbove63BitsIsOutOfRange() {
    MessageWriter writer = new MessageWriter(new EmbeddedChannel(), _ -> {});
    Formats binary = Formats.readFormats(new FrontendMessage('B', new byte[] {0, 1, 0, 1}, 0));
    List<Field> fields = List.of(new Field("id", PostgresType.INT8));
    assertThatThrownBy(() -> writer.writeDataRow(List.of("9223372036854775808"), fields, binary))
        .hasMessageContaining("9223372036854775808 is out of range");
  }

  @Test
  void flushedStatementKeepsNoLayoutForLaterOnes() throws IOException {
    try (Socket socket = openRawSession()) {
      sendMessage(socket, "P", "\0" + QUERY + "\0\0");
      socket.getOutputStream().write(new byte[] {'H', 0, 0, 0, 4});
      assertThat(socket.getInputStream().read()).isEqualTo('1');
      currentLayout = CompletableFuture.completedFuture(createLayout(ValueType.INTEGER));
      sendMessage(socket, "Q", "SELECT data_type FROM information_schema.columns");
      sendMessage(socket, "X", "");
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("bigint");
    }
  }

  @Test
  void regularExpressionThatReadsNoCharacterIsBounded() throws SQLException {
    for (String pattern :
        List.of(
            "((){20000}){20000}",
            "(?x)((){2 0000}){2 0000}",
            "(a*|b*)".repeat(26) + "(?!)",
            "(?<=".repeat(7) + "(?!)" + ".{0,9})".repeat(7))) {
      assertError(() -> readCell("SELECT 'letter' ~ '" + pattern + "'"), "0A000", "too complex");
    }
    assertThat(readCell("SELECT relname FROM pg_class WHERE relname ~* '^(?!pg_)(L.*T{2}.*|x)$'"))
        .isEqualTo("letter");
  }

  @Test
  void catalogFunctionsCheckTheLengthBeforeTheyBuildAText() throws SQLException {
    String array = "'{" + "a,".repeat(200) + "a}'";
    for (String call : List.of("array_to_string(%1$s, %1$s)", "replace(%1$s, 'a', %1$s)")) {
      assertError(() -> readCell("SELECT " + call.formatted(array)), "0A000", "would exceed");
    }
    assertThat(readCell("SELECT trim('  a ') || trim('xybyx', 'yx') || replace('cdd', 'd', 'e')"))
        .isEqualTo("abcee");
    assertThat(
            readCell(
                "SELECT coalesce(trim('a', NULL), replace('a', 'a', NULL), replace('b', '', 'c'))"))
        .isEqualTo("b");
  }

  @Test
  void timeoutStopsTheFunctionsOfOneCatalogRow() throws SQLException {
    String sql =
        "SELECT "
            + "trim(a, b), ".repeat(500)
            + "1 FROM (SELECT '%s' AS a, '%sa' AS b FROM pg_class) t"
                .formatted("a".repeat(16_000), "b".repeat(1300));
    statement.execute("SET statement_timeout = 500");
    var _ = catchThrowableOfType(SQLException.class, () -> readCell(sql));
    statement.execute("SET statement_timeout = '20s'");
    assertThat(readCell("SELECT 1")).isEqualTo("1");
  }

  @Test
  void binaryTextHasNoNul() {
    EmbeddedChannel channel = new EmbeddedChannel();
    MessageWriter writer = new MessageWriter(channel, _ -> {});
    Formats binary = Formats.readFormats(new FrontendMessage('B', new byte[] {0, 1, 0, 1}, 0));
    writer.writeDataRow(List.of("a\0b"), List.of(new Field("title", PostgresType.TEXT)), binary);
    writer.flushMessages();
    assertThat(channel.<ByteBuf>readOutbound().toString(UTF_8)).endsWith("a\uFFFDb");
  }

  @Test
  void errorUndoesTheSettingsOfItsImplicitTransaction() throws SQLException {
    for (String mode : List.of("simple", "extended")) {
      try (Connection other = openConnection("token&preferQueryMode=" + mode)) {
        statement = other.createStatement();
        statement.execute("SET statement_timeout = '50s'");
        assertError(
            () ->
                statement.execute(
                    "SET peerquery.allow_partial = on; DELETE FROM letter; RESET peerquery.allow_partial"),
            "25006",
            "read-only");
        assertThat(readCell("SHOW peerquery.allow_partial")).isEqualTo("off");
        assertThat(readCell("SHOW statement_timeout")).isEqualTo("50s");
      }
    }
  }

  @Test
  void shutdownWaitsSixSecondsForARunningQuery() throws Exception {
    FutureTask<SQLException> query = startQuery();
    Deadline earliestEnd = Deadline.afterMillis(5900);
    server.close();
    assertThat(earliestEnd.isExpired()).isTrue();
    assertThat((Throwable) query.get()).isNotNull();
  }

  @Test
  void returnsANumberWithTheMostDigits() throws SQLException {
    String number = "-" + "1".repeat(1000) + "." + "2".repeat(1000);
    setAnswer(PARTIAL_ANSWER.replace("partial", "complete").replace("\"Ode\"", number));
    assertThat(readCell(QUERY)).isEqualTo(number);
  }

  @Test
  void backendPidIsThatOfTheCancelKey() throws SQLException {
    assertThat(readCell("SELECT pg_backend_pid()"))
        .isEqualTo(Integer.toString(connection.unwrap(PGConnection.class).getBackendPID()));
  }

  @Test
  void queriesWithoutATableHavePostgresOperators() throws SQLException {
    assertThat(readCell("SELECT 1 < 2")).isEqualTo("t");
    assertError(() -> readCell("SELECT 1/0"), "22012", "division by zero");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          1 > 2 AS less; f
          NOT (1 = 1); f
          ((2 IN (1, 2))); t
          NULL IS NULL; t
          'a' || 'b' LIKE 'a%'; t
          (SELECT count(*) > 0 FROM pg_class); t
          't'::boolean; t
          CAST('f' AS bool); f
          coalesce(NULL, 1 = 1); t
          pg_is_in_recovery(); f
          CASE WHEN 1 < 2 THEN true END; t
          CASE WHEN 1 < 2 THEN 1 END; 1
          (1 < 2)::int; 1
          NULL = 1;
          7 / 2; 3
          2.50; 2.50
          12 / 2 / 3 * 5; 10
          7 % abs(-4); 3
          8 / '2'::int; 4
          8 / CASE WHEN true THEN 4 ELSE 0 END; 2
          CASE WHEN false THEN 1 / 0 ELSE 2 END; 2
          1 / NULL;
          NULL % 0;
          NULL * 2 / 0;
          2 * -NULL::int / 0;
          3 * 5 / 2; 7
          3 * (5) / 2; 7
          (3) * -5 / 2; -7
          10 - 5 / 2; 8
          2 + 3 * 5 % 4 / 2; 3
          1 + 2 OPERATOR(*) 3; 9
          5 OPERATOR(-) 2 + 1; 2
          5 OPERATOR(-) 2 OPERATOR(*) 3; 9
          'letter'::regclass; letter
          current_schemas(true); {pg_catalog,public}
          typlen FROM (SELECT true AS typlen FROM pg_roles) t; t
          count(*) FROM pg_type JOIN (VALUES (25), (26)) v(oid) USING (oid); 1
          n FROM pg_roles, (VALUES (NULL), (2), (1)) v(n) ORDER BY (1) LIMIT 1 OFFSET 1; 2
          '7' / 2; 3
          3 * CASE WHEN (1 < 2) THEN 2 * 5 / 2 END / 2; 7
          CASE (4) / 2 WHEN (6) / 3 THEN (9) / 3 END / 2; 1
          count(*) FILTER (WHERE true) * 7 / 2; 3
          (SELECT 3 * t.oid / 2 FROM pg_type t WHERE t.oid = 25); 37
          CAST(1 > 2 AS text); false
          true::varchar; true
          't'::bool::text; true
          (1 < 2)::int::text; 1
          (NULL = 1)::text;
          EXISTS (SELECT 1)::text; true
          CASE WHEN true THEN 1 > 2 END::text; false
          'a' || (1 < 2)::text; atrue
          'a' || true || (1 > 2) || 'b'; atruefalseb
          (1 < 2) || 'a'; truea
          'a' || '05'::int; a5
          'a' || 2 * 3; a6
          1 + 2 || 'a'; 3a
          'a' OPERATOR(pg_catalog.||) 2 * 3; a6
          true OPERATOR(||) 'a'; truea
          -(1) + 2 * 3 || 'a' || 1 + 8 / 2; 5a5
          'a' || -1 + CASE WHEN true THEN 2 + 1 END * '2'::int || 'b'; a5b
          CASE WHEN 'a' || 1 + 1 = 'a2' THEN (2) * 2 || 'b' END; 4b
          (SELECT 'a' || t.oid + 1 AS name FROM pg_type t WHERE t.oid = 25); a26
          'a' || CASE WHEN 1 < 2 THEN 'b' END; ab
          ('a' || 'b' IN ('ab'))::text; true
          1 + 2 OPERATOR(pg_catalog.+) 3 * 4; 15
          (1 + 2) OPERATOR(*) 3 OPERATOR(-) 4 || 'a'; 5a
          CAST(CAST('letter' AS regclass) AS text); letter
          'a' || (to_regclass('letter')) || 'pg_class'::regclass; aletterpg_class
          'letter'::regclass::oid::text; 16384
          7::regclass::text; 7
          'int8'::regtype::text || 25::regtype::text; biginttext
          (SELECT 'a' || t.typisdefined || t.typnotnull::text FROM pg_type t WHERE oid = 25); atruefalse
          (SELECT CAST(typisdefined AS text) AS typisdefined FROM pg_type WHERE oid = 25); true
          (SELECT typisdefined::int::text FROM pg_type WHERE oid = 25); 1
          c FROM (SELECT b AS c FROM (SELECT 1 < 2 b FROM pg_roles) s) t; t
          typisdefined::text FROM (SELECT 1 AS typisdefined FROM pg_roles) t; 1
          DISTINCT a FROM (SELECT is_nullable || '!' AS a, is_nullable = 'YES' AS is_nullable FROM information_schema.columns WHERE is_nullable = 'YES') t; YES!
          to_regtype('int4')::text || to_regclass('letter')::text; integerletter
          ('letter'::regclass)::text || CAST('letter' AS regclass)::text; letterletter
          typisdefined OPERATOR(pg_catalog.=) 't' FROM pg_type WHERE oid = 25; t
          """)
  void expressionWithoutATableHasItsPostgresValue(String expression, @Nullable String expected)
      throws SQLException {
    assertThat(readCell("SELECT " + expression)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 % 0", "1 / (2 - 2)", "1 / '0'::int"})
  void divisionByZeroIsAnError(String expression) {
    assertError(() -> readCell("SELECT " + expression), "22012", "division by zero");
  }

  @Test
  void nullDividedByZeroIsNull() throws SQLException {
    assertThat(readCell("SELECT NULL / 0")).isNull();
  }

  @Test
  void booleanCastToTextIsAWord() throws SQLException {
    assertThat(readCell("SELECT (1 < 2)::text")).isEqualTo("true");
  }

  @Test
  void qualifiedArithmeticOperatorHasThePrecedenceOfConcatenation() throws SQLException {
    assertThat(readCell("SELECT 1 OPERATOR(pg_catalog.+) 2 || 'b'")).isEqualTo("3b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7 / -2.0 + 1",
        "5.5 % 2",
        "0.1 + 0.2 = 0.3",
        "true + 1",
        "1 = true",
        "9223372036854775807 + 1",
        "(SELECT oid FROM pg_type)"
      })
  void expressionThatSqliteWouldEvaluateDifferentlyIsRefused(String expression) {
    assertError(() -> readCell("SELECT " + expression), "0A000", "PostgreSQL's catalogs");
  }

  @Test
  void computedIntegerEqualsItsQuotedSpelling() throws SQLException {
    assertThat(readCell("SELECT typlen + 1 = '5' FROM pg_type WHERE oid = 23")).isEqualTo("t");
  }

  @Test
  void regclassCastToTextIsTheTableName() throws SQLException {
    assertThat(readCell("SELECT 'letter'::regclass::text")).isEqualTo("letter");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "typnotnull = 'f' AND t.typisdefined = 't'",
        "'yes' = t.typisdefined AND NOT 'f' <> typnotnull",
        "typisdefined IN ('f', 'true') AND NOT typnotnull NOT IN ('f')",
        "typnotnull IS NOT DISTINCT FROM 'f'",
        "(oid = 25) = 't' AND typnotnull::bool = 'f'",
        "coalesce(nullif(typnotnull, 'f'), 't') = 't'",
        "CASE typnotnull WHEN 't' THEN false WHEN 'f' THEN 't' END = 't'",
        "typnotnull::text = 'false' AND 'a' || typnotnull = 'afalse' AND 'false' = typnotnull::text",
        "'falsea' = typnotnull || 'a' AND typisdefined AND typname IN ('text', 'f')",
        "CASE WHEN typnotnull THEN 't' ELSE 'f' END = 'f' AND typtype <> 't'"
      })
  void textLiteralBesideABooleanIsABoolean(String condition) throws SQLException {
    assertThat(readCell("SELECT count(*) FROM pg_type t WHERE oid = 25 AND (" + condition + ")"))
        .isEqualTo("1");
  }

  @Test
  void textArrayBesideABooleanHasBooleans() throws SQLException {
    assertThat(readCell("SELECT count(*) FROM pg_type WHERE oid = 25 AND typnotnull = ANY ('{f}')"))
        .isEqualTo("1");
  }

  @Test
  void parameterBesideACatalogBooleanIsABoolean() throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT typname FROM pg_type WHERE oid = 25 AND typnotnull = ? AND typisdefined = ?")) {
      statement.setObject(1, "f", Types.OTHER);
      statement.setBoolean(2, true);
      assertThat(statement.getMetaData().getColumnCount()).isEqualTo(1);
      assertThat(statement.executeQuery().next()).isTrue();
    }
  }

  @Test
  void booleanColumnCastToTextIsAWord() throws SQLException {
    assertThat(readCell("SELECT is_less::text FROM (SELECT 1 < 2 AS is_less FROM pg_roles) t"))
        .isEqualTo("true");
  }

  private Socket openRawSession() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setTcpNoDelay(true);
    sendMessage(socket, "", "\0\3\0\0user\0reader\0");
    sendMessage(socket, "p", "token");
    StringBuilder received = new StringBuilder();
    while (received.indexOf("Z\0\0\0\5I") < 0) {
      received.append((char) socket.getInputStream().readNBytes(1)[0]);
    }
    return socket;
  }

  private static void sendMessage(Socket socket, String type, String text) throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    output.writeBytes(type);
    output.writeInt(text.length() + 5);
    output.writeBytes(text + "\0");
    output.flush();
  }

  private FutureTask<SQLException> startQuery() throws InterruptedException {
    FutureTask<SQLException> query =
        new FutureTask<>(
            () -> catchThrowableOfType(SQLException.class, () -> statement.executeQuery(QUERY)));
    Thread.ofPlatform().start(query);
    requests.take();
    return query;
  }

  private void setAnswer(String json) {
    response = CompletableFuture.completedFuture(new QueryResponse(json.getBytes(UTF_8), false));
  }

  private String readCell(String sql) throws SQLException {
    ResultSet rows = statement.executeQuery(sql);
    assertThat(rows.next()).as(sql).isTrue();
    return rows.getString(1);
  }

  private Connection openConnection(String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/bonn?password=" + password);
  }

  private static void assertError(ThrowingCallable call, String sqlState, String message) {
    SQLException error = catchThrowableOfType(SQLException.class, call);
    assertThat((Throwable) error).hasMessageContaining(message);
    assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState);
  }

  private static Layout createLayout(ValueType titleType) {
    return new Layout(
        List.of(
            new Table(
                "letter", List.of(new Column("title", titleType, false, false, false, null)))));
  }
}
