package org.peerquery.keys;

import java.util.List;
import java.util.stream.Stream;
import org.peerquery.model.Expression;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;

/** Builds the texts of key values, which linked columns of all types have in common. */
final class KeyTexts {
  private KeyTexts() {}

  /** Returns whether values of {@code types} are comparable only after a cast. */
  static boolean requiresCast(Stream<ValueType> types) {
    return types
            .map(
                type ->
                    switch (type) {
                      case INTEGER -> ValueType.DECIMAL;
                      case PERIOD -> ValueType.TEXT;
                      default -> type;
                    })
            .distinct()
            .count()
        > 1;
  }

  /** Returns an expression that is the text of {@code value} wherever that is not NULL. */
  static Expression convertToText(Expression value, ValueType type) {
    if (type == ValueType.TEXT || type == ValueType.PERIOD) {
      return value;
    }
    return value instanceof Expression.Call(ValueFunction.Cast cast, var arguments)
        ? convertToText(arguments.getFirst(), cast.from())
        : new Expression.Call(new ValueFunction.Cast(type, ValueType.TEXT), List.of(value));
  }
}
