package org.peerquery.storage.connector.server;

import java.math.BigInteger;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Storage;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Probe;

/**
 * The statements of a snapshot that reads tables without transactions, such as MyISAM's, with a
 * checksum of the rows of each.
 *
 * <p>MariaDB and MySQL lock all such tables of a statement until it ends, so one statement sees one
 * state. If one that repeats all reads finds the same checksums, they all fit that state. Unlike
 * {@code LOCK TABLES}, this needs no privilege but {@code SELECT}.
 *
 * <p>Scans that are known in advance get their checksums from the statement that takes the
 * transaction's snapshot. No later commit to a table with transactions then invalidates them.
 */
final class ReadSet {
  /** One statement. {@code checksum} is the sum of the hashes of the rows that it has returned. */
  static final class Read {
    private final Probe probe;
    private final String hashSql;
    private final List<@Nullable Object> parameters;
    private BigInteger checksum = BigInteger.ZERO;

    private Read(Probe probe, String hashSql, List<@Nullable Object> parameters) {
      this.probe = probe;
      this.hashSql = hashSql;
      this.parameters = parameters;
    }

    void addRowHash(long hash) {
      checksum = checksum.add(BigInteger.valueOf(hash));
    }
  }

  interface StatementFactory {
    PreparedStatement prepareStatement(String sql, List<@Nullable Object> parameters)
        throws SQLException;
  }

  /** What reads share that differ only in the values that they search for. */
  private record Group(int tableIndex, String rowHash, boolean hasKeys, int probeColumn) {}

  private record GroupReads(PublishedTable table, BitSet columns, List<Read> reads) {}

  /** The server opens a MyISAM table's data file once for each branch of a {@code UNION}. */
  private static final int MAX_GROUP_BRANCHES = 256;

  /** Beyond its optimizer's limits, a server tests each range on each row of the table. */
  private static final int MAX_COVERING_RANGES = 4096;

  private final Dialect dialect;
  private final List<Read> reads = new ArrayList<>();
  private final Map<Group, GroupReads> readsByGroup = new LinkedHashMap<>();

  /** The checksum of each scan by its SQL, as of the transaction's snapshot, or null. */
  private @Nullable Map<String, BigInteger> initialChecksums;

  ReadSet(Dialect dialect) {
    this.dialect = dialect;
  }

  /** Returns the expression for a 60-bit hash of a row's {@code columns}. */
  static String formatRowHash(PublishedTable table, BitSet columns) {
    StringJoiner values = new StringJoiner(", ").add("'row'");
    columns.stream()
        .forEach(column -> values.add("QUOTE(" + table.getStoredColumn(column).readSql() + ")"));
    return "CAST(CONV(LEFT(SHA2(CONCAT_WS(',', " + values + "), 256), 15), 16, 10) AS SIGNED)";
  }

  /** {@code rowHash} is the {@link #formatRowHash} of {@code columns}. */
  Read addRead(PublishedTable table, BitSet columns, String rowHash, ProbeSql sql) {
    Read read = createRead(table, rowHash, sql);
    boolean hasKeys = sql.probe().kind() == Probe.Kind.KEYS;
    readsByGroup
        .computeIfAbsent(
            new Group(table.index(), rowHash, hasKeys, sql.probe().column()),
            _ -> new GroupReads(table, (BitSet) columns.clone(), new ArrayList<>()))
        .reads()
        .add(read);
    reads.add(read);
    return read;
  }

  private static Read createRead(PublishedTable table, String rowHash, ProbeSql sql) {
    return new Read(
        sql.probe(),
        "SELECT " + rowHash + " AS row_hash FROM " + table.fromSql() + sql.clauses(),
        sql.parameters());
  }

  int getReadCount() {
    return reads.size();
  }

  /** Must be the first statement of the transaction that reads a row. */
  void readInitialChecksums(List<PublishedTable> tables, StatementFactory factory)
      throws SQLException {
    List<Read> scans = new ArrayList<>();
    for (PublishedTable table : tables) {
      ProbeSql sql = ProbeSql.formatProbe(dialect, table, Probe.SCAN);
      scans.add(
          dialect.hasSnapshots(table)
              ? createRead(table, "0", sql.limitRows(0, 1))
              : createRead(table, formatRowHash(table, TableScan.selectAllColumns(table)), sql));
    }
    List<BigInteger> checksums = readChecksums(scans, factory);
    Map<String, BigInteger> checksumsBySql = new HashMap<>();
    for (int index = 0; index < scans.size(); index++) {
      checksumsBySql.put(scans.get(index).hashSql, checksums.get(index));
    }
    initialChecksums = checksumsBySql;
    reads.clear();
    readsByGroup.clear();
  }

  boolean hasInitialChecksums() {
    return initialChecksums != null;
  }

  /** Returns whether all reads have their checksums in one state of the tables. */
  boolean verifyReads(Connection connection, StatementFactory factory) throws SQLException {
    Map<String, BigInteger> initial = initialChecksums;
    if (initial != null) {
      return reads.stream().allMatch(read -> read.checksum.equals(initial.get(read.hashSql)));
    }
    List<Read> commonReads = new ArrayList<>();
    for (Map.Entry<Group, GroupReads> entry : readsByGroup.entrySet()) {
      Map<List<Object>, Read> readsByStatement = new LinkedHashMap<>();
      for (Read read : entry.getValue().reads()) {
        Read first = readsByStatement.putIfAbsent(List.of(read.hashSql, read.parameters), read);
        if (first != null && !first.checksum.equals(read.checksum)) {
          return false;
        }
      }
      List<Read> distinctReads = List.copyOf(readsByStatement.values());
      if (distinctReads.size() <= MAX_GROUP_BRANCHES) {
        commonReads.addAll(distinctReads);
        continue;
      }
      int mergeSize =
          Math.max(MAX_GROUP_BRANCHES, Math.ceilDiv(distinctReads.size(), MAX_GROUP_BRANCHES));
      for (int start = 0; start < distinctReads.size(); start += mergeSize) {
        List<Read> mergedReads =
            distinctReads.subList(start, Math.min(start + mergeSize, distinctReads.size()));
        Read covering = mergeReads(entry.getKey(), entry.getValue(), mergedReads, factory);
        if (covering == null) {
          return false;
        }
        commonReads.add(covering);
      }
    }
    // The tables that have transactions must be read at the same moment as the others.
    connection.rollback();
    return hasChecksums(commonReads, factory);
  }

  /**
   * Returns one read that covers the rows of {@code distinctReads}. In each state that gives it its
   * checksum, they have theirs. Returns null if a write has changed those rows.
   */
  private @Nullable Read mergeReads(
      Group group, GroupReads source, List<Read> distinctReads, StatementFactory factory)
      throws SQLException {
    PublishedTable table = source.table();
    List<@Nullable Object> keys = new ArrayList<>();
    distinctReads.forEach(read -> keys.addAll(read.parameters));
    List<@Nullable Object> distinctKeys = new ArrayList<>(new LinkedHashSet<>(keys));
    Probe probe =
        group.hasKeys()
            ? new Probe(Probe.Kind.KEYS, group.probeColumn(), distinctKeys)
            : planCoveringProbe(group.probeColumn(), distinctReads);
    BitSet columns = (BitSet) source.columns().clone();
    columns.set(group.probeColumn());
    Read covering =
        createRead(
            table, formatRowHash(table, columns), ProbeSql.formatProbe(dialect, table, probe));
    if (group.hasKeys()
        && columns.equals(source.columns())
        && table.columns().get(group.probeColumn()).stored().storage() == Storage.INTEGER
        && keys.stream().allMatch(Long.class::isInstance)
        && keys.size() == distinctKeys.size()) {
      // A row's hash covers its key, which only one read has. Text keys can share rows.
      distinctReads.forEach(read -> covering.checksum = covering.checksum.add(read.checksum));
      return covering;
    }
    covering.checksum = readChecksums(List.of(covering), factory).getFirst();
    for (int start = 0; start < distinctReads.size(); start += MAX_GROUP_BRANCHES) {
      int end = Math.min(start + MAX_GROUP_BRANCHES, distinctReads.size());
      List<Read> batch = new ArrayList<>(distinctReads.subList(start, end));
      batch.add(covering);
      if (!hasChecksums(batch, factory)) {
        return null;
      }
    }
    return covering;
  }

  /** Unites ranges and prefixes, since any write to the table changes a scan's checksum. */
  private static Probe planCoveringProbe(int column, List<Read> reads) {
    List<@Nullable Object> parts = new ArrayList<>();
    reads.forEach(read -> parts.addAll(read.probe.listParts()));
    Probe union = new Probe(Probe.Kind.UNION, column, parts);
    return parts.size() <= MAX_COVERING_RANGES && union.findRequiredUse() != null
        ? union
        : Probe.SCAN;
  }

  private static boolean hasChecksums(List<Read> reads, StatementFactory factory)
      throws SQLException {
    return readChecksums(reads, factory).equals(reads.stream().map(read -> read.checksum).toList());
  }

  /** Repeats {@code reads} in one statement. */
  private static List<BigInteger> readChecksums(List<Read> reads, StatementFactory factory)
      throws SQLException {
    StringJoiner sql = new StringJoiner(" UNION ALL ", "", " ORDER BY 1");
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int index = 0; index < reads.size(); index++) {
      sql.add(
          "SELECT %d, COALESCE(SUM(row_hash), 0) FROM (%s) AS hashes"
              .formatted(index, reads.get(index).hashSql));
      parameters.addAll(reads.get(index).parameters);
    }
    List<BigInteger> checksums = new ArrayList<>();
    try (PreparedStatement statement = factory.prepareStatement(sql.toString(), parameters);
        ResultSet results = statement.executeQuery()) {
      while (results.next()) {
        checksums.add(results.getBigDecimal(2).toBigInteger());
      }
    }
    return checksums;
  }
}
