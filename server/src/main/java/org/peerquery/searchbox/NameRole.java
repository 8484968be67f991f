package org.peerquery.searchbox;

import java.util.Collections;
import java.util.Set;
import java.util.stream.Stream;
import org.peerquery.lint.Meaning;
import org.peerquery.logic.Words;

/**
 * What a table or column is to a search box, by one word of its name. Each role has some {@link
 * Meaning}s, and further words that are too vague for the draft of a mapping.
 */
enum NameRole {
  RECORD("card correspondence manuscript", Meaning.RECORD),
  TITLE("nazev subject", Meaning.TITLE),
  NOTE("", Meaning.DESCRIPTION, Meaning.NOTE),
  SHELFMARK("code", Meaning.IDENTIFIER),
  KIND("druh form itype material", Meaning.KIND),
  DATE("begin issued rok sent", Meaning.DATE),
  PERSON("akteur beteiligung participant", Meaning.PERSON, Meaning.CREATOR, Meaning.ADDRESSEE),
  NAME("heading", Meaning.NAME),
  SURNAME("primary", Meaning.SURNAME),
  FORENAME("rest", Meaning.FORENAME),
  AUTHORITY("control isni uri", Meaning.AUTHORITY),
  HOLDER("repo", Meaning.HOLDER),
  /** The value of an attribute-value table. */
  VALUE("content label literal value wert");

  private final String words;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Meaning> meanings;

  NameRole(String words, Meaning... meanings) {
    this.words = " " + words + " ";
    this.meanings = Set.of(meanings);
  }

  boolean matchesName(String name) {
    return streamWords(name)
        .anyMatch(
            word ->
                words.contains(" " + word + " ")
                    || !Collections.disjoint(meanings, Meaning.findMeanings(word)));
  }

  static boolean isPersonName(String columnName) {
    return NAME.matchesName(columnName) || SURNAME.matchesName(columnName);
  }

  /** Returns {@code sender} for {@code sender_gnd}, and an empty text without such a word. */
  static String findPersonWord(String name) {
    return streamWords(name).filter(PERSON::matchesName).findFirst().orElse("");
  }

  private static Stream<String> streamWords(String name) {
    return Words.listWords(name.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})", " ")).getLast().stream();
  }
}
