package org.peerquery.logic;

import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What a word in the name of a table or column can mean, in several languages. */
public enum Meaning {
  RECORD(
      "record unit item object document letter biblio resource photo photograph akte brief dokument einheit foto objekt notice lettre piece lettera documento carta stuk"),
  TITLE("title heading caption titel betreff bezeichnung titre intitule titolo titulo"),
  IDENTIFIER(
      "identifier shelfmark shelf callnumber call signature reference accession inventory unitid signatur inventar cote segnatura signatura inventaris"),
  DATE(
      "date dated year written created period datum datierung jahr laufzeit zeitraum annee data anno fecha ano datering jaar"),
  START("start begin from earliest von beginn anfang debut inizio inicio"),
  END("end to until latest bis ende fin fine"),
  CREATOR(
      "creator author sender writer photographer artist maker urheber autor verfasser absender schreiber fotograf auteur expediteur createur autore mittente remitente afzender"),
  ADDRESSEE(
      "addressee recipient receiver adressat empfanger empfaenger destinataire destinatario ontvanger"),
  PERSON("person people agent actor party correspondent beteiligte personne persona persoon"),
  SURNAME("surname last family nachname familienname cognome apellido achternaam"),
  FORENAME("forename first given vorname prenom voornaam"),
  NAME("name label nom nome nombre naam"),
  AUTHORITY("authority gnd viaf wikidata geonames normdaten autorite"),
  PLACE("place city town ort stadt lieu ville luogo lugar plaats"),
  SUBJECT("subject topic keyword thema schlagwort sujet soggetto tema onderwerp"),
  DESCRIPTION(
      "description abstract summary content scope beschreibung inhalt regest resume contenu descrizione descripcion beschrijving"),
  NOTE("note remark comment anmerkung bemerkung notiz remarque nota opmerking"),
  KIND("kind type genre level typ art gattung stufe niveau tipo soort"),
  EXTENT("extent format dimension umfang formato omvang"),
  LANGUAGE("language lang sprache langue lingua idioma taal"),
  COLLECTION("collection fonds edition bestand sammlung ausgabe fondo coleccion collectie"),
  HOLDER(
      "holder repository institution archive library owner branch archiv bibliothek besitzer institut depot archivio archivo archief"),
  RIGHTS("right licence license copyright recht rechte lizenz droit diritti derecho rechten"),
  ROLE("role relator rolle ruolo rol"),
  ID("id"),
  TEXT("text"),
  URL("url link uri permalink lien enlace");

  /** A shorter word ends too many others: {@code ort} of {@code export}. */
  private static final int MIN_COMPOUND_PART_LENGTH = 5;

  private static final List<String> PLURAL_SUFFIXES = List.of("", "s", "es", "n", "en");

  private static final Map<String, Meaning> BY_WORD = new HashMap<>();

  static {
    for (Meaning meaning : values()) {
      for (String word : meaning.words.split(" ", -1)) {
        BY_WORD.put(word, meaning);
      }
    }
  }

  private final String words;

  Meaning(String words) {
    this.words = words;
  }

  /**
   * Returns whether a word of {@code name} has one of {@code meanings}, or is among the
   * space-separated {@code extraWords}, which have that meaning only for the caller.
   */
  public static boolean matchesName(String name, Set<Meaning> meanings, String extraWords) {
    List<String> extras = List.of(extraWords.split(" ", -1));
    return streamWords(name)
        .anyMatch(
            word -> extras.contains(word) || !Collections.disjoint(meanings, findMeanings(word)));
  }

  public static Stream<String> streamWords(String name) {
    return Words.listWords(name.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})", " ")).getLast().stream();
  }

  /** Returns the meanings of one word, which may be a plural or a compound. */
  public static Set<Meaning> findMeanings(String spelling) {
    String word = String.join("", Words.listWords(spelling).getFirst());
    Set<Meaning> meanings = splitWord(word);
    // The last part of a compound is its head.
    for (int index = 1;
        meanings.isEmpty() && index <= word.length() - MIN_COMPOUND_PART_LENGTH;
        index++) {
      Meaning head = BY_WORD.get(word.substring(index));
      if (head != null) {
        meanings.add(head);
      }
    }
    return meanings;
  }

  /** Returns no meaning unless each part is known, as in {@code senderplaceid}. */
  private static Set<Meaning> splitWord(String word) {
    Set<Meaning> meanings = EnumSet.noneOf(Meaning.class);
    for (String suffix : PLURAL_SUFFIXES) {
      Meaning meaning =
          word.endsWith(suffix) && (suffix.isEmpty() || word.length() > suffix.length() + 2)
              ? BY_WORD.get(word.substring(0, word.length() - suffix.length()))
              : null;
      if (meaning != null) {
        return EnumSet.of(meaning);
      }
    }
    for (int index = word.length() - 1; index >= "date".length(); index--) {
      Meaning first = BY_WORD.get(word.substring(0, index));
      if (first != null) {
        meanings.addAll(splitWord(word.substring(index)));
        if (!meanings.isEmpty()) {
          meanings.add(first);
        }
        break;
      }
    }
    return meanings;
  }
}
