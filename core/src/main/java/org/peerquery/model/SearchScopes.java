package org.peerquery.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Derives the joins in which a {@code SEARCH} looks for words outside the tested row. They omit the
 * query's filters and its other tables, so that narrowing a query hides no word.
 */
public final class SearchScopes {
  private SearchScopes() {}

  /**
   * Lists the selects of the <i>witnesses</i>: the rows whose words can count for a row of {@code
   * branch}. Their outputs are {@link Condition.Search#listKeyExpressions}, with NULL for the
   * tables that they do not search.
   */
  public static List<Select> listWitnessSelects(Select branch, Condition.Search search) {
    List<Integer> searchedIndexes = Expressions.listFromIndexes(search.operands());
    List<Select> selects = new ArrayList<>();
    for (int fromIndex : searchedIndexes) {
      List<Expression> outputs = new ArrayList<>();
      for (Expression key : search.listKeyExpressions()) {
        List<Integer> readIndexes = Expressions.listFromIndexes(List.of(key));
        boolean isRead =
            readIndexes.equals(List.of(fromIndex))
                || (search.isRecordScoped()
                    && (readIndexes.contains(fromIndex) || search.records().contains(key)));
        outputs.add(isRead ? key : Expression.NULL);
      }
      selects.add(createScope(branch, outputs));
    }
    if (!search.isRecordScoped() && searchedIndexes.size() > 1) {
      selects.add(createScope(branch, search.listKeyExpressions()));
    }
    return selects.stream().distinct().toList();
  }

  /**
   * Gives each record-scoped search its own copy of the tables that it joins to the first one. A
   * record that has the words in one joined row then keeps all its joined rows.
   */
  public static Select copySearchedTables(Select branch) {
    List<Select.From> from = new ArrayList<>(branch.from());
    List<Condition> conjuncts = new ArrayList<>();
    for (Condition conjunct : Conditions.listConjuncts(branch.where())) {
      if (!(conjunct instanceof Condition.Search search && search.isRecordScoped())) {
        conjuncts.add(conjunct);
        continue;
      }
      Select scope = createScope(branch, search.listKeyExpressions());
      int offset = from.size() - 1;
      IntUnaryOperator renaming = index -> index == 0 ? 0 : offset + index;
      for (Select.From entry : scope.from().subList(1, scope.from().size())) {
        from.add(
            new Select.From(
                entry.tableIndex(), entry.optional(), renameEntries(entry.on(), renaming)));
      }
      conjuncts.add(renameEntries(scope.where(), renaming));
      conjuncts.add(
          new Condition.Search(
              Expressions.renameEntries(
                  scope.outputs().subList(0, search.operands().size()), renaming),
              search.records(),
              List.of(),
              search.text(),
              search.mode()));
    }
    return new Select(from, new Condition.And(conjuncts), branch.outputs(), branch.storedOnly());
  }

  /** Selects {@code outputs} from their tables and from those that connect them. */
  private static Select createScope(Select branch, List<Expression> outputs) {
    List<Integer> readIndexes = Expressions.listFromIndexes(outputs);
    if (readIndexes.size() == 1) {
      int tableIndex = branch.from().get(readIndexes.getFirst()).tableIndex();
      return new Select(
          List.of(new Select.From(tableIndex, false, Condition.TRUE)),
          Condition.TRUE,
          Expressions.renameEntries(outputs, _ -> 0),
          branch.storedOnly());
    }
    List<Integer> kept = listConnectedEntries(branch, readIndexes);
    List<Condition> links = listLinks(branch);
    links.removeIf(link -> !kept.containsAll(listFromIndexes(link)));
    List<Select.From> from = new ArrayList<>();
    for (int index : kept) {
      Select.From entry = branch.from().get(index);
      boolean isOptional = entry.optional() && !from.isEmpty();
      from.add(
          new Select.From(
              entry.tableIndex(),
              isOptional,
              isOptional ? renameEntries(entry.on(), kept::indexOf) : Condition.TRUE));
    }
    return new Select(
        from,
        renameEntries(new Condition.And(links), kept::indexOf),
        Expressions.renameEntries(outputs, kept::indexOf),
        branch.storedOnly());
  }

  /** Lists the entries of {@code FROM} at {@code readIndexes}, and those that connect them. */
  public static List<Integer> listConnectedEntries(Select branch, List<Integer> readIndexes) {
    List<Condition> links = listLinks(branch);
    List<Integer> kept = new ArrayList<>(IntStream.range(0, branch.from().size()).boxed().toList());
    for (int previousCount = -1; previousCount != kept.size(); ) {
      previousCount = kept.size();
      for (Integer index : List.copyOf(kept)) {
        if (!readIndexes.contains(index) && !connectsEntries(branch, index, kept, links)) {
          kept.remove(/* element */ index);
          links.removeIf(link -> listFromIndexes(link).contains(index));
        }
      }
    }
    return kept;
  }

  private static List<Condition> listLinks(Select branch) {
    List<Condition> links = new ArrayList<>(Conditions.listConjuncts(branch.where()));
    branch.from().stream()
        .filter(entry -> !entry.optional())
        .forEach(entry -> links.addAll(Conditions.listConjuncts(entry.on())));
    links.removeIf(conjunct -> !isLink(conjunct));
    return links;
  }

  /** Returns whether {@code conjunct} equates columns of different tables. */
  private static boolean isLink(Condition conjunct) {
    return Conditions.listComparisons(conjunct).stream()
        .anyMatch(each -> each instanceof Condition.Equal && listFromIndexes(each).size() > 1);
  }

  /** Returns whether a {@code LEFT JOIN} reads the entry {@code index}, or it joins two others. */
  private static boolean connectsEntries(
      Select branch, int index, List<Integer> kept, List<Condition> links) {
    Set<Integer> joinedIndexes = new HashSet<>();
    for (int other : kept) {
      Select.From entry = branch.from().get(other);
      if (entry.optional() && listFromIndexes(entry.on()).contains(index)) {
        if (other != index) {
          return true;
        }
        joinedIndexes.addAll(listFromIndexes(entry.on()));
      }
    }
    links.stream()
        .map(SearchScopes::listFromIndexes)
        .filter(indexes -> indexes.contains(index))
        .forEach(joinedIndexes::addAll);
    joinedIndexes.remove(index);
    return joinedIndexes.size() > 1;
  }

  private static List<Integer> listFromIndexes(Condition condition) {
    return Expressions.listFromIndexes(Conditions.listOperands(condition));
  }

  private static Condition renameEntries(Condition condition, IntUnaryOperator renaming) {
    return Conditions.mapOperands(condition, each -> Expressions.renameEntries(each, renaming));
  }
}
