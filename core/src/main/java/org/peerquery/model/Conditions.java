package org.peerquery.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Traversals of a {@link Condition}. A comparison is any condition but AND, OR and NOT. */
public final class Conditions {
  private Conditions() {}

  public static List<Condition> listConjuncts(Condition condition) {
    return condition instanceof Condition.And and
        ? and.operands().stream().flatMap(operand -> listConjuncts(operand).stream()).toList()
        : List.of(condition);
  }

  /** Lists the conjuncts of {@code WHERE} and of every {@code ON}. */
  public static List<Condition> listConjuncts(Select select) {
    List<Condition> conjuncts = new ArrayList<>(listConjuncts(select.where()));
    select.from().forEach(from -> conjuncts.addAll(listConjuncts(from.on())));
    return conjuncts;
  }

  public static List<Condition> listComparisons(Condition condition) {
    List<Condition> comparisons = new ArrayList<>();
    mapComparisons(
        condition,
        comparison -> {
          comparisons.add(comparison);
          return comparison;
        });
    return comparisons;
  }

  /** Lists the comparisons in {@code WHERE} and in every {@code ON}. */
  public static List<Condition> listComparisons(Select select) {
    return listComparisons(new Condition.And(listConjuncts(select)));
  }

  public static List<Condition.Search> listSearches(Select select) {
    return listConjuncts(select.where()).stream()
        .filter(Condition.Search.class::isInstance)
        .map(Condition.Search.class::cast)
        .toList();
  }

  /** Lists the expressions that the comparisons in {@code condition} read. */
  public static List<Expression> listOperands(Condition condition) {
    List<Expression> operands = new ArrayList<>();
    mapOperands(
        condition,
        operand -> {
          operands.add(operand);
          return operand;
        });
    return operands;
  }

  /** Applies {@code function} to each comparison in {@code condition}. */
  public static Condition mapComparisons(Condition condition, UnaryOperator<Condition> function) {
    return switch (condition) {
      case Condition.And and -> new Condition.And(mapComparisons(and.operands(), function));
      case Condition.Or or -> new Condition.Or(mapComparisons(or.operands(), function));
      case Condition.Not not -> new Condition.Not(mapComparisons(not.operand(), function));
      default -> function.apply(condition);
    };
  }

  private static List<Condition> mapComparisons(
      List<Condition> conditions, UnaryOperator<Condition> function) {
    return conditions.stream().map(condition -> mapComparisons(condition, function)).toList();
  }

  /** Applies {@code function} to each expression that a comparison in {@code condition} reads. */
  public static Condition mapOperands(Condition condition, UnaryOperator<Expression> function) {
    return switch (condition) {
      case Condition.And _, Condition.Or _, Condition.Not _ ->
          mapComparisons(condition, comparison -> mapOperands(comparison, function));
      case Condition.Equal equal ->
          new Condition.Equal(function.apply(equal.left()), function.apply(equal.right()));
      case Condition.NotNull notNull -> new Condition.NotNull(function.apply(notNull.operand()));
      case Condition.Compare compare ->
          new Condition.Compare(
              function.apply(compare.operand()), compare.operator(), compare.value());
      case Condition.In in -> new Condition.In(function.apply(in.operand()), in.values());
      case Condition.Match match ->
          new Condition.Match(function.apply(match.operand()), match.pattern());
      case Condition.Search search ->
          new Condition.Search(
              search.operands().stream().map(function).toList(),
              search.records().stream().map(function).toList(),
              search.distinguishingCells().stream().map(function).toList(),
              search.text(),
              search.mode());
      case Condition.Overlaps overlaps ->
          new Condition.Overlaps(function.apply(overlaps.operand()), overlaps.period());
      case Condition.Like like ->
          new Condition.Like(function.apply(like.operand()), like.pattern(), like.ignoreCase());
    };
  }
}
