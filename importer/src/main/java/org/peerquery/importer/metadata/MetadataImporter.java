package org.peerquery.importer.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.importer.xml.ProgressStream;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.importer.xml.XmlReader;

/** Writes the records of XML documents into a catalog. The root element names the format. */
public final class MetadataImporter {
  /**
   * What a harvester needs of one OAI-PMH response.
   *
   * @param resumptionToken empty on the last page
   * @param requestedToken the token that the response says it answers, or an empty string
   * @param identifierHash of the records' identifiers
   * @param recordCount includes the deleted records
   * @param listSize the attribute {@code completeListSize}, or 0
   * @param hasNoMatch whether the response is the error {@code noRecordsMatch}
   */
  record OaiPage(
      String responseDate,
      String resumptionToken,
      String requestedToken,
      long identifierHash,
      int recordCount,
      long listSize,
      boolean hasNoMatch) {}

  /** What one pass over the files tells the next. */
  public static final class IdPlans {
    private final Map<RecordTable, RecordIdPlan> plans = new EnumMap<>(RecordTable.class);

    private RecordIdPlan getPlan(RecordTable table) {
      return plans.computeIfAbsent(table, RecordIdPlan::new);
    }
  }

  private static final String FORMAT_LIST =
      "Import EAD, CMIF, MARCXML or OAI-PMH responses with Dublin Core, or export the records as CSV.";

  private static final Pattern DEFAULT_IDENTIFIER =
      Pattern.compile("oai:([^:.]*|localhost[^:]*|127\\.0\\.0\\.1):");

  private final Connection connection;
  private final ImportNotes notes;
  private final Map<RecordTable, RecordWriter> writers = new EnumMap<>(RecordTable.class);
  private final IdPlans idPlans;
  private final SavedPages savedPages = new SavedPages();
  private final List<String> emptyFiles = new ArrayList<>();

  /** Whether records come from files, in any order, and not from an endpoint, in order of time. */
  private boolean readsFiles;

  private long deletionCount;

  public MetadataImporter(Connection connection, IdPlans idPlans, ImportNotes notes) {
    this.connection = connection;
    this.idPlans = idPlans;
    this.notes = notes;
  }

  /** Creates the tables of {@code table}, even if no document has a record for them. */
  public void createTables(RecordTable table) throws SQLException {
    getWriter(table);
  }

  public Set<RecordTable> getTables() {
    return writers.keySet();
  }

  /** {@code progress} receives the number of bytes read. */
  public void importFile(Path file, LongConsumer progress) throws IOException, SQLException {
    InputStream input = new ProgressStream(Files.newInputStream(file), progress);
    readsFiles = true;
    long entryCount = countEntries();
    try (XmlReader reader = new XmlReader(input, file.toString(), notes)) {
      readRoot(reader, file);
      reader.readToEnd();
    }
    if (countEntries() == entryCount) {
      emptyFiles.add(String.valueOf(file.getFileName()));
    }
  }

  private long countEntries() {
    return notes.getWithdrawalCount()
        + writers.values().stream().mapToLong(RecordWriter::getEntryCount).sum();
  }

  /** Returns the number of records that the endpoint has listed as deleted. */
  public long getDeletionCount() {
    return deletionCount;
  }

  /** Notes the files that have no record or lack their next page, and returns their names. */
  public List<String> reportIncompleteFiles() {
    List<String> files = new ArrayList<>(emptyFiles);
    emptyFiles.forEach(file -> notes.addNote("XML files without a record of a known format", file));
    for (String file : savedPages.listFilesWithoutNextPage()) {
      notes.addNote("OAI-PMH responses whose next page is in no file", file);
      files.add(file);
    }
    return files;
  }

  public List<String> listFilesWithoutNextPage() {
    return savedPages.listFilesWithoutNextPage();
  }

  /** Counts the records in {@code tables} of {@code previous} that no file has or deletes. */
  public long countMissingRecords(Connection previous, Set<RecordTable> tables)
      throws SQLException {
    long missingCount = 0;
    for (RecordTable table : tables) {
      missingCount += getWriter(table).countMissingRecords(previous);
    }
    return missingCount;
  }

  /**
   * Returns whether the files must be read again, with the same {@link IdPlans}. {@code previous}
   * is the last catalog, which has {@code previousTables}.
   */
  public boolean planIds(@Nullable Connection previous, Set<RecordTable> previousTables)
      throws SQLException {
    boolean hasChanged = false;
    for (RecordTable table : writers.keySet()) {
      hasChanged |=
          idPlans
              .getPlan(table)
              .updatePlan(connection, previousTables.contains(table) ? previous : null);
    }
    return hasChanged;
  }

  /** Returns the number of rows by table. A snapshot has its own indexes, and needs none here. */
  public Map<String, Long> finishTables(boolean createsIndexes) throws SQLException {
    Map<String, Long> rowCounts = new LinkedHashMap<>();
    for (Map.Entry<RecordTable, RecordWriter> entry : writers.entrySet()) {
      if (createsIndexes) {
        entry.getValue().createIndexes();
      }
      for (String table : entry.getKey().listTables()) {
        rowCounts.put(table, entry.getValue().countRows(table));
      }
    }
    return rowCounts;
  }

  private RecordWriter getWriter(RecordTable table) throws SQLException {
    RecordWriter writer = writers.get(table);
    if (writer == null) {
      writer = new RecordWriter(connection, table, idPlans.getPlan(table), notes);
      writers.put(table, writer);
    }
    return writer;
  }

  private void readRoot(XmlReader reader, Path file) throws SQLException {
    String fileName = String.valueOf(file.getFileName());
    String name = reader.getName();
    RecordWriter writer =
        getWriter(
            switch (name) {
              case "ead" -> RecordTable.UNIT;
              case "TEI", "teiCorpus" -> RecordTable.LETTER;
              case "OAI-PMH", "collection", "record", "dc" -> RecordTable.RECORD;
              default ->
                  throw reader.createError(
                      "XML with the root element <%s> cannot be imported. %s"
                          .formatted(name, FORMAT_LIST));
            });
    if (reader.skipIfInternal()) {
      return;
    }
    switch (name) {
      case "ead" ->
          new EadReader(reader, writer, fileName.replaceFirst("\\.\\w+$", ""), notes)
              .readFindingAid();
      case "TEI", "teiCorpus" -> new CmifReader(reader, writer).readLetters();
      case "OAI-PMH" -> savedPages.addPage(fileName, readOaiResponse(reader));
      case "collection" -> {
        while (reader.nextChild()) {
          readFileRecord(reader, writer);
        }
      }
      default -> readFileRecord(reader, writer);
    }
  }

  private void readFileRecord(XmlReader reader, RecordWriter writer) throws SQLException {
    XmlElement element = reader.readElement();
    // Harvesters save each record of a response in a file of its own.
    if (!element.listChildren("header").isEmpty()) {
      applyOaiRecord(reader, element, "", "");
      return;
    }
    CatalogRecord record = describeRecord(reader, element);
    MarcDescription marc = new MarcDescription(element);
    String id =
        element.name().equals("dc") ? element.getChild("identifier").getText() : marc.getId();
    if (MarcDescription.isMarc(element) && marc.isBibliographic() && !id.isEmpty()) {
      writer.addVersion(id, record, marc.getVersion());
    } else if (record != null) {
      writer.addRecord(id.isEmpty() ? record.computeId() : id, record);
    }
  }

  /** Returns null for a record that describes no item. */
  private @Nullable CatalogRecord describeRecord(XmlReader reader, XmlElement element) {
    if (List.of("dc", "qualifieddc").contains(element.name())) {
      return DublinCoreDescription.describeRecord(element);
    }
    if (element.name().equals("collection") && element.listChildren().size() == 1) {
      return describeRecord(reader, element.listChildren().getFirst());
    }
    if (!MarcDescription.isMarc(element)) {
      throw reader.createError(
          "the element <%s> is neither MARCXML nor Dublin Core. %s"
              .formatted(element.name(), FORMAT_LIST));
    }
    MarcDescription description = new MarcDescription(element);
    if (description.isDeleted() || !description.isBibliographic()) {
      notes.addWithdrawal(
          "deleted, authority or holdings records that were omitted", reader.formatLocation());
      return null;
    }
    if (description.isSuppressed()) {
      notes.addWithdrawal("suppressed records that were omitted", reader.formatLocation());
      return null;
    }
    CatalogRecord record = description.describeRecord();
    if (record.getField(Field.TITLE).isEmpty()) {
      notes.addNote(
          "records without the title field 245, which may not be MARC 21", reader.formatLocation());
    }
    return record;
  }

  /** Consumes an {@code OAI-PMH} element, and applies its records and deletions in order. */
  OaiPage readOaiResponse(XmlReader reader) throws SQLException {
    String responseDate = "";
    XmlElement request = XmlElement.EMPTY;
    XmlElement token = XmlElement.EMPTY;
    long identifierHash = 0;
    int recordCount = 0;
    boolean hasResult = false;
    boolean hasNoMatch = false;
    while (reader.nextChild()) {
      String name = reader.getName();
      switch (name) {
        case "responseDate" -> responseDate = reader.readElement().getText();
        case "request" -> request = reader.readElement();
        case "resumptionToken" -> token = reader.readElement();
        case "error" -> {
          XmlElement error = reader.readElement();
          if (!error.getAttribute("code").equals("noRecordsMatch")) {
            throw reader.createError(
                "the OAI-PMH response has the error %s: %s"
                    .formatted(error.getAttribute("code"), error.getText()));
          }
          hasNoMatch = true;
        }
        case "ListRecords", "GetRecord" -> {
          hasResult = true;
          while (reader.nextChild()) {
            XmlElement child = reader.readElement();
            if (child.name().equals("resumptionToken")) {
              token = child;
            } else if (child.name().equals("record")) {
              String id = applyOaiRecord(reader, child, request.getText(), responseDate);
              identifierHash = Hashing.xxh3_64().hashCharsToLong(identifierHash + id);
              recordCount++;
            }
          }
        }
        default -> reader.skipElement();
      }
    }
    if (!hasResult && !hasNoMatch) {
      throw reader.createError(
          "the OAI-PMH response has no records. Use the verb ListRecords or GetRecord.");
    }
    String listSize = token.getAttribute("completeListSize");
    return new OaiPage(
        responseDate,
        token.getOwnText().strip(),
        request.getAttribute("resumptionToken"),
        identifierHash,
        recordCount,
        listSize.matches("\\d{1,18}") ? Long.parseLong(listSize) : 0,
        hasNoMatch);
  }

  /** Returns the record's identifier. {@code baseUrl} and {@code responseDate} may be empty. */
  private String applyOaiRecord(
      XmlReader reader, XmlElement element, String baseUrl, String responseDate)
      throws SQLException {
    XmlElement header = element.getChild("header");
    String id = header.getChild("identifier").getText();
    if (id.isEmpty()) {
      throw reader.createError("the OAI-PMH record has no identifier in its header.");
    }
    List<XmlElement> metadata = element.getChild("metadata").listChildren();
    boolean isDeleted = header.getAttribute("status").equals("deleted");
    if (!isDeleted && metadata.isEmpty()) {
      notes.addNote("OAI-PMH records without metadata, which were omitted", "`" + id + "`");
    }
    CatalogRecord record =
        isDeleted || metadata.isEmpty() ? null : describeRecord(reader, metadata.getFirst());
    RecordWriter writer = getWriter(RecordTable.RECORD);
    if (readsFiles) {
      // Of two entries with equal times, a deletion wins, and else the later one.
      String timestamp =
          String.join(
              " ",
              header.getChild("datestamp").getText(),
              responseDate,
              record == null ? "1" : "0",
              HexFormat.of().toHexDigits(writer.getEntryCount()));
      writer.addVersion(
          id,
          record,
          new RecordVersion(
              // An identifier names its repository, unless that has kept its software's default.
              DEFAULT_IDENTIFIER.matcher(id).lookingAt() || !id.startsWith("oai:")
                  ? baseUrl.replaceAll("^https?://|\\?.*", "")
                  : "",
              timestamp,
              record == null ? RecordVersion.Status.DELETED : RecordVersion.Status.NEW,
              ""));
    } else if (record == null) {
      deletionCount += isDeleted || !metadata.isEmpty() ? 1 : 0;
      writer.deleteRecord(id);
    } else {
      writer.replaceRecord(id, record);
    }
    return id;
  }
}
