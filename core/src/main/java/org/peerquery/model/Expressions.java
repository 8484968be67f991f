package org.peerquery.model;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Traversals of an {@link Expression}. */
public final class Expressions {
  private Expressions() {}

  /** Returns {@code expression} and all expressions inside it, in prefix order. */
  public static Stream<Expression> streamNodes(Expression expression) {
    List<Expression> arguments =
        switch (expression) {
          case Expression.Call call -> call.arguments();
          case Expression.MakeKey key -> key.arguments();
          case Expression.ColumnRef _, Expression.WholeRow _, Expression.Literal _ -> List.of();
        };
    return Stream.concat(
        Stream.of(expression), arguments.stream().flatMap(Expressions::streamNodes));
  }

  /** Lists the distinct columns that {@code expressions} read. */
  public static List<Expression.ColumnRef> listColumns(List<Expression> expressions) {
    return expressions.stream()
        .flatMap(Expressions::streamNodes)
        .filter(Expression.ColumnRef.class::isInstance)
        .map(Expression.ColumnRef.class::cast)
        .distinct()
        .toList();
  }

  /** Lists the distinct columns and whole rows that {@code expressions} read. */
  public static List<Expression> listReferences(List<Expression> expressions) {
    return expressions.stream()
        .flatMap(Expressions::streamNodes)
        .filter(node -> getFromIndex(node) >= 0)
        .distinct()
        .toList();
  }

  /** Lists the distinct {@code FROM} entries that {@code expressions} read. */
  public static List<Integer> listFromIndexes(List<Expression> expressions) {
    return listReferences(expressions).stream().map(Expressions::getFromIndex).distinct().toList();
  }

  /** Returns the {@code FROM} entry of a bare column or whole row, and otherwise -1. */
  public static int getFromIndex(Expression expression) {
    return switch (expression) {
      case Expression.ColumnRef column -> column.fromIndex();
      case Expression.WholeRow row -> row.fromIndex();
      case Expression.Call _, Expression.MakeKey _, Expression.Literal _ -> -1;
    };
  }

  /** Applies {@code renaming} to each {@code fromIndex} in {@code expression}. */
  public static Expression renameEntries(Expression expression, IntUnaryOperator renaming) {
    return mapLeaves(
        expression,
        leaf ->
            switch (leaf) {
              case Expression.ColumnRef(int fromIndex, int columnIndex) ->
                  new Expression.ColumnRef(renaming.applyAsInt(fromIndex), columnIndex);
              case Expression.WholeRow(int fromIndex) ->
                  new Expression.WholeRow(renaming.applyAsInt(fromIndex));
              default -> leaf;
            });
  }

  public static List<Expression> renameEntries(
      List<Expression> expressions, IntUnaryOperator renaming) {
    return expressions.stream().map(expression -> renameEntries(expression, renaming)).toList();
  }

  /** Applies {@code function} to each column, whole row and literal in {@code expression}. */
  public static Expression mapLeaves(Expression expression, UnaryOperator<Expression> function) {
    UnaryOperator<List<Expression>> mapArguments =
        arguments -> arguments.stream().map(argument -> mapLeaves(argument, function)).toList();
    return switch (expression) {
      case Expression.Call call ->
          new Expression.Call(call.function(), mapArguments.apply(call.arguments()));
      case Expression.MakeKey key ->
          new Expression.MakeKey(key.label(), mapArguments.apply(key.arguments()));
      case Expression.ColumnRef _, Expression.WholeRow _, Expression.Literal _ ->
          function.apply(expression);
    };
  }
}
