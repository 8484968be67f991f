package org.peerquery.logic;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;

/**
 * The rows that the coordinator needs in order to test and rank the candidates of a {@code SEARCH}.
 *
 * @param query selects the original query's columns, then the number of the branch if there are
 *     several, then the other cells that the tests read
 * @param testsByBranch the searches whose candidates can be more than their matches
 */
public record SearchInput(Query query, List<List<Test>> testsByBranch) {
  /** A search, with the columns of {@link #query} that hold its operands and its records. */
  public record Test(
      SearchPattern pattern, List<Integer> cellColumns, List<Integer> recordColumns) {}

  /** Returns the query whose rows are planned and fetched for {@code query}. */
  public static Query findFetchedQuery(Query query) {
    Query input = query.withoutAggregation();
    SearchInput search = planInput(input);
    return search == null ? input : search.query;
  }

  /** Returns null if the members' rows need no test or score. {@code query} has no aggregation. */
  public static @Nullable SearchInput planInput(Query query) {
    if (!query.orderBy().contains(SortKey.RELEVANCE)
        && query.branches().stream().allMatch(branch -> listInexactSearches(branch).isEmpty())) {
      return null;
    }
    List<List<Expression>> outputsByBranch = new ArrayList<>();
    List<List<Test>> testsByBranch = new ArrayList<>();
    for (Select branch : query.branches()) {
      List<Expression> outputs = new ArrayList<>(branch.outputs());
      if (query.branches().size() > 1) {
        outputs.add(new Expression.Literal((long) outputsByBranch.size()));
      }
      List<Test> tests = new ArrayList<>();
      for (Condition.Search search : listInexactSearches(branch)) {
        tests.add(
            new Test(
                SearchPattern.parsePattern(search.text()),
                addOutputs(search.operands(), outputs),
                addOutputs(search.records(), outputs)));
      }
      outputsByBranch.add(outputs);
      testsByBranch.add(tests);
    }
    int columnCount = outputsByBranch.stream().mapToInt(List::size).max().orElseThrow();
    List<Select> branches = new ArrayList<>();
    for (Select branch : query.branches()) {
      List<Expression> outputs = outputsByBranch.get(branches.size());
      while (outputs.size() < columnCount) {
        outputs.add(Expression.NULL);
      }
      branches.add(new Select(branch.from(), branch.where(), outputs, branch.storedOnly()));
    }
    List<String> names = new ArrayList<>(query.columnNames());
    while (names.size() < columnCount) {
      names.add("search_" + (names.size() + 1));
    }
    OptionalLong limit = query.limit().orElse(1) == 0 ? query.limit() : OptionalLong.empty();
    return new SearchInput(new Query(names, branches, List.of(), limit, 0), testsByBranch);
  }

  private static List<Condition.Search> listInexactSearches(Select branch) {
    return Conditions.listSearches(branch).stream()
        .filter(
            search ->
                !SearchPattern.parsePattern(search.text())
                    .hasExactCandidates(search.operands().size()))
        .toList();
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
