package org.peerquery.storage.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexUse;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.SlowAccess;

/** Why subqueries stall in the member's database, and what its administrator can do. */
public record StallDiagnosis(String cause, String cure) {
  private static final String SNAPSHOT_CURE = "set `publish: snapshot` in peer.yaml";

  static final StallDiagnosis HEAVY_WORK =
      new StallDiagnosis(
          "subqueries read many rows, or the machine is overloaded",
          "raise `load_limit`, or " + SNAPSHOT_CURE);

  static final StallDiagnosis HEAVY_SNAPSHOT_WORK =
      new StallDiagnosis(
          "subqueries read many rows of a snapshot, or the machine is overloaded",
          "give the peer more CPU time, or more memory for the page cache");

  static final StallDiagnosis LOCKED_DATABASE =
      new StallDiagnosis(
          "the database is locked",
          "end the transaction that holds the lock; for SQLite, use WAL mode; or " + SNAPSHOT_CURE);

  /** The message may name the server's host and user, which only the log shows. */
  static final StallDiagnosis DATABASE_ERROR =
      new StallDiagnosis(
          "the database is unreachable or reports an error", "see the message in the peer's log");

  static StallDiagnosis explainAccess(@Nullable SlowAccess access, Schema schema) {
    Layout layout = schema.layout();
    return switch (access) {
      case null -> HEAVY_WORK;
      case SlowAccess.LockWait wait when !schema.tables().containsAll(wait.tables()) ->
          LOCKED_DATABASE;
      case SlowAccess.TableScan scan when !schema.tables().contains(scan.table()) -> HEAVY_WORK;
      case SlowAccess.LockWait wait ->
          new StallDiagnosis(
              wait.tables().stream()
                      .map(table -> layout.tables().get(table.index()).name())
                      .sorted()
                      .collect(Collectors.joining(" or "))
                  + " is locked",
              "end the transaction that holds the lock, or " + SNAPSHOT_CURE);
      case SlowAccess.TableScan scan ->
          explainScan(scan, layout.tables().get(scan.table().index()));
      case SlowAccess.RoundTrip trip ->
          new StallDiagnosis(
              "each statement takes at least %d ms"
                  .formatted(Long.highestOneBit(TimeUnit.NANOSECONDS.toMillis(trip.nanos()))),
              "run the peer next to its database server, or " + SNAPSHOT_CURE);
    };
  }

  private static StallDiagnosis explainScan(SlowAccess.TableScan scan, Table table) {
    IndexUse required = scan.probe().findRequiredUse();
    if (required == null) {
      return new StallDiagnosis(
          "subqueries read all of " + table.name(),
          "index its searched and joined columns, which `peerquery explain` names, or "
              + SNAPSHOT_CURE);
    }
    String column = table.name() + "." + table.columns().get(scan.probe().column()).name();
    String condition =
        switch (required) {
          case NONE, EQUALITY -> "=";
          case PREFIX -> "LIKE 'prefix%'";
          case ORDER -> "ranges and ORDER BY";
        };
    boolean needsByteOrder =
        required != IndexUse.EQUALITY
            && scan.table().columns().get(scan.probe().column()).hasServerTextOrder();
    return new StallDiagnosis(
        "no index is known to serve " + condition + " on " + column,
        "create an index on "
            + column
            + (needsByteOrder
                ? " (with text_pattern_ops in PostgreSQL; see Indexes in docs/databases.md)"
                : "")
            + ", or "
            + SNAPSHOT_CURE);
  }
}
