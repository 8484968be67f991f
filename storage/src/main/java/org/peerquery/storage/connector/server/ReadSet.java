package org.peerquery.storage.connector.server;

import java.math.BigInteger;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;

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
    private final String hashSql;
    private final List<@Nullable Object> parameters;
    private BigInteger checksum = BigInteger.ZERO;

    private Read(String hashSql, List<@Nullable Object> parameters) {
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

  private final List<Read> reads = new ArrayList<>();

  /** The checksum of each scan by its SQL, as of the transaction's snapshot, or null. */
  private @Nullable Map<String, BigInteger> initialChecksums;

  /** Returns the expression for a 60-bit hash of a row's {@code columns}. */
  static String formatRowHash(PublishedTable table, BitSet columns) {
    StringJoiner values = new StringJoiner(", ").add("'row'");
    columns.stream()
        .forEach(column -> values.add("QUOTE(" + table.getStoredColumn(column).readSql() + ")"));
    return "CAST(CONV(LEFT(SHA2(CONCAT_WS(',', " + values + "), 256), 15), 16, 10) AS SIGNED)";
  }

  /** {@code source} is the statement from its {@code FROM} on. */
  Read addRead(String rowHash, String source, List<@Nullable Object> parameters) {
    Read read = new Read("SELECT " + rowHash + " AS row_hash" + source, parameters);
    reads.add(read);
    return read;
  }

  int getReadCount() {
    return reads.size();
  }

  /** Must be the first statement of the transaction that reads a row. */
  void readInitialChecksums(List<PublishedTable> tables, Dialect dialect, StatementFactory factory)
      throws SQLException {
    for (PublishedTable table : tables) {
      String from = " FROM " + table.fromSql();
      if (dialect.hasSnapshots(table)) {
        addRead("0", from + " LIMIT 1", List.of());
      } else {
        addRead(formatRowHash(table, TableScan.selectAllColumns(table)), from, List.of());
      }
    }
    List<BigInteger> checksums = readChecksums(factory);
    Map<String, BigInteger> checksumsBySql = new HashMap<>();
    for (int index = 0; index < reads.size(); index++) {
      checksumsBySql.put(reads.get(index).hashSql, checksums.get(index));
    }
    initialChecksums = checksumsBySql;
    reads.clear();
  }

  boolean hasInitialChecksums() {
    return initialChecksums != null;
  }

  /** Returns whether all reads have their checksums in one state of the tables. */
  boolean verifyReads(StatementFactory factory) throws SQLException {
    Map<String, BigInteger> initial = initialChecksums;
    return initial != null
        ? reads.stream().allMatch(read -> read.checksum.equals(initial.get(read.hashSql)))
        : readChecksums(factory).equals(reads.stream().map(read -> read.checksum).toList());
  }

  /** Repeats all reads in one statement. */
  private List<BigInteger> readChecksums(StatementFactory factory) throws SQLException {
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
