package org.peerquery.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.generate.FieldCondition.Operator;

/** A seeded stream of queries with Zipf-distributed persons and askers. Not thread-safe. */
public final class Workload {
  private static final List<Field> DEFAULT_OUTPUTS =
      List.of(Field.SHELFMARK, Field.DATE, Field.RECIPIENT, Field.PLACE, Field.INSTITUTION);
  private static final List<Field> PREFIX_OUTPUTS =
      List.of(Field.SENDER, Field.SHELFMARK, Field.DATE, Field.INSTITUTION);
  private static final List<Field> JOIN_OUTPUTS =
      List.of(Field.SHELFMARK, Field.TITLE, Field.INSTITUTION, Field.BIOGRAPHY, Field.BIRTH_YEAR);

  private final Corpus corpus;
  private final Random random;
  private final ZipfDistribution persons;
  private final ZipfDistribution askerRanks;
  private final Permutation askersByRank;
  private final Set<String> seenShapes = new HashSet<>();

  public Workload(GeneratedNetwork network, long seed) {
    corpus = network.getCorpus();
    random = new Random(SeededHash.computeHash(seed, -3));
    persons = new ZipfDistribution(corpus.getPersonCount());
    askerRanks = new ZipfDistribution(network.getSpec().peerCount());
    // The busiest askers belong to the network, so a warm-up with another seed has the same ones.
    askersByRank = new Permutation(network.getSpec().seed() + 100, network.getSpec().peerCount());
  }

  /** Draws the next query of the full mix. */
  public LetterQuery drawQuery() {
    return createQuery(drawKind(), drawAsker(), drawPerson());
  }

  public QueryKind drawKind() {
    return QueryKind.drawKind(random);
  }

  public int drawAsker() {
    return (int) askersByRank.mapForward(askerRanks.drawRank(random));
  }

  /** Person 0 is the most frequent. */
  public int drawPerson() {
    return persons.drawRank(random);
  }

  public LetterQuery createQuery(QueryKind kind, int asker, int person) {
    FieldCondition byName =
        FieldCondition.createCondition(Field.SENDER, Operator.EQUAL, corpus.getName(person));
    return switch (kind) {
      case BY_PERSON -> createUnordered(kind, asker, List.of(person), DEFAULT_OUTPUTS, byName);
      case PERSON_AND_DATES ->
          createUnordered(
              kind, asker, List.of(person), DEFAULT_OUTPUTS, byName, drawDateRange(person));
      case NAME_PREFIX ->
          createUnordered(
              kind,
              asker,
              IntStream.of(person & ~1, person | 1)
                  .filter(sender -> sender < corpus.getPersonCount())
                  .boxed()
                  .toList(),
              PREFIX_OUTPUTS,
              FieldCondition.createCondition(
                  Field.SENDER, Operator.PREFIX, corpus.getSurname(person) + ", "));
      case CROSS_PEER_JOIN -> createUnordered(kind, asker, List.of(person), JOIN_OUTPUTS, byName);
      case NEW_SHAPE -> drawNewShape(asker, person, byName);
    };
  }

  private static LetterQuery createUnordered(
      QueryKind kind,
      int asker,
      List<Integer> senders,
      List<Field> outputs,
      FieldCondition... conditions) {
    return new LetterQuery(
        kind, asker, senders, outputs, List.of(conditions), null, false, LetterQuery.NO_LIMIT);
  }

  /** No two results share their outputs, operators and sort key, at any asker. */
  private LetterQuery drawNewShape(int asker, int person, FieldCondition byName) {
    while (true) {
      List<Field> outputs = new ArrayList<>(Field.LETTER_FIELDS);
      Collections.shuffle(outputs, random);
      outputs.subList(3 + random.nextInt(4), outputs.size()).clear();
      if (random.nextInt(8) == 0) {
        outputs.add(
            random.nextInt(outputs.size()),
            random.nextBoolean() ? Field.BIOGRAPHY : Field.BIRTH_YEAR);
      }
      List<FieldCondition> conditions = new ArrayList<>(List.of(byName));
      List<Field> filteredFields = new ArrayList<>(Field.OPTIONAL_FIELDS);
      Collections.shuffle(filteredFields, random);
      for (Field field : filteredFields.subList(0, random.nextInt(3))) {
        conditions.add(drawCondition(field, person));
      }
      Field orderBy = random.nextInt(3) == 0 ? SeededHash.chooseElement(random, outputs) : null;
      int limit =
          orderBy != null && random.nextBoolean()
              ? 10 * (1 + random.nextInt(10))
              : LetterQuery.NO_LIMIT;
      if (seenShapes.add(
          outputs
              + " "
              + orderBy
              + conditions.stream()
                  .map(condition -> condition.field() + " " + condition.operator())
                  .toList())) {
        return new LetterQuery(
            QueryKind.NEW_SHAPE,
            asker,
            List.of(person),
            List.copyOf(outputs),
            List.copyOf(conditions),
            orderBy,
            orderBy != null && random.nextBoolean(),
            limit);
      }
    }
  }

  private FieldCondition drawCondition(Field field, int person) {
    List<FieldCondition> choices =
        new ArrayList<>(List.of(FieldCondition.createCondition(field, Operator.NOT_NULL)));
    switch (field) {
      case DATE -> {
        FieldCondition range = drawDateRange(person);
        choices.add(range);
        choices.add(
            FieldCondition.createCondition(field, Operator.AT_LEAST, range.operands().getFirst()));
        choices.add(
            FieldCondition.createCondition(field, Operator.BELOW, range.operands().getLast()));
      }
      case KIND, LANGUAGE -> {
        List<String> codes = field == Field.KIND ? Vocabulary.KINDS : Vocabulary.LANGUAGES;
        choices.add(FieldCondition.createCondition(field, Operator.EQUAL, codes.getFirst()));
        choices.add(FieldCondition.createCondition(field, Operator.NOT_EQUAL, codes.getLast()));
        choices.add(
            FieldCondition.createCondition(
                field, Operator.IN, codes.getFirst(), codes.get(codes.size() - 2)));
      }
      case TITLE -> choices.add(FieldCondition.createCondition(field, Operator.PREFIX, "On a"));
      case PLACE -> choices.add(FieldCondition.createCondition(field, Operator.AT_LEAST, "G"));
      default -> {}
    }
    return SeededHash.chooseElement(random, choices);
  }

  /** Draws 15 to 30 of the 40 years in which {@code person} wrote letters. */
  private FieldCondition drawDateRange(int person) {
    long firstYear = corpus.getBirthYear(person) + 20 + random.nextInt(11);
    return FieldCondition.createCondition(
        Field.DATE,
        Operator.BETWEEN,
        firstYear + "-01-01",
        (firstYear + 14 + random.nextInt(16)) + "-12-31");
  }
}
