package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Records;
import org.peerquery.storage.bulk.DamagedFileException;
import org.peerquery.storage.snapshot.RowArray;
import org.peerquery.storage.snapshot.RowArrays;
import org.slf4j.LoggerFactory;

/**
 * Takes over a count or a page of a large snapshot once its joins have read many rows, if the
 * snapshot's {@linkplain RowArray arrays} can replace them. Used by one task.
 */
final class ArrayEvaluation {
  /** The arrays have a fixed cost of about this many rows. */
  private static final int MIN_ROW_COUNT = 512;

  /** A pass over an array takes the time of one row for this many elements. */
  private static final int CODES_PER_ROW = 8192;

  /**
   * The joins can complete a page of any number of candidates soon. Sorting these takes a row's
   * time.
   */
  private static final int CANDIDATES_PER_ROW = 32;

  private static final int RETRY_FACTOR = 4;

  /** Unwinds the joins, since the task that it holds has all rows. */
  static final class CompletedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final transient TaskState task;

    CompletedException(TaskState task) {
      super(null, null, false, false);
      this.task = task;
    }
  }

  private final CompiledSubquery subquery;
  private final Selection selection;
  private final TableReader reader;
  private final RowArrays arrays;
  private final Supplier<TaskState> taskFactory;

  private ArrayEvaluation(
      CompiledSubquery subquery,
      Selection selection,
      TableReader reader,
      RowArrays arrays,
      Supplier<TaskState> taskFactory) {
    this.subquery = subquery;
    this.selection = selection;
    this.reader = reader;
    this.arrays = arrays;
    this.taskFactory = taskFactory;
  }

  /** Lets a later read of {@code reader} throw a {@link CompletedException}. */
  static void watchReads(
      CompiledSubquery subquery,
      Selection selection,
      TableReader reader,
      Supplier<TaskState> taskFactory) {
    RowArrays arrays = reader.findRowArrays();
    Selection.Page page = selection.page();
    if (arrays != null
        && (selection.count() != null || (page != null && !page.order().isEmpty()))) {
      long maxRowCount = 0;
      for (Atom atom : subquery.getMergedGoals().atoms()) {
        maxRowCount = Math.max(maxRowCount, arrays.getRowCount(atom.getTableIndex()));
      }
      new ArrayEvaluation(subquery, selection, reader, arrays, taskFactory)
          .scheduleAttempt(MIN_ROW_COUNT + maxRowCount / CODES_PER_ROW);
    }
  }

  private void scheduleAttempt(long rowCount) {
    reader.watchRowCount(
        rowCount,
        () -> {
          TaskState task = taskFactory.get();
          try {
            if (collectRows(task, CANDIDATES_PER_ROW * rowCount)) {
              throw new CompletedException(task);
            }
          } catch (DamagedFileException e) {
            LoggerFactory.getLogger(ArrayEvaluation.class)
                .warn("Reading each row instead of a row array: {}", e.getMessage());
          }
          if (selection.page() != null) {
            scheduleAttempt(RETRY_FACTOR * rowCount);
          }
        });
  }

  private boolean collectRows(TaskState task, long maxCandidateCount) throws SQLException {
    MergedSubquery merged = subquery.getMergedGoals();
    Selection.Page page = selection.page();
    int anchorTerm =
        page != null
            ? Arrays.stream(SortedPage.listTerms(merged, page.order().getFirst()))
                .findFirst()
                .orElse(-1)
            : merged
                .getRequiredPart(0)
                .findOutput(Objects.requireNonNull(selection.count()).recordColumn());
    KeyTree tree = anchorTerm < 0 ? null : KeyTree.planTree(merged, reader.getSchema(), anchorTerm);
    List<GoalFamily> families =
        GoalFamily.splitGoals(
            merged,
            IntStream.range(0, merged.goals().length).toArray(),
            selection.filters().stream().mapToInt(Selection.Filter::column).toArray());
    if (tree == null || families.stream().anyMatch(family -> family.common() == null)) {
      return false;
    }
    AnchorRows rows = new AnchorRows(subquery, selection.filters(), families, tree, task, reader);
    if (page != null) {
      return new SortedPage(merged, tree, rows, page, task).collectRows(arrays, maxCandidateCount);
    }
    CountObservations observations = CountObservations.findObservations(merged, tree, selection);
    if (observations == null
        || Records.findParentKey(reader.getSchema().layout(), tree.getAnchor().atom.getTableIndex())
            != null) {
      return false;
    }
    RowClassifier classifier =
        new RowClassifier(merged, tree, observations, rows, reader, task.budget());
    return new ClassCount(merged, tree, rows, classifier, task.collector())
        .collectRecords(arrays, anchorTerm);
  }
}
