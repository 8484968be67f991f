package org.peerquery.logic;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Condition;
import org.peerquery.model.Condition.Search.Mode;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Query;
import org.peerquery.model.SearchScopes;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;

/**
 * The rows that the coordinator needs in order to test and rank the candidates of a {@code SEARCH}.
 *
 * @param query selects the original query's columns, then the number of the branch if there are
 *     several, then the other cells that the tests read. The branches of the {@linkplain
 *     SearchScopes witnesses} come last, and have their keys after their number.
 * @param testsByBranch for each original branch, the searches whose candidates can be more than
 *     their matches
 */
public record SearchInput(Query query, List<List<Test>> testsByBranch) {
  /**
   * A search.
   *
   * @param keyColumns the columns of {@link #query} for {@link
   *     Condition.Search#listKeyExpressions}: {@code cellCount} searched cells, {@code recordCount}
   *     records, and the distinguishing cells
   */
  public record Test(
      SearchPattern pattern,
      boolean isRecordScoped,
      List<Integer> keyColumns,
      int cellCount,
      int recordCount,
      List<Long> witnessBranches) {
    public boolean isRecordIndex(int keyIndex) {
      return keyIndex >= cellCount && keyIndex < cellCount + recordCount;
    }
  }

  public boolean hasWitnesses() {
    return query.branches().size() > testsByBranch.size();
  }

  /** Returns the query whose rows are planned and fetched for {@code query}. */
  public static Query findFetchedQuery(Query query) {
    Query input = query.withoutAggregation();
    SearchInput search = planInput(input);
    return search == null ? input : search.query;
  }

  /** Returns null if the members' rows need no test or score. {@code query} has no aggregation. */
  public static @Nullable SearchInput planInput(Query query) {
    if (!query.orderBy().contains(SortKey.RELEVANCE)
        && query.branches().stream().noneMatch(SearchInput::needsInput)) {
      return null;
    }
    boolean numbersBranches =
        query.branches().size() > 1
            || listInexactSearches(query.branches().getFirst()).stream()
                .anyMatch(search -> !search.records().isEmpty());
    List<Select> branches = new ArrayList<>();
    List<Select> witnessBranches = new ArrayList<>();
    List<List<Test>> testsByBranch = new ArrayList<>();
    for (Select branch : query.branches()) {
      List<Expression> outputs = new ArrayList<>(branch.outputs());
      if (numbersBranches) {
        outputs.add(new Expression.Literal((long) branches.size()));
      }
      List<Test> tests = new ArrayList<>();
      for (Condition.Search search : listInexactSearches(branch)) {
        List<Long> witnessNumbers = new ArrayList<>();
        if (!search.records().isEmpty()) {
          for (Select scope : SearchScopes.listWitnessSelects(branch, search)) {
            witnessNumbers.add((long) query.branches().size() + witnessBranches.size());
            witnessBranches.add(
                createWitnessBranch(
                    scope, search, query.columnNames().size(), witnessNumbers.getLast()));
          }
        }
        List<Expression> keys = new ArrayList<>(search.listKeyExpressions());
        if (search.isRecordScoped()) {
          // The witnesses have all cells that matter.
          Collections.fill(keys.subList(0, search.operands().size()), Expression.NULL);
        }
        tests.add(
            new Test(
                SearchPattern.parsePattern(search.text()),
                search.isRecordScoped(),
                addOutputs(keys, outputs),
                search.operands().size(),
                search.records().size(),
                witnessNumbers));
      }
      branches.add(replaceOutputs(SearchScopes.copySearchedTables(branch), outputs));
      testsByBranch.add(tests);
    }
    branches.addAll(witnessBranches);
    int columnCount = branches.stream().mapToInt(each -> each.outputs().size()).max().orElseThrow();
    branches.replaceAll(
        branch -> {
          List<Expression> outputs = new ArrayList<>(branch.outputs());
          outputs.addAll(Collections.nCopies(columnCount - outputs.size(), Expression.NULL));
          return replaceOutputs(branch, outputs);
        });
    List<String> names = new ArrayList<>(query.columnNames());
    while (names.size() < columnCount) {
      names.add("search_" + (names.size() + 1));
    }
    OptionalLong limit = query.limit().orElse(1) == 0 ? query.limit() : OptionalLong.empty();
    return new SearchInput(new Query(names, branches, List.of(), limit, 0), testsByBranch);
  }

  private static boolean needsInput(Select branch) {
    return !listInexactSearches(branch).isEmpty()
        || (!Conditions.listSearches(branch).isEmpty()
            && SearchScopes.copySearchedTables(branch).from().size() > branch.from().size());
  }

  private static List<Condition.Search> listInexactSearches(Select branch) {
    return Conditions.listSearches(branch).stream()
        .filter(
            search ->
                !SearchPattern.parsePattern(search.text())
                    .hasExactCandidates(
                        search.isRecordScoped()
                            ? SearchPattern.RECORD_CELL_COUNT
                            : search.operands().size()))
        .toList();
  }

  private static Select createWitnessBranch(
      Select scope, Condition.Search search, int columnCount, long branchNumber) {
    List<Expression> outputs = new ArrayList<>(Collections.nCopies(columnCount, Expression.NULL));
    outputs.add(new Expression.Literal(branchNumber));
    outputs.addAll(scope.outputs());
    Condition wordFilter =
        new Condition.Search(
            scope.outputs().subList(0, search.operands().size()).stream()
                .filter(operand -> !operand.equals(Expression.NULL))
                .toList(),
            List.of(),
            List.of(),
            search.text(),
            search.isRecordScoped() ? Mode.ANY_PHRASE : Mode.ANY_EXCLUDED_PHRASE);
    return new Select(
        scope.from(),
        new Condition.And(List.of(scope.where(), wordFilter)),
        outputs,
        scope.storedOnly());
  }

  private static Select replaceOutputs(Select select, List<Expression> outputs) {
    return new Select(select.from(), select.where(), outputs, select.storedOnly());
  }

  /** Returns the index of each of {@code expressions}, after adding those that are new. */
  private static List<Integer> addOutputs(List<Expression> expressions, List<Expression> outputs) {
    for (Expression expression : expressions) {
      if (!outputs.contains(expression)) {
        outputs.add(expression);
      }
    }
    return expressions.stream().map(outputs::indexOf).toList();
  }
}
