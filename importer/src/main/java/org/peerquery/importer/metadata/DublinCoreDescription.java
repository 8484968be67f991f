package org.peerquery.importer.metadata;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.metadata.RecordTable.HeadingKind;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.model.Records;

/** Converts one Dublin Core record. */
final class DublinCoreDescription {
  /** No repository is older, so an earlier timestamp is the date of an item. */
  private static final String MIN_STORAGE_YEAR = "1990";

  private DublinCoreDescription() {}

  static CatalogRecord describeRecord(XmlElement element) {
    CatalogRecord record = new CatalogRecord();
    List<String> dates = new ArrayList<>();
    for (XmlElement child : element.listChildren()) {
      String text = child.getText();
      switch (child.name()) {
        case "title" -> record.addText(Field.TITLE, text);
        case "identifier" ->
            record.setDefault(Records.isWebUrl(text) ? Field.URL : Field.IDENTIFIER, text);
        case "type" -> record.setDefault(Field.KIND, text);
        case "date", "created", "issued" -> dates.add(text);
        case "description", "abstract" -> record.addText(Field.DESCRIPTION, text);
        case "format", "extent" -> record.addText(Field.EXTENT, text);
        case "language" -> record.addText(Field.LANGUAGE, text);
        case "source", "isPartOf" -> record.addText(Field.COLLECTION, text);
        case "rights" -> record.addText(Field.RIGHTS, text);
        case "creator", "contributor", "publisher" ->
            record.addHeading(HeadingKind.AGENT, child.name(), text, "");
        case "subject" -> record.addHeading(HeadingKind.SUBJECT, "subject", text, "");
        case "coverage", "spatial" ->
            record.addHeading(
                CatalogDates.parseDisplayDate(text) == null
                    ? HeadingKind.PLACE
                    : HeadingKind.SUBJECT,
                "subject",
                text,
                "");
        default -> {}
      }
    }
    // Repositories add the times at which they stored a record to the date of its item.
    if (!dates.stream().allMatch(DublinCoreDescription::isTimestamp)) {
      dates.removeIf(DublinCoreDescription::isTimestamp);
    }
    for (String date : dates) {
      record.addText(Field.DATE_TEXT, date);
      record.addDate(CatalogDates.parseDisplayDate(date), date);
    }
    return record;
  }

  private static boolean isTimestamp(String date) {
    return date.startsWith("T", "yyyy-MM-dd".length()) && date.compareTo(MIN_STORAGE_YEAR) > 0;
  }
}
