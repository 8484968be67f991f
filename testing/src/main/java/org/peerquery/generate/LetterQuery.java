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
 */
public record LetterQuery(
    QueryKind kind,
    int asker,
    int person,
    List<Field> outputs,
    List<FieldCondition> conditions,
    boolean optionalBiography,
    @Nullable Page page,
    long styleSeed) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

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
    StringJoiner select = new StringJoiner(", ", "SELECT ", "\n");
    for (Field field : outputs) {
      List<String> columns = from.joinTerms(field, !field.isBiographical() || optionalBiography);
      select.add(
          (columns.size() == 1 ? columns.getFirst() : Spelling.NameForm.SPLIT.formatText(columns))
              + " AS "
              + getColumnName(field));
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
            : (first.field() == Field.BIRTHPLACE
                    ? persons.listByBirthplace(person)
                    : persons.listBySurname(person))
                .stream().flatMap(sender -> corpus.listLettersBySender(sender).stream());
    return candidates.filter(letter -> matchesLetter(letter, persons)).toList();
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
