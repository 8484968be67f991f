package org.peerquery.importer.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.metadata.RecordTable.HeadingKind;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Records;

/** Collects one row of a {@link RecordTable} and its headings. An empty string means NULL. */
final class CatalogRecord {
  record Heading(HeadingKind kind, String role, String name, String authority) {}

  private final Map<Field, String> fields = new EnumMap<>(Field.class);
  final Set<Heading> headings = new LinkedHashSet<>();
  @Nullable DatePeriod date;
  @Nullable String parentId;

  /** The position among the parent's children, from 1. */
  @Nullable Integer position;

  String getField(Field field) {
    return fields.getOrDefault(field, "");
  }

  /** Appends {@code text} to the field's value. */
  void addText(Field field, String text) {
    if (!text.isEmpty()) {
      fields.merge(
          field, text, (old, added) -> old.equals(added) ? old : old + field.separator + added);
    }
  }

  /** Has no effect if the field has a value. */
  void setDefault(Field field, String text) {
    if (!text.isEmpty() && (field != Field.URL || Records.isWebUrl(text))) {
      fields.putIfAbsent(field, text);
    }
  }

  /** Extends the record's period to cover {@code period}. */
  void addDate(@Nullable DatePeriod period) {
    if (period != null) {
      date = date == null ? period : date.extendPeriod(period);
    }
  }

  void addHeading(HeadingKind kind, String role, String name, String authority) {
    if (!name.isEmpty() || !authority.isEmpty()) {
      headings.add(new Heading(kind, role, name, authority));
    }
  }

  /**
   * Returns an id for a record whose file gives it none. It changes only with the parent and the
   * cells that name the record. Record ids are cited, so this function must not change.
   */
  String computeId() {
    return computeId(getField(Field.IDENTIFIER), getField(Field.TITLE), getField(Field.DATE_TEXT));
  }

  String computeId(String... names) {
    long hash = Hashing.xxh3_64().hashCharsToLong(parentId + "\n" + String.join("\n", names));
    return HexFormat.of().toHexDigits(hash);
  }
}
