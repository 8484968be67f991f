package org.peerquery.conformance.cycles;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a peer spells a person's fields, which decides the value functions of its mappings. */
enum Encoding {
  PLAIN,
  /** Names have the form "family, given". */
  ORDER,
  /** The parts of a name have a column each. */
  SPLIT,
  /** Identifiers have a prefix. */
  URI,
  /** Identifiers are integers. */
  CAST,
  /** The code list of {@code sex} differs. */
  CASE;

  /** A person in the plain encoding. */
  record Person(String name, @Nullable String gnd, @Nullable String sex) {}

  /** Returns the stored value of {@code field}. */
  @Nullable Object encodeField(Person person, String field) {
    int spaceIndex = person.name().indexOf(' ');
    String given = spaceIndex < 0 ? null : person.name().substring(0, spaceIndex);
    String family = person.name().substring(spaceIndex + 1);
    String gnd = person.gnd();
    return switch (field) {
      case "given" -> given;
      case "family" -> family;
      case "name" -> this == ORDER && given != null ? family + ", " + given : person.name();
      case "gnd" ->
          gnd == null ? null : this == CAST ? Long.valueOf(gnd) : this == URI ? "gnd:" + gnd : gnd;
      default ->
          this == CASE && person.sex() != null
              ? Map.of("m", "male", "f", "female").get(person.sex())
              : person.sex();
    };
  }

  /** Converts the SQL expression of each field from this encoding to {@code target}. */
  Map<String, String> convertFields(Map<String, String> fields, Encoding target) {
    Map<String, String> converted = new HashMap<>(fields);
    if (this == target) {
      return converted;
    }
    if (this == ORDER || this == SPLIT || target == ORDER || target == SPLIT) {
      String parse = "PARSE_TEXT('%s', %s, ".formatted(getNameTemplate(), fields.get("name"));
      String given = this == SPLIT ? fields.get("given") : parse + (this == ORDER ? "2)" : "1)");
      String family = this == SPLIT ? fields.get("family") : parse + (this == ORDER ? "1)" : "2)");
      converted.put("given", given);
      converted.put("family", family);
      converted.put(
          "name",
          "FORMAT_TEXT('%s', %s)"
              .formatted(
                  target.getNameTemplate(),
                  target == ORDER ? family + ", " + given : given + ", " + family));
    }
    switch (this) {
      case URI -> wrapField(converted, "gnd", "PARSE_TEXT('gnd:{}', ", ", 1)");
      case CAST -> wrapField(converted, "gnd", "CAST(", " AS TEXT)");
      case CASE ->
          wrapField(converted, "sex", "CASE ", " WHEN 'male' THEN 'm' WHEN 'female' THEN 'f' END");
      default -> {}
    }
    switch (target) {
      case URI -> wrapField(converted, "gnd", "'gnd:' || ", "");
      case CAST -> wrapField(converted, "gnd", "CAST(", " AS INTEGER)");
      case CASE ->
          wrapField(converted, "sex", "CASE ", " WHEN 'm' THEN 'male' WHEN 'f' THEN 'female' END");
      default -> {}
    }
    return converted;
  }

  private String getNameTemplate() {
    return this == ORDER ? "{}, {}" : "{} {}";
  }

  private static void wrapField(
      Map<String, String> fields, String field, String prefix, String suffix) {
    fields.computeIfPresent(field, (_, expression) -> prefix + expression + suffix);
  }
}
