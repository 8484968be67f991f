package org.peerquery.model;

import java.util.List;
import java.util.stream.Stream;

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
   * @param records the record columns by which other rows count for the tested one: that of the
   *     first table in {@link Mode#RECORD}, those of the operands' tables and the tables between
   *     them if an exclusion needs them, and else none
   * @param distinguishingCells the further columns that tell apart the rows of one record
   */
  record Search(
      List<Expression> operands,
      List<Expression> records,
      List<Expression> distinguishingCells,
      String text,
      Mode mode)
      implements Condition {
    /** The last two are not written in SQL. They select the witnesses of {@link SearchScopes}. */
    public enum Mode {
      ROW,
      RECORD,
      ANY_EXCLUDED_PHRASE,
      ANY_PHRASE
    }

    public Search {
      operands = List.copyOf(operands);
      records = List.copyOf(records);
      distinguishingCells = List.copyOf(distinguishingCells);
    }

    public boolean isRecordScoped() {
      return mode == Mode.RECORD;
    }

    public List<Expression> listKeyExpressions() {
      return Stream.of(operands, records, distinguishingCells).flatMap(List::stream).toList();
    }

    /** Returns the index of the record's id among {@code outputs}, or -1 without record scope. */
    public int findRecordOutput(List<Expression> outputs) {
      return isRecordScoped() ? outputs.indexOf(new Expression.Call(Records.ID_PART, records)) : -1;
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
