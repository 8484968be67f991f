package org.peerquery.storage.snapshot;

import static org.peerquery.wire.Messages.checkIndex;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SemiJoin;
import org.peerquery.storage.summary.SummaryBuilder;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;
import org.slf4j.LoggerFactory;

/**
 * Extends a snapshot's summary with the filters of the semi-joins that coordinators request. They
 * are built in the background, at most once, and held only in memory. Thread-safe.
 */
final class SemiJoinFilters {
  /** Bounds one build to some seconds. */
  private static final int MAX_TABLE_ROW_COUNT = 5_000_000;

  private static final int MAX_ENCODING_BYTES = 1 << 10;

  /** One thread for all snapshots of the process, which ends when it is idle. */
  static final Executor SHARED_EXECUTOR =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          DaemonThreads.createReplaceableBuilder().name("semi-join-filter").factory());

  private final Path file;
  private final Layout layout;
  private final SnapshotProto.SnapshotMetadata metadata;
  private final Executor executor;
  private final Set<SemiJoin> requested = new HashSet<>();

  /** Only {@code executor} replaces it. */
  private volatile DataSummary summary;

  /** {@code executor} must run one task at a time. */
  SemiJoinFilters(
      Path file,
      Layout layout,
      SnapshotProto.SnapshotMetadata metadata,
      DataSummary summary,
      Executor executor) {
    this.file = file;
    this.layout = layout;
    this.metadata = metadata;
    this.summary = summary;
    this.executor = executor;
  }

  DataSummary getSummary() {
    return summary;
  }

  synchronized void requestFilter(SemiJoin semiJoin) {
    if (semiJoin.encoding().size() <= MAX_ENCODING_BYTES
        && requested.size() < SemiJoin.MAX_COUNT
        && requested.add(semiJoin)) {
      try {
        executor.execute(() -> buildFilter(semiJoin));
      } catch (OutOfMemoryError _) {
        // No thread could start, so the next request repeats this one.
        requested.remove(semiJoin);
      }
    }
  }

  private void buildFilter(SemiJoin semiJoin) {
    try (StoreConnection connection = StoreConnection.openVerified(file)) {
      var definition = Messages.parseMessage(SummaryProto.SemiJoin.parser(), semiJoin.encoding());
      SummaryProto.SemiJoin.Projection source = definition.getSource();
      List<@Nullable Object> parameters = new ArrayList<>();
      String sql = formatProjection(source, parameters);
      if (definition.hasPartner()) {
        sql +=
            " AND %s IN (%s)"
                .formatted(
                    StoreSchema.formatColumnName(
                        checkIndex(definition.getJoinColumn(), listColumns(source).size())),
                    formatProjection(definition.getPartner(), parameters));
      }
      try (Cursor cursor = connection.openCursor(sql, parameters.toArray())) {
        summary =
            SummaryBuilder.addSemiJoinFilter(
                summary,
                semiJoin,
                StoredCells.readValues(cursor, getType(source, source.getColumn())));
      }
    } catch (SQLException | PeerQueryException e) {
      LoggerFactory.getLogger(SemiJoinFilters.class)
          .debug("A semi-join of {} gets no filter", file, e);
    }
  }

  /** Returns a {@code SELECT}, and appends its values to {@code parameters}. */
  private String formatProjection(
      SummaryProto.SemiJoin.Projection projection, List<@Nullable Object> parameters)
      throws SQLException {
    int column = checkIndex(projection.getColumn(), listColumns(projection).size());
    String table = StoreSchema.formatTableName(projection.getTableIndex());
    if (metadata.getTables(projection.getTableIndex()).getRowCount() > MAX_TABLE_ROW_COUNT) {
      throw new SQLException("table " + table + " has over " + MAX_TABLE_ROW_COUNT + " rows");
    }
    StringBuilder sql =
        new StringBuilder(
            "SELECT DISTINCT %1$s FROM %2$s WHERE %1$s IS NOT NULL"
                .formatted(StoreSchema.formatColumnName(column), table));
    for (SummaryProto.SemiJoin.Condition condition : projection.getConditionsList()) {
      ValueType type = getType(projection, condition.getColumn());
      parameters.add(StoredCells.encodeValue(PackedValues.unpackValue(condition.getValue()), type));
      sql.append(" AND %s = ?".formatted(StoreSchema.formatColumnName(condition.getColumn())));
    }
    return sql.toString();
  }

  private ValueType getType(SummaryProto.SemiJoin.Projection projection, int column) {
    List<Column> columns = listColumns(projection);
    return columns.get(checkIndex(column, columns.size())).type();
  }

  private List<Column> listColumns(SummaryProto.SemiJoin.Projection projection) {
    int tableIndex = checkIndex(projection.getTableIndex(), layout.tables().size());
    return layout.tables().get(tableIndex).columns();
  }
}
