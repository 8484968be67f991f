package org.peerquery.model;

import java.util.List;

/**
 * A type-checked condition in three-valued logic. Compared values are {@link Values canonical} and
 * have the operand's type. {@code BETWEEN} is a conjunction of two comparisons.
 */
public sealed interface Condition {
  Condition TRUE = new And(List.of());

  record And(List<Condition> operands) implements Condition {
    public And {
      operands = List.copyOf(operands);
    }
  }

  record Or(List<Condition> operands) implements Condition {
    public Or {
      operands = List.copyOf(operands);
    }
  }

  /** Never encloses {@link Equal} or {@link NotNull}. */
  record Not(Condition operand) implements Condition {}

  /** An equality of two expressions that both read columns. Equal keys satisfy it. */
  record Equal(Expression left, Expression right) implements Condition {}

  record NotNull(Expression operand) implements Condition {}

  record Compare(Expression operand, ComparisonOperator operator, Object value)
      implements Condition {}

  record In(Expression operand, List<Object> values) implements Condition {
    public In {
      values = List.copyOf(values);
    }
  }

  /** {@code LIKE} or {@code ILIKE}, with {@code pattern} rewritten to escape with a backslash. */
  record Like(Expression operand, String pattern, boolean ignoreCase) implements Condition {}

  /** {@code MATCH}: the operand has each word of {@code pattern}. */
  record Match(Expression operand, String pattern) implements Condition {}

  /**
   * {@code SEARCH}. It occurs only as a conjunct of a query's {@code WHERE}.
   *
   * @param records the record ids of the operands' tables, if an exclusion needs them to recognize
   *     the copies of a row; else empty
   */
  record Search(List<Expression> operands, List<Expression> records, String text)
      implements Condition {
    public Search {
      operands = List.copyOf(operands);
      records = List.copyOf(records);
    }
  }

  /** {@code OVERLAPS}: the operand, which is text, spells a period with a day of {@code period}. */
  record Overlaps(Expression operand, DatePeriod period) implements Condition {}

  enum ComparisonOperator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL
  }
}
