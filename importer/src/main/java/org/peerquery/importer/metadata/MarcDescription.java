package org.peerquery.importer.metadata;

import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.metadata.RecordTable.HeadingKind;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.model.DatePeriod;

/** Converts one MARC 21 record. It reads no field or subfield that can hold a private note. */
final class MarcDescription {
  private static final int STATUS_INDEX = 5;
  private static final int TYPE_INDEX = 6;
  private static final int LEVEL_INDEX = 7;

  /** By the leader's type of record. Authority and holdings records have other types. */
  private static final Map<Character, String> KINDS =
      Map.ofEntries(
          Map.entry('a', "text"),
          Map.entry('c', "score"),
          Map.entry('d', "score"),
          Map.entry('e', "map"),
          Map.entry('f', "map"),
          Map.entry('g', "film"),
          Map.entry('i', "sound"),
          Map.entry('j', "sound"),
          Map.entry('k', "image"),
          Map.entry('m', "computer file"),
          Map.entry('o', "kit"),
          Map.entry('p', "mixed materials"),
          Map.entry('r', "object"),
          Map.entry('t', "manuscript"));

  private static final String NON_BIBLIOGRAPHIC_TYPES = "quvwxyz";

  /** The punctuation before the next subfield. The period of an initial stays. */
  private static final Pattern TRAILING_PUNCTUATION =
      Pattern.compile("(?: ?[,:;/=]|(?<=[\\p{L}\\d)\\]]{3})\\.)$");

  private static final Pattern STATUS_AND_TYPE = Pattern.compile("[acdnp][a-z]");

  /** The marks around an article that sorting skips. */
  private static final Pattern NON_SORTING_PART =
      Pattern.compile("<<([^<>]*)>>|[\u0088\u0089\u0098\u009C]");

  private final XmlElement element;
  private final String leader;
  private final CatalogRecord record = new CatalogRecord();

  MarcDescription(XmlElement element) {
    this.element = element;
    this.leader = padText(alignLeader(element.getChild("leader").getOwnText()));
  }

  /** An editor may indent a leader, or trim the blanks that stand for its length. */
  private static String alignLeader(String text) {
    String leader = text.stripLeading();
    return STATUS_AND_TYPE.matcher(leader).lookingAt() ? " ".repeat(STATUS_INDEX) + leader : leader;
  }

  static boolean isMarc(XmlElement element) {
    return element.listChildren().stream()
        .anyMatch(child -> List.of("leader", "controlfield", "datafield").contains(child.name()));
  }

  boolean isDeleted() {
    return leader.charAt(STATUS_INDEX) == 'd';
  }

  /** Koha and FOLIO export the records that their own catalogs hide, with these flags. */
  boolean isSuppressed() {
    for (XmlElement field : element.listChildren("datafield")) {
      String code =
          switch (field.getAttribute("tag")) {
            case "942" -> "n";
            case "999" -> field.getAttribute("ind1").equals("f") ? "t" : "";
            default -> "";
          };
      if (!code.isEmpty() && joinSubfields(field, code, " ").matches("1|true")) {
        return true;
      }
    }
    return false;
  }

  /** The day on which a record was entered distinguishes those of two catalogs with one number. */
  RecordVersion getVersion() {
    return new RecordVersion(
        padText(readControlField("008")).substring(0, "yymmdd".length()),
        readControlField("005").strip(),
        isDeleted() || isSuppressed()
            ? RecordVersion.Status.DELETED
            : "acp".indexOf(leader.charAt(STATUS_INDEX)) >= 0
                ? RecordVersion.Status.CORRECTED
                : RecordVersion.Status.NEW,
        // A deletion can be a stub with any title.
        isDeleted() ? "" : readShortTitle());
  }

  private String readShortTitle() {
    for (XmlElement field : element.listChildren("datafield")) {
      if (field.getAttribute("tag").equals("245")) {
        return readValue(field, "a");
      }
    }
    return "";
  }

  boolean isBibliographic() {
    return NON_BIBLIOGRAPHIC_TYPES.indexOf(leader.charAt(TYPE_INDEX)) < 0;
  }

  /** Returns the control number after its agency, or an empty string. */
  String getId() {
    String agency = readControlField("003").strip();
    String number = readControlField("001").strip();
    return agency.isEmpty() || number.isEmpty() ? number : agency + "." + number;
  }

  CatalogRecord describeRecord() {
    record.setDefault(
        Field.KIND,
        switch (leader.charAt(LEVEL_INDEX)) {
          case 's' -> "serial";
          case 'c' -> "collection";
          default -> KINDS.getOrDefault(leader.charAt(TYPE_INDEX), "");
        });
    element.listChildren("datafield").forEach(this::addField);
    String fixed = padText(readControlField("008"));
    DatePeriod date =
        parseFixedDate(fixed.charAt(6), fixed.substring(7, 11), fixed.substring(11, 15));
    String dateText = record.getField(Field.DATE_TEXT);
    record.addDate(date, "");
    // With the type k, the field has only the years of the bulk of a collection.
    if (date == null || fixed.charAt(6) == 'k') {
      record.addDate(CatalogDates.parseCataloguedDate(dateText), dateText);
    }
    String language = fixed.substring(35, 38);
    record.setDefault(
        Field.LANGUAGE, language.chars().allMatch(Character::isLetter) ? language : "");
    record.setDefault(Field.IDENTIFIER, readControlField("001").strip());
    record.replaceTexts(MarcDescription::removeSortingMarks);
    return record;
  }

  private static String removeSortingMarks(String text) {
    return text.chars().anyMatch(character -> character == '<' || Character.isISOControl(character))
        ? NON_SORTING_PART.matcher(text).replaceAll("$1")
        : text;
  }

  private void addField(XmlElement field) {
    switch (field.getAttribute("tag")) {
      case "041" -> record.addText(Field.LANGUAGE, joinSubfields(field, "a", "; "));
      case "090", "099" -> record.setDefault(Field.IDENTIFIER, readValue(field, "ab"));
      case "100", "110", "111" -> addHeading(field, HeadingKind.AGENT, "creator");
      case "245" -> {
        record.addText(Field.TITLE, readValue(field, "abknps"));
        record.setDefault(Field.DATE_TEXT, readValue(field, "f"));
      }
      case "260", "264" -> {
        record.setDefault(Field.DATE_TEXT, readValue(field, "c"));
        record.addHeading(HeadingKind.PLACE, "publication", readValue(field, "a"), "");
        record.addHeading(HeadingKind.AGENT, "publisher", readValue(field, "b"), "");
      }
      case "300" -> record.addText(Field.EXTENT, readValue(field, "abcef"));
      case "490", "830" -> record.setDefault(Field.COLLECTION, readValue(field, "a"));
      case "500", "505", "520", "545" ->
          record.addText(Field.DESCRIPTION, joinSubfields(field, "abt", " "));
      case "506", "540" -> record.addText(Field.RIGHTS, joinSubfields(field, "af", " "));
      case "600", "610", "611" -> addHeading(field, HeadingKind.AGENT, "subject");
      case "630", "648", "650", "653", "689" -> addHeading(field, HeadingKind.SUBJECT, "subject");
      case "651", "751" -> addHeading(field, HeadingKind.PLACE, "subject");
      case "655" -> addHeading(field, HeadingKind.SUBJECT, "genre");
      case "700", "710", "711" -> addHeading(field, HeadingKind.AGENT, "contributor");
      case "773" -> record.setDefault(Field.COLLECTION, readValue(field, "t"));
      case "852" -> {
        record.setDefault(Field.HOLDER, readValue(field, "a"));
        record.setDefault(Field.IDENTIFIER, readValue(field, "hij"));
      }
      case "856" -> {
        // This indicator marks a related resource, such as a table of contents.
        if (!field.getAttribute("ind2").equals("2")) {
          record.setDefault(Field.URL, joinSubfields(field, "u", " ").split(" ", 2)[0]);
        }
      }
      default -> {}
    }
  }

  private void addHeading(XmlElement field, HeadingKind kind, String defaultRole) {
    // In the heading of a meeting, subfield e is a part of the name.
    String role = readValue(field, field.getAttribute("tag").endsWith("11") ? "j" : "e");
    if (role.isEmpty()) {
      role = readValue(field, "4");
    }
    String authority =
        AuthorityIds.chooseId(
            field.listChildren("subfield").stream()
                .filter(subfield -> List.of("0", "1").contains(subfield.getAttribute("code")))
                .map(XmlElement::getText)
                .toList());
    record.addHeading(
        kind,
        role.isEmpty() ? defaultRole : role,
        kind == HeadingKind.AGENT
            ? readValue(field, "abcdq")
            : removePunctuation(joinSubfields(field, "avxyz", " -- ")),
        authority);
  }

  /** Parses positions 6 to 14 of field 008, in which {@code u} is an unknown digit. */
  private static @Nullable DatePeriod parseFixedDate(char type, String first, String last) {
    String start = first.replace('u', 'X');
    if (!start.matches("[12][\\dX]{3}")) {
      return null;
    }
    return switch (type) {
      case 'c', 'd', 'i', 'k', 'm', 'q', 'u' ->
          CatalogDates.parseRange(
              start,
              last.isBlank() ? start : last.matches("[12][\\du]{3}") ? last.replace('u', 'X') : "");
      case 'b', 'n' -> null;
      default -> CatalogDates.parseNormalDate(start);
    };
  }

  private String readControlField(String tag) {
    for (XmlElement field : element.listChildren("controlfield")) {
      if (field.getAttribute("tag").equals(tag)) {
        return field.getOwnText();
      }
    }
    return "";
  }

  private static String readValue(XmlElement field, String codes) {
    return removePunctuation(joinSubfields(field, codes, " "));
  }

  private static String removePunctuation(String text) {
    return text.isEmpty() || ",:;/=.".indexOf(text.charAt(text.length() - 1)) < 0
        ? text
        : TRAILING_PUNCTUATION.matcher(text).replaceFirst("");
  }

  private static String joinSubfields(XmlElement field, String codes, String separator) {
    StringJoiner text = new StringJoiner(separator);
    for (XmlElement subfield : field.listChildren("subfield")) {
      String code = subfield.getAttribute("code");
      String value = code.length() == 1 && codes.contains(code) ? subfield.getText() : "";
      if (!value.isEmpty()) {
        text.add(value);
      }
    }
    return text.toString();
  }

  /** Lets each position of the leader or of field 008 be read. */
  private static String padText(String text) {
    return text + " ".repeat(40);
  }
}
