package org.peerquery.postgres;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.protocol.Formats;
import org.peerquery.postgres.protocol.MessageWriter;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.statement.Result;
import org.peerquery.postgres.statement.Session;
import org.peerquery.postgres.statement.Statement;

/** A statement with its parameters. It runs once, when its fields or rows are first needed. */
final class Portal implements AutoCloseable {
  private final Statement statement;
  private final List<@Nullable Object> parameters;
  private final Formats formats;
  private final ConnectionMemory memory;
  private final Session session;
  private long reservedBytes;

  /** What the client was told about the rows, by which it decodes them. */
  private @Nullable List<Field> describedFields;

  private @Nullable Result result;

  Portal(
      Statement statement,
      @Nullable List<Field> describedFields,
      List<@Nullable Object> parameters,
      Formats formats,
      ConnectionMemory memory,
      Session session) {
    this.session = session;
    this.statement = statement;
    this.describedFields = describedFields;
    this.parameters = parameters;
    this.formats = formats;
    this.memory = memory;
  }

  void reserveBytes(long byteCount) {
    memory.reserveBytes(byteCount);
    reservedBytes += byteCount;
  }

  List<Field> writeDescription(MessageWriter writer) {
    List<Field> fields =
        result != null && describedFields != null
            ? describedFields
            : statement.describeFields(parameters);
    formats.checkValueCount(fields.size());
    writer.writeRowDescription(fields, formats);
    describedFields = fields;
    return fields;
  }

  /** Writes the whole result as the simple query protocol does. */
  void writeResult(MessageWriter writer) {
    List<Field> fields = getResult(writer).fields();
    if (!fields.isEmpty()) {
      writer.writeRowDescription(fields, formats);
    }
    writeRows(writer, 0);
  }

  /** Writes the next {@code maxRowCount} rows, or all for 0. */
  void writeRows(MessageWriter writer, int maxRowCount) {
    Result current = getResult(writer);
    long timeoutMillis = session.getSettings().getTimeoutMillis();
    boolean isSelect = current.command().equals(Result.SELECT_COMMAND);
    int rowCount = 0;
    for (; current.rows().hasNext(); rowCount++) {
      if (maxRowCount > 0 && rowCount == maxRowCount) {
        writer.writePortalSuspended();
        return;
      }
      if (isSelect) {
        session.checkRunning(timeoutMillis);
      }
      writer.writeDataRow(
          current.rows().next(),
          Objects.requireNonNullElse(describedFields, current.fields()),
          formats);
    }
    String command = current.command();
    writer.writeCommandComplete(isSelect ? command + " " + rowCount : command);
    result = current.dropRows();
    memory.releaseBytes(current.byteCount());
    reservedBytes -= current.byteCount();
  }

  @Override
  public void close() {
    memory.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  /** The type of an expression on the system catalogs can depend on a parameter's value. */
  private boolean acceptsFields(List<Field> described, List<Field> actual) {
    return statement.hasStaticTypes()
        ? described.equals(actual)
        : described.size() == actual.size();
  }

  private Result getResult(MessageWriter writer) {
    if (result != null) {
      return result;
    }
    Result computed = statement.executeStatement(parameters);
    if (describedFields != null
        && computed.rows().hasNext()
        && !acceptsFields(describedFields, computed.fields())) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "the result's columns have changed since the statement was described; prepare it again, or reconnect");
    }
    formats.checkValueCount(computed.fields().size());
    reserveBytes(computed.byteCount());
    computed.warnings().forEach(writer::writeWarning);
    result = computed;
    return computed;
  }
}
