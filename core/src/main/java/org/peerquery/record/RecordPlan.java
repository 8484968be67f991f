package org.peerquery.record;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Selection;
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

  /**
   * @param strictColumns the columns without whose value a goal has no row
   * @param goals each a join of {@code features}, by index, on their anchor
   */
  public RecordPlan(
      RecordSchema schema,
      int columnCount,
      BitSet strictColumns,
      List<RecordFeature> features,
      List<int[]> goals) {
    this.schema = schema;
    this.columnCount = columnCount;
    this.strictColumns = strictColumns;
    this.features = features;
    this.goals = goals;
  }

  public long getLayoutFingerprint() {
    return schema.getLayoutFingerprint();
  }

  public int getGoalCount() {
    return goals.size();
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
   * Passes {@code rowConsumer} the rows of the goals of {@code fetch} that pass {@code filters}.
   * They can repeat, and can subsume each other.
   *
   * @param range if not null, only its rows are passed, and other records are hardly evaluated
   * @param workListener runs for about each row that is read or built, and may throw
   */
  public void translateRecords(
      RecordFetch fetch,
      RecordSet records,
      List<Selection.Filter> filters,
      @Nullable SortRange range,
      Runnable workListener,
      Consumer<Row> rowConsumer) {
    List<Row> anchorRows =
        records.getRows(fetch.getLocator().structure().anchor().getAnchorTable());
    if (anchorRows.isEmpty()) {
      return;
    }
    BitSet sortFeatures = new BitSet();
    Consumer<Row> consumer = rowConsumer;
    if (range != null) {
      int column = range.getKey().column();
      fetch.getFeatures().stream()
          .filter(feature -> features.get(feature).findCell(column) != null)
          .forEach(sortFeatures::set);
      consumer =
          row -> {
            if (range.acceptValue(row.get(column))) {
              rowConsumer.accept(row);
            }
          };
    }
    RecordTranslator translator =
        new RecordTranslator(
            features, columnCount, strictColumns, filters, records, workListener, consumer);
    for (Row anchorRow : anchorRows) {
      if (range == null
          || range.acceptValue(
              translator.findFirstValue(anchorRow, sortFeatures, range.getKey()))) {
        translator.translateRecord(anchorRow, fetch.getGoals());
      }
    }
  }
}
