package org.peerquery.importer.metadata;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.metadata.RecordTable.HeadingKind;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.model.DatePeriod;

/** Converts the description of one unit, in EAD 2002 or EAD3. */
final class EadDescription {
  /** The children of a unit that are imported. Notes on donors or processing are not among them. */
  static final Set<String> PART_NAMES =
      Set.of(
          "did",
          "descgrp",
          "scopecontent",
          "bioghist",
          "odd",
          "note",
          "accessrestrict",
          "userestrict",
          "controlaccess",
          "index",
          "dao",
          "daogrp");

  private static final Map<String, HeadingKind> HEADING_KINDS =
      Map.of(
          "persname", HeadingKind.AGENT,
          "corpname", HeadingKind.AGENT,
          "famname", HeadingKind.AGENT,
          "name", HeadingKind.AGENT,
          "geogname", HeadingKind.PLACE,
          "subject", HeadingKind.SUBJECT,
          "genreform", HeadingKind.SUBJECT,
          "occupation", HeadingKind.SUBJECT,
          "function", HeadingKind.SUBJECT);

  private static final Set<String> DATE_NAMES = Set.of("unitdate");
  private static final Set<String> STRUCTURED_DATE_NAMES = Set.of("datesingle", "daterange");

  private final CatalogRecord record = new CatalogRecord();

  /** Has the title without the spaces that the import adds, as record ids hash it. */
  private final CatalogRecord joinedTexts = new CatalogRecord();

  private EadDescription() {}

  /** AtoM marks an unpublished description in a note, and not with {@code audience}. */
  static boolean marksDraft(XmlElement part) {
    return isPublicationStatus(part) && part.getText().equalsIgnoreCase("draft");
  }

  private static boolean isPublicationStatus(XmlElement part) {
    return part.name().equals("odd")
        && part.getAttribute("type", "localtype").equalsIgnoreCase("publicationStatus");
  }

  static CatalogRecord describeUnit(XmlElement unit) {
    EadDescription description = new EadDescription();
    CatalogRecord record = description.record;
    String level = unit.getAttribute("level");
    record.setDefault(
        Field.KIND, level.equals("otherlevel") ? unit.getAttribute("otherlevel") : level);
    XmlElement did = unit.getChild("did");
    record.setDefault(Field.IDENTIFIER, findUnitId(did));
    record.setDefault(Field.IDENTIFIER, formatContainers(did));
    description.addDates(did);
    description.addParts(unit);
    record.idTitle = description.joinedTexts.getField(Field.TITLE);
    return record;
  }

  /** ArchivesSpace adds its row's address as a further {@code unitid}. */
  static String findUnitId(XmlElement did) {
    for (XmlElement id : did.listChildren("unitid")) {
      if (!id.getAttribute("type", "localtype").startsWith("aspace") && !id.getText().isEmpty()) {
        return id.getText();
      }
    }
    return "";
  }

  private static String formatContainers(XmlElement did) {
    return did.listChildren("container").stream()
        .filter(container -> !container.getText().isEmpty())
        .map(
            container ->
                (container.getAttribute("type", "localtype") + " " + container.getText()).strip())
        .collect(Collectors.joining(", "));
  }

  private void addParts(XmlElement parent) {
    for (XmlElement part : parent.listChildren()) {
      if (isPublicationStatus(part)) {
        continue;
      }
      switch (part.name()) {
        case "did", "descgrp", "daogrp", "daoset" -> addParts(part);
        case "unittitle" -> {
          record.addText(Field.TITLE, part.getSeparatedText());
          joinedTexts.addText(Field.TITLE, part.getText());
          addHeadings(part, "mentioned");
        }
        case "abstract", "didnote", "scopecontent", "bioghist", "odd", "note" -> {
          addParagraphs(Field.DESCRIPTION, part);
          addHeadings(part, "mentioned");
        }
        case "accessrestrict", "userestrict" -> addParagraphs(Field.RIGHTS, part);
        case "physdesc", "physdescstructured", "physdescset" ->
            record.addText(Field.EXTENT, part.getSeparatedText());
        case "langmaterial" -> addLanguages(part);
        case "repository" -> {
          List<XmlElement> names = part.listDescendants(HEADING_KINDS.keySet());
          record.addText(
              Field.HOLDER,
              formatName(names.isEmpty() ? part.removeChildren("address") : names.getFirst()));
        }
        case "origination" -> {
          if (part.listDescendants(HEADING_KINDS.keySet()).isEmpty()) {
            record.addHeading(HeadingKind.AGENT, "creator", part.getText(), "");
          }
          // ArchivesSpace labels a donor as the source.
          addHeadings(
              part, part.getAttribute("label").equalsIgnoreCase("source") ? "source" : "creator");
        }
        case "controlaccess", "index" -> addHeadings(part, "subject");
        case "dao", "daoloc" -> record.setDefault(Field.URL, part.getAttribute("href"));
        default -> {}
      }
    }
  }

  private void addParagraphs(Field field, XmlElement note) {
    XmlElement body = note.removeChildren("head");
    if (body.getOwnText().isBlank()) {
      body.listChildren().forEach(paragraph -> record.addText(field, paragraph.getSeparatedText()));
    } else {
      record.addText(field, body.getSeparatedText());
    }
  }

  private void addLanguages(XmlElement material) {
    for (XmlElement language : material.listDescendants(Set.of("language"))) {
      String code = language.getAttribute("langcode");
      record.addText(Field.LANGUAGE, code.isEmpty() ? language.getText() : code);
    }
    record.setDefault(Field.LANGUAGE, material.getText());
  }

  private void addDates(XmlElement did) {
    // A structured date repeats the others for machines, unless it has only the bulk dates.
    boolean hasStructuredDate =
        did.listChildren("unitdatestructured").stream()
            .anyMatch(date -> !date.getAttribute("unitdatetype").equals("bulk"));
    for (XmlElement date : did.listDescendants(DATE_NAMES)) {
      String normal = date.getAttribute("normal");
      String text = date.getText();
      DatePeriod period = CatalogDates.parseNormalDate(normal);
      record.addDate(
          period != null ? period : CatalogDates.parseCataloguedDate(text),
          hasStructuredDate ? "" : text.isEmpty() ? normal : text);
      record.addText(Field.DATE_TEXT, text.isEmpty() ? normal : text);
    }
    boolean hasText = !record.getField(Field.DATE_TEXT).isEmpty();
    for (XmlElement structured : did.listChildren("unitdatestructured")) {
      for (XmlElement date : structured.listDescendants(STRUCTURED_DATE_NAMES)) {
        boolean isRange = date.name().equals("daterange");
        XmlElement first = isRange ? date.getChild("fromdate") : date;
        XmlElement last = isRange ? date.getChild("todate") : date;
        record.addDate(
            CatalogDates.parseRange(readBound(first, "notbefore"), readBound(last, "notafter")),
            date.getText());
        if (!hasText) {
          record.addText(
              Field.DATE_TEXT,
              isRange ? formatDate(first) + " - " + formatDate(last) : formatDate(date));
        }
      }
    }
  }

  private static String readBound(XmlElement date, String boundAttribute) {
    String value = date.getAttribute(boundAttribute, "standarddate");
    return value.isEmpty() ? date.getText() : value;
  }

  private static String formatDate(XmlElement date) {
    return date.getText().isEmpty() ? date.getAttribute("standarddate") : date.getText();
  }

  private void addHeadings(XmlElement part, String defaultRole) {
    for (XmlElement heading : part.listDescendants(HEADING_KINDS.keySet())) {
      HeadingKind kind = Objects.requireNonNull(HEADING_KINDS.get(heading.name()));
      String role = heading.getAttribute("role", "relator");
      if (role.isEmpty()) {
        role = kind == HeadingKind.SUBJECT ? heading.name() : defaultRole;
      }
      String normal = heading.getAttribute("normal");
      record.addHeading(
          kind,
          role.equals("genreform") ? "genre" : role,
          normal.isEmpty() ? formatName(heading) : normal,
          AuthorityIds.normalizeId(
              heading.getAttribute("source"),
              heading.getAttribute("authfilenumber", "identifier")));
    }
  }

  /** EAD3 divides a name into parts. */
  private static String formatName(XmlElement name) {
    List<XmlElement> parts = name.listChildren("part");
    return parts.isEmpty()
        ? name.getText()
        : parts.stream()
            .map(XmlElement::getText)
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining(", "));
  }
}
