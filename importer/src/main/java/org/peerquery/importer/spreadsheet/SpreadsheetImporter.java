package org.peerquery.importer.spreadsheet;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.storage.config.ImportOptions;

/**
 * Writes one table for each CSV file and each sheet of a workbook. It reads each twice: for its
 * types, then for its rows.
 */
public final class SpreadsheetImporter {
  /** The passes over a file's bytes that progress counts: types, rows and indexes. */
  private static final int PASS_COUNT = 3;

  /** {@code note} says why a column is text although it looks like another type, or is empty. */
  public record ImportedColumn(String name, ValueType type, String note) {}

  /** {@code unverifiedHeader} has the cells of a header that could be a record, or is empty. */
  public record ImportedTable(
      String name,
      String origin,
      long headerLine,
      List<String> unverifiedHeader,
      long rowCount,
      List<ImportedColumn> columns) {}

  private final ImportOptions options;
  private final KeptLayout keptLayout;
  private final ImportNotes notes;
  private final DoubleConsumer progress;
  private final Map<String, ValueType> unusedTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, RowParser> inputsByName = new LinkedHashMap<>();
  private double totalBytes = 1;
  private long finishedBytes;

  /** {@code progress} receives the finished share of the work. */
  public SpreadsheetImporter(
      ImportOptions options, KeptLayout keptLayout, ImportNotes notes, DoubleConsumer progress) {
    this.keptLayout = keptLayout;
    this.notes = notes;
    this.options = options;
    this.progress = progress;
    unusedTypes.putAll(options.types());
  }

  public List<ImportedTable> importFiles(
      List<Path> files, Connection connection, Path temporaryDirectory)
      throws IOException, SQLException {
    List<Workbook> workbooks = new ArrayList<>();
    Set<String> missingSheets = new LinkedHashSet<>(options.sheets());
    try {
      for (Path file : files) {
        String fileName = String.valueOf(file.getFileName()).replaceFirst("\\.\\w+$", "");
        if (!FormatCheck.isWorkbook(file)) {
          addInput(fileName, new CsvParser(file, options));
          continue;
        }
        workbooks.add(new Workbook(file, notes));
        List<SheetParser> sheets =
            workbooks.getLast().listSheets(options.sheets(), temporaryDirectory);
        sheets.forEach(sheet -> missingSheets.remove(sheet.getName()));
        for (SheetParser sheet : sheets) {
          addInput(sheets.size() == 1 ? fileName : sheet.getName(), sheet);
        }
      }
      if (!missingSheets.isEmpty()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "--sheet names no sheet with a value: " + missingSheets + ".");
      }
      List<ImportedTable> tables = new ArrayList<>();
      for (Map.Entry<String, RowParser> input : inputsByName.entrySet()) {
        tables.add(importTable(connection, input.getKey(), input.getValue()));
      }
      keptLayout.checkAllClaimed();
      checkTypesUsed(tables);
      return tables;
    } finally {
      for (Workbook workbook : workbooks) {
        workbook.close();
      }
    }
  }

  private void addInput(String title, RowParser parser) throws IOException {
    totalBytes += (double) PASS_COUNT * parser.getByteCount();
    String name = toIdentifier(title, "sheet");
    RowParser other = inputsByName.put(name, parser);
    if (other != null) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "%s and %s would both become the table %s. Rename one."
              .formatted(other.getOrigin(), parser.getOrigin(), name));
    }
  }

  private void checkTypesUsed(List<ImportedTable> tables) {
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
  }

  private ImportedTable importTable(Connection connection, String inputName, RowParser parser)
      throws IOException, SQLException {
    CsvFile file = new CsvFile(parser, options);
    List<String> allNames = nameColumns(file);
    String table = keptLayout.findTableName(inputName, inputsByName.keySet(), allNames);
    SequencedMap<String, ValueType> keptTypes = keptLayout.claimTable(table);
    for (String name : keptTypes.keySet()) {
      if (!allNames.contains(name)) {
        throw file.createError(
            file.getHeader().line(),
            "the header lacks the column %s.%s. Restore it, even if it is empty. %s"
                .formatted(table, name, KeptLayout.REMEDY));
      }
    }
    List<ColumnProfile> profiles = profileColumns(table, allNames, keptTypes, file);
    List<String> names = allNames.subList(0, profiles.size());
    List<CellFormat> formats = chooseFormats(profiles, file);
    profiles.forEach(profile -> profile.describeInvalidCells().ifPresent(notes::addMessage));
    boolean needsHeaderCheck = file.isHeaderAssumed() && keptTypes.isEmpty();
    boolean isHeaderUnverified =
        needsHeaderCheck && formats.stream().allMatch(format -> format.type() == ValueType.TEXT);
    if (needsHeaderCheck) {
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
    TableLoader loader = new TableLoader(connection, table, names, formats);
    loader.createTable(keptTypes.keySet());
    readRows(file, loader::insertRows);
    long fileBytes = parser.getByteCount();
    for (int column = 0; column < names.size(); column++) {
      if (profiles.get(column).needsIndex()) {
        loader.createIndex(column);
      }
      reportProgress(fileBytes * (column + 1) / names.size());
    }
    finishedBytes += fileBytes;
    return new ImportedTable(
        table,
        parser.getOrigin(),
        file.getHeader().line(),
        isHeaderUnverified ? file.getHeader().cells() : List.of(),
        loader.getRowCount(),
        columns);
  }

  /** Omits the last columns that have neither a name nor a value. */
  private List<ColumnProfile> profileColumns(
      String table, List<String> names, Map<String, ValueType> keptTypes, CsvFile file)
      throws IOException, SQLException {
    List<CellFormat> allFormats =
        CellFormat.listFormats(
            options.datePattern(),
            file.getParser().isDelimited() ? options.decimalSeparator() : null,
            file.getDelimiter());
    List<ColumnProfile> profiles = new ArrayList<>();
    for (String name : names) {
      String qualifiedName = table + "." + name;
      ValueType keptType = keptTypes.get(name);
      profiles.add(
          new ColumnProfile(
              qualifiedName,
              keptType != null ? keptType : unusedTypes.remove(qualifiedName),
              keptType != null,
              allFormats));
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
    while (profiles.size() > file.getHeader().cells().size()
        && profiles.getLast().isEmpty()
        && !keptTypes.containsKey(names.get(profiles.size() - 1))) {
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
    finishedBytes += file.getParser().getByteCount();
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
