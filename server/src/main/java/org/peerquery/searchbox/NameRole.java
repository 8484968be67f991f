package org.peerquery.searchbox;

import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.logic.Meaning;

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
  ID("", Meaning.ID),
  /** What a column such as {@code senderplace} holds instead of a name or an id. */
  CIRCUMSTANCE("", Meaning.PLACE, Meaning.DATE, Meaning.ROLE),
  HOLDER("repo", Meaning.HOLDER),
  /** The value of an attribute-value table. */
  VALUE("content label literal value wert");

  private final String words;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Meaning> meanings;

  NameRole(String words, Meaning... meanings) {
    this.words = words;
    this.meanings = Set.of(meanings);
  }

  boolean matchesName(String name) {
    return Meaning.matchesName(name, meanings, words);
  }

  static boolean isPersonName(String columnName) {
    return NAME.matchesName(columnName) || SURNAME.matchesName(columnName);
  }

  /**
   * Returns {@code sender} for {@code sender_gnd} and {@code senderid}, and an empty text without
   * such a word.
   */
  static String findPersonWord(String name) {
    String word = Meaning.streamWords(name).filter(PERSON::matchesName).findFirst().orElse("");
    return IntStream.range(1, word.length())
        .mapToObj(length -> word.substring(0, length))
        .filter(PERSON::matchesName)
        .findFirst()
        .orElse(word);
  }
}
