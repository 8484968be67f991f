package org.peerquery.postgres;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.protocol.Formats;
import org.peerquery.postgres.protocol.FrontendMessage;
import org.peerquery.postgres.protocol.MessageWriter;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.statement.Session;
import org.peerquery.postgres.statement.Settings;
import org.peerquery.postgres.statement.Statement;
import org.peerquery.postgres.syntax.Lexer;
import org.peerquery.postgres.syntax.TokenList;

/** The simple and the extended query protocol of one session. Confined to its thread. */
final class QueryProtocol {
  /** Tokens and decoded parameters take up to this many times the bytes of their message. */
  private static final long EXPANSION_FACTOR = 64;

  private static final class Prepared {
    final Statement statement;
    final List<Integer> parameterOids;
    final long byteCount;
    @Nullable List<Field> describedFields;

    Prepared(Statement statement, List<Integer> parameterOids, long byteCount) {
      this.statement = statement;
      this.parameterOids = parameterOids;
      this.byteCount = byteCount;
    }
  }

  private record Bound(Prepared prepared, Portal portal) {}

  private final Session session;
  private final MessageWriter writer;
  private final ConnectionMemory memory;
  private final Runnable sessionCheck;
  private final Map<String, Prepared> statements = new HashMap<>();
  private final Map<String, Bound> portals = new HashMap<>();
  private Map<String, String> reportedSettings = Map.of();
  private boolean isSkippingToSync;
  private boolean isReady;

  /** {@code sessionCheck} throws once the token is revoked or the client has disconnected. */
  QueryProtocol(
      Session session, MessageWriter writer, ConnectionMemory memory, Runnable sessionCheck) {
    this.session = session;
    this.writer = writer;
    this.memory = memory;
    this.sessionCheck = sessionCheck;
  }

  /** Throws only the errors that end the session. */
  void handleMessage(FrontendMessage message) {
    if ("QP".indexOf(message.getType()) >= 0) {
      // A statement that was prepared and flushed has had no message that ends it.
      session.endPausedStatement();
    }
    session.getTimer().resumeTimer(message.getArrivalNanos());
    dispatchMessage(message);
    if ("QES".indexOf(message.getType()) >= 0) {
      session.endStatement();
    }
    session.getTimer().pauseTimer();
  }

  private void dispatchMessage(FrontendMessage message) {
    if (isReady) {
      isReady = false;
      session.clearCancellation();
    }
    char type = message.getType();
    isSkippingToSync &= type != 'S';
    if (isSkippingToSync) {
      return;
    }
    try {
      sessionCheck.run();
      switch (type) {
        case 'Q' -> runSimpleQuery(message);
        case 'P' -> prepareStatement(message);
        case 'B' -> bindPortal(message);
        case 'D' -> describeObject(message);
        case 'E' -> getBound(message.readString()).portal().writeRows(writer, message.readInt());
        case 'C' -> closeObject(message);
        case 'H' -> writer.flushMessages();
        // CopyData, CopyDone and CopyFail can follow a refused COPY.
        case 'S', 'd', 'c', 'f' -> {}
        default ->
            throw SqlState.PROTOCOL_VIOLATION.createError(
                "the message type " + (int) type + " is not supported");
      }
    } catch (RuntimeException failure) {
      PostgresException error = PostgresException.ofFailure(failure);
      if (error.getState() == SqlState.PROTOCOL_VIOLATION
          || error.getState() == SqlState.INVALID_PASSWORD) {
        throw error;
      }
      session.getSettings().abortImplicitTransaction();
      writer.writeError(error, /* isFatal= */ false);
      writer.flushMessages();
      isSkippingToSync = type != 'Q';
    }
    if (type == 'Q' || type == 'S') {
      writeReadiness();
    }
  }

  void writeReadiness() {
    Settings settings = session.getSettings();
    if (!settings.isInTransaction()) {
      settings.endTransaction(/* commits= */ true);
      List.copyOf(portals.keySet()).forEach(this::closePortal);
    }
    Map<String, String> currentSettings = settings.getReportedValues();
    currentSettings.forEach(
        (name, value) -> {
          if (!value.equals(reportedSettings.get(name))) {
            writer.writeParameterStatus(name, value);
          }
        });
    reportedSettings = currentSettings;
    isReady = true;
    writer.writeReadyForQuery(settings.isInTransaction());
    writer.flushMessages();
  }

  private void runSimpleQuery(FrontendMessage message) {
    closeStatements("");
    closePortal("");
    long byteCount = EXPANSION_FACTOR * message.getByteCount();
    memory.reserveBytes(byteCount);
    try {
      for (TokenList tokens : splitStatements(message.readString())) {
        sessionCheck.run();
        Statement statement = session.parseStatement(tokens, this::closeStatements);
        try (Portal portal =
            new Portal(statement, null, List.of(), Formats.TEXT, memory, session)) {
          checkParameterCount(tokens.countParameters(), 0);
          portal.writeResult(writer);
        }
        session.endStatement();
      }
    } finally {
      memory.releaseBytes(byteCount);
    }
  }

  private void prepareStatement(FrontendMessage message) {
    String name = message.readString();
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw SqlState.DUPLICATE_STATEMENT.createError(
          "the prepared statement '" + name + "' exists; close it first");
    }
    closeStatements(name);
    long byteCount = EXPANSION_FACTOR * message.getByteCount();
    memory.reserveBytes(byteCount);
    Prepared prepared;
    try {
      prepared = readStatement(message);
    } finally {
      memory.releaseBytes(byteCount);
    }
    memory.reserveBytes(prepared.byteCount);
    statements.put(name, prepared);
    writer.writeParseComplete();
  }

  private Prepared readStatement(FrontendMessage message) {
    List<TokenList> parts = splitStatements(message.readString());
    if (parts.size() > 1) {
      throw SqlState.SYNTAX_ERROR.createError(
          "a prepared statement cannot hold several statements; send them one at a time");
    }
    int declaredCount = message.readShort();
    int parameterCount = Math.max(declaredCount, parts.getFirst().countParameters());
    List<Integer> oids = new ArrayList<>();
    while (oids.size() < parameterCount) {
      oids.add(oids.size() < declaredCount ? message.readInt() : PostgresType.UNSPECIFIED_OID);
    }
    return new Prepared(
        session.parseStatement(parts.getFirst(), this::closeStatements),
        oids,
        EXPANSION_FACTOR * (message.getByteCount() + parameterCount));
  }

  private void bindPortal(FrontendMessage message) {
    String name = message.readString();
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.createError(
          "the portal '" + name + "' exists; close it first");
    }
    closePortal(name);
    Prepared prepared = getPrepared(message.readString());
    Formats parameterFormats = Formats.readFormats(message);
    checkParameterCount(prepared.parameterOids.size(), message.readShort());
    parameterFormats.checkValueCount(prepared.parameterOids.size());
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int oid : prepared.parameterOids) {
      ByteBuffer bytes = message.readValue();
      boolean isBinary = parameterFormats.isBinary(parameters.size());
      parameters.add(bytes == null ? null : PostgresType.decodeParameter(oid, bytes, isBinary));
    }
    Formats formats = Formats.readFormats(message);
    Portal portal =
        new Portal(
            prepared.statement, prepared.describedFields, parameters, formats, memory, session);
    portal.reserveBytes(
        Math.max(
            EXPANSION_FACTOR * message.getByteCount(),
            prepared.statement.estimateRequestBytes(parameters)));
    portals.put(name, new Bound(prepared, portal));
    writer.writeBindComplete();
  }

  private void describeObject(FrontendMessage message) {
    if (message.readChar() == 'P') {
      Bound bound = getBound(message.readString());
      bound.prepared().describedFields = bound.portal().writeDescription(writer);
      return;
    }
    Prepared prepared = getPrepared(message.readString());
    List<Field> fields = prepared.statement.predictFields(prepared.parameterOids);
    prepared.describedFields = fields;
    writer.writeParameterDescription(
        prepared.parameterOids.stream()
            .map(oid -> oid == PostgresType.UNSPECIFIED_OID ? PostgresType.TEXT.getOid() : oid)
            .toList());
    writer.writeRowDescription(fields, Formats.TEXT);
  }

  private void closeObject(FrontendMessage message) {
    if (message.readChar() == 'P') {
      closePortal(message.readString());
    } else {
      closeStatements(message.readString());
    }
    writer.writeCloseComplete();
  }

  private void closePortal(String name) {
    Bound bound = portals.remove(name);
    if (bound != null) {
      bound.portal().close();
    }
  }

  /** Closes the prepared statement {@code name}, or all for null. */
  private void closeStatements(@Nullable String name) {
    for (String key : name == null ? List.copyOf(statements.keySet()) : List.of(name)) {
      Prepared prepared = statements.remove(key);
      if (prepared != null) {
        memory.releaseBytes(prepared.byteCount);
      }
    }
  }

  private Prepared getPrepared(String name) {
    Prepared prepared = statements.get(name);
    if (prepared == null) {
      throw SqlState.INVALID_STATEMENT_NAME.createError(
          "there is no prepared statement '" + name + "'");
    }
    return prepared;
  }

  private Bound getBound(String name) {
    Bound bound = portals.get(name);
    if (bound == null) {
      throw SqlState.INVALID_PORTAL_NAME.createError("there is no portal '" + name + "'");
    }
    return bound;
  }

  /** Returns one empty statement for text that has none. */
  private static List<TokenList> splitStatements(String sql) {
    List<TokenList> parts = Lexer.splitStatements(sql);
    return parts.isEmpty() ? List.of(new TokenList(sql, List.of())) : parts;
  }

  private static void checkParameterCount(int expectedCount, int actualCount) {
    if (actualCount != expectedCount) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "the statement has %d parameters, but got %d values"
              .formatted(expectedCount, actualCount));
    }
  }
}
