package org.peerquery.sql;

import java.util.List;
import org.peerquery.model.Expression;
import org.peerquery.model.Records;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;

/**
 * Binds {@code RECORD_ID}, {@code RECORD_PEER} and {@code RECORD_URL} to parts of a record column.
 */
final class RecordFunctionBinder {
  private static final List<String> SEGMENTS = List.of("", Records.SEPARATOR, "");

  private RecordFunctionBinder() {}

  static Operand bindCall(Syntax.Call call, Scope scope) {
    if (call.arguments().size() != 1
        || !(call.arguments().getFirst() instanceof Syntax.ColumnName alias)
        || alias.table() != null) {
      throw SqlErrors.createInvalid(
          call.line(),
          call.name()
              + " takes the name or alias of one table in FROM; write "
              + call.name()
              + "(alias)");
    }
    int fromIndex = scope.findFromIndex(alias.column(), call.line());
    Expression record = createRecordColumn(scope, fromIndex);
    return switch (call.name()) {
      case "RECORD_ID" -> createCall(call, Records.ID_PART, List.of(record));
      case "RECORD_PEER" ->
          createCall(
              call,
              ValueFunction.OneWay.SPLIT_PART,
              List.of(record, new Expression.Literal("/"), new Expression.Literal(1L)));
      default ->
          createCall(
              call,
              new ValueFunction.NullIf(""),
              List.of(
                  new Expression.Call(new ValueFunction.ParseText(SEGMENTS, 1), List.of(record))));
    };
  }

  static Expression createRecordId(Scope scope, int fromIndex) {
    return new Expression.Call(Records.ID_PART, List.of(createRecordColumn(scope, fromIndex)));
  }

  static Expression createRecordColumn(Scope scope, int fromIndex) {
    return new Expression.ColumnRef(fromIndex, scope.getTable(fromIndex).columns().size());
  }

  private static Operand createCall(
      Syntax.Call call, ValueFunction function, List<Expression> arguments) {
    return Operand.createCall(call, function, arguments, ValueType.TEXT);
  }
}
