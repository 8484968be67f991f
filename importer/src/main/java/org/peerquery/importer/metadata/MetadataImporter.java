package org.peerquery.importer.metadata;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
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
   * @param identifierHash of the records' identifiers
   * @param hasNoMatch whether the response is the error {@code noRecordsMatch}
   */
  record OaiPage(
      String responseDate, String resumptionToken, int identifierHash, boolean hasNoMatch) {}

  private static final String FORMAT_LIST =
      "Import EAD, CMIF, MARCXML or OAI-PMH responses with Dublin Core, or export the records as CSV.";

  private final Connection connection;
  private final ImportNotes notes;
  private final Map<RecordTable, RecordWriter> writers = new EnumMap<>(RecordTable.class);

  public MetadataImporter(Connection connection, ImportNotes notes) {
    this.connection = connection;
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
    try (XmlReader reader = new XmlReader(input, file.toString(), notes)) {
      readRoot(reader, String.valueOf(file.getFileName()).replaceFirst("\\.\\w+$", ""));
      reader.readToEnd();
    }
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
      writer = new RecordWriter(connection, table, notes);
      writers.put(table, writer);
    }
    return writer;
  }

  private void readRoot(XmlReader reader, String fileName) throws SQLException {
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
      case "ead" -> new EadReader(reader, writer, fileName).readFindingAid();
      case "TEI", "teiCorpus" -> {
        if (new CmifReader(reader, writer).readLetters() == 0) {
          notes.addNote("TEI files without a correspDesc", fileName);
        }
      }
      case "OAI-PMH" -> readOaiResponse(reader);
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
      applyOaiRecord(reader, element);
      return;
    }
    CatalogRecord record = describeRecord(reader, element);
    if (record != null) {
      String id =
          element.name().equals("dc")
              ? element.getChild("identifier").getText()
              : new MarcDescription(element).getId();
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
      notes.addNote(
          "deleted, authority or holdings records that were omitted", reader.formatLocation());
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
    String token = "";
    int identifierHash = 0;
    boolean hasResult = false;
    boolean hasNoMatch = false;
    while (reader.nextChild()) {
      String name = reader.getName();
      switch (name) {
        case "responseDate" -> responseDate = reader.readElement().getText();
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
              token = child.getOwnText().strip();
            } else if (child.name().equals("record")) {
              identifierHash = 31 * identifierHash + applyOaiRecord(reader, child).hashCode();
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
    return new OaiPage(responseDate, token, identifierHash, hasNoMatch);
  }

  /** Returns the record's identifier. */
  private String applyOaiRecord(XmlReader reader, XmlElement element) throws SQLException {
    XmlElement header = element.getChild("header");
    String id = header.getChild("identifier").getText();
    if (id.isEmpty()) {
      throw reader.createError("the OAI-PMH record has no identifier in its header.");
    }
    List<XmlElement> metadata = element.getChild("metadata").listChildren();
    CatalogRecord record =
        header.getAttribute("status").equals("deleted") || metadata.isEmpty()
            ? null
            : describeRecord(reader, metadata.getFirst());
    RecordWriter writer = getWriter(RecordTable.RECORD);
    if (record == null) {
      writer.deleteRecord(id);
    } else {
      writer.replaceRecord(id, record);
    }
    return id;
  }
}
