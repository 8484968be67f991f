package org.peerquery.importer.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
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
  private @Nullable DatePeriod date;
  private boolean hasUnreadDate;

  /** The title as {@link #computeId()} hashes it, if it is stored in another spelling. */
  @Nullable String idTitle;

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

  /**
   * Extends the record's period to cover {@code period}, which is null if {@code text} is unread.
   */
  void addDate(@Nullable DatePeriod period, String text) {
    if (period != null) {
      date = date == null ? period : date.extendPeriod(period);
    } else if (CatalogDates.statesDate(text)) {
      hasUnreadDate = true;
    }
  }

  /** Returns null unless the period covers all dates of the record. */
  @Nullable DatePeriod getDate() {
    return hasUnreadDate ? null : date;
  }

  /** Replaces each text and the name of each heading, without an effect on the title in the id. */
  void replaceTexts(UnaryOperator<String> replacer) {
    idTitle = getField(Field.TITLE);
    fields.replaceAll((_, text) -> replacer.apply(text));
    List<Heading> originals = List.copyOf(headings);
    headings.clear();
    for (Heading heading : originals) {
      addHeading(heading.kind, heading.role, replacer.apply(heading.name), heading.authority);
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
    return computeId(
        getField(Field.IDENTIFIER),
        idTitle != null ? idTitle : getField(Field.TITLE),
        getField(Field.DATE_TEXT));
  }

  String computeId(String... names) {
    long hash = Hashing.xxh3_64().hashCharsToLong(parentId + "\n" + String.join("\n", names));
    return HexFormat.of().toHexDigits(hash);
  }
}
