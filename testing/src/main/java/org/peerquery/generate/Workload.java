package org.peerquery.generate;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.peerquery.generate.FieldCondition.Operator;
import org.peerquery.generate.LetterQuery.Page;

/**
 * A seeded stream of queries with Zipf-distributed persons and askers. Not thread-safe.
 *
 * <p>Each kind of query has an endless list of shapes, which differ in their columns, their order
 * and their SQL style. The index of a shape has a Pareto distribution, so a few shapes repeat often
 * and new ones never stop.
 */
public final class Workload {
  /** Gives two fifths never-sent texts in the first 72,000 queries at 800 peers. */
  private static final double SHAPE_TAIL_EXPONENT = 1.35;

  private static final int MAX_OUTPUT_COUNT = 12;
  private static final List<Field> FILTERED_FIELDS =
      List.of(Field.TITLE, Field.DATE, Field.RECIPIENT, Field.PLACE, Field.KIND, Field.LANGUAGE);

  private final GeneratedNetwork network;
  private final Persons persons;
  private final Random random;
  private final ZipfDistribution personRanks;
  private final ZipfDistribution askerRanks;
  private final Permutation askersByRank;

  public Workload(GeneratedNetwork network, long seed) {
    this.network = network;
    persons = network.getPersons();
    random = new Random(SeededHash.computeHash(seed, -3));
    personRanks = new ZipfDistribution(persons.getCount());
    askerRanks = new ZipfDistribution(network.getSpec().peerCount());
    // The busiest askers belong to the network, so a warm-up with another seed has the same ones.
    askersByRank = new Permutation(network.getSpec().seed() + 100, network.getSpec().peerCount());
  }

  /** Draws the next query of the full mix. */
  public LetterQuery drawQuery() {
    return drawQuery(drawKind(), drawAsker(), drawPerson());
  }

  public QueryKind drawKind() {
    return QueryKind.drawKind(random);
  }

  public int drawAsker() {
    return (int) askersByRank.mapForward(askerRanks.drawRank(random));
  }

  /** Person 0 is the most frequent. */
  public int drawPerson() {
    return personRanks.drawRank(random);
  }

  /** Draws the shape and the parameters of a query. */
  public LetterQuery drawQuery(QueryKind kind, int asker, int person) {
    long shapeIndex = (long) Math.pow(1 - random.nextDouble(), -SHAPE_TAIL_EXPONENT);
    return createQuery(
        kind,
        asker,
        person,
        kind == QueryKind.NEW_SHAPE
            ? random.nextLong()
            : SeededHash.computeHash(
                network.getSpec().seed() + asker * 31L + kind.name().hashCode(), shapeIndex));
  }

  /** Returns the query for all fields of the letters by {@code person}. */
  public LetterQuery createFullQuery(int asker, int person) {
    return new LetterQuery(
        QueryKind.BY_PERSON,
        asker,
        person,
        listLetterFields(asker),
        List.of(createNameCondition(person)),
        false,
        null,
        0);
  }

  /** Returns a query of the kind of {@code query}, for the same person, at another asker. */
  public LetterQuery redirectQuery(LetterQuery query, int asker) {
    return createQuery(query.kind(), asker, query.person(), query.styleSeed());
  }

  /** {@code shapeSeed} decides the SQL text, and this stream's generator the parameters. */
  private LetterQuery createQuery(QueryKind kind, int asker, int person, long shapeSeed) {
    Random shape = new Random(SeededHash.computeHash(shapeSeed, 0));
    if (kind == QueryKind.COUNT) {
      return createCount(asker, person, shape, shapeSeed);
    }
    PeerSchema schema = network.getSchema(asker);
    List<Field> outputs = new ArrayList<>(listLetterFields(asker));
    Collections.shuffle(outputs, shape);
    outputs.subList(4 + shape.nextInt(outputs.size() - 3), outputs.size()).clear();
    if (kind == QueryKind.WORD_SEARCH) {
      Page page = shape.nextBoolean() ? new Page(outputs.getFirst(), false, 50) : null;
      WordSearch search = drawWordSearch(person);
      return new LetterQuery(
          kind,
          asker,
          search.person(),
          List.copyOf(outputs),
          List.of(search.condition()),
          false,
          page,
          shapeSeed);
    }
    boolean isNew = kind == QueryKind.NEW_SHAPE;
    boolean joinsBiography =
        schema.biography() != null
            && (kind == QueryKind.CROSS_PEER_JOIN || (isNew && shape.nextInt(4) == 0));
    if (joinsBiography) {
      List<Field> fields = new ArrayList<>(Field.BIOGRAPHICAL_FIELDS);
      Collections.shuffle(fields, shape);
      outputs.addAll(
          shape.nextInt(outputs.size()),
          fields.subList(0, Math.min(1 + shape.nextInt(3), MAX_OUTPUT_COUNT - outputs.size())));
    }
    List<FieldCondition> conditions = new ArrayList<>();
    if (kind == QueryKind.DATE_RANGE) {
      conditions.add(drawWeek(person));
    } else if (kind == QueryKind.NAME_PREFIX || (isNew && shape.nextInt(6) == 0)) {
      conditions.add(createPrefixCondition(schema, person));
    } else if (joinsBiography && shape.nextInt(3) == 0) {
      conditions.add(
          createEquality(Field.BIRTHPLACE, persons.getBiographyValue(person, Field.BIRTHPLACE)));
    } else if (schema.hasField(Field.SENDER_IDENTIFIER) && shape.nextInt(4) == 0) {
      conditions.add(createEquality(Field.SENDER_IDENTIFIER, persons.getIdentifier(person)));
    } else {
      conditions.add(createNameCondition(person));
    }
    Page page = null;
    if (kind == QueryKind.PERSON_AND_DATES) {
      conditions.add(drawYears(person));
    } else if (kind == QueryKind.FIRST_PAGE) {
      Field orderBy = shape.nextBoolean() ? Field.DATE : Field.TITLE;
      if (!outputs.contains(orderBy)) {
        outputs.set(0, orderBy);
      }
      page = new Page(orderBy, shape.nextInt(3) == 0, 25 * (1 + shape.nextInt(4)));
    } else if (kind == QueryKind.NAME_PREFIX && shape.nextBoolean()) {
      page = new Page(outputs.getFirst(), false, 50);
    } else if (isNew) {
      List<Field> fields =
          new ArrayList<>(FILTERED_FIELDS.stream().filter(schema::hasField).toList());
      Collections.shuffle(fields, shape);
      for (Field field : fields.subList(0, shape.nextInt(3))) {
        conditions.add(drawCondition(field, person, shape));
      }
      if (shape.nextInt(3) == 0) {
        page =
            new Page(
                SeededHash.chooseElement(shape, outputs),
                shape.nextBoolean(),
                shape.nextBoolean() ? 10 * (1 + shape.nextInt(10)) : LetterQuery.NO_LIMIT);
      }
    }
    return new LetterQuery(
        kind,
        asker,
        person,
        List.copyOf(outputs),
        List.copyOf(conditions),
        shape.nextInt(3) == 0,
        page,
        shapeSeed);
  }

  private LetterQuery createCount(int asker, int person, Random shape, long shapeSeed) {
    Grouping grouping = SeededHash.chooseElement(shape, List.of(Grouping.values()));
    WordSearch search = shape.nextBoolean() ? drawWordSearch(person) : null;
    return new LetterQuery(
        QueryKind.COUNT,
        asker,
        search == null ? person : search.person(),
        List.of(),
        List.of(search == null ? createNameCondition(person) : search.condition()),
        false,
        null,
        shapeSeed,
        grouping);
  }

  private record WordSearch(int person, FieldCondition condition) {}

  /**
   * Draws a way to type a name that matches no private person, whose letters depend on the size of
   * the databases. If {@code firstPerson} has none, the next person is used.
   */
  private WordSearch drawWordSearch(int firstPerson) {
    for (int offset = 0; offset < persons.getCount(); offset++) {
      int person = (firstPerson + offset) % persons.getCount();
      String surname = persons.getSurname(person);
      String givenName = persons.getName(person).substring(surname.length() + 2);
      List<String> patterns = new ArrayList<>();
      for (String typed :
          List.of(
              surname,
              givenName + " " + surname,
              surname + ", " + givenName,
              surname + " " + givenName.substring(0, 3) + "*")) {
        patterns.add(typed);
        patterns.add(NameWords.transliterateText(typed));
      }
      Collections.shuffle(patterns, random);
      for (String pattern : patterns) {
        if (persons.listByWords(person, pattern).stream()
            .allMatch(match -> match < persons.getCount())) {
          return new WordSearch(
              person, FieldCondition.createCondition(Field.SENDER, Operator.WORDS, pattern));
        }
      }
    }
    throw new IllegalStateException("each name also matches a private person");
  }

  private List<Field> listLetterFields(int asker) {
    return Field.LETTER_FIELDS.stream().filter(network.getSchema(asker)::hasField).toList();
  }

  private FieldCondition createNameCondition(int person) {
    return createEquality(Field.SENDER, persons.getName(person));
  }

  private FieldCondition createPrefixCondition(PeerSchema schema, int person) {
    return FieldCondition.createCondition(
        Field.SENDER,
        Operator.NAME_PREFIX,
        schema.conventions().spelling().nameForm() == Spelling.NameForm.GIVEN_FIRST
            ? persons.getName(person)
            : persons.getSurname(person));
  }

  private static FieldCondition createEquality(Field field, Object value) {
    return FieldCondition.createCondition(field, Operator.EQUAL, (String) value);
  }

  private FieldCondition drawCondition(Field field, int person, Random shape) {
    List<FieldCondition> choices =
        new ArrayList<>(List.of(FieldCondition.createCondition(field, Operator.NOT_NULL)));
    switch (field) {
      case DATE -> {
        List<String> range = drawYears(person).operands();
        choices.add(new FieldCondition(field, Operator.BETWEEN, range));
        choices.add(new FieldCondition(field, Operator.OUTSIDE, range));
        choices.add(FieldCondition.createCondition(field, Operator.AT_LEAST, range.getFirst()));
        choices.add(FieldCondition.createCondition(field, Operator.BELOW, range.getLast()));
      }
      case KIND, LANGUAGE -> {
        List<String> terms = Vocabulary.listTerms(field);
        choices.add(FieldCondition.createCondition(field, Operator.EQUAL, terms.getFirst()));
        choices.add(FieldCondition.createCondition(field, Operator.NOT_EQUAL, terms.getLast()));
        choices.add(
            FieldCondition.createCondition(field, Operator.IN, terms.getFirst(), terms.get(2)));
      }
      case TITLE ->
          choices.add(
              FieldCondition.createCondition(
                  field,
                  Operator.PREFIX,
                  SeededHash.chooseElement(random, Vocabulary.TITLE_OPENINGS)));
      case PLACE -> choices.add(FieldCondition.createCondition(field, Operator.AT_LEAST, "G"));
      default -> {}
    }
    return SeededHash.chooseElement(shape, choices);
  }

  /** Draws 10 to 25 of the 40 years in which {@code person} wrote letters. */
  private FieldCondition drawYears(int person) {
    long firstYear = persons.getBirthYear(person) + 20 + random.nextInt(16);
    return FieldCondition.createCondition(
        Field.DATE,
        Operator.BETWEEN,
        firstYear + "-01-01",
        (firstYear + 9 + random.nextInt(16)) + "-12-31");
  }

  /** Draws a month in which {@code person} wrote letters, and its days that have no filler. */
  private FieldCondition drawWeek(int person) {
    LocalDate first =
        LocalDate.of(
            (int) persons.getBirthYear(person) + 20 + random.nextInt(40),
            1 + random.nextInt(12),
            Corpus.FIRST_RESERVED_DAY);
    return FieldCondition.createCondition(
        Field.DATE, Operator.BETWEEN, first.toString(), first.plusDays(7).toString());
  }
}
