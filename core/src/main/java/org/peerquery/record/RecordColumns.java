package org.peerquery.record;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.proto.SummaryProto;
import org.peerquery.proto.SummaryProto.FilterDefinition.Projection;
import org.peerquery.proto.SummaryProto.FilterDefinition.Step;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** Columns of the rows that one join path reaches from a record's anchor. Immutable. */
public final class RecordColumns {
  /** A longer list of codes is not tested, which only adds rows. */
  private static final int MAX_CONDITION_VALUE_COUNT = 8;

  private final JoinPath path;
  private final List<Integer> columns;
  private final FilterDefinition valueFilter;
  private final FilterDefinition wordPairFilter;
  private final FilterDefinition dateList;
  private final Map<RecordColumns, FilterDefinition> datedFilters =
      Collections.synchronizedMap(new WeakHashMap<>(0));

  /** The caller interns the result, so that instances can be compared by identity. */
  RecordColumns(JoinPath path, List<Integer> columns) {
    this.path = path;
    this.columns = columns;
    Projection projection = encodeProjection();
    valueFilter =
        FilterDefinition.fromProto(
            SummaryProto.FilterDefinition.newBuilder().setValues(projection).build());
    wordPairFilter =
        FilterDefinition.fromProto(valueFilter.toProto().toBuilder().setHasWordPairs(true).build());
    dateList =
        FilterDefinition.fromProto(
            SummaryProto.FilterDefinition.newBuilder().setDates(projection).build());
  }

  /** Returns whether a filter of these columns can exclude more than one of each whole column. */
  public boolean isNarrowerThanColumn() {
    return columns.size() > 1 || !path.getJoins().isEmpty();
  }

  /** Returns null unless a filter can test for {@code domain}. */
  private static @Nullable List<Object> listConditionValues(Domain domain) {
    List<Object> points = domain.allowsKeys() ? null : domain.getPoints();
    return points == null || points.size() > MAX_CONDITION_VALUE_COUNT ? null : points;
  }

  List<Integer> getColumns() {
    return columns;
  }

  public FilterDefinition getValueFilter() {
    return valueFilter;
  }

  public FilterDefinition getWordPairFilter() {
    return wordPairFilter;
  }

  public FilterDefinition getDateList() {
    return dateList;
  }

  /** {@code dates} must have the same anchor. */
  public FilterDefinition getDatedFilter(RecordColumns dates) {
    return datedFilters.computeIfAbsent(
        dates,
        other ->
            FilterDefinition.fromProto(
                valueFilter.toProto().toBuilder().setDates(other.encodeProjection()).build()));
  }

  private Projection encodeProjection() {
    Projection.Builder projection = Projection.newBuilder().addAllColumns(columns);
    addStep(projection, path.getAnchorTable(), Map.of());
    for (JoinPath.Step step : path.getJoins()) {
      var encoded = addStep(projection, step.tableIndex(), step.tests());
      for (JoinPath.ColumnPair pair : step.equalities()) {
        encoded.addColumns(pair.column()).addParentColumns(pair.parentColumn());
      }
    }
    return projection.build();
  }

  private static Step.Builder addStep(
      Projection.Builder projection, int tableIndex, Map<Integer, Domain> tests) {
    Step.Builder step = projection.addStepsBuilder().setTableIndex(tableIndex);
    for (Map.Entry<Integer, Domain> test : new TreeMap<>(tests).entrySet()) {
      List<Object> values = listConditionValues(test.getValue());
      if (values != null) {
        step.addConditionsBuilder()
            .setColumn(test.getKey())
            .addAllValues(Messages.convertAll(values, PackedValues::packValue));
      }
    }
    return step;
  }
}
