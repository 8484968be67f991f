package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordDisjunction;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.storage.lookup.ColumnAccess;

/** Chooses the rows that one goal starts from, and passes them to a join. */
final class GoalExecution {
  /**
   * A frequent name has thousands of rows in a large table. Once they are all buffered, no other
   * index is tried, and the task's other goals reuse them.
   */
  private static final int SELECTIVE_READ_AHEAD_BYTES = 512 << 10;

  /** A given name has far more rows than a surname, although their paths have the same rank. */
  private static final int TRIAL_BYTES = 8 << 10;

  private static final int FILTER_TRIAL_BYTES = 1 << 20;

  /** About the rows of {@link RowStream#READ_AHEAD_BYTES}. */
  private static final int FEW_ROW_COUNT = 256;

  /** About the rows of {@link #SELECTIVE_READ_AHEAD_BYTES}. */
  private static final int SELECTIVE_ROW_COUNT = 2048;

  /** A sample may read this part of the rows of the best filter. */
  private static final int SAMPLE_DIVISOR = 8;

  private record SearchResult(ValueSearch search, RowIdProbes probes, long rowCount) {}

  /** Continues from the candidate rows of the required atom at {@code atomIndex}. */
  interface Join {
    void joinStartRows(int atomIndex, RowStream rows, boolean stopsAtFullPage) throws SQLException;
  }

  private final GoalRequest request;
  private final @Nullable Join join;
  private final Goal goal;
  private final @Nullable Domain[] variableDomains;
  private final List<Constraint.Member> constraints;
  private final List<WordDisjunction> disjunctions = new ArrayList<>(0);

  /** Without a {@code join}, the goal runs as block joins. */
  GoalExecution(GoalRequest request, @Nullable Join join) {
    this.join = join;
    this.request = request;
    this.goal = request.compiled().getGoal();
    this.variableDomains = new Domain[goal.variableCount()];
    System.arraycopy(
        request.compiled().getConstantDomains(), 0, variableDomains, 0, variableDomains.length);
    this.constraints = new ArrayList<>(request.filters().size());
    for (Selection.Filter filter : request.filters()) {
      constraints.add(
          new Constraint.Member(
              Objects.requireNonNull(request.compiled().findRequiredOutput(filter.column())).term(),
              filter.domain()));
    }
    DomainPushdown.pushConstraints(constraints, variableDomains);
    for (Constraint.Member member : constraints) {
      WordDisjunction words = WordDisjunction.findDisjunction(member.term(), member.domain());
      if (words != null) {
        disjunctions.add(words);
      }
    }
  }

  /** Adds all rows to the collector. */
  void collectRows() throws SQLException {
    if (goal.required().atoms().isEmpty()) {
      new BlockJoin(request, variableDomains).joinGroupsOnly();
      return;
    }
    List<AccessPath> paths = listPaths();
    if (paths == null) {
      return;
    }
    if (request.task().fetcher().isEmbedded()
        && paths.stream().filter(path -> path.cost() < AccessPath.RANGE_COST).count() > 1
        && joinSmallPath(paths, AccessPath.RANGE_COST, TRIAL_BYTES)) {
      return;
    }
    AccessPath best = paths.isEmpty() ? null : paths.get(0);
    boolean isSelective = best != null && best.cost() < AccessPath.RANGE_COST;
    if (!isSelective && !disjunctions.isEmpty() && joinWordPaths(best)) {
      return;
    }
    if (!isSelective && joinSearchedRows(paths)) {
      return;
    }
    // The task's other goals would repeat a scan whose rows are not all buffered.
    boolean isScan = best != null && best.isFromRequest() && !best.usesIndex();
    try (RowStream rows = openRows(best, isScan ? computeScanBytes() : getReadAheadBytes(best))) {
      if (rows.isFullyBuffered()
          || best == null
          || !((isSelective && joinSearchedRows(paths))
              || joinOtherPath(best, paths.subList(1, paths.size())))) {
        int atomIndex = best == null ? 0 : best.atomIndex();
        if (!rows.isFullyBuffered() && request.task().fetcher().isEmbedded()) {
          stopAtForecast(
              rows,
              count -> {
                try (PathCounter counter = request.task().fetcher().createCounter()) {
                  return counter.exceedsCount(getTableIndex(atomIndex), best, count);
                }
              });
        }
        joinRows(atomIndex, rows, false);
      }
    }
  }

  /**
   * Starts from a {@link ValueSearch}, or from a filter with fewer rows. Returns whether it did.
   */
  private boolean joinSearchedRows(List<AccessPath> paths) throws SQLException {
    List<ValueSearch> searches = new ValueSearchPlanner(request, constraints).planSearches(paths);
    if (searches.isEmpty() || !request.task().fetcher().isEmbedded()) {
      return false;
    }
    List<AccessPath> others = listOtherPaths(paths, searches);
    try (PathCounter counter = openCounter(others)) {
      AccessPath smallest = counter.findSmallestPath(FEW_ROW_COUNT);
      SearchResult found = smallest == null ? runSearches(searches) : null;
      if (found != null && found.rowCount > FEW_ROW_COUNT) {
        smallest = counter.findSmallestPath(found.rowCount);
      }
      if (smallest != null) {
        joinAllPaths(List.of(smallest));
      } else if (found != null) {
        try (RowStream rows = openRows(found)) {
          if (!rows.readAhead(RowStream.READ_AHEAD_BYTES)) {
            stopAtForecast(rows, count -> found.rowCount > count);
          }
          joinRows(found.search.atomIndex(), rows, false);
        }
      }
      return smallest != null || found != null;
    }
  }

  /**
   * Chooses rows from which all results follow, for {@link AnchorRows}, or returns null if only a
   * scan has them. Words come first, since no array can test them.
   */
  @Nullable List<AnchorRows.Start> chooseStarts() throws SQLException {
    List<AccessPath> paths = listPaths();
    if (paths == null) {
      return List.of();
    }
    List<ValueSearch> searches = new ValueSearchPlanner(request, constraints).planSearches(paths);
    List<AccessPath> chosen = listOtherPaths(paths, searches);
    chosen.removeIf(path -> !path.usesIndex());
    List<List<AccessPath>> pathsByWord = listWordPaths();
    boolean hasWords = chosen.stream().anyMatch(GoalExecution::hasWords);
    chosen.removeIf(path -> hasWords && !hasWords(path));
    if (!hasWords && !pathsByWord.isEmpty()) {
      chosen = pathsByWord.getFirst();
    } else if (chosen.size() != 1 || !(hasWords || searches.isEmpty())) {
      SearchResult found = hasWords ? null : runSearches(searches);
      try (PathCounter counter = openCounter(chosen)) {
        AccessPath smallest =
            counter.findSmallestPath(found == null ? Long.MAX_VALUE : found.rowCount);
        if (smallest == null) {
          return found == null
              ? null
              : List.of(new AnchorRows.Start(found.search.atomIndex(), null, found.probes));
        }
        chosen = List.of(smallest);
      }
    }
    return chosen.stream().map(path -> new AnchorRows.Start(path.atomIndex(), path, null)).toList();
  }

  private static boolean hasWords(AccessPath path) {
    return !path.domain().listRequiredWords().isEmpty();
  }

  private void stopAtForecast(RowStream rows, OverflowForecast.StartRows startRows) {
    TaskState task = request.task();
    OverflowForecast forecast =
        new OverflowForecast(
            task.collector().getRowLimit(),
            () -> task.collector().buildTruncatedResult().rows().size(),
            task.budget()::getUsedTimeShare,
            startRows);
    rows.limitRows(
        rowCount -> {
          if (forecast.predictsOverflow(rowCount)) {
            throw task.budget().stopAtRowLimit();
          }
          return true;
        });
  }

  /** Counts those of {@code paths} that have an index, unless each count would be a round trip. */
  private PathCounter openCounter(List<AccessPath> paths) throws SQLException {
    PathCounter counter = request.task().fetcher().createCounter();
    for (AccessPath path : paths) {
      if (path.usesIndex() && request.task().fetcher().isEmbedded()) {
        counter.addPath(getTableIndex(path.atomIndex()), path);
      }
    }
    return counter;
  }

  private static List<AccessPath> listOtherPaths(
      List<AccessPath> paths, List<ValueSearch> searches) {
    List<AccessPath> others = new ArrayList<>(paths);
    others.removeIf(
        path ->
            !path.isFromRequest()
                || searches.stream().anyMatch(search -> search.replacesPath(path)));
    return others;
  }

  /** Returns the result with the fewest rows, or null if none of {@code searches} has an index. */
  private @Nullable SearchResult runSearches(List<ValueSearch> searches) throws SQLException {
    SearchResult best = null;
    for (ValueSearch search : searches) {
      RowIdProbes probes =
          request.task().fetcher().searchValues(getTableIndex(search.atomIndex()), search);
      long rowCount = probes == null ? 0 : probes.countRows();
      if (probes != null && (best == null || rowCount < best.rowCount)) {
        best = new SearchResult(search, probes, rowCount);
      }
    }
    return best;
  }

  private RowStream openRows(SearchResult found) {
    return request.task().fetcher().openRows(getTableIndex(found.search.atomIndex()), found.probes);
  }

  /** A task that can end after its first rows buffers fewer. */
  private int computeScanBytes() {
    return Math.max(
        FILTER_TRIAL_BYTES,
        request.task().fetcher().computeSharedBytes(request.task().collector().getRowLimit()));
  }

  /**
   * Starts from the rows that have one word in any of the columns that can supply it, and returns
   * whether it did. It takes a word with few rows, or else the longest if {@code best} is a scan.
   */
  private boolean joinWordPaths(@Nullable AccessPath best) throws SQLException {
    List<List<AccessPath>> pathsByWord = listWordPaths();
    for (int maxBytes : List.of(TRIAL_BYTES, SELECTIVE_READ_AHEAD_BYTES)) {
      for (List<AccessPath> paths : pathsByWord) {
        if (hasFewRows(paths, maxBytes)) {
          joinAllPaths(paths);
          return true;
        }
      }
    }
    if (pathsByWord.isEmpty() || (best != null && best.isFromRequest() && best.usesIndex())) {
      return false;
    }
    joinAllPaths(pathsByWord.getFirst());
    return true;
  }

  /** Omits each word for which a column has no index. */
  private List<List<AccessPath>> listWordPaths() {
    List<List<AccessPath>> pathsByWord = new ArrayList<>();
    for (WordDisjunction words : disjunctions) {
      for (Domain wordDomain : words.wordDomains()) {
        @Nullable Domain[] domains = new Domain[variableDomains.length];
        words.variables().forEach(variable -> domains[variable] = wordDomain);
        List<AccessPath> paths = Objects.requireNonNull(listPaths(domains));
        if (paths.size() >= words.variables().size()
            && paths.stream().allMatch(AccessPath::usesIndex)) {
          pathsByWord.add(paths);
        }
      }
    }
    return pathsByWord;
  }

  /** Words find about as many rows as the name that has them. */
  private static int getReadAheadBytes(@Nullable AccessPath path) {
    return path != null
            && (path.cost() < AccessPath.RANGE_COST || !path.domain().listRequiredWords().isEmpty())
        ? SELECTIVE_READ_AHEAD_BYTES
        : RowStream.READ_AHEAD_BYTES;
  }

  private boolean hasFewRows(List<AccessPath> paths, int maxBytes) throws SQLException {
    for (AccessPath path : paths) {
      if (readFewRows(path, maxBytes) == null) {
        return false;
      }
    }
    return true;
  }

  private void joinAllPaths(List<AccessPath> paths) throws SQLException {
    for (AccessPath path : paths) {
      try (RowStream rows = openRows(path, SELECTIVE_READ_AHEAD_BYTES)) {
        joinRows(path.atomIndex(), rows, false);
      }
    }
  }

  /**
   * Starts from one of {@code others} that has few rows, and returns whether it did. The one row
   * that a constant finds is mostly a code that the whole table refers to, so a filter gets a
   * larger trial first.
   */
  private boolean joinOtherPath(AccessPath best, List<AccessPath> others) throws SQLException {
    List<AccessPath> constants = others.stream().filter(path -> !path.isFromRequest()).toList();
    List<AccessPath> filters =
        new ArrayList<>(others.stream().filter(AccessPath::isFromRequest).toList());
    filters.removeIf(path -> !path.usesIndex());
    if (!filters.isEmpty() && request.task().fetcher().isEmbedded()) {
      filters.addFirst(best);
      try (PathCounter counter = openCounter(filters)) {
        AccessPath smallest = Objects.requireNonNull(counter.findSmallestPath(Long.MAX_VALUE));
        if (!smallest.equals(best)) {
          joinAllPaths(List.of(smallest));
          return true;
        }
      }
    } else if (joinSmallPath(filters, Integer.MAX_VALUE, RowStream.READ_AHEAD_BYTES)) {
      return true;
    }
    for (AccessPath constant : constants) {
      List<Row> rows =
          constant.usesIndex() ? readFewRows(constant, RowStream.READ_AHEAD_BYTES) : null;
      if (rows != null) {
        List<Row> filtered =
            rows.isEmpty() || !best.isFromRequest() ? null : readFewRows(best, FILTER_TRIAL_BYTES);
        joinFewRows(filtered == null ? constant : best, filtered == null ? rows : filtered);
        return true;
      }
    }
    return false;
  }

  private @Nullable List<Row> readFewRows(AccessPath path, int maxBytes) throws SQLException {
    return request.task().fetcher().readFewRows(getTableIndex(path.atomIndex()), path, maxBytes);
  }

  private void joinFewRows(AccessPath path, List<Row> rows) throws SQLException {
    joinRows(path.atomIndex(), RowStream.ofRows(rows), false);
  }

  private int getTableIndex(int atomIndex) {
    return goal.required().getAtomArray()[atomIndex].getTableIndex();
  }

  /**
   * The ranks are guesses, so this starts from the first index below {@code costLimit} whose rows
   * fit in {@code maxBytes}. Returns whether there was one.
   */
  private boolean joinSmallPath(List<AccessPath> paths, int costLimit, int maxBytes)
      throws SQLException {
    for (AccessPath path : paths) {
      List<Row> rows =
          path.usesIndex() && path.cost() < costLimit ? readFewRows(path, maxBytes) : null;
      if (rows != null) {
        joinFewRows(path, rows);
        return true;
      }
    }
    return false;
  }

  /**
   * Adds rows in about the order of {@code key} until the page is full, if an index has that order
   * and no filter is more selective. The page's last row then bounds the rows that matter.
   */
  void sampleRows(SortKey key, Interval remaining) throws SQLException {
    Output output = request.compiled().findRequiredOutput(key.column());
    List<AccessPath> paths = listPaths();
    if (output == null || paths == null) {
      return;
    }
    int sortVariable = output.term() instanceof Term.Variable variable ? variable.index() : -1;
    ValueSearchPlanner planner = new ValueSearchPlanner(request, constraints);
    List<ValueSearch> searches = planner.planSearches(paths);
    List<AccessPath> others = listOtherPaths(paths, searches);
    // A sample skips to the range of its own column, but not to a pattern's matches.
    others.removeIf(
        path ->
            goal.required().getAtomArray()[path.atomIndex()].getVariable(path.column())
                    == sortVariable
                && path.cost() >= AccessPath.RANGE_COST
                && path.domain().patterns().isEmpty());
    if (hasSelectivePath(others)) {
      return;
    }
    SearchResult filtered = runSearches(searches);
    if (filtered != null
        && filtered.rowCount
            <= Math.min(FEW_ROW_COUNT, 2L * request.task().collector().getRowLimit())) {
      return;
    }
    ValueSearch ordered =
        planner.planOrderedSearch(
            new Constraint.Member(output.term(), Domain.ofIntervals(List.of(remaining))),
            key.descending(),
            filtered == null ? null : filtered.search);
    boolean usesFilter = filtered != null && ordered != null && ordered.hasRowsOf(filtered.search);
    if (filtered != null && !usesFilter && filtered.rowCount <= SELECTIVE_ROW_COUNT) {
      return;
    }
    SearchResult sorted = ordered == null ? null : runSearches(List.of(ordered));
    long maxRowCount = filtered == null || usesFilter ? Long.MAX_VALUE : filtered.rowCount;
    try (PathCounter counter = openCounter(others)) {
      // The sort column can correlate with a filter, whose rows then all come late.
      RowStream.RowLimit limit =
          rowCount ->
              rowCount <= FEW_ROW_COUNT
                  || (SAMPLE_DIVISOR * rowCount <= maxRowCount
                      && counter.findSmallestPath(SAMPLE_DIVISOR * rowCount) == null);
      if (sorted != null) {
        try (RowStream rows = openRows(sorted)) {
          rows.limitRows(limit);
          joinRows(sorted.search.atomIndex(), rows, true);
        }
      } else if (sortVariable >= 0) {
        sampleStoredIndex(sortVariable, remaining, key.descending(), limit);
      }
    }
  }

  private void sampleStoredIndex(
      int variable, Interval remaining, boolean isDescending, RowStream.RowLimit limit)
      throws SQLException {
    Domain domain =
        Objects.requireNonNullElse(variableDomains[variable], Domain.VALUES)
            .intersectDomain(Domain.ofIntervals(List.of(remaining)));
    List<Atom> atoms = goal.required().atoms();
    for (int atomIndex = 0;
        atomIndex < atoms.size() && !domain.intervals().isEmpty();
        atomIndex++) {
      Atom atom = atoms.get(atomIndex);
      for (int index = 0; index < atom.getWidth(); index++) {
        ColumnAccess column = request.task().fetcher().getColumn(atom.getTableIndex(), index);
        if (atom.getVariable(index) == variable && column.isIndexed() && column.supportsOrder()) {
          Interval hull =
              new Interval(
                  domain.intervals().getFirst().low(),
                  true,
                  domain.intervals().getLast().high(),
                  true);
          AccessPath path = new AccessPath(atomIndex, index, domain, 0);
          try (RowStream rows =
              request
                  .task()
                  .fetcher()
                  .openOrderedRows(atom.getTableIndex(), path, hull, isDescending)) {
            rows.limitRows(limit);
            joinRows(atomIndex, rows, true);
          }
          return;
        }
      }
    }
  }

  /** Returns whether a filter has so few rows that no sort key needs a sample. */
  boolean isSelective() {
    List<AccessPath> paths = listPaths();
    return paths == null || (!paths.isEmpty() && paths.get(0).cost() < AccessPath.RANGE_COST);
  }

  /** A sample would read most of the sort column's index to find the few rows on such a path. */
  private boolean hasSelectivePath(List<AccessPath> paths) throws SQLException {
    for (AccessPath path : paths) {
      if (path.cost() < AccessPath.RANGE_COST
          || (path.usesIndex() && readFewRows(path, getReadAheadBytes(path)) != null)) {
        return true;
      }
    }
    for (List<AccessPath> wordPaths : listWordPaths()) {
      if (hasFewRows(wordPaths, SELECTIVE_READ_AHEAD_BYTES)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the paths to start from, the best first, or null if the goal has no row. */
  private @Nullable List<AccessPath> listPaths() {
    return listPaths(variableDomains);
  }

  @SuppressWarnings("ReferenceEquality") // A filter replaces the domain that it narrows.
  private @Nullable List<AccessPath> listPaths(@Nullable Domain[] domains) {
    List<AccessPath> paths = new ArrayList<>(2);
    List<Atom> atoms = goal.required().atoms();
    for (int atomIndex = 0; atomIndex < atoms.size(); atomIndex++) {
      Atom atom = atoms.get(atomIndex);
      for (int column = 0; column < atom.getWidth(); column++) {
        int variable = atom.getVariable(column);
        Domain domain = variable == Atom.UNUSED ? null : domains[variable];
        if (domain == null) {
          continue;
        }
        if (domain.intervals().isEmpty()) {
          return null;
        }
        paths.add(
            AccessPath.estimatePath(
                atomIndex,
                column,
                request.task().fetcher().getColumn(atom.getTableIndex(), column),
                domain,
                domain != request.compiled().getConstantDomains()[variable]));
        if (paths.getLast().cost() < paths.get(0).cost()) {
          Collections.swap(paths, 0, paths.size() - 1);
        }
      }
    }
    return paths;
  }

  private RowStream openRows(@Nullable AccessPath path, int readAheadBytes) throws SQLException {
    return request
        .task()
        .fetcher()
        .openRows(
            goal.required().atoms().get(path == null ? 0 : path.atomIndex()).getTableIndex(),
            path,
            readAheadBytes);
  }

  void joinRows(int atomIndex, RowStream rows, boolean stopsAtFullPage) throws SQLException {
    if (rows.isFullyBuffered() && rows.getBufferedRows().isEmpty()) {
      return;
    }
    (join != null ? join : new BlockJoin(request, variableDomains))
        .joinStartRows(atomIndex, rows, stopsAtFullPage);
  }
}
