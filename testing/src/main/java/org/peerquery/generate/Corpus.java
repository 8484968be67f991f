package org.peerquery.generate;

import static org.peerquery.generate.SeededHash.chooseElement;
import static org.peerquery.generate.SeededHash.computeHash;
import static org.peerquery.generate.SeededHash.computeIndex;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The letters of a network. Immutable once built.
 *
 * <p>Shared letters are those that queries can match, and are held in memory. Filler letters bring
 * a database to its size. They are computed on demand, and no query matches them: their senders are
 * private persons, and their dates lie before day {@link #FIRST_RESERVED_DAY} of a month.
 */
final class Corpus {
  static final int FIRST_RESERVED_DAY = 21;

  private static final int FILLER_LETTERS_PER_PERSON = 20;
  private static final int LETTERS_PER_BOX = 20;

  /**
   * Later filler letters, which no database of 10 MB has, have names and title words from long Zipf
   * distributions. If they went to shared persons, every large archive would hold hundreds of
   * letters to each (journal/large-databases.md).
   */
  private static final int LETTERS_TO_SHARED_PERSONS = 64_000;

  private static final int RARE_WORD_COUNT = 20_000_000;
  private static final int MAX_RARE_WORDS_PER_TITLE = 3;

  private static final Map<Field, Integer> NULL_PERCENTAGES =
      Map.of(
          Field.SHELFMARK, 2,
          Field.TITLE, 5,
          Field.DATE, 5,
          Field.RECIPIENT, 20,
          Field.PLACE, 20,
          Field.KIND, 5,
          Field.LANGUAGE, 5);

  private final long seed;
  private final Persons persons;
  private final List<PeerSchema> schemas;
  private final List<Integer> biographyPeers;
  private final List<List<Letter>> lettersByPeer = new ArrayList<>();
  private final List<List<Letter>> lettersBySender = new ArrayList<>();
  private final Map<String, List<Letter>> lettersByMonth = new HashMap<>();

  Corpus(long networkSeed, Persons persons, List<PeerSchema> schemas) {
    seed = computeHash(networkSeed, -1);
    this.persons = persons;
    this.schemas = schemas;
    biographyPeers =
        IntStream.range(0, schemas.size())
            .filter(peer -> schemas.get(peer).biography() != null)
            .boxed()
            .toList();
    schemas.forEach(_ -> lettersByPeer.add(new ArrayList<>()));
    IntStream.range(0, persons.getCount()).forEach(_ -> lettersBySender.add(new ArrayList<>()));
    Map<Object, Object> internedValues = new HashMap<>();
    for (int person = 0; person < persons.getCount(); person++) {
      for (int index = 0; index < persons.getLetterCount(person); index++) {
        addSharedLetter(person, choosePeer(person, index), internedValues);
      }
    }
  }

  /** Returns the shared letters of {@code peer}, each once. */
  List<Letter> listLettersAtPeer(int peer) {
    return lettersByPeer.get(peer);
  }

  List<Letter> listLettersBySender(int person) {
    return lettersBySender.get(person);
  }

  /** Returns the shared letters of {@code month}, written {@code 1793-07}, once for each sender. */
  List<Letter> listLettersOfMonth(String month) {
    return lettersByMonth.getOrDefault(month, List.of());
  }

  /** Returns the one peer that stores the biography of {@code person}, or -1 if none can. */
  int getBiographyPeer(int person) {
    return biographyPeers.isEmpty() ? -1 : chooseElement(seed + 24, person, biographyPeers);
  }

  /** Returns NULL for the tenth of persons whom {@code peer} has not identified. */
  @Nullable String findStoredIdentifier(int peer, int person) {
    return computeIndex(seed + 1000 + peer, person, 10) == 0
            && !schemas.get(peer).isKeyedByAuthority()
        ? null
        : persons.getIdentifier(person);
  }

  Letter createFillerLetter(int peer, long index) {
    long number = lettersByPeer.get(peer).size() + index;
    int sender =
        number < LETTERS_TO_SHARED_PERSONS
            ? persons.choosePrivatePerson(
                computeHash(seed + 3000 + peer, index / FILLER_LETTERS_PER_PERSON))
            : Persons.chooseRarePerson(computeHash(seed + 3000 + peer, index));
    return createLetter(peer, number, sender, value -> value);
  }

  /** Returns a letter that queries would match, if the peer did not suppress it. */
  Letter createSuppressedLetter(int peer, int index) {
    return createLetter(peer, -1 - index, index % persons.getCount(), value -> value);
  }

  /** Returns a letter by {@code sender} whose shelfmark no generated letter of the peer has. */
  Letter createAccessionLetter(int peer, int sender, int revision) {
    return createLetter(peer, (long) Integer.MIN_VALUE - revision, sender, value -> value);
  }

  /** A third of a person's letters lie at one archive. Some archives hold far more than others. */
  private int choosePeer(int person, int index) {
    long hash = computeHash(seed + 7000 + person, index);
    boolean atHome = hash % 3 == 0 && index < 200;
    double fraction = computeIndex(atHome ? seed + 26 : hash, person, 1 << 20) / (double) (1 << 20);
    return (int)
        new Permutation(seed + 27, schemas.size())
            .mapForward((long) (Math.pow(fraction, 1.5) * schemas.size()));
  }

  private void addSharedLetter(int sender, int peer, Map<Object, Object> internedValues) {
    Letter letter =
        createLetter(
            peer,
            lettersByPeer.get(peer).size(),
            sender,
            value -> internedValues.computeIfAbsent(value, _ -> value));
    long hash = computeHash(seed + 9000 + peer, lettersByPeer.get(peer).size());
    int secondSender = computeIndex(hash, 1, persons.getCount());
    if (hash % 20 == 0
        && secondSender / 2 != sender / 2
        && secondSender / 2 != letter.getPerson(Field.RECIPIENT) / 2) {
      letter.addSecondSender(
          secondSender,
          persons.getName(secondSender),
          schemas.get(peer).hasField(Field.SENDER_IDENTIFIER)
              ? findStoredIdentifier(peer, secondSender)
              : null);
    }
    lettersByPeer.get(peer).add(letter);
    for (Letter signed : letter.listBySender()) {
      lettersBySender.get(signed.getSender()).add(signed);
      if (signed.getValue(Field.DATE) instanceof String date) {
        lettersByMonth.computeIfAbsent(date.substring(0, 7), _ -> new ArrayList<>()).add(signed);
      }
    }
  }

  private Letter createLetter(int peer, long number, int sender, UnaryOperator<Object> intern) {
    PeerSchema schema = schemas.get(peer);
    long hash = computeHash(seed + 5000 + peer, number);
    long recipientHash = computeHash(seed + 30 + computeIndex(hash, 0, 6), sender);
    int recipient =
        number < LETTERS_TO_SHARED_PERSONS
            ? (int) (recipientHash % persons.getCount())
            : Persons.chooseRarePerson(computeHash(hash, 0));
    int knownFields = schema.fieldMask() | Field.INSTITUTION.getBit();
    if (recipient / 2 == sender / 2) {
      knownFields &= ~Field.RECIPIENT.getGroupMask();
    }
    @Nullable Object[] values = new Object[Field.LETTER_FIELDS.size()];
    for (Field field : Field.LETTER_FIELDS) {
      long fieldHash = computeHash(hash, field.getBit());
      if (fieldHash % 100 < NULL_PERCENTAGES.getOrDefault(field, 0)
          && !(field == Field.SHELFMARK && schema.isKeyedByShelfmark())) {
        knownFields &= ~field.getGroupMask();
      }
      if (field.isIn(knownFields)) {
        int person = field.getJoinField() == Field.RECIPIENT ? recipient : sender;
        Object value = createValue(field, peer, number, person, fieldHash / 100);
        values[field.getIndex()] = value == null ? null : intern.apply(value);
      }
    }
    return new Letter(peer, sender, recipient, values);
  }

  private static String formatRareWords(long hash) {
    StringJoiner words = new StringJoiner(" ");
    for (int index = computeIndex(hash, 3, MAX_RARE_WORDS_PER_TITLE); index >= 0; index--) {
      words.add(
          Vocabulary.formatRareWord(
              ZipfDistribution.computeRank(computeHash(hash, 4 + index), RARE_WORD_COUNT)));
    }
    return words.toString();
  }

  private @Nullable Object createValue(Field field, int peer, long number, int person, long hash) {
    PeerSchema schema = schemas.get(peer);
    return switch (field) {
      case SHELFMARK ->
          "Box "
              + Math.floorDiv(number, LETTERS_PER_BOX)
              + (hash % 5 == 0 && !schema.isKeyedByShelfmark()
                  ? ""
                  : "/" + (Math.floorMod(number, LETTERS_PER_BOX) + 1));
      case INSTITUTION ->
          schema.hasField(field)
              ? Vocabulary.INSTITUTION_TYPES.get((int) (hash % (1 + peer % 3)))
                  + " "
                  + Vocabulary.capitalizeWord(schema.peer())
              : schema.getHolder();
      case SENDER, RECIPIENT -> persons.getName(person);
      case SENDER_IDENTIFIER, RECIPIENT_IDENTIFIER -> findStoredIdentifier(peer, person);
      case TITLE ->
          chooseElement(hash, 1, Vocabulary.TITLE_OPENINGS)
              + chooseElement(hash, 2, Vocabulary.TOPICS)
              + " and "
              + (number < LETTERS_TO_SHARED_PERSONS || person < persons.getCount()
                  ? chooseElement(hash, 3, Vocabulary.TOPICS)
                  : formatRareWords(hash));
      case DATE ->
          LocalDate.of(
                  (int) persons.getBirthYear(person) + 20 + computeIndex(hash, 1, 40),
                  1 + computeIndex(hash, 2, 12),
                  1
                      + computeIndex(
                          hash, 3, person < persons.getCount() ? 28 : FIRST_RESERVED_DAY - 1))
              .toString();
      case PLACE -> Vocabulary.formatPlace(hash);
      case KIND -> Vocabulary.listTerms(field).get(Math.max(0, (int) (hash % 12) - 8));
      case LANGUAGE -> Vocabulary.listTerms(field).get(Math.max(0, (int) (hash % 9) - 4));
      case BIOGRAPHY, BIRTH_YEAR, BIRTHPLACE ->
          throw new IllegalArgumentException(field + " is not a field of a letter");
    };
  }
}
