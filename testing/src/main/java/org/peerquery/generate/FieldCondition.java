package org.peerquery.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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
    IN,
    PREFIX,
    NOT_NULL
  }

  static FieldCondition createCondition(Field field, Operator operator, String... operands) {
    return new FieldCondition(field, operator, List.of(operands));
  }

  boolean testLetter(Letter letter) {
    if (!(letter.getValue(field) instanceof String value)) {
      return false;
    }
    return switch (operator) {
      case EQUAL, IN -> operands.contains(value);
      case NOT_EQUAL -> !operands.contains(value);
      case AT_LEAST -> value.compareTo(operands.getFirst()) >= 0;
      case BELOW -> value.compareTo(operands.getFirst()) < 0;
      case BETWEEN ->
          value.compareTo(operands.getFirst()) >= 0 && value.compareTo(operands.getLast()) <= 0;
      case PREFIX -> value.startsWith(operands.getFirst());
      case NOT_NULL -> true;
    };
  }

  /**
   * {@code formatOperand} gets each operand in the peer's spelling, and returns a literal or {@code
   * ?}.
   */
  String formatSql(
      String column, Conventions conventions, Function<@Nullable Object, String> formatOperand) {
    List<String> texts = new ArrayList<>();
    for (String operand : operands) {
      texts.add(
          formatOperand.apply(
              conventions.encodeValue(
                  field, operator == Operator.PREFIX ? operand + "%" : operand)));
    }
    return column
        + switch (operator) {
          case EQUAL -> " = " + texts.getFirst();
          case NOT_EQUAL -> " <> " + texts.getFirst();
          case AT_LEAST -> " >= " + texts.getFirst();
          case BELOW -> " < " + texts.getFirst();
          case BETWEEN -> " BETWEEN " + String.join(" AND ", texts);
          case IN -> " IN (" + String.join(", ", texts) + ")";
          case PREFIX -> " LIKE " + texts.getFirst();
          case NOT_NULL -> " IS NOT NULL";
        };
  }
}
