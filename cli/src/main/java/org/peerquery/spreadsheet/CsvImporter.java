package org.peerquery.spreadsheet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.sqlite.SQLiteConfig;

/**
 * Builds a new SQLite catalog with one table for each CSV file. It reads each file twice: for its
 * types, then for its rows.
 */
public final class CsvImporter {
  /** The passes over a file's bytes that progress counts: types, rows and indexes. */
  private static final int PASS_COUNT = 3;

  /** {@code note} says why a column is text although it looks like another type, or is empty. */
  public record ImportedColumn(String name, ValueType type, String note) {}

  /** {@code unverifiedHeader} has the cells of a header that could be a record, or is empty. */
  public record ImportedTable(
      String name,
      Path file,
      long headerLine,
      List<String> unverifiedHeader,
      long rowCount,
      List<ImportedColumn> columns) {}

  private final ImportOptions options;
  private final DoubleConsumer progress;
  private final Map<String, ValueType> unusedTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private double totalBytes = 1;
  private long finishedBytes;

  /** {@code progress} receives the finished share of the work. */
  public CsvImporter(ImportOptions options, DoubleConsumer progress) {
    this.options = options;
    this.progress = progress;
    unusedTypes.putAll(options.types());
  }

  /** Creates {@code database} only if every file was imported, and never replaces one. */
  public List<ImportedTable> importFiles(List<Path> files, Path database) throws IOException {
    if (Files.exists(database)) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          database
              + " already exists. Import into another directory, then move the new file over it.");
    }
    Map<String, Path> filesByTable = new LinkedHashMap<>();
    for (Path file : files) {
      totalBytes += (double) PASS_COUNT * Files.size(file);
      String name =
          toIdentifier(String.valueOf(file.getFileName()).replaceFirst("\\.\\w+$", ""), "sheet");
      Path other = filesByTable.put(name, file);
      if (other != null) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "%s and %s would both become the table %s. Rename one.".formatted(other, file, name));
      }
    }
    Path partial =
        Files.createDirectories(database.toAbsolutePath().getParent())
            .resolve("import-" + ProcessHandle.current().pid() + ".partial");
    partial.toFile().deleteOnExit();
    try {
      List<ImportedTable> tables = writeDatabase(filesByTable, partial);
      Files.move(partial, database);
      progress.accept(1);
      return tables;
    } catch (SQLException e) {
      throw new PeerQueryException(
          ErrorCode.DATABASE_ERROR, "Cannot write " + database + ": " + e.getMessage(), e);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private List<ImportedTable> writeDatabase(Map<String, Path> filesByTable, Path partial)
      throws IOException, SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setJournalMode(SQLiteConfig.JournalMode.OFF);
    config.setGetGeneratedKeys(false);
    try (Connection connection =
        config.createConnection("jdbc:sqlite:file:" + partial.toUri().getRawPath())) {
      connection.setAutoCommit(false);
      List<ImportedTable> tables = new ArrayList<>();
      for (Map.Entry<String, Path> entry : filesByTable.entrySet()) {
        tables.add(importTable(connection, entry.getKey(), new CsvFile(entry.getValue(), options)));
      }
      if (!unusedTypes.isEmpty()) {
        List<String> names =
            tables.stream()
                .flatMap(
                    table ->
                        table.columns().stream().map(column -> table.name() + "." + column.name()))
                .toList();
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "--type names no column: "
                + String.join(", ", unusedTypes.keySet())
                + ". The columns are: "
                + String.join(", ", names)
                + ".");
      }
      connection.commit();
      return tables;
    }
  }

  private ImportedTable importTable(Connection connection, String table, CsvFile file)
      throws IOException, SQLException {
    List<String> allNames = nameColumns(file);
    List<ColumnProfile> profiles = profileColumns(table, allNames, file);
    List<String> names = allNames.subList(0, profiles.size());
    List<CellFormat> formats = chooseFormats(profiles, file);
    boolean isHeaderUnverified =
        file.isHeaderAssumed()
            && formats.stream().allMatch(format -> format.type() == ValueType.TEXT);
    if (file.isHeaderAssumed()) {
      HeaderCheck.checkHeader(file, profiles, formats);
    }
    List<ImportedColumn> columns =
        IntStream.range(0, names.size())
            .mapToObj(
                column ->
                    new ImportedColumn(
                        names.get(column),
                        formats.get(column).type(),
                        formats.get(column).type() == ValueType.TEXT
                            ? profiles.get(column).explainText()
                            : ""))
            .toList();
    TableLoader loader = new TableLoader(connection, file, table, names, formats);
    loader.createTable();
    readRows(file, loader::insertRows);
    long fileBytes = Files.size(file.getPath());
    for (int column = 0; column < names.size(); column++) {
      if (profiles.get(column).needsIndex()) {
        loader.createIndex(column);
      }
      reportProgress(fileBytes * (column + 1) / names.size());
    }
    finishedBytes += fileBytes;
    return new ImportedTable(
        table,
        file.getPath(),
        file.getHeader().line(),
        isHeaderUnverified ? file.getHeader().cells() : List.of(),
        loader.getRowCount(),
        columns);
  }

  /** Omits the last columns that have neither a name nor a value. */
  private List<ColumnProfile> profileColumns(String table, List<String> names, CsvFile file)
      throws IOException, SQLException {
    List<CellFormat> allFormats = CellFormat.listFormats(options, file.getDelimiter());
    List<ColumnProfile> profiles = new ArrayList<>();
    for (String name : names) {
      String qualifiedName = table + "." + name;
      profiles.add(new ColumnProfile(qualifiedName, unusedTypes.remove(qualifiedName), allFormats));
    }
    readRows(
        file,
        rows -> {
          for (int column = 0; column < names.size(); column++) {
            for (CsvRow row : rows) {
              profiles.get(column).addCell(row.line(), row.getCell(column));
            }
          }
        });
    while (profiles.size() > file.getHeader().cells().size() && profiles.getLast().isEmpty()) {
      profiles.removeLast();
    }
    return profiles;
  }

  /** Throws one error with a line for each column that needs an option. */
  private List<CellFormat> chooseFormats(List<ColumnProfile> profiles, CsvFile file) {
    List<CellFormat> formats = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    for (int column = 0; column < profiles.size(); column++) {
      try {
        formats.add(profiles.get(column).chooseFormat(file));
        HeaderCheck.checkColumnName(file, column, formats.getLast());
      } catch (PeerQueryException e) {
        errors.add(e.getMessage());
      }
    }
    if (!errors.isEmpty()) {
      throw new PeerQueryException(ErrorCode.INVALID_REQUEST, String.join("\n", errors));
    }
    return formats;
  }

  private void readRows(CsvFile file, RowPipeline.BatchConsumer consumer)
      throws IOException, SQLException {
    try (RowPipeline pipeline = new RowPipeline(file.getMaxColumnCount(), consumer)) {
      file.readRows(
          row -> {
            pipeline.addRow(row);
            return true;
          },
          this::reportProgress);
      pipeline.flushRows();
    }
    finishedBytes += Files.size(file.getPath());
  }

  private void reportProgress(long passBytes) {
    progress.accept((finishedBytes + passBytes) / totalBytes);
  }

  private static List<String> nameColumns(CsvFile file) {
    Set<String> names = new LinkedHashSet<>();
    for (int column = 0; column < file.getMaxColumnCount(); column++) {
      String base = toIdentifier(file.getColumnName(column), "column_" + (column + 1));
      String name = base;
      for (int suffix = 2; !names.add(name); suffix++) {
        name = base + "_" + suffix;
      }
    }
    return List.copyOf(names);
  }

  /** Returns a name that needs no quotes in a query, unless it is a reserved word. */
  private static String toIdentifier(String text, String fallback) {
    String name =
        Values.normalizeText(text)
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^\\p{L}\\p{M}\\p{Nd}]+", "_")
            .replaceAll("^_|_$", "");
    return name.isEmpty()
        ? fallback
        : Character.isDigit(name.charAt(0)) || name.startsWith("sqlite_") ? "_" + name : name;
  }
}
