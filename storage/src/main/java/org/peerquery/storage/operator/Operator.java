package org.peerquery.storage.operator;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A stage of a goal's pipeline. Bindings are pushed through it, and are immutable once pushed. */
interface Operator {
  void acceptBinding(@Nullable Object[] binding) throws SQLException;

  /** Processes the buffered bindings, here and in all later stages. */
  void flushBindings() throws SQLException;
}
