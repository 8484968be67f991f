package org.peerquery.lint;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Meaning;
import org.peerquery.model.Column;
import org.peerquery.model.Table;

/**
 * The columns that describe one property of a record, such as its sender or its date. They are in
 * the record's table or a detail table, or behind the foreign key {@code link} of either.
 *
 * @param topic the meanings that all of the columns share
 * @param label the name of the role, attribute, table or column
 * @param code the value of the detail table's code column, or null for all of its rows
 */
record ValueGroup(
    Set<Meaning> topic,
    String label,
    @Nullable Detail detail,
    @Nullable Object code,
    @Nullable Column link,
    List<Field> fields) {

  /** What a column says about the property. */
  enum Facet {
    VALUE,
    SURNAME,
    FORENAME,
    AUTHORITY,
    OTHER
  }

  /**
   * A table whose {@code reference} holds the record's {@code recordKey}.
   *
   * @param codeColumn names the role or the attribute of each row
   */
  record Detail(
      Table table,
      Column reference,
      Column recordKey,
      @Nullable Column codeColumn,
      boolean hasAttributes) {}

  /** A table whose {@code key} equals the link: that of the persons, or that of their names. */
  record LinkedTable(Table table, Column key) {}

  /**
   * @param linkedTable null for a column of the detail table, or else of the record's
   */
  record Field(Facet facet, Column column, @Nullable LinkedTable linkedTable) {}

  /** Returns whether the columns are in the record's own table. */
  boolean isInline() {
    return detail == null && link == null;
  }

  /** Returns whether {@code column} of the record's table is a field or the link. */
  boolean hasColumn(Column column) {
    return isInline()
        ? fields.stream().anyMatch(field -> field.column().equals(column))
        : detail == null && column.equals(link);
  }

  @Nullable Column getCodeColumn() {
    return detail == null ? null : detail.codeColumn();
  }

  boolean isAttribute() {
    return detail != null && detail.hasAttributes();
  }

  /** Returns whether the topic is narrower than its entity, as a sender is than a person. */
  boolean hasKnownRole() {
    return !topic.isEmpty() && ValueGroups.ROLES.containsAll(topic);
  }

  /** Returns the topic, with {@code PERSON} for a person's role. */
  Set<Meaning> getEntity() {
    return hasKnownRole() ? Set.of(Meaning.PERSON) : topic;
  }

  List<Field> listFields(Facet facet) {
    return fields.stream().filter(field -> field.facet() == facet).toList();
  }
}
