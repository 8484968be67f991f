package org.peerquery.importer.metadata;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.metadata.RecordTable.HeadingKind;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.importer.xml.XmlReader;
import org.peerquery.model.DatePeriod;

/** Streams the letters of a file in TEI's Correspondence Metadata Interchange Format. */
final class CmifReader {
  private static final Set<String> AGENT_NAMES = Set.of("persName", "orgName", "name");
  private static final Set<String> PLACE_NAMES = Set.of("placeName", "settlement");

  /** A name within a note, a date or another name has no role in the action. */
  private static final Set<String> ACTION_PARTS =
      Set.of("persName", "orgName", "name", "placeName", "settlement", "note", "date");

  private final XmlReader reader;
  private final RecordWriter writer;
  private final Map<String, String> editionsById = new HashMap<>();
  private String licence = "";

  CmifReader(XmlReader reader, RecordWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  /** Consumes the current element. */
  void readLetters() throws SQLException {
    while (reader.nextChild()) {
      switch (reader.getName()) {
        case "bibl" -> {
          XmlElement edition = reader.readElement();
          editionsById.put(edition.getAttribute("id"), edition.getText());
        }
        case "licence" -> {
          XmlElement element = reader.readElement();
          String target = element.getAttribute("target");
          licence = target.isEmpty() ? element.getText() : target;
        }
        case "correspDesc" -> writeLetter(reader.readElement());
        case "text" -> reader.skipElement();
        default -> readLetters();
      }
    }
  }

  private void writeLetter(XmlElement letter) throws SQLException {
    CatalogRecord record = new CatalogRecord();
    String editionId = letter.getAttribute("source").replace("#", "");
    String number = letter.getAttribute("key", "n");
    String url = letter.getAttribute("ref", "sameAs", "corresp");
    record.setDefault(Field.KIND, "letter");
    record.setDefault(Field.IDENTIFIER, number);
    record.setDefault(Field.URL, url);
    record.setDefault(Field.RIGHTS, licence);
    record.setDefault(
        Field.COLLECTION,
        editionsById.size() == 1 && editionId.isEmpty()
            ? editionsById.values().iterator().next()
            : editionsById.getOrDefault(editionId, ""));
    List<String> senders = new ArrayList<>();
    List<String> addressees = new ArrayList<>();
    for (XmlElement action : letter.listChildren("correspAction")) {
      String type = action.getAttribute("type");
      switch (type) {
        case "sent" -> {
          senders.addAll(addHeadings(record, action, AGENT_NAMES, HeadingKind.AGENT, "sender"));
          action.listChildren("date").forEach(date -> addDate(record, date));
        }
        case "received" ->
            addressees.addAll(
                addHeadings(record, action, AGENT_NAMES, HeadingKind.AGENT, "addressee"));
        default -> addHeadings(record, action, AGENT_NAMES, HeadingKind.AGENT, type);
      }
      addHeadings(record, action, PLACE_NAMES, HeadingKind.PLACE, type);
    }
    record.setDefault(Field.TITLE, formatNames(senders) + " → " + formatNames(addressees));
    letter.listChildren("note").forEach(note -> addNote(record, note));
    String id =
        Stream.of(number.isEmpty() ? "" : editionId + "." + number, url, letter.getAttribute("id"))
            .filter(candidate -> !candidate.isEmpty())
            .findFirst()
            .orElseGet(() -> editionId + "." + record.computeId());
    writer.addRecord(id, record);
  }

  private static String formatNames(List<String> names) {
    return names.isEmpty() ? "?" : String.join("; ", names);
  }

  /** Returns the names that are not empty. */
  private static List<String> addHeadings(
      CatalogRecord record,
      XmlElement action,
      Set<String> elementNames,
      HeadingKind kind,
      String role) {
    List<String> names = new ArrayList<>();
    for (XmlElement element : action.listDescendants(ACTION_PARTS)) {
      boolean isPlace =
          element.name().equals("name") && element.getAttribute("type").equals("place");
      if (!elementNames.contains(isPlace ? "placeName" : element.name())) {
        continue;
      }
      String name = element.getText();
      record.addHeading(kind, role, name, readAuthority(element.getAttribute("ref")));
      if (!name.isEmpty()) {
        names.add(name);
      }
    }
    return names;
  }

  /** TEI allows a list of URIs, of which the most widely shared is kept. */
  private static String readAuthority(String uris) {
    return AuthorityIds.chooseId(List.of(uris.split(" ", -1)));
  }

  private static void addDate(CatalogRecord record, XmlElement date) {
    String day = date.getAttribute("when");
    String first = date.getAttribute("from", "notBefore");
    String last = date.getAttribute("to", "notAfter");
    boolean isRange = day.isEmpty() && !(first + last).isEmpty();
    String normal = isRange ? first + "/" + last : day;
    String text = date.getText();
    DatePeriod period =
        normal.isEmpty()
            ? CatalogDates.parseDisplayDate(text)
            : CatalogDates.parseNormalDate(normal);
    record.addDate(period, normal + text);
    record.addText(Field.DATE_TEXT, text.isEmpty() ? normal : text);
  }

  /** CMIF 2 lists what a letter mentions as typed references in a note. */
  private static void addNote(CatalogRecord record, XmlElement note) {
    for (XmlElement reference : note.listChildren("ref")) {
      String type = reference.getAttribute("type");
      boolean isPlace = type.endsWith("mentionsPlace");
      if (isPlace || type.endsWith("mentionsPerson") || type.endsWith("mentionsOrg")) {
        record.addHeading(
            isPlace ? HeadingKind.PLACE : HeadingKind.AGENT,
            "mentioned",
            reference.getText(),
            readAuthority(reference.getAttribute("target")));
      }
    }
    record.addText(
        Field.DESCRIPTION,
        (note.getOwnText().isBlank() ? note.removeChildren("ref") : note).getSeparatedText());
  }
}
