package org.peerquery.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value function with its literal operands. Each yields NULL if an argument is NULL or a key, and
 * on failure. Arguments already have the types that the function needs: the parser inserts a {@link
 * Cast} where SQL converts implicitly.
 */
public sealed interface ValueFunction {
  /** {@code CASE x WHEN ... END}. An unlisted value yields {@code otherwise}. */
  record CodeList(List<Code> codes, @Nullable Object otherwise) implements ValueFunction {
    public CodeList {
      codes = List.copyOf(codes);
    }
  }

  /** One {@code WHEN input THEN output}. The inputs of a {@link CodeList} are distinct. */
  record Code(Object input, @Nullable Object output) {}

  record NullIf(Object value) implements ValueFunction {}

  /**
   * {@code FORMAT_TEXT}, and {@code ||} of one expression with literals.
   *
   * @param segments the literal text around the placeholders, one more than there are arguments
   */
  record FormatText(List<String> segments) implements ValueFunction {
    public FormatText {
      segments = List.copyOf(segments);
    }
  }

  /** {@code PARSE_TEXT}, with {@code placeholderIndex} counted from 0. */
  record ParseText(List<String> segments, int placeholderIndex) implements ValueFunction {
    public ParseText {
      segments = List.copyOf(segments);
    }
  }

  /**
   * A conversion between text and another type, or between the two numeric types. A period counts
   * as text.
   */
  record Cast(ValueType from, ValueType to) implements ValueFunction {}

  /** Exact {@code x op operand}, or {@code operand op x} if {@code operandFirst}. */
  record Arithmetic(
      ArithmeticOperator operator, Object operand, boolean operandFirst, ValueType resultType)
      implements ValueFunction {}

  enum ArithmeticOperator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE
  }

  /**
   * Functions from any spelling of a {@link DatePeriod} to a uniform one. A chain of them equals at
   * most three, so they can lie on a cycle although they lose information.
   */
  enum PeriodFunction implements ValueFunction {
    /** From the first day of the first argument to the last day of the last, of one or two. */
    PERIOD,
    PERIOD_START,
    PERIOD_END,
    /** The year without leading zeros, or NULL unless the argument is one whole year. */
    WHOLE_YEAR
  }

  /**
   * The irreversible functions. Their literal operands are ordinary arguments, and positions count
   * code points from 1.
   */
  enum OneWay implements ValueFunction {
    CONCAT,
    LOWER,
    UPPER,
    TRIM,
    SUBSTR,
    SPLIT_PART,
    REPLACE,
    YEAR,
    PERIOD_YEAR;

    public String getSqlName() {
      return this == CONCAT ? "||" : this == PERIOD_YEAR ? YEAR.name() : name();
    }
  }
}
