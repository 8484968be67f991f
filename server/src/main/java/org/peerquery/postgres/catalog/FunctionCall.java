package org.peerquery.postgres.catalog;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/** The arguments that SQLite passes to a function, each a {@link Long}, a string or null. */
record FunctionCall(List<@Nullable Object> arguments, Deadline deadline) {
  boolean isNull(int index) {
    return arguments.get(index) == null;
  }

  Object getValue(int index) {
    return Objects.requireNonNull(arguments.get(index));
  }

  String getText(int index) {
    return getValue(index).toString();
  }

  long getLong(int index) {
    return (Long) getValue(index);
  }

  List<@Nullable Object> getArray(int index) {
    return ArrayValues.readJson(getText(index));
  }
}
