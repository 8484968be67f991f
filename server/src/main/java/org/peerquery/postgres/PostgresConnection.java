package org.peerquery.postgres;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.peerquery.model.DaemonThreads;
import org.peerquery.postgres.protocol.FrontendMessage;
import org.peerquery.postgres.protocol.MessageWriter;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.statement.StatementTimer;

/** One client's connection, from its startup message to its end. It waits on a virtual thread. */
final class PostgresConnection implements Runnable {
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int CANCEL_REQUEST_CODE = 80_877_102;
  private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

  /** Has a thread for each session that is handling a message. */
  private static final Executor WORKERS =
      Executors.newCachedThreadPool(
          DaemonThreads.createReplaceableBuilder().name("postgres-worker-", 0).factory());

  private final Channel channel;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final ConnectionMemory memory;
  private final SessionTable sessions;
  private final StatementTimer timer = new StatementTimer();

  PostgresConnection(
      Channel channel, MessageReader reader, ConnectionMemory memory, SessionTable sessions) {
    this.channel = channel;
    this.reader = reader;
    this.memory = memory;
    this.sessions = sessions;
    writer = new MessageWriter(channel, timer::excludeWait);
  }

  @Override
  public void run() {
    try (memory) {
      FrontendMessage startup = reader.takeMessage();
      int code = startup.readInt();
      if (code == CANCEL_REQUEST_CODE) {
        // Most clients send this without TLS, whatever the session uses.
        sessions.cancelStatement(startup.readLong());
      } else {
        serveSession(readStartupParameters(code, startup));
      }
    } catch (RuntimeException | InterruptedException failure) {
      if (channel.isActive()) {
        writer.writeError(failure, /* isFatal= */ true);
        var _ = writer.tryFlushMessages();
      }
    } finally {
      if (channel.isOpen()) {
        var _ = channel.close();
      }
    }
  }

  private Map<String, String> readStartupParameters(int version, FrontendMessage startup) {
    if (version >> 16 != PROTOCOL_VERSION >> 16) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "a peer speaks only version 3 of the protocol");
    }
    if (reader.lacksRequiredTls()) {
      throw SqlState.INVALID_AUTHORIZATION.createError(
          "this peer accepts tokens only over TLS; connect with sslmode=verify-full");
    }
    Map<String, String> parameters = new HashMap<>();
    List<String> protocolOptions = new ArrayList<>();
    for (String name = startup.readString(); !name.isEmpty(); name = startup.readString()) {
      String value = startup.readString();
      if (name.startsWith(PROTOCOL_OPTION_PREFIX)) {
        protocolOptions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    if (version != PROTOCOL_VERSION || !protocolOptions.isEmpty()) {
      writer.writeProtocolVersion(PROTOCOL_VERSION, protocolOptions);
    }
    return parameters;
  }

  private void serveSession(Map<String, String> parameters) throws InterruptedException {
    writer.writePasswordRequest();
    writer.flushMessages();
    FrontendMessage password = reader.takeMessage();
    if (password.getType() != 'p') {
      throw SqlState.PROTOCOL_VIOLATION.createError("expected a password message");
    }
    String token = password.readString().strip();
    SessionTable.Entry entry = sessions.openSession(channel, token, parameters, timer);
    memory.setClientId(entry.clientId());
    reader.allowLargeMessages();
    writer.writeAuthenticationOk();
    writer.writeBackendKey(entry.cancelKey());
    QueryProtocol protocol =
        new QueryProtocol(
            entry.session(),
            writer,
            memory,
            () -> {
              if (!channel.isActive()) {
                throw SqlState.PROTOCOL_VIOLATION.createError("the client has disconnected");
              }
              sessions.authenticateToken(token);
            });
    protocol.writeReadiness();
    for (FrontendMessage message = reader.takeMessage();
        message.getType() != 'X';
        message = reader.takeMessage()) {
      handleOnWorker(protocol, message);
    }
  }

  /**
   * The JDK does not preempt a virtual thread, so a few long statements would stop all others, and
   * the peer's other virtual threads. Without a new thread, the message runs here all the same.
   */
  private static void handleOnWorker(QueryProtocol protocol, FrontendMessage message) {
    CompletableFuture<?> completion;
    try {
      completion = CompletableFuture.runAsync(() -> protocol.handleMessage(message), WORKERS);
    } catch (OutOfMemoryError _) {
      protocol.handleMessage(message);
      return;
    }
    try {
      completion.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
