package org.peerquery.importer.spreadsheet;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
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
  private final List<TableInput> inputs = new ArrayList<>();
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
        String fileName = String.valueOf(file.getFileName());
        String title = fileName.replaceFirst("\\.\\w+$", "");
        if (!FormatCheck.isWorkbook(file)) {
          addInput(
              title, new KeptTable.Origin(fileName, ""), Set.of(), new CsvParser(file, options));
          continue;
        }
        workbooks.add(new Workbook(file, notes));
        List<SheetParser> sheets =
            workbooks.getLast().listSheets(options.sheets(), temporaryDirectory);
        sheets.forEach(sheet -> missingSheets.remove(sheet.getName()));
        for (SheetParser sheet : sheets) {
          addInput(
              sheets.size() == 1 ? title : sheet.getName(),
              new KeptTable.Origin(fileName, sheet.getName()),
              workbooks.getLast().getSheetNames(),
              sheet);
        }
      }
      if (!missingSheets.isEmpty()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "--sheet names no sheet with a value: " + missingSheets + ".");
      }
      List<ImportedTable> tables = new ArrayList<>();
      Map<TableInput, KeptTable> keptTables = keptLayout.claimTables(inputs);
      checkDistinctNames(inputs.stream().filter(input -> !keptTables.containsKey(input)).toList());
      Set<String> usedNames = new HashSet<>();
      keptTables.values().forEach(table -> usedNames.add(table.name()));
      for (TableInput input : inputs) {
        KeptTable kept = keptTables.get(input);
        String name =
            kept != null ? kept.name() : TableInput.takeName(input.defaultName(), usedNames);
        tables.add(importTable(connection, name, input, kept));
      }
      checkTypesUsed(tables);
      return tables;
    } finally {
      for (Workbook workbook : workbooks) {
        workbook.close();
      }
    }
  }

  private void addInput(
      String title, KeptTable.Origin origin, Set<String> sheetNames, RowParser parser)
      throws IOException, SQLException {
    totalBytes += (double) PASS_COUNT * parser.getByteCount();
    inputs.add(
        new TableInput(
            TableInput.toIdentifier(title, "sheet"),
            origin,
            sheetNames,
            new CsvFile(parser, options)));
  }

  private static void checkDistinctNames(List<TableInput> newInputs) {
    Map<String, TableInput> inputsByName = new HashMap<>();
    for (TableInput input : newInputs) {
      TableInput other = inputsByName.put(input.defaultName(), input);
      if (other != null) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "%s and %s would both become the table %s. Rename one."
                .formatted(
                    other.file().getParser().getOrigin(),
                    input.file().getParser().getOrigin(),
                    input.defaultName()));
      }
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

  private ImportedTable importTable(
      Connection connection, String table, TableInput input, @Nullable KeptTable kept)
      throws IOException, SQLException {
    CsvFile file = input.file();
    RowParser parser = file.getParser();
    List<String> allNames = input.nameColumns(kept);
    Map<String, KeptTable.Column> keptColumns = new LinkedHashMap<>();
    if (kept != null) {
      kept.columns().forEach(column -> keptColumns.put(column.name(), column));
    }
    for (String name : keptColumns.keySet()) {
      if (!allNames.contains(name)) {
        throw file.createError(
            file.getHeader().line(),
            "the header lacks the column %s.%s. Restore it, even if it is empty. %s"
                .formatted(table, name, KeptLayout.REMEDY));
      }
    }
    List<ColumnProfile> profiles = profileColumns(table, allNames, keptColumns, file);
    List<String> names = allNames.subList(0, profiles.size());
    List<String> headers = input.listHeaders().subList(0, profiles.size());
    if (kept != null) {
      checkRefresh(kept, file, headers, profiles);
      checkFormulaResults(kept, file, names, profiles);
    }
    List<CellFormat> formats = chooseFormats(profiles, file);
    boolean needsHeaderCheck = file.isHeaderAssumed() && kept == null;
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
    TableLoader loader = new TableLoader(connection, table, names, formats, profiles);
    loader.createTable(
        keptColumns.keySet(),
        KeptTable.formatComment(
            input.origin(),
            IntStream.range(0, names.size())
                .mapToObj(
                    column ->
                        profiles
                            .get(column)
                            .describeColumn(
                                names.get(column), headers.get(column), formats.get(column)))
                .toList()));
    readRows(file, loader::insertRows);
    profiles.forEach(profile -> profile.reportInvalidCells(file, notes));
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

  /** Refuses an input that has lost all rows, or whose columns only their position tells apart. */
  private void checkRefresh(
      KeptTable kept, CsvFile file, List<String> headers, List<ColumnProfile> profiles) {
    if (keptLayout.requiresRows(kept) && profiles.stream().allMatch(ColumnProfile::isEmpty)) {
      throw file.getParser()
          .createError(
              "it has no rows, and the table %s has %d. Export it again. To publish none, remove the table and its views from peer.yaml."
                  .formatted(kept.name(), kept.rowCount()));
    }
    for (KeptTable.Column column : kept.columns()) {
      String header = column.header();
      long keptCount =
          kept.columns().stream().filter(other -> Objects.equals(other.header(), header)).count();
      if (header != null && Collections.frequency(headers, header) > keptCount) {
        throw file.createError(
            file.getHeader().line(),
            "more columns %s than at the last import, so any of them could be %s.%s. Give the new column a name of its own, or remove it. %s"
                .formatted(
                    header.isEmpty() ? "have no name" : "are named `" + header + "`",
                    kept.name(),
                    column.name(),
                    KeptLayout.REMEDY));
      }
    }
  }

  /** A program that does not calculate formulas drops their results when it saves a workbook. */
  private void checkFormulaResults(
      KeptTable kept, CsvFile file, List<String> names, List<ColumnProfile> profiles) {
    for (int column = 0; column < names.size(); column++) {
      if (profiles.get(column).hasOnlyFailedCells()
          && kept.filledColumns().contains(names.get(column))
          && keptLayout.requiresRows(kept)) {
        throw file.getParser()
            .createError(
                "each formula of %s.%s has an error or no saved result, so the column would lose its values. Correct them, and save the workbook in a program that calculates them."
                    .formatted(kept.name(), names.get(column)));
      }
    }
  }

  /** Omits the last columns that have neither a name nor a value. */
  private List<ColumnProfile> profileColumns(
      String table, List<String> names, Map<String, KeptTable.Column> keptColumns, CsvFile file)
      throws IOException, SQLException {
    List<CellFormat> allFormats =
        CellFormat.listFormats(
            options.datePattern(),
            file.getParser().isDelimited() ? options.decimalSeparator() : null,
            file.getDelimiter());
    List<ColumnProfile> profiles = new ArrayList<>();
    for (String name : names) {
      String qualifiedName = table + "." + name;
      profiles.add(
          new ColumnProfile(
              qualifiedName, unusedTypes.remove(qualifiedName), keptColumns.get(name), allFormats));
    }
    readRows(
        file,
        rows -> {
          for (int column = 0; column < names.size(); column++) {
            for (CsvRow row : rows) {
              profiles.get(column).addCell(row.line(), row.getCell(column));
              if (row.failedColumns().contains(column)) {
                profiles.get(column).addFailedCell();
              }
            }
          }
        });
    while (profiles.size() > file.getHeader().cells().size()
        && profiles.getLast().isEmpty()
        && !keptColumns.containsKey(names.get(profiles.size() - 1))) {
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
}
