package org.peerquery.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.function.DoubleConsumer;
import org.peerquery.importer.metadata.MetadataImporter;
import org.peerquery.importer.metadata.OaiHarvester;
import org.peerquery.importer.metadata.RecordTable;
import org.peerquery.importer.spreadsheet.FormatCheck;
import org.peerquery.importer.spreadsheet.KeptLayout;
import org.peerquery.importer.spreadsheet.SpreadsheetImporter;
import org.peerquery.importer.spreadsheet.SpreadsheetImporter.ImportedTable;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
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

  /** Another release may read the same bytes differently. */
  private static final String RELEASE =
      String.valueOf(CatalogImporter.class.getPackage().getImplementationVersion());

  private final CatalogFile catalog;
  private final boolean isLive;
  private final DoubleConsumer progress;
  private final ImportNotes notes = new ImportNotes();

  private CatalogImporter(CatalogFile catalog, boolean isLive, DoubleConsumer progress) {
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
              + " already exists. To update it, list the files under `source` in peer.yaml and name only the directory. Or import into another directory, then move the new file over it.");
    }
    return importSource(database, source, Path.of(""), isLive, progress).orElseThrow();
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
        !config.publishesSnapshots(),
        progress);
  }

  private static Optional<ImportReport> importSource(
      Path database, Source source, Path baseDirectory, boolean isLive, DoubleConsumer progress)
      throws IOException {
    try (CatalogFile catalog = new CatalogFile(database)) {
      if (Files.exists(database)) {
        catalog.readCatalog();
      }
      CatalogImporter importer = new CatalogImporter(catalog, isLive, progress);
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
    String description =
        RELEASE + " " + source.options().listSettings() + " " + isLive + " " + hash;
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
    try (Connection connection = catalog.openPartial(false)) {
      MetadataImporter metadata = new MetadataImporter(connection, notes);
      KeptLayout keptLayout = recreateRecordTables(metadata);
      double finishedBytes = 0;
      for (Path file : xmlFiles) {
        double startBytes = finishedBytes;
        metadata.importFile(file, bytes -> progress.accept((startBytes + bytes) / totalBytes));
        finishedBytes += (double) Files.size(file);
      }
      Map<String, Long> rowCounts = metadata.finishTables(isLive);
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
      catalog.getState().clear();
      catalog.getState().setProperty(SOURCE_KEY, description);
      catalog.replaceCatalog(connection);
      return Optional.of(
          new ImportReport(tables, metadata.getTables(), rowCounts, notes.listNotes()));
    }
  }

  /** Creates the catalog's fixed tables again, and returns its other tables. */
  private KeptLayout recreateRecordTables(MetadataImporter metadata) throws SQLException {
    Map<String, SequencedMap<String, ValueType>> tables = new LinkedHashMap<>(catalog.getTables());
    for (RecordTable table : RecordTable.values()) {
      if (tables.keySet().containsAll(table.listTables())) {
        metadata.createTables(table);
        table.listTables().forEach(tables::remove);
      }
    }
    return new KeptLayout(tables);
  }

  private ImportReport harvestEndpoint(Source.Endpoint endpoint) throws IOException, SQLException {
    Properties state = catalog.getState();
    String description = RELEASE + " " + endpoint;
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    Path pageFile = catalog.getSibling(".page");
    OaiHarvester harvester = new OaiHarvester(endpoint, pageFile, notes);
    try {
      boolean isIncremental =
          description.equals(state.getProperty(SOURCE_KEY))
              && state.containsKey(HARVEST_DAY_KEY)
              && state.containsKey(FULL_HARVEST_DAY_KEY)
              && LocalDate.parse(state.getProperty(FULL_HARVEST_DAY_KEY))
                  .plusDays(MAX_DAYS_BETWEEN_FULL_HARVESTS)
                  .isAfter(today)
              && harvester.keepsDeletions();
      try (Connection connection = catalog.openPartial(isIncremental)) {
        MetadataImporter metadata = new MetadataImporter(connection, notes);
        recreateRecordTables(metadata).checkAllClaimed();
        // An endpoint can list a change later than it dates it, so the harvests overlap by a day.
        LocalDate day =
            harvester.harvestRecords(
                metadata,
                isIncremental
                    ? LocalDate.parse(state.getProperty(HARVEST_DAY_KEY)).minusDays(1)
                    : null);
        Map<String, Long> rowCounts = metadata.finishTables(isLive);
        if (!isIncremental) {
          state.clear();
          state.setProperty(SOURCE_KEY, description);
          state.setProperty(FULL_HARVEST_DAY_KEY, today.toString());
        }
        if (day != null) {
          state.setProperty(HARVEST_DAY_KEY, day.toString());
        }
        catalog.replaceCatalog(connection);
        return new ImportReport(List.of(), metadata.getTables(), rowCounts, notes.listNotes());
      }
    } finally {
      Files.deleteIfExists(pageFile);
    }
  }

  private static long sumSizes(List<Path> files) throws IOException {
    long byteCount = 0;
    for (Path file : files) {
      byteCount += Files.size(file);
    }
    return byteCount;
  }
}
