package org.peerquery.generate;

import static org.peerquery.generate.SeededHash.chooseElement;
import static org.peerquery.generate.SeededHash.computeHash;
import static org.peerquery.generate.SeededHash.computeIndex;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All letters and biographies of a network, as pure functions of the seed.
 *
 * <p>A permutation maps each shared letter to a slot, and each person owns a range of slots. The
 * generator goes from a peer's letters to their senders, and the oracle from a person to the
 * letters, both without reading any other data. Persons {@code 2k} and {@code 2k + 1} share a
 * surname.
 */
final class Corpus {
  /** Where the slots of ten consecutive persons start, for a mean of 60 letters each. */
  private static final int[] SLOT_OFFSETS = {0, 60, 135, 180, 270, 300, 365, 420, 520, 540};

  private static final int PRIVATE_LETTERS_PER_PERSON = 20;
  private static final int PLACE_COUNT = 300;

  /**
   * Later letters, which no database of 10 MB has, go to persons whom no query asks for. Otherwise
   * every large archive would hold hundreds of letters to each queried person
   * (journal/large-databases.md).
   */
  private static final int LETTERS_TO_SHARED_PERSONS = 64_000;

  private final NetworkSpec spec;
  private final long seed;
  private final List<String> peerNames;
  private final Permutation slots;
  private final Permutation surnames;
  private final int personCount;

  Corpus(NetworkSpec spec, List<String> peerNames) {
    this.spec = spec;
    this.peerNames = peerNames;
    seed = computeHash(spec.seed(), -1);
    slots = new Permutation(seed, (long) spec.peerCount() * spec.sharedLetterCount());
    surnames = new Permutation(seed + 10, Vocabulary.SURNAME_COUNT);
    personCount = findSlotOwner(slots.size() - 1) + 1;
  }

  /** Returns the number of persons who sent the shared letters. */
  int getPersonCount() {
    return personCount;
  }

  String getSurname(int person) {
    return Vocabulary.formatSurname((int) surnames.mapForward(person / 2));
  }

  String getName(int person) {
    int nameCount = Vocabulary.GIVEN_NAMES.size();
    return getSurname(person)
        + ", "
        + Vocabulary.GIVEN_NAMES.get(
            (computeIndex(seed + 20, person / 2, nameCount) + person % 2) % nameCount);
  }

  String getIdentifier(int person) {
    return Integer.toString(118_000_000 + person * 7);
  }

  /** Returns NULL for the tenth of persons whom {@code peer} has not identified. */
  @Nullable String findStoredIdentifier(int peer, int person) {
    return computeIndex(seed + 1000 + peer, person, 10) == 0 ? null : getIdentifier(person);
  }

  long getBirthYear(int person) {
    return 1670L + computeIndex(seed + 21, person, 190);
  }

  String getBiography(int person) {
    return chooseElement(seed + 22, person, Vocabulary.OCCUPATIONS)
        + " in "
        + formatPlace(computeHash(seed + 23, person));
  }

  /** Returns the one peer that stores the biography of {@code person}. */
  int getBiographyPeer(int person) {
    int peerCount = spec.peerCount();
    return (person + computeIndex(seed + 24, person / peerCount, peerCount)) % peerCount;
  }

  List<Letter> listLettersBySender(int person) {
    List<Letter> letters = new ArrayList<>();
    long endSlot = Math.min(getFirstSlot(person + 1), slots.size());
    String biography = getBiography(person);
    for (long slot = getFirstSlot(person); slot < endSlot; slot++) {
      long position = slots.mapBackward(slot);
      Letter letter =
          createLetter(
              (int) (position / spec.sharedLetterCount()),
              position % spec.sharedLetterCount(),
              person);
      letter.setValue(Field.BIOGRAPHY, biography);
      letter.setValue(Field.BIRTH_YEAR, getBirthYear(person));
      letters.add(letter);
    }
    return letters;
  }

  /** From {@code number = sharedLetterCount} on, senders have surnames that no query asks for. */
  Letter getLetter(int peer, long number) {
    if (number < spec.sharedLetterCount()) {
      return createLetter(
          peer,
          number,
          findSlotOwner(slots.mapForward((long) peer * spec.sharedLetterCount() + number)));
    }
    return createLetter(
        peer, number, choosePrivatePerson(seed + 3000 + peer, number / PRIVATE_LETTERS_PER_PERSON));
  }

  private int choosePrivatePerson(long hashSeed, long value) {
    int firstPrivatePerson = (personCount + 1) / 2 * 2;
    return firstPrivatePerson
        + computeIndex(hashSeed, value, 2 * Vocabulary.SURNAME_COUNT - firstPrivatePerson);
  }

  private Letter createLetter(int peer, long number, int sender) {
    long hash = computeHash(seed + 5000 + peer, number);
    long recipientSeed = seed + 25 + computeIndex(hash, 0, 6);
    int recipient =
        number < LETTERS_TO_SHARED_PERSONS
            ? computeIndex(recipientSeed, sender, personCount)
            : choosePrivatePerson(recipientSeed, sender);
    String town = Vocabulary.capitalizeWord(peerNames.get(peer));
    Letter letter = new Letter(peer, sender, recipient);
    letter.setValue(Field.SHELFMARK, town + " " + (number / 100 + 1) + "/" + (number % 100 + 1));
    letter.setValue(
        Field.INSTITUTION,
        Vocabulary.INSTITUTION_TYPES.get(computeIndex(hash, 1, 1 + peer % 3)) + " " + town);
    letter.setValue(Field.SENDER, getName(sender));
    letter.setValue(Field.SENDER_IDENTIFIER, findStoredIdentifier(peer, sender));
    letter.setValue(
        Field.TITLE,
        "On "
            + chooseElement(hash, 2, Vocabulary.TOPICS)
            + " and "
            + chooseElement(hash, 3, Vocabulary.TOPICS));
    letter.setValue(
        Field.DATE,
        LocalDate.of((int) getBirthYear(sender) + 20, 1, 1)
            .plusDays(computeIndex(hash, 4, 40 * 365))
            .toString());
    letter.setValue(Field.RECIPIENT, getName(recipient));
    letter.setValue(Field.PLACE, formatPlace(computeHash(hash, 5)));
    letter.setValue(Field.KIND, Vocabulary.KINDS.get(Math.max(0, computeIndex(hash, 6, 12) - 8)));
    letter.setValue(Field.LANGUAGE, chooseElement(hash, 7, Vocabulary.LANGUAGES));
    for (Field field : Field.OPTIONAL_FIELDS) {
      int nullPercent = field == Field.RECIPIENT || field == Field.PLACE ? 20 : 5;
      if (computeIndex(hash, 10L + field.getBit(), 100) < nullPercent) {
        letter.setValue(field, null);
      }
    }
    return letter;
  }

  private static String formatPlace(long hash) {
    return Vocabulary.capitalizeWord(Vocabulary.formatTown((int) (hash % PLACE_COUNT) * 4 + 1));
  }

  private long getFirstSlot(int person) {
    return (person / 10 * 600L + SLOT_OFFSETS[person % 10]) * spec.lettersPerPerson() / 60;
  }

  private int findSlotOwner(long slot) {
    int person = (int) (slot / (10L * spec.lettersPerPerson())) * 10;
    while (getFirstSlot(person + 1) <= slot) {
      person++;
    }
    return person;
  }
}
