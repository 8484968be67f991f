package org.peerquery.importer.spreadsheet;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.poi.ooxml.POIXMLException;
import org.apache.poi.openxml4j.exceptions.OpenXML4JException;
import org.apache.poi.openxml4j.exceptions.OpenXML4JRuntimeException;
import org.apache.poi.openxml4j.opc.OPCPackage;
import org.apache.poi.openxml4j.opc.PackageAccess;
import org.apache.poi.openxml4j.util.ZipSecureFile;
import org.apache.poi.xssf.eventusermodel.XSSFReader;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.importer.xml.XmlReader;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** An open {@code .xlsx} file. */
final class Workbook implements AutoCloseable {
  /** POI's default of 1% refuses sheets with many equal or empty cells. */
  private static final double MIN_COMPRESSION_RATIO = 0.001;

  /** Each picture is a file in the archive, and POI allows 1,000 by default. */
  private static final long MAX_FILE_COUNT = 1_000_000;

  private final Set<String> sheetNames = new HashSet<>();
  private final Path file;
  private final ImportNotes notes;
  private final OPCPackage archive;
  private final Arena arena = Arena.ofShared();

  Workbook(Path file, ImportNotes notes) {
    this.file = file;
    this.notes = notes;
    ZipSecureFile.setMinInflateRatio(MIN_COMPRESSION_RATIO);
    ZipSecureFile.setMaxFileCount(MAX_FILE_COUNT);
    try {
      archive = OPCPackage.open(file.toFile(), PackageAccess.READ);
    } catch (OpenXML4JException | OpenXML4JRuntimeException | IllegalArgumentException e) {
      throw convertError(e);
    }
  }

  /** Lists the sheets that have a value, among {@code names} or else among the visible ones. */
  List<SheetParser> listSheets(List<String> names, Path temporaryDirectory)
      throws IOException, SQLException {
    List<SheetParser> sheets = new ArrayList<>();
    try {
      XSSFReader reader = new XSSFReader(archive);
      XmlElement settings;
      try (XmlReader xml = openPart(reader.getWorkbookData())) {
        settings = xml.readElement();
      }
      Set<String> hiddenNames = new HashSet<>();
      for (XmlElement sheet : settings.getChild("sheets").listChildren()) {
        if (Set.of("hidden", "veryHidden").contains(sheet.getAttribute("state"))) {
          hiddenNames.add(sheet.attributes().get("name"));
        }
      }
      CellDecoder decoder =
          new CellDecoder(
              readSharedStrings(reader, temporaryDirectory),
              reader.getStylesTable(),
              Set.of("1", "true")
                  .contains(settings.getChild("workbookPr").getAttribute("date1904")),
              settings.getChild("fileVersion").getAttribute("appName").equals("Calc"));
      for (XSSFReader.SheetIterator parts = reader.getSheetIterator(); parts.hasNext(); ) {
        parts.next().close();
        sheetNames.add(parts.getSheetName());
        SheetParser sheet =
            new SheetParser(file, parts.getSheetName(), parts.getSheetPart(), decoder, notes);
        if (!names.isEmpty() && !names.contains(parts.getSheetName())) {
          continue;
        }
        if (names.isEmpty() && hiddenNames.contains(parts.getSheetName())) {
          notes.addNote("hidden sheets that were omitted", sheet.getOrigin());
        } else if (sheet.hasRows()) {
          sheets.add(sheet);
        }
      }
    } catch (OpenXML4JException | POIXMLException | IllegalArgumentException | IOException e) {
      throw convertError(e);
    }
    if (sheets.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          file
              + (names.isEmpty()
                  ? ": no visible sheet has a value."
                  : ": none of the sheets " + names + " has a value."));
    }
    return sheets;
  }

  /** Returns the names of all sheets, once {@link #listSheets} has run. */
  Set<String> getSheetNames() {
    return sheetNames;
  }

  private SharedStrings readSharedStrings(XSSFReader reader, Path temporaryDirectory)
      throws IOException, OpenXML4JException {
    InputStream input = reader.getSharedStringsData();
    if (input == null) {
      return SharedStrings.EMPTY;
    }
    try (XmlReader xml = openPart(input)) {
      return SharedStrings.readTable(xml, temporaryDirectory, arena);
    }
  }

  private XmlReader openPart(InputStream input) throws IOException {
    return new XmlReader(input, file.toString(), notes);
  }

  private PeerQueryException convertError(Exception cause) {
    return new PeerQueryException(
        ErrorCode.INVALID_REQUEST,
        "%s: the workbook cannot be read. Save it as .xlsx without a password, or as CSV. (%s)"
            .formatted(file, cause.getMessage()),
        cause);
  }

  @Override
  public void close() {
    archive.revert();
    arena.close();
  }
}
