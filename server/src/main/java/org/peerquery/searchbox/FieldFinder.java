package org.peerquery.searchbox;

import static org.peerquery.searchbox.NameRole.AUTHORITY;
import static org.peerquery.searchbox.NameRole.CIRCUMSTANCE;
import static org.peerquery.searchbox.NameRole.DATE;
import static org.peerquery.searchbox.NameRole.FORENAME;
import static org.peerquery.searchbox.NameRole.HOLDER;
import static org.peerquery.searchbox.NameRole.ID;
import static org.peerquery.searchbox.NameRole.KIND;
import static org.peerquery.searchbox.NameRole.NAME;
import static org.peerquery.searchbox.NameRole.NOTE;
import static org.peerquery.searchbox.NameRole.PERSON;
import static org.peerquery.searchbox.NameRole.RECORD;
import static org.peerquery.searchbox.NameRole.SHELFMARK;
import static org.peerquery.searchbox.NameRole.SURNAME;
import static org.peerquery.searchbox.NameRole.TITLE;
import static org.peerquery.searchbox.NameRole.VALUE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerquery.model.Column;
import org.peerquery.model.ValueType;

/** Guesses the fields of a search box from the names and keys around one main table. */
record FieldFinder(List<JoinedTable> tables) {
  /** Each searched column costs a plan and a request, so two serve a sender and an addressee. */
  private static final int MAX_PERSON_COUNT = 2;

  private static final int MAX_UNNAMED_COLUMN_COUNT = 4;

  /** {@code parts} has the whole name, or the surname and the forename. */
  record Person(List<Field> parts, Optional<Field> id) {
    Field getName() {
      Field first = parts.getFirst();
      return new Field(
          first.table(),
          String.join(" || ', ' || ", parts.stream().map(Field::sql).toList()),
          first.label());
    }
  }

  /** {@code shown} is a year or a period, and {@code year} the year in which it begins. */
  record RecordDate(Field shown, Field year) {}

  JoinedTable getMain() {
    return tables.getFirst();
  }

  /** Returns how much the main table looks like that of a catalog's records. */
  int computeScore() {
    JoinedTable main = getMain();
    boolean describesPersons = main.hasRole(PERSON) && !main.hasRole(RECORD);
    return (findTitle().isPresent() ? 3 : 0)
        + (listPersons().isEmpty() || describesPersons ? 0 : 3)
        + (findShelfmark().isPresent() ? 2 : 0)
        + (findDate().isPresent() ? 1 : 0)
        + (findKind().isPresent() ? 1 : 0)
        + (main.hasRole(RECORD) ? 2 : 0)
        + (main.table().linkTemplate() == null ? 0 : 4)
        - (tables.stream().anyMatch(each -> each.route().equals("F") && each.hasRole(RECORD))
            ? 4
            : 0);
  }

  /** Lists the searched fields, the most relevant first. */
  List<Field> listSearched() {
    List<Field> fields = new ArrayList<>(findTitle().stream().toList());
    listPersons().forEach(person -> fields.addAll(person.parts));
    if (listPersons().isEmpty()) {
      // An attribute-value table has the names, among other values.
      streamTexts("R", VALUE::matchesName).findFirst().ifPresent(fields::add);
    }
    streamTexts("", NOTE::matchesName).findFirst().ifPresent(fields::add);
    return fields.isEmpty()
        ? streamTexts("", _ -> true).limit(MAX_UNNAMED_COLUMN_COUNT).toList()
        : fields.stream().distinct().toList();
  }

  private Optional<Field> findTitle() {
    return streamTexts("", TITLE::matchesName)
        .findFirst()
        .or(() -> streamTexts("R", name -> name.equalsIgnoreCase("title")).findFirst());
  }

  Optional<Field> findShelfmark() {
    return streamTexts(
            "",
            name ->
                SHELFMARK.matchesName(name)
                    && (name.equalsIgnoreCase("code") || !name.matches("(?i)(?!ref).*code")))
        .findFirst();
  }

  /** The kind is a text of the main table, or the first text of a table that such a key names. */
  Optional<Field> findKind() {
    return Stream.concat(
            streamTexts("", KIND::matchesName),
            streamTexts("F", _ -> true).filter(field -> KIND.matchesName(field.table().keyName())))
        .findFirst()
        .map(field -> field.withLabel("kind"));
  }

  /** Prefers the main table, and there a column that has a type for dates. */
  Optional<RecordDate> findDate() {
    for (JoinedTable table : tables) {
      if (table.parent() == null
          || (table.route().equals("R")
              && (table.hasRole(DATE) || table.table().name().equalsIgnoreCase("event")))) {
        Optional<Column> date =
            table.table().columns().stream()
                .filter(column -> !column.local() && rankDate(column) > 0)
                .max(Comparator.comparingInt(FieldFinder::rankDate));
        if (date.isPresent()) {
          return Optional.of(createDate(table, date.get()));
        }
      }
    }
    return Optional.empty();
  }

  private static RecordDate createDate(JoinedTable table, Column column) {
    String sql = table.formatColumn(column);
    if (column.type() == ValueType.INTEGER || column.type() == ValueType.DATE) {
      Field year =
          new Field(table, column.type() == ValueType.DATE ? "YEAR(" + sql + ")" : sql, "year");
      return new RecordDate(year, year);
    }
    String period = column.type() == ValueType.TEXT ? "CAST(" + sql + " AS PERIOD)" : sql;
    return new RecordDate(
        new Field(table, period, "date"),
        new Field(table, "YEAR(PERIOD_START(" + period + "))", "year"));
  }

  private static int rankDate(Column column) {
    boolean isNamed = DATE.matchesName(column.name());
    return switch (column.type()) {
      case DATE, PERIOD -> isNamed ? 4 : 2;
      case INTEGER -> isNamed ? 3 : 0;
      case TEXT -> isNamed ? 1 : 0;
      case DECIMAL, BOOLEAN -> 0;
    };
  }

  /** Has at most one table with several rows for a record, since two would multiply the rows. */
  List<Person> listPersons() {
    List<Person> persons = new ArrayList<>();
    for (JoinedTable table : tables) {
      if (table.parent() == null) {
        table.listTexts(_ -> true).stream()
            .map(column -> NameRole.findPersonWord(column.name()))
            .distinct()
            .forEach(word -> findPerson(table, word).ifPresent(persons::add));
      } else if (describesPersons(table)) {
        Optional<Person> person = findPerson(table, "");
        person.ifPresent(persons::add);
        if (person.isPresent() && table.route().startsWith("R")) {
          break;
        }
      }
    }
    return persons.stream().limit(MAX_PERSON_COUNT).toList();
  }

  private static boolean describesPersons(JoinedTable table) {
    for (JoinedTable each = table; each.parent() != null; each = each.parent()) {
      if (each.route().endsWith("F") && each.hasRole(HOLDER)) {
        return false;
      }
    }
    return table.hasRole(PERSON)
        || NAME.matchesName(table.table().name())
        || !table.listTexts(FORENAME::matchesName).isEmpty();
  }

  /** In the main table, reads only the columns with {@code personWord}, such as "sender". */
  private static Optional<Person> findPerson(JoinedTable table, String personWord) {
    Predicate<String> belongs =
        name ->
            (table.parent() != null || NameRole.findPersonWord(name).equals(personWord))
                && !CIRCUMSTANCE.matchesName(name);
    Predicate<String> isId =
        name -> AUTHORITY.matchesName(name) || (PERSON.matchesName(name) && ID.matchesName(name));
    Predicate<String> isName = belongs.and(isId.negate());
    Predicate<String> isPart = name -> SURNAME.matchesName(name) || FORENAME.matchesName(name);
    boolean isAnonymous = table.parent() == null && personWord.isEmpty();
    List<Column> wholeNames =
        table.listTexts(
            isName
                .and(isPart.negate())
                .and(name -> PERSON.matchesName(name) || (!isAnonymous && NAME.matchesName(name))));
    List<Column> parts =
        wholeNames.isEmpty()
            ? Stream.of(SURNAME, FORENAME)
                .flatMap(role -> table.listTexts(isName.and(role::matchesName)).stream().limit(1))
                .toList()
            : wholeNames.subList(0, 1);
    return parts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Person(
                parts.stream().map(column -> Field.ofColumn(table, column)).toList(),
                table.listTexts(belongs.and(isId)).stream()
                    .min(Comparator.comparing(column -> !AUTHORITY.matchesName(column.name())))
                    .map(column -> Field.ofColumn(table, column))));
  }

  private Stream<Field> streamTexts(String route, Predicate<String> nameTest) {
    return tables.stream()
        .filter(table -> table.route().equals(route))
        .flatMap(
            table ->
                table.listTexts(nameTest).stream().map(column -> Field.ofColumn(table, column)));
  }
}
