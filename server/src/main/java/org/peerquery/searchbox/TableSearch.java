package org.peerquery.searchbox;

import static org.peerquery.sql.Keywords.quoteName;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SearchPattern;
import org.peerquery.model.Column;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.Layout;
import org.peerquery.searchbox.FieldFinder.Person;
import org.peerquery.searchbox.FieldFinder.RecordDate;
import org.peerquery.searchbox.SearchBox.Request;
import org.peerquery.searchbox.SearchBox.Statement;
import org.peerquery.storage.config.SearchBoxSettings;

/** Writes the queries of a search box for one of its main tables. Immutable. */
final class TableSearch {
  private static final int MAX_SPELLING_COUNT = 200;
  private static final String NAME_SEPARATOR = ", ";

  /** A condition, and the fields whose tables it needs. */
  private record Clause(String sql, List<String> params, List<Field> fields) {}

  private final JoinedTable main;
  private final boolean listsAncestors;
  private final @Nullable String where;

  /** The joined tables that {@link #where} reads. */
  private final List<JoinedTable> restrictedTables;

  private final boolean searchesRecords;
  private final List<Field> searched;
  private final List<Field> outputs;

  /** Has its own aliases where possible, so that a picked person leaves the others visible. */
  private final List<Person> persons = new ArrayList<>();

  private final Map<String, Field> facets = new LinkedHashMap<>();

  TableSearch(
      Layout layout, FieldFinder finder, SearchBoxSettings settings, boolean allowsRecordSearch) {
    main = finder.getMain();
    where = settings.where();
    // The condition names one alias, so it could not hide both a record and its ancestors.
    listsAncestors = where == null && Hierarchies.findClosure(layout, main.table()) != null;
    searched =
        settings.columns().isEmpty()
            ? finder.listSearched()
            : settings.columns().stream().map(name -> findField(finder, name)).toList();
    if (searched.isEmpty()) {
      throw SearchBox.createError("table '" + main.table().name() + "' has no shared text column");
    }
    Optional<RecordDate> date = finder.findDate();
    facets.put("archive", createRecordField("RECORD_PEER", "archive"));
    date.ifPresent(each -> facets.put("year", each.year()));
    finder.findKind().ifPresent(field -> facets.put("kind", field));
    outputs =
        Stream.of(
                date.map(RecordDate::shown).stream(),
                searched.stream(),
                Stream.ofNullable(facets.get("kind")),
                finder.findShelfmark().stream(),
                Stream.of(
                    createRecordField("RECORD_ID", "record"),
                    createRecordField("RECORD_URL", "record_url")))
            .flatMap(fields -> fields)
            .distinct()
            .toList();
    restrictedTables = listJoinedTables(outputs).stream().filter(this::isReadByCondition).toList();
    searchesRecords = allowsRecordSearch && searched.stream().noneMatch(this::escapesCondition);
    List<Person> shownPersons = finder.listPersons();
    List<Person> pickedPersons =
        restrictedTables.isEmpty()
            ? new FieldFinder(
                    JoinedTable.listTables(
                        layout, JoinedTable.listReferences(layout), main.table(), "_picked"))
                .listPersons()
            : shownPersons;
    for (int index = 0; index < shownPersons.size(); index++) {
      if (searched.containsAll(shownPersons.get(index).parts())) {
        persons.add(pickedPersons.get(index));
      }
    }
  }

  /**
   * Returns whether a search of records would find words of {@code field} in rows that {@link
   * #where} hides. It obeys only the {@code ON} of the last restricted table.
   */
  private boolean escapesCondition(Field field) {
    List<JoinedTable> path = field.table().listPath();
    return restrictedTables.stream()
            .anyMatch(table -> !Collections.disjoint(table.listPath(), path))
        && !path.contains(restrictedTables.getLast());
  }

  /** Looks for the alias, and for each column without a qualifier that the main table lacks. */
  private boolean isReadByCondition(JoinedTable table) {
    String names =
        Stream.concat(
                Stream.of(table.alias()),
                table.table().columns().stream()
                    .map(Column::name)
                    .filter(
                        name ->
                            main.table().columns().stream()
                                .noneMatch(column -> column.name().equalsIgnoreCase(name))))
            .map(Pattern::quote)
            .collect(Collectors.joining("|"));
    return where != null
        && Pattern.compile("(?iU)(?<!\\w|\\.|\\.\")(?:" + names + ")(?!\\w)")
            .matcher(where.replaceAll("'[^']*'", "''"))
            .find();
  }

  List<Field> getSearched() {
    return searched;
  }

  List<Field> getOutputs() {
    return outputs;
  }

  boolean hasYear() {
    return facets.containsKey("year");
  }

  boolean hasPicks(Request request) {
    return createPicks(request, persons) != null;
  }

  /** {@code name} is a column of the main table, or {@code alias.column}. */
  private static Field findField(FieldFinder finder, String name) {
    for (JoinedTable table : finder.tables()) {
      Optional<Field> field =
          table
              .listTexts(
                  column ->
                      name.equalsIgnoreCase(table.alias() + "." + column)
                          || (table.parent() == null && name.equalsIgnoreCase(column)))
              .stream()
              .findFirst()
              .map(column -> Field.ofColumn(table, column));
      if (field.isPresent()) {
        return field.get();
      }
    }
    throw SearchBox.createError(
        "'%s' is no shared text column of %s"
            .formatted(name, finder.tables().stream().map(JoinedTable::alias).toList()));
  }

  private Field createRecordField(String function, String label) {
    return new Field(main, function + "(" + quoteName(main.alias()) + ")", label);
  }

  /** Returns the {@code SELECT} of the matching rows, without an order. */
  Statement createRowSelect(Request request) {
    return createQuery(outputs, "", listMatchClauses(request), request, "", "");
  }

  /** Lists all queries but {@code rows}, with the names of {@link SearchBox#createQueries}. */
  List<Map.Entry<String, Statement>> listSummaryQueries(Request request) {
    List<Map.Entry<String, Statement>> queries = new ArrayList<>();
    List<Clause> matches = listMatchClauses(request);
    String count = ", COUNT(" + quoteName(main.alias()) + ".*) AS records";
    // A count ignores its own filter, so that the other values stay selectable.
    facets.forEach(
        (name, field) ->
            queries.add(
                Map.entry(
                    name,
                    createQuery(
                        List.of(field), count, matches, request, name, "GROUP BY 1 ORDER BY 1"))));
    for (Person person : persons) {
      // The parts stay apart, since a name that joins them is NULL if one is.
      List<Field> fields = new ArrayList<>(List.of(person.parts().getFirst().withLabel("name")));
      person.id().ifPresent(id -> fields.add(id.withLabel("id")));
      person.parts().stream().skip(1).forEach(part -> fields.add(part.withLabel("forename")));
      // A picked id adds its other spellings to the list.
      Clause listed =
          joinAlternatives(
              Stream.concat(
                      Stream.of(createSearch(person.parts(), request.text(), "")),
                      Stream.ofNullable(createPicks(request, List.of(person))))
                  .toList());
      String tail =
          "GROUP BY %s ORDER BY records DESC LIMIT %d"
              .formatted(
                  String.join(", ", List.of("1", "2", "3").subList(0, fields.size())),
                  MAX_SPELLING_COUNT);
      queries.add(
          Map.entry(
              "person",
              createQuery(fields, count, addExclusions(listed, request), request, "", tail)));
    }
    if (listsAncestors) {
      queries.add(
          Map.entry(
              "ancestors", createAncestorQuery(request.filters().getOrDefault("record", ""))));
    }
    return queries;
  }

  private List<Clause> listMatchClauses(Request request) {
    Clause picks = createPicks(request, persons);
    return picks == null
        ? List.of(createRecordSearch(request.text()))
        : addExclusions(picks, request);
  }

  private List<Clause> addExclusions(Clause clause, Request request) {
    String exclusions = SearchPattern.extractExclusions(request.text());
    return exclusions.isEmpty() ? List.of(clause) : List.of(clause, createRecordSearch(exclusions));
  }

  /** A row's depth is the number of its own ancestors. */
  private Statement createAncestorQuery(String recordId) {
    String label =
        searched.stream()
            .filter(field -> field.table().parent() == null)
            .map(Field::sql)
            .findFirst()
            .orElse("RECORD_ID(" + quoteName(main.alias()) + ")");
    return new Statement(
        """
        SELECT %2$s AS title, RECORD_ID(%1$s) AS record, RECORD_URL(%1$s) AS record_url, COUNT(%3$s.*) AS depth
        FROM %1$s, %1$s %3$s, %1$s %4$s
        WHERE WITHIN(%4$s, %1$s) AND WITHIN(%1$s, %3$s) AND RECORD_ID(%4$s) = ?
        GROUP BY 1, 2, 3 ORDER BY depth"""
            .formatted(
                quoteName(main.alias()),
                label,
                quoteName(main.alias() + "_above"),
                quoteName(main.alias() + "_below")),
        List.of(recordId));
  }

  private Clause createRecordSearch(String text) {
    return createSearch(searched, text, searchesRecords ? ", " + quoteName(main.alias()) : "");
  }

  private static Clause createSearch(List<Field> fields, String text, String recordArgument) {
    String columns = String.join(", ", fields.stream().map(Field::sql).toList());
    return new Clause("SEARCH((" + columns + "), ?" + recordArgument + ")", List.of(text), fields);
  }

  /**
   * Returns null if {@code request} picks nothing that {@code persons} can have. Of a name in two
   * parts, {@code Forster} picks the surname, and {@code , Georg} the forename.
   */
  private static @Nullable Clause createPicks(Request request, List<Person> persons) {
    List<Clause> lists = new ArrayList<>();
    List<String> forenames =
        request.names().stream()
            .filter(name -> name.startsWith(NAME_SEPARATOR))
            .map(name -> name.substring(NAME_SEPARATOR.length()))
            .toList();
    for (Person person : persons) {
      addList(person.getName(), request.names(), lists);
      if (person.parts().size() > 1) {
        addList(person.parts().getFirst(), request.names(), lists);
        addList(person.parts().getLast(), forenames, lists);
      }
      person.id().ifPresent(id -> addList(id, request.ids(), lists));
    }
    return lists.isEmpty() ? null : joinAlternatives(lists);
  }

  private static void addList(Field field, List<String> values, List<Clause> clauses) {
    if (!values.isEmpty()) {
      String placeholders = String.join(", ", Collections.nCopies(values.size(), "?"));
      clauses.add(new Clause(field.sql() + " IN (" + placeholders + ")", values, List.of(field)));
    }
  }

  private static Clause joinAlternatives(List<Clause> clauses) {
    return clauses.size() == 1
        ? clauses.getFirst()
        : new Clause(
            "(" + String.join(" OR ", clauses.stream().map(Clause::sql).toList()) + ")",
            clauses.stream().flatMap(clause -> clause.params.stream()).toList(),
            clauses.stream().flatMap(clause -> clause.fields.stream()).toList());
  }

  private static List<JoinedTable> listJoinedTables(List<Field> fields) {
    return fields.stream().flatMap(field -> field.table().listPath().stream()).distinct().toList();
  }

  private Statement createQuery(
      List<Field> selected,
      String aggregate,
      List<Clause> conditions,
      Request request,
      String ignoredFilter,
      String tail) {
    List<Clause> clauses = new ArrayList<>(conditions);
    facets.forEach(
        (name, field) -> {
          String value = request.filters().get(name);
          if (value != null && !name.equals(ignoredFilter)) {
            // GROUP BY and IS NOT NULL ignore a default, which = alone would find.
            String sql = name.equals("archive") ? "%s = ?" : "%1$s = ? AND %1$s IS NOT NULL";
            clauses.add(new Clause(sql.formatted(field.sql()), List.of(value), List.of(field)));
          }
        });
    // The line break ends a trailing comment.
    String restriction = "(" + where + "\n)";
    if (where != null) {
      clauses.add(new Clause(restriction, List.of(), List.of()));
    }
    List<Field> fields = new ArrayList<>(restrictedTables.isEmpty() ? List.of() : outputs);
    fields.addAll(selected);
    clauses.forEach(clause -> fields.addAll(clause.fields));
    StringBuilder from = new StringBuilder("FROM " + quoteName(main.table().name()));
    for (JoinedTable table : listJoinedTables(fields)) {
      from.append('\n').append(table.formatJoin());
      // A search of records reads all joined rows, whatever WHERE hides.
      if (!restrictedTables.isEmpty() && table.equals(restrictedTables.getLast())) {
        from.append(" AND ").append(restriction);
      }
    }
    return new Statement(
        "SELECT %s%s\n%s\nWHERE %s\n%s"
            .formatted(
                String.join(
                    ", ",
                    selected.stream()
                        .map(field -> field.sql() + " AS " + quoteName(field.label()))
                        .toList()),
                aggregate,
                from,
                String.join(" AND ", clauses.stream().map(Clause::sql).toList()),
                tail),
        clauses.stream().flatMap(clause -> clause.params.stream()).toList());
  }
}
