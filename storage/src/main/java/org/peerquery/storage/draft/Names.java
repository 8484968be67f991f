package org.peerquery.storage.draft;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Meaning;

/** What the name of a table or column suggests. Only drafts use this, never an answer. */
final class Names {
  private static final Pattern SHELFMARK =
      Pattern.compile(
          ".*(shelf_?mark|signature?|call_?(no|num(ber)?)|ref(erence)?_?code|(accession|inventory)_?(no|num(ber)?))");
  private static final Pattern AUTHORITY =
      compileWords("gnd|viaf|isil|isni|orcid|wikidata|geonames|isbn|issn|doi|iso\\d*");
  private static final Pattern CODE_LIST =
      compileWords(
          "terms?|enum\\w*|codes?|status|propert(y|ies)|vocabular(y|ies)|class|formats?|categor(y|ies)");
  private static final Pattern SHOWN_FLAG =
      compileWords("public|publish(ed)?|visible|approved|active");
  private static final Pattern HIDDEN_FLAG =
      compileWords(
          "suppress(ed)?|hidden|deleted|private|restricted|draft|embargo(ed)?|confidential|unpublished");
  private static final Pattern KEY_SUFFIX = Pattern.compile("_?(id|ref|key|no|nr|num|number)$");
  private static final Pattern ROW_NUMBER =
      Pattern.compile("lft|rgt|parent|.*_(ref|key|fk)|(fk|id)_.*");

  private static final Pattern START_OF_DATE_PAIR =
      Pattern.compile(
          "(?i)(.*)(?:not_?before|(?<=date_?)(?:from|start|begin)|(?:from|start|begin)(?=_?date))(.*)");

  private Names() {}

  static boolean isDatePair(String startName, String endName) {
    Matcher start = START_OF_DATE_PAIR.matcher(startName);
    return start.matches()
        && Stream.of("not_after", "notafter", "to", "end")
            .anyMatch(word -> endName.equalsIgnoreCase(start.group(1) + word + start.group(2)));
  }

  static boolean isShelfmark(String column) {
    return SHELFMARK.matcher(normalizeName(column)).matches();
  }

  static boolean isAuthorityNumber(String column) {
    return AUTHORITY.matcher(normalizeName(column)).find();
  }

  static boolean isCodeList(String table) {
    return Meaning.matchesName(table, Set.of(Meaning.KIND, Meaning.ROLE, Meaning.LANGUAGE), "")
        || CODE_LIST.matcher(normalizeName(table)).find();
  }

  /** Such a row is referenced by records, and is not the record that they are part of. */
  static boolean isIndependentEntity(String table) {
    return Meaning.matchesName(
        table,
        Set.of(Meaning.PERSON, Meaning.CREATOR, Meaning.PLACE, Meaning.HOLDER, Meaning.COLLECTION),
        "user users repositories box boxes series");
  }

  static boolean isTitle(String column) {
    return Meaning.matchesName(column, Set.of(Meaning.TITLE), "subject") && !column.endsWith("_id");
  }

  static boolean isLanguage(String column) {
    return Meaning.matchesName(column, Set.of(Meaning.LANGUAGE), "culture locale");
  }

  static boolean isRowNumber(String column) {
    return ROW_NUMBER.matcher(normalizeName(column)).matches();
  }

  /** Returns the value of a flag that means "may be shown", or null if it is no such flag. */
  static @Nullable Long findShownValue(String column) {
    String name = normalizeName(column);
    return HIDDEN_FLAG.matcher(name).find()
        ? Long.valueOf(0)
        : SHOWN_FLAG.matcher(name).find() ? Long.valueOf(1) : null;
  }

  /** Returns whether {@code column} is the table's name, or its last words, with a key's suffix. */
  static boolean namesTable(String column, String table) {
    String stem = KEY_SUFFIX.matcher(normalizeName(column)).replaceFirst("");
    return List.of(stem, stem + "s", stem + "es").stream()
        .anyMatch(name -> ("_" + normalizeName(table)).endsWith("_" + name));
  }

  /** Returns whether the name {@code child} has a word of {@code parent}. */
  static boolean extendsName(String child, String parent) {
    return !Collections.disjoint(
        List.of(normalizeName(child).split("_", -1)),
        List.of(normalizeName(parent).split("_", -1)));
  }

  /** Converts camel case and other separators to lower case with underscores. */
  private static String normalizeName(String name) {
    return name.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})|[ .-]", "_").toLowerCase(Locale.ROOT);
  }

  private static Pattern compileWords(String alternatives) {
    return Pattern.compile("(^|_)(" + alternatives + ")($|_)");
  }
}
