package org.peerquery.record;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.proto.SummaryProto;
import org.peerquery.wire.PackedValues;

/**
 * A sequence of equijoins that leads from a record's anchor row to rows of {@code tableIndex}.
 * {@link RecordSchema} interns it, so it is compared by identity. Immutable.
 */
final class JoinPath {
  /** The equality of a column of the parent's row with one of this path's row. */
  record ColumnPair(int parentColumn, int column) {}

  /**
   * The last join of a path.
   *
   * @param parent null for the anchor itself
   * @param tests by column, the domain that the row's cell must lie in
   */
  record Step(
      @Nullable JoinPath parent,
      int tableIndex,
      List<ColumnPair> equalities,
      Map<Integer, Domain> tests) {}

  private final RecordSchema schema;
  private final int id;
  private final Step step;

  /** The steps from the anchor, without the anchor's own. */
  private final List<Step> joins;

  private final int anchorTable;

  private final @Nullable JoinPath untestedPath;
  private final Map<Integer, ByteString> semiJoinsByColumn = new ConcurrentHashMap<>(0);

  /** {@code untestedPath} is null if no step of this path has a test. */
  JoinPath(RecordSchema schema, int id, Step step, @Nullable JoinPath untestedPath) {
    this.untestedPath = untestedPath;
    this.schema = schema;
    this.id = id;
    this.step = step;
    JoinPath parent = step.parent();
    List<Step> steps = new ArrayList<>();
    if (parent != null) {
      steps.addAll(parent.joins);
      steps.add(step);
    }
    joins = List.copyOf(steps);
    anchorTable = parent == null ? step.tableIndex() : parent.anchorTable;
  }

  RecordSchema getSchema() {
    return schema;
  }

  int getId() {
    return id;
  }

  Step getStep() {
    return step;
  }

  int getTableIndex() {
    return step.tableIndex();
  }

  int getAnchorTable() {
    return anchorTable;
  }

  List<Step> getJoins() {
    return joins;
  }

  /** Returns the path with the same joins and no tests. */
  JoinPath getUntestedPath() {
    return untestedPath == null ? this : untestedPath;
  }

  /**
   * Returns a serialized semi-join that has at least the values of {@code column} in this path's
   * rows. It keeps one equality of the last join, and the constants of its two rows.
   */
  ByteString getSemiJoin(int column) {
    return semiJoinsByColumn.computeIfAbsent(
        column,
        _ -> {
          ColumnPair pair = step.equalities().getFirst();
          return SummaryProto.SemiJoin.newBuilder()
              .setSource(projectColumn(column))
              .setJoinColumn(pair.column())
              .setPartner(Objects.requireNonNull(step.parent()).projectColumn(pair.parentColumn()))
              .build()
              .toByteString();
        });
  }

  private SummaryProto.SemiJoin.Projection.Builder projectColumn(int column) {
    var projection =
        SummaryProto.SemiJoin.Projection.newBuilder()
            .setTableIndex(step.tableIndex())
            .setColumn(column);
    step.tests()
        .forEach(
            (testedColumn, domain) -> {
              List<Object> points = domain.allowsKeys() ? null : domain.getPoints();
              if (points != null && points.size() == 1) {
                projection
                    .addConditionsBuilder()
                    .setColumn(testedColumn)
                    .setValue(PackedValues.packValue(points.getFirst()));
              }
            });
    return projection;
  }

  /** A path that visits a table twice can lead to other records, and so to many rows. */
  boolean repeatsTable() {
    return joins.stream()
            .mapToInt(Step::tableIndex)
            .filter(table -> table != anchorTable)
            .distinct()
            .count()
        < joins.size();
  }
}
