package org.peerquery.searchbox;

import java.util.Set;
import java.util.stream.Stream;
import org.peerquery.logic.Words;

/** What the name of a table or column suggests, by one of its words in several languages. */
enum NameRole {
  RECORD(
      "akte biblio brief card correspondence document item letter lettre manuscript notice object record resource unit"),
  TITLE("betreff caption heading intitule nazev subject titel title titolo titre titulo unittitle"),
  NOTE(
      "abstract anmerkung bemerkung beschreibung description inhalt note regest remark scope summary"),
  SHELFMARK(
      "call code cote identifier itemcallnumber reference shelfmark signatur signature unitid"),
  KIND("art druh form gattung genre itype kind level material typ type"),
  DATE("annee begin created date dated datierung datum issued jahr rok sent written year"),
  PERSON(
      "absender actor addressee agent auteur author autor beteiligte correspondent creator destinataire empfaenger expediteur party person recipient sender urheber verfasser writer"),
  NAME("heading label name nom"),
  SURNAME("family familienname last nachname primary surname"),
  FORENAME("first forename given prenom rest vorname"),
  AUTHORITY("authority control gnd isni uri viaf wikidata"),
  HOLDER("archiv archive holder institution library owner repo repository"),
  /** The value of an attribute-value table. */
  VALUE("content label value wert");

  private final Set<String> words;

  NameRole(String words) {
    this.words = Set.of(words.split(" ", -1));
  }

  boolean matchesName(String name) {
    return streamWords(name)
        .anyMatch(word -> words.contains(word) || words.contains(word.replaceFirst("s$", "")));
  }

  /** Returns {@code sender} for {@code sender_gnd}, and an empty text without such a word. */
  static String findPersonWord(String name) {
    return streamWords(name).filter(PERSON::matchesName).findFirst().orElse("");
  }

  private static Stream<String> streamWords(String name) {
    return Words.listWords(name.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})", " ")).getLast().stream();
  }
}
