package org.peerquery.postgres.statement;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.Field;

/**
 * The outcome of a statement.
 *
 * @param command the command tag, without a row count
 * @param rows the cells in the text format
 * @param byteCount the memory that {@code rows} holds
 */
public record Result(
    String command,
    List<Field> fields,
    Iterator<List<@Nullable String>> rows,
    long byteCount,
    List<String> warnings) {
  public static final String SELECT_COMMAND = "SELECT";

  static Result ofCommand(String command) {
    return new Result(command, List.of(), Collections.emptyIterator(), 0, List.of());
  }

  /** Returns this result without its rows, whose memory is then free. */
  public Result dropRows() {
    return ofCommand(command);
  }
}
