package org.peerquery.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/**
 * An expression or condition of the supported SQL subset, before name resolution. Immutable, so one
 * parse can be bound to many layouts and parameter lists.
 */
sealed interface Syntax {
  int line();

  record ColumnName(@Nullable Identifier table, Identifier column, int line) implements Syntax {}

  /** {@code *} or {@code table.*}. */
  record Star(@Nullable Identifier table, int line) implements Syntax {}

  /** A literal with the type that it was written in: {@code 10.0} is a decimal. */
  record Constant(@Nullable Object value, ValueType type, int line) implements Syntax {}

  /** A {@code ?}, with {@code index} counted from 0. */
  record Parameter(int index, int line) implements Syntax {}

  /**
   * A function or operator, named in upper case. The arguments of {@code CASE} are the operand, the
   * {@code WHEN} and {@code THEN} pairs, and the {@code ELSE} value.
   */
  record Call(String name, List<Syntax> arguments, int line) implements Syntax {
    void requireArgumentCount(int expectedCount, String signature) {
      if (arguments.size() != expectedCount) {
        throw SqlErrors.createInvalid(
            line,
            name
                + " has "
                + arguments.size()
                + " arguments but needs "
                + expectedCount
                + "; write "
                + name
                + signature);
      }
    }
  }

  record Cast(Syntax operand, ValueType type, int line) implements Syntax {}
}
