package org.peerquery.conformance.cycles;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A peer that stores letters with a shelfmark and a title, and the persons in their {@code roles}.
 *
 * @param hasSex whether persons have the coded field {@code sex}
 */
record CyclePeer(
    String name,
    Shape shape,
    Encoding encoding,
    Set<Feature> features,
    List<String> roles,
    boolean hasSex) {
  /** The labels of the code table, whose ids start at 1. */
  static final List<String> TERMS =
      List.of("sender", "recipient", "shelf", "title", "name", "given", "family", "gnd", "sex");

  /** The kind of layout. */
  enum Shape {
    /** One table, with a person's columns for each role. */
    FLAT,
    /** One table without a key, with a row for each party. */
    SHEET,
    /** The letter has a foreign key to a person for each role. */
    COLUMNS,
    /** A junction table links letters and persons. */
    JUNCTION,
    /** Attribute-value: items and their values. */
    EAV,
    /** Letters are keyed by shelfmark, and persons are their child rows. */
    SHELFMARK,
    /** Persons are keyed by their authority number. */
    AUTHORITY;

    /** Returns whether the joins of a query can multiply a letter's row many times. */
    boolean hasMultiplyingJoins() {
      return this == SHEET || this == EAV || this == SHELFMARK || this == AUTHORITY;
    }

    boolean hasRoleColumn() {
      return this == SHEET || this == JUNCTION || this == EAV || this == SHELFMARK;
    }
  }

  boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }

  boolean hasCodeTable() {
    return hasFeature(Feature.CODE_TABLE) && shape.hasRoleColumn();
  }

  List<String> listNameFields() {
    return encoding == Encoding.SPLIT ? List.of("given", "family") : List.of("name");
  }

  List<String> listPersonFields() {
    List<String> fields = new ArrayList<>(listNameFields());
    fields.addAll(hasSex ? List.of("gnd", "sex") : List.of("gnd"));
    return fields;
  }

  boolean isIntegerField(String field) {
    return field.equals("gnd") && encoding == Encoding.CAST;
  }

  /** Returns the column of the attribute-value table that holds {@code field}. */
  String getValueColumn(String field) {
    return isIntegerField(field) ? "num" : "txt";
  }

  /** Returns the column that holds a role or a property. */
  String getTermColumn() {
    return (shape == Shape.EAV ? "prop" : "role") + (hasCodeTable() ? "_id" : "");
  }

  /** Returns the SQL literal for {@code term} in that column. */
  String formatTerm(String term) {
    return hasCodeTable() ? String.valueOf(TERMS.indexOf(term) + 1) : "'" + term + "'";
  }
}
