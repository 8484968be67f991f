package org.peerquery.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A type-checked expression of a query or rule, with names resolved and parameters bound. */
public sealed interface Expression {
  Expression NULL = new Literal(null);

  /** Column {@code columnIndex} of the entry {@code fromIndex} in {@link Select#from}. */
  record ColumnRef(int fromIndex, int columnIndex) implements Expression {}

  /** A {@link Values canonical value}, or NULL. */
  record Literal(@Nullable Object value) implements Expression {}

  record Call(ValueFunction function, List<Expression> arguments) implements Expression {
    public Call {
      arguments = List.copyOf(arguments);
    }
  }

  /** {@code MAKE_KEY}. It occurs only as a whole output of a rule, and does not nest. */
  record MakeKey(String label, List<Expression> arguments) implements Expression {
    public MakeKey {
      arguments = List.copyOf(arguments);
    }
  }

  /** {@code alias.*}. It occurs only as an argument of {@link MakeKey}. */
  record WholeRow(int fromIndex) implements Expression {}
}
