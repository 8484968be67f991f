package org.peerquery.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.metadata.MetadataImporter;
import org.peerquery.importer.metadata.OaiHarvester;
import org.peerquery.importer.metadata.RecordTable;
import org.peerquery.importer.spreadsheet.FormatCheck;
import org.peerquery.importer.spreadsheet.KeptLayout;
import org.peerquery.importer.spreadsheet.KeptTable;
import org.peerquery.importer.spreadsheet.SpreadsheetImporter;
import org.peerquery.importer.spreadsheet.SpreadsheetImporter.ImportedTable;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Release;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.config.Source;

/**
 * Builds an SQLite catalog from a source. The catalog changes only if the whole source was read.
 * See journal/standard-formats.md.
 */
public final class CatalogImporter {
  /** An endpoint reports no deletion for a record that leaves a set, so it is read in full too. */
  private static final int MAX_DAYS_BETWEEN_FULL_HARVESTS = 7;

  private static final String SOURCE_KEY = "source";
  private static final String HARVEST_DAY_KEY = "harvest_day";
  private static final String FULL_HARVEST_DAY_KEY = "full_harvest_day";

  /** By how many records the last full harvest was shorter than its endpoint announced. */
  private static final String MISSING_COUNT_KEY = "missing_count";

  /** Starts a key for each file that had no record, or lacked its next page. */
  private static final String INCOMPLETE_FILE_PREFIX = "incomplete_file.";

  /** Starts a key for each other XML file. */
  private static final String COMPLETE_FILE_PREFIX = "complete_file.";

  /** Each pass settles the ids of at least one level of a hierarchy. */
  private static final int MAX_PASS_COUNT = 32;

  private final CatalogFile catalog;
  private final Predicate<String> isUsed;
  private final boolean isLive;
  private final DoubleConsumer progress;

  private CatalogImporter(
      CatalogFile catalog, Predicate<String> isUsed, boolean isLive, DoubleConsumer progress) {
    this.isUsed = isUsed;
    this.isLive = isLive;
    this.catalog = catalog;
    this.progress = progress;
  }

  /**
   * Creates {@code database}, and never replaces one. Paths are relative to the working directory.
   * {@code isLive} says whether queries will read it. {@code progress} receives the finished share
   * of the work.
   */
  public static ImportReport createCatalog(
      Path database, Source source, boolean isLive, DoubleConsumer progress) throws IOException {
    if (Files.exists(database)) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          database
              + " already exists. To update it, list the files under `source` in peer.yaml and name only the directory. To change its layout, delete it first.");
    }
    return importSource(database, source, Path.of(""), _ -> true, isLive, progress).orElseThrow();
  }

  /**
   * Reads the {@code source} of {@code config} again. The result is empty if it has not changed.
   */
  public static Optional<ImportReport> refreshCatalog(PeerConfig config, DoubleConsumer progress)
      throws IOException {
    Source source = config.source();
    if (source == null) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          config.file() + " has no `source`. Add one, or name the files to import.");
    }
    return importSource(
        Catalog.resolveFile(config),
        source,
        config.file().resolveSibling(""),
        table -> mayUseTable(config, table),
        !config.publishesSnapshots(),
        progress);
  }

  /**
   * Returns false only if {@code config} lists its tables, and no entry or view names {@code
   * table}.
   */
  private static boolean mayUseTable(PeerConfig config, String table) {
    List<PeerConfig.Name> listed = config.tables();
    return listed == null
        || Stream.concat(
                listed.stream().map(PeerConfig.Name::text), config.views().values().stream())
            .anyMatch(text -> text.toLowerCase(Locale.ROOT).contains(table));
  }

  private static Optional<ImportReport> importSource(
      Path database,
      Source source,
      Path baseDirectory,
      Predicate<String> isUsed,
      boolean isLive,
      DoubleConsumer progress)
      throws IOException {
    try (CatalogFile catalog = new CatalogFile(database)) {
      if (Files.exists(database)) {
        catalog.readCatalog();
      }
      CatalogImporter importer = new CatalogImporter(catalog, isUsed, isLive, progress);
      Optional<ImportReport> report =
          switch (source) {
            case Source.Files files -> importer.importFiles(files, baseDirectory);
            case Source.Endpoint endpoint -> Optional.of(importer.harvestEndpoint(endpoint));
          };
      progress.accept(1);
      return report;
    } catch (SQLException e) {
      throw new PeerQueryException(
          ErrorCode.DATABASE_ERROR, "Cannot write " + database + ": " + e.getMessage(), e);
    }
  }

  private Optional<ImportReport> importFiles(Source.Files source, Path baseDirectory)
      throws IOException, SQLException {
    List<Path> files = SourceFiles.listFiles(baseDirectory, source.patterns());
    long hash = SourceFiles.hashFiles(files);
    // Another release may read the same bytes differently.
    String description =
        Release.VERSION + " " + source.options().listSettings() + " " + isLive + " " + hash;
    if (description.equals(catalog.getState().getProperty(SOURCE_KEY))) {
      return Optional.empty();
    }
    List<Path> xmlFiles = new ArrayList<>();
    List<Path> spreadsheets = new ArrayList<>();
    for (Path file : files) {
      (FormatCheck.isXml(file) ? xmlFiles : spreadsheets).add(file);
    }
    double totalBytes = 1 + sumSizes(files);
    double spreadsheetShare = sumSizes(spreadsheets) / totalBytes;
    MetadataImporter.IdPlans idPlans = new MetadataImporter.IdPlans();
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      try (Connection connection = catalog.openPartial(false)) {
        ImportNotes notes = new ImportNotes();
        SourceFiles.noteSubdirectories(baseDirectory, source.patterns(), files, notes);
        MetadataImporter metadata = new MetadataImporter(connection, idPlans, notes);
        KeptLayout keptLayout = recreateRecordTables(metadata);
        double finishedBytes = 0;
        for (Path file : xmlFiles) {
          double startBytes = finishedBytes;
          metadata.importFile(file, bytes -> progress.accept((startBytes + bytes) / totalBytes));
          finishedBytes += (double) Files.size(file);
        }
        Set<RecordTable> keptTables = listRecordTables();
        try (Connection previous = keptTables.isEmpty() ? null : catalog.openCurrent()) {
          if (metadata.planIds(previous, keptTables)) {
            continue;
          }
        }
        Map<String, Long> rowCounts = metadata.finishTables(isLive);
        List<String> incompleteFiles = metadata.reportIncompleteFiles();
        List<String> fileNames =
            xmlFiles.stream().map(file -> String.valueOf(file.getFileName())).toList();
        // What another release reads in the same bytes is no failed export.
        if (!catalog.getState().getProperty(SOURCE_KEY, "").endsWith(" " + hash)) {
          checkIncompleteFiles(incompleteFiles, fileNames, metadata);
        }
        List<ImportedTable> tables =
            new SpreadsheetImporter(
                    source.options(),
                    keptLayout,
                    notes,
                    share -> progress.accept(1 - spreadsheetShare * (1 - share)))
                .importFiles(spreadsheets, connection, catalog.getDirectory());
        if (SourceFiles.hashFiles(files) != hash) {
          throw new PeerQueryException(
              ErrorCode.INVALID_REQUEST, "A file changed during the import. Import it again.");
        }
        if (!catalog.getTables().isEmpty()) {
          Stream.concat(rowCounts.keySet().stream(), tables.stream().map(ImportedTable::name))
              .filter(table -> !catalog.getTables().containsKey(table))
              .forEach(table -> notes.addNote("tables that are new in the catalog", table));
        }
        Properties state = catalog.getState();
        state.clear();
        state.setProperty(SOURCE_KEY, description);
        fileNames.forEach(file -> state.setProperty(COMPLETE_FILE_PREFIX + file, ""));
        for (String file : incompleteFiles) {
          state.remove(COMPLETE_FILE_PREFIX + file);
          state.setProperty(INCOMPLETE_FILE_PREFIX + file, "");
        }
        catalog.replaceCatalog(connection);
        return Optional.of(
            new ImportReport(tables, metadata.getTables(), rowCounts, notes.listNotes()));
      }
    }
    throw new PeerQueryException(
        ErrorCode.INVALID_REQUEST,
        "Records with repeated ids do not match those of the catalog after %d passes. Give them unique ids."
            .formatted(MAX_PASS_COUNT));
  }

  /** A failed export must not withdraw the records that it lacks. */
  private void checkIncompleteFiles(
      List<String> incompleteFiles, List<String> allFiles, MetadataImporter metadata)
      throws SQLException {
    Set<String> keys = catalog.getState().stringPropertyNames();
    Set<String> lastFiles =
        keys.stream()
            .filter(key -> key.startsWith(COMPLETE_FILE_PREFIX))
            .map(key -> key.substring(COMPLETE_FILE_PREFIX.length()))
            .collect(Collectors.toSet());
    boolean hasAllLastFiles = !lastFiles.isEmpty() && Set.copyOf(allFiles).containsAll(lastFiles);
    Set<String> pages = Set.copyOf(metadata.listFilesWithoutNextPage());
    // A further file without records, such as an update of a quiet day, has replaced none.
    Optional<String> suspect =
        incompleteFiles.stream()
            .filter(file -> !keys.contains(INCOMPLETE_FILE_PREFIX + file))
            .filter(file -> !hasAllLastFiles || lastFiles.contains(file) || pages.contains(file))
            .findFirst();
    Set<RecordTable> tables = listRecordTables();
    if (suspect.isEmpty() || tables.isEmpty()) {
      return;
    }
    try (Connection previous = catalog.openCurrent()) {
      long missingCount = metadata.countMissingRecords(previous, tables);
      if (missingCount > 0) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "%s has no record or lacks its next page, and the catalog would lose %d records. Export it again, or remove it."
                .formatted(suspect.get(), missingCount));
      }
    }
  }

  /** Returns by how many rows the main tables of {@code rowCounts} are shorter than before. */
  private long countLostRecords(Map<String, Long> rowCounts) {
    return listRecordTables().stream()
        .map(RecordTable::getName)
        .mapToLong(
            name ->
                Math.max(
                    0,
                    Objects.requireNonNull(catalog.getTables().get(name)).rowCount()
                        - rowCounts.getOrDefault(name, 0L)))
        .sum();
  }

  /** Lists the fixed layouts of the last catalog. */
  private Set<RecordTable> listRecordTables() {
    Set<RecordTable> tables = EnumSet.allOf(RecordTable.class);
    tables.removeIf(table -> !catalog.getTables().keySet().containsAll(table.listTables()));
    return tables;
  }

  /** Creates the catalog's fixed tables again, and returns its other tables. */
  private KeptLayout recreateRecordTables(MetadataImporter metadata) throws SQLException {
    Map<String, KeptTable> tables = new LinkedHashMap<>(catalog.getTables());
    for (RecordTable table : listRecordTables()) {
      metadata.createTables(table);
      table.listTables().forEach(tables::remove);
    }
    return new KeptLayout(tables.values(), isUsed);
  }

  private ImportReport harvestEndpoint(Source.Endpoint endpoint) throws IOException, SQLException {
    Properties state = catalog.getState();
    String description = Release.VERSION + " " + endpoint;
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    Path pageFile = catalog.getSibling(".page");
    ImportNotes notes = new ImportNotes();
    OaiHarvester harvester = new OaiHarvester(endpoint, pageFile, notes);
    try {
      boolean isIncremental =
          description.equals(state.getProperty(SOURCE_KEY))
              && isRecentDay(state.getProperty(HARVEST_DAY_KEY), today, Long.MAX_VALUE)
              && isRecentDay(
                  state.getProperty(FULL_HARVEST_DAY_KEY), today, MAX_DAYS_BETWEEN_FULL_HARVESTS)
              && harvester.keepsDeletions();
      try (Connection connection = catalog.openPartial(isIncremental)) {
        MetadataImporter metadata =
            new MetadataImporter(connection, new MetadataImporter.IdPlans(), notes);
        recreateRecordTables(metadata).checkAllClaimed();
        // An endpoint can list a change later than it dates it, so the harvests overlap by a day.
        OaiHarvester.Harvest harvest =
            harvester.harvestRecords(
                metadata,
                isIncremental
                    ? LocalDate.parse(state.getProperty(HARVEST_DAY_KEY)).minusDays(1)
                    : null);
        Map<String, Long> rowCounts = metadata.finishTables(isLive);
        long lostCount = countLostRecords(rowCounts);
        if (harvest.missingCount() > 0) {
          notes.addMessage(
              "records that the endpoint announced and did not send: " + harvest.missingCount());
        }
        // Some endpoints always announce more records than they have.
        boolean isShort =
            harvest.missingCount() > Long.parseLong(state.getProperty(MISSING_COUNT_KEY, "0"));
        if (!isIncremental) {
          boolean isEmpty =
              rowCounts.getOrDefault(RecordTable.RECORD.getName(), 0L) == 0
                  && metadata.getDeletionCount() == 0;
          if (lostCount > 0 && (isEmpty || (isShort && state.containsKey(MISSING_COUNT_KEY)))) {
            throw new PeerQueryException(
                ErrorCode.UNAVAILABLE,
                "The OAI-PMH endpoint %s lists %s, so the catalog would lose %d. If that is right, delete the catalog and import again."
                    .formatted(
                        endpoint.url(),
                        isEmpty ? "no records" : "fewer records than it announces",
                        lostCount));
          }
          state.clear();
          state.setProperty(SOURCE_KEY, description);
          state.setProperty(FULL_HARVEST_DAY_KEY, today.toString());
          state.setProperty(MISSING_COUNT_KEY, String.valueOf(harvest.missingCount()));
        }
        // No list of changes would bring back what this list lacked by mistake.
        if (isShort || (!isIncremental && lostCount > 0)) {
          state.remove(FULL_HARVEST_DAY_KEY);
        }
        // Either clock may be ahead, and an earlier day only repeats records.
        LocalDate day = harvest.startDay();
        if (day != null) {
          state.setProperty(HARVEST_DAY_KEY, (day.isBefore(today) ? day : today).toString());
        }
        catalog.replaceCatalog(connection);
        return new ImportReport(List.of(), metadata.getTables(), rowCounts, notes.listNotes());
      }
    } finally {
      Files.deleteIfExists(pageFile);
    }
  }

  /** A day after {@code today} is from a wrong clock. */
  private static boolean isRecentDay(@Nullable String day, LocalDate today, long maxDayCount) {
    long dayCount = day == null ? -1 : ChronoUnit.DAYS.between(LocalDate.parse(day), today);
    return dayCount >= 0 && dayCount < maxDayCount;
  }

  private static long sumSizes(List<Path> files) throws IOException {
    long byteCount = 0;
    for (Path file : files) {
      byteCount += Files.size(file);
    }
    return byteCount;
  }
}
