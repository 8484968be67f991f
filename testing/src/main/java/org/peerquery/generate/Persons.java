package org.peerquery.generate;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The names and biographies of all persons, as pure functions of the seed.
 *
 * <p>Queries ask for the persons below {@link #getCount}, and person 0 is the most famous. Persons
 * {@code 2k} and {@code 2k + 1} share a surname, and one pair in eight also the given name.
 */
final class Persons {
  private static final int PERSONS_PER_BIRTHPLACE = 3;
  private static final int FIRST_RARE_PERSON = 2 * Vocabulary.SURNAME_COUNT;
  private static final int RARE_PERSON_COUNT = 50_000_000;

  private final long seed;
  private final int count;
  private final int[] lettersByPerson;
  private final Permutation surnames;
  private final Permutation birthplaceSlots;

  Persons(NetworkSpec spec) {
    seed = SeededHash.computeHash(spec.seed(), -4);
    surnames = new Permutation(seed, Vocabulary.SURNAME_COUNT);
    long letterCount = (long) spec.peerCount() * spec.sharedLetterCount();
    count = (int) Math.max(6, letterCount / spec.lettersPerPerson() / 2 * 2);
    birthplaceSlots = new Permutation(seed + 10, count);
    double famousLetterCount = Math.min(2100, letterCount / 25.0);
    lettersByPerson = new int[count];
    for (int person = 0; person < count; person++) {
      lettersByPerson[person] =
          1
              + SeededHash.computeIndex(seed + 19, person, 2 * spec.lettersPerPerson() - 1)
              + (int) (famousLetterCount / Math.pow(person + 1, 1.7));
    }
  }

  int getCount() {
    return count;
  }

  /** Returns the number of letters of which {@code person} is the first sender. */
  int getLetterCount(int person) {
    return lettersByPerson[person];
  }

  /** Maps {@code hash} to a person whose surname no query asks for. */
  int choosePrivatePerson(long hash) {
    return count + (int) (hash % (2L * Vocabulary.SURNAME_COUNT - count));
  }

  /** Maps {@code hash} to one of the further persons that only large databases have. */
  static int chooseRarePerson(long hash) {
    return FIRST_RARE_PERSON + ZipfDistribution.computeRank(hash, RARE_PERSON_COUNT);
  }

  String getSurname(int person) {
    if (person >= FIRST_RARE_PERSON) {
      return Vocabulary.formatRareSurname((person - FIRST_RARE_PERSON) / 2);
    }
    return Vocabulary.formatSurname((int) surnames.mapForward(person / 2));
  }

  String getName(int person) {
    int nameCount = Vocabulary.GIVEN_NAMES.size();
    int offset = person / 2 % 8 == 1 ? 0 : person % 2;
    return getSurname(person)
        + ", "
        + Vocabulary.GIVEN_NAMES.get(
            (SeededHash.computeIndex(seed + 20, person / 2, nameCount) + offset) % nameCount);
  }

  String getIdentifier(int person) {
    return Integer.toString(118_000_000 + person * 7);
  }

  long getBirthYear(int person) {
    return 1670L + SeededHash.computeIndex(seed + 21, person, 190);
  }

  /** Returns the canonical value of a biographical {@code field}. */
  Object getBiographyValue(int person, Field field) {
    return switch (field) {
      case BIRTH_YEAR -> getBirthYear(person);
      case BIRTHPLACE ->
          Vocabulary.formatSurname(
                  (int) birthplaceSlots.mapForward(person) / PERSONS_PER_BIRTHPLACE)
              + "hausen";
      default ->
          SeededHash.chooseElement(seed + 22, person, Vocabulary.OCCUPATIONS)
              + " in "
              + Vocabulary.formatPlace(SeededHash.computeHash(seed + 23, person));
    };
  }

  /** Returns both persons with the surname of {@code person}. */
  List<Integer> listBySurname(int person) {
    return List.of(person & ~1, person | 1);
  }

  /**
   * Returns the persons, private ones too, whose name matches {@code pattern}. One of its words is
   * the surname of {@code person}.
   */
  List<Integer> listByWords(int person, String pattern) {
    return Vocabulary.listSimilarSurnames((int) surnames.mapForward(person / 2)).stream()
        .flatMap(surname -> listBySurname(2 * (int) surnames.mapBackward(surname)).stream())
        .filter(other -> NameWords.matchesName(pattern, getName(other)))
        .toList();
  }

  /** Returns all persons with the birthplace of {@code person}. */
  List<Integer> listByBirthplace(int person) {
    int first =
        (int) birthplaceSlots.mapForward(person) / PERSONS_PER_BIRTHPLACE * PERSONS_PER_BIRTHPLACE;
    return IntStream.range(first, Math.min(count, first + PERSONS_PER_BIRTHPLACE))
        .mapToObj(slot -> (int) birthplaceSlots.mapBackward(slot))
        .toList();
  }
}
