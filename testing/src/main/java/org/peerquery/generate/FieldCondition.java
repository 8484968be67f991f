package org.peerquery.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A condition on one field, with canonical text operands. NULL satisfies none. */
public record FieldCondition(Field field, Operator operator, List<String> operands) {
  /** The comparisons that generated queries and mappings use. */
  public enum Operator {
    EQUAL,
    NOT_EQUAL,
    AT_LEAST,
    BELOW,
    BETWEEN,
    /** Below the first operand or above the second. */
    OUTSIDE,
    IN,
    PREFIX,
    /**
     * {@code ILIKE} with the start of a name. The operand is a surname, or a whole name at a peer
     * that puts the given name first.
     */
    NAME_PREFIX,
    /** {@code MATCH}, with words of a name. */
    WORDS,
    NOT_NULL
  }

  static FieldCondition createCondition(Field field, Operator operator, String... operands) {
    return new FieldCondition(field, operator, List.of(operands));
  }

  boolean testValue(@Nullable Object cell) {
    if (!(cell instanceof String value)) {
      return false;
    }
    return switch (operator) {
      case EQUAL, IN -> operands.contains(value);
      case NOT_EQUAL -> !operands.contains(value);
      case AT_LEAST -> value.compareTo(operands.getFirst()) >= 0;
      case BELOW -> value.compareTo(operands.getFirst()) < 0;
      case BETWEEN -> isInRange(value);
      case OUTSIDE -> !isInRange(value);
      case PREFIX, NAME_PREFIX -> value.startsWith(operands.getFirst());
      case WORDS -> NameWords.matchesName(operands.getFirst(), value);
      case NOT_NULL -> true;
    };
  }

  /**
   * Returns the condition on {@code columns}, which hold {@code field}.
   *
   * @param encodeCells converts an operand to a cell for each of {@code columns}
   * @param formatCell returns a literal or {@code ?}
   */
  String formatSql(
      List<String> columns,
      Function<String, List<Object>> encodeCells,
      Function<Object, String> formatCell) {
    String column = columns.getFirst();
    if (operator == Operator.NAME_PREFIX) {
      String operand = operands.getFirst();
      Object prefix = operand.contains(",") ? encodeCells.apply(operand).getFirst() : operand;
      return column
          + " ILIKE "
          + formatCell.apply(prefix.toString().toLowerCase(Locale.ROOT) + "%");
    }
    if (operator == Operator.WORDS) {
      return "MATCH(%s, %s)"
          .formatted(Spelling.formatColumns(columns), formatCell.apply(operands.getFirst()));
    }
    if (operator == Operator.PREFIX) {
      return column + " LIKE " + formatCell.apply(operands.getFirst() + "%");
    }
    List<String> texts = new ArrayList<>();
    operands.forEach(
        operand -> encodeCells.apply(operand).forEach(cell -> texts.add(formatCell.apply(cell))));
    return switch (operator) {
      case EQUAL ->
          IntStream.range(0, columns.size())
              .mapToObj(index -> columns.get(index) + " = " + texts.get(index))
              .collect(Collectors.joining(" AND "));
      case NOT_EQUAL -> column + " <> " + texts.getFirst();
      case AT_LEAST -> column + " >= " + texts.getFirst();
      case BELOW -> column + " < " + texts.getFirst();
      case BETWEEN -> column + " BETWEEN " + String.join(" AND ", texts);
      case OUTSIDE ->
          "(%1$s < %2$s OR %1$s > %3$s)".formatted(column, texts.getFirst(), texts.getLast());
      case IN -> column + " IN (" + String.join(", ", texts) + ")";
      default -> column + " IS NOT NULL";
    };
  }

  private boolean isInRange(String value) {
    return value.compareTo(operands.getFirst()) >= 0 && value.compareTo(operands.getLast()) <= 0;
  }
}
