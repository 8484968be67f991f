package org.peerquery.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query for letters, over the fields that its asker has.
 *
 * @param person the person for whom the query was drawn
 * @param conditions the first is on the sender's name, identifier or birthplace, which are those of
 *     {@code person}, or is a date range within one month
 * @param page null for all rows in any order
 * @param styleSeed decides how the SQL is written, which changes no answer
 * @param optionalBiography whether a biography is joined with {@code LEFT JOIN}
 * @param grouping if present, the query counts letters, and has neither outputs nor a page
 */
public record LetterQuery(
    QueryKind kind,
    int asker,
    int person,
    List<Field> outputs,
    List<FieldCondition> conditions,
    boolean optionalBiography,
    @Nullable Page page,
    long styleSeed,
    @Nullable Grouping grouping) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  /** Creates a query that lists letters. */
  public LetterQuery(
      QueryKind kind,
      int asker,
      int person,
      List<Field> outputs,
      List<FieldCondition> conditions,
      boolean optionalBiography,
      @Nullable Page page,
      long styleSeed) {
    this(kind, asker, person, outputs, conditions, optionalBiography, page, styleSeed, null);
  }

  /** A sort order, by an element of {@code outputs}, and a limit. */
  public record Page(Field orderBy, boolean descending, int limit) {}

  /** SQL over the asker's layout, with the values of its {@code ?} parameters. */
  public record Statement(String sql, List<@Nullable Object> params) {}

  public int getLimit() {
    return page == null ? NO_LIMIT : page.limit();
  }

  public Statement formatStatement(GeneratedNetwork network) {
    PeerSchema schema = network.getSchema(asker);
    Random random = new Random(styleSeed);
    FromClause from =
        new FromClause(schema, "", FromClause.Style.drawStyle(random, network.getSpec().profile()));
    boolean inlinesLiterals = random.nextInt(4) == 0 && kind == QueryKind.NEW_SHAPE;
    from.startAtLetter();
    List<@Nullable Object> params = new ArrayList<>();
    for (FieldCondition condition : conditions) {
      Field field = condition.field();
      from.addCondition(
          condition.formatSql(
              from.joinTerms(field, false),
              operand ->
                  schema.getStorage(field).codeTable() == null
                      ? schema.conventions().encodeCells(field, operand)
                      : List.of(operand),
              cell -> {
                if (inlinesLiterals) {
                  return Conventions.formatLiteral(cell);
                }
                params.add(cell);
                return "?";
              }));
    }
    if (grouping != null) {
      return new Statement(formatCount(grouping, schema, from), params);
    }
    StringJoiner select = new StringJoiner(", ", "SELECT ", "\n");
    for (Field field : outputs) {
      List<String> columns = from.joinTerms(field, !field.isBiographical() || optionalBiography);
      select.add(Spelling.formatColumns(columns) + " AS " + getColumnName(field));
    }
    String order =
        page == null
            ? ""
            : "\nORDER BY "
                + getColumnName(page.orderBy())
                + (page.descending() ? " DESC" : "")
                + (page.limit() == NO_LIMIT ? "" : " LIMIT " + page.limit());
    return new Statement(select + from.formatSql(false) + order, params);
  }

  public List<String> listColumnNames() {
    if (grouping == null) {
      return outputs.stream().map(LetterQuery::getColumnName).toList();
    }
    return grouping == Grouping.TOTAL ? List.of("letter_count") : List.of("facet", "letter_count");
  }

  private static String formatCount(Grouping grouping, PeerSchema schema, FromClause from) {
    String count = "COUNT(" + FromClause.LETTER_ALIAS + ".*) AS letter_count\n";
    if (grouping == Grouping.TOTAL) {
      return "SELECT " + count + from.formatSql(false);
    }
    String facet =
        grouping == Grouping.ARCHIVE
            ? "RECORD_PEER(" + FromClause.LETTER_ALIAS + ")"
            : schema.conventions().formatYear(from.joinTerms(Field.DATE, true).getFirst());
    return "SELECT " + facet + " AS facet, " + count + from.formatSql(false) + "\nGROUP BY facet";
  }

  /** Returns the name of the answer's column for {@code field}. */
  public static String getColumnName(Field field) {
    return field == Field.DATE || field == Field.LANGUAGE
        ? "letter_" + field.getLabel()
        : field.getLabel();
  }

  /** Tests whether a row needs a biography. */
  boolean requiresBiography() {
    return conditions.stream().anyMatch(condition -> condition.field().isBiographical())
        || (!optionalBiography && selectsBiography());
  }

  boolean selectsBiography() {
    return outputs.stream().anyMatch(Field::isBiographical);
  }

  /** Returns the bits of the letter's fields that a row must know. */
  int getRequiredFields() {
    int fields = requiresBiography() ? Field.SENDER_IDENTIFIER.getBit() : 0;
    for (FieldCondition condition : conditions) {
      fields |= condition.field().isBiographical() ? 0 : condition.field().getBit();
    }
    return fields;
  }

  /** Returns the letters that satisfy the conditions where they are stored. */
  List<Letter> findLetters(Corpus corpus, Persons persons) {
    FieldCondition first = conditions.getFirst();
    Stream<Letter> candidates =
        first.field() == Field.DATE
            ? corpus.listLettersOfMonth(first.operands().getFirst().substring(0, 7)).stream()
            : listSenders(first, persons).stream()
                .flatMap(sender -> corpus.listLettersBySender(sender).stream());
    return candidates.filter(letter -> matchesLetter(letter, persons)).toList();
  }

  private List<Integer> listSenders(FieldCondition condition, Persons persons) {
    if (condition.operator() == FieldCondition.Operator.WORDS) {
      return persons.listByWords(person, condition.operands().getFirst());
    }
    return condition.field() == Field.BIRTHPLACE
        ? persons.listByBirthplace(person)
        : persons.listBySurname(person);
  }

  /** Tests whether {@code letter} satisfies the conditions where it is stored. */
  boolean matchesLetter(Letter letter, Persons persons) {
    for (FieldCondition condition : conditions) {
      Field field = condition.field();
      if (!condition.testValue(
          field.isBiographical()
              ? persons.getBiographyValue(letter.getSender(), field)
              : letter.getValue(field))) {
        return false;
      }
    }
    return true;
  }
}
