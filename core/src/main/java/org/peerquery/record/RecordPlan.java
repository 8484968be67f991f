package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Selection;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Row;

/**
 * The goals of one member's subquery, in a form that runs on fetched records. A <i>record</i> is an
 * anchor row with the rows that join it.
 *
 * <p>The result equals the member's own. Each fetched row is a stored row, so each match is true. A
 * match that passes the filters has an anchor row that the goal's {@link Locator} selects, and its
 * other rows lie on the join paths of the fetch, so none is missing. A member omits a row that
 * another subsumes, which only omits subsumed results. See journal/records.md. Immutable.
 */
public final class RecordPlan {
  private final RecordSchema schema;
  private final int columnCount;
  private final BitSet strictColumns;
  private final List<RecordFeature> features;
  private final List<int[]> goals;
  private final IntFunction<MappingPath> paths;

  /**
   * @param strictColumns the columns without whose value a goal has no row
   * @param goals each a join of {@code features}, by index, on their anchor
   * @param paths gives the path of the goal with an index
   */
  public RecordPlan(
      RecordSchema schema,
      int columnCount,
      BitSet strictColumns,
      List<RecordFeature> features,
      List<int[]> goals,
      IntFunction<MappingPath> paths) {
    this.schema = schema;
    this.columnCount = columnCount;
    this.strictColumns = strictColumns;
    this.features = features;
    this.goals = goals;
    this.paths = paths;
  }

  public long getLayoutFingerprint() {
    return schema.getLayoutFingerprint();
  }

  RecordFeature getFeature(int index) {
    return features.get(index);
  }

  public int getGoalCount() {
    return goals.size();
  }

  public List<MappingPath> listPaths(BitSet goalIndexes) {
    List<MappingPath> listed = new ArrayList<>(goalIndexes.cardinality());
    for (int goal = goalIndexes.nextSetBit(0); goal >= 0; goal = goalIndexes.nextSetBit(goal + 1)) {
      listed.add(paths.apply(goal));
    }
    return listed;
  }

  /**
   * Returns the fetches that have all records whose rows pass {@code filters}, without those that
   * {@code test} shows to be empty. Returns null if the filters locate no records.
   */
  public @Nullable List<RecordFetch> listFetches(
      List<Selection.Filter> filters, OutputSources.SourceTest test) {
    return new FetchPlanner(schema, features, filters, test).listFetches(goals);
  }

  /**
   * Passes {@code rowConsumer} the rows of the goals of {@code fetch} that pass {@code filters},
   * each with the index of its goal. They can repeat, and can subsume each other.
   *
   * @param range if not null, only its rows are passed, and other records are hardly evaluated
   * @param workListener runs for about each row that is read or built, and may throw
   */
  public void translateRecords(
      RecordFetch fetch,
      RecordSource records,
      List<Selection.Filter> filters,
      @Nullable SortRange range,
      Runnable workListener,
      ObjIntConsumer<Row> rowConsumer) {
    List<Row> anchorRows =
        records.listAnchorRows(fetch.getLocator().structure().anchor().getAnchorTable());
    if (anchorRows.isEmpty()) {
      return;
    }
    FeatureValues values =
        new FeatureValues(features, strictColumns, filters, records, workListener);
    RecordTranslator translator =
        new RecordTranslator(
            goals,
            columnCount,
            values,
            workListener,
            (row, goalIndex) -> {
              if (range == null || range.acceptValue(row.get(range.getKey().column()))) {
                rowConsumer.accept(row, goalIndex);
              }
            });
    int[] sortFeatures = listFeatures(fetch, range == null ? -1 : range.getKey().column());
    int[] filteredFeatures =
        listFeatures(fetch, filters.isEmpty() ? -1 : filters.getFirst().column());
    for (Row anchorRow : anchorRows) {
      values.selectRecord(anchorRow);
      if ((range == null || range.acceptValue(values.findFirstValue(sortFeatures, range.getKey())))
          && (filters.isEmpty() || hasAnyMatch(values, filteredFeatures))) {
        translator.translateRecord(fetch.getGoalIndexes());
      }
    }
  }

  /** Lists the features of the goals of {@code fetch} that have {@code column}, and none for -1. */
  private int[] listFeatures(RecordFetch fetch, int column) {
    BitSet used = fetch.getFeatures();
    int[] listed = new int[column < 0 ? 0 : used.cardinality()];
    int count = 0;
    for (int index = 0, feature = -1; index < listed.length; index++) {
      feature = used.nextSetBit(feature + 1);
      listed[count] = feature;
      count += features.get(feature).findCellIndex(column) < 0 ? 0 : 1;
    }
    return Arrays.copyOf(listed, count);
  }

  private static boolean hasAnyMatch(FeatureValues values, int[] testedFeatures) {
    for (int feature : testedFeatures) {
      if (values.hasMatch(feature)) {
        return true;
      }
    }
    return false;
  }
}
