package org.peerquery.searchbox;

import static org.peerquery.sql.Keywords.quoteName;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.searchbox.FieldFinder.Person;
import org.peerquery.storage.config.SearchBoxSettings;

/**
 * Writes the queries behind the search box of one layout. What a user enters becomes a parameter,
 * never SQL. Immutable.
 */
public final class SearchBox {
  private static final int MAX_ROW_COUNT = 500;
  private static final int MAX_SPELLING_COUNT = 200;

  /** SQL text with the values of its parameters. */
  public record Statement(String sql, List<String> params) {}

  /**
   * What a user has entered and chosen.
   *
   * @param filters the chosen {@code year}, {@code archive} and {@code kind}, and the {@code
   *     record} whose ancestors to list
   * @param names the chosen spellings. With {@code ids}, they replace {@code text}.
   */
  public record Request(
      String text, Map<String, String> filters, List<String> names, List<String> ids) {
    public static final List<String> FILTER_NAMES = List.of("archive", "year", "kind", "record");
  }

  /** A condition, and the fields whose tables it needs. */
  private record Clause(String sql, List<String> params, List<Field> fields) {}

  private final JoinedTable main;
  private final boolean listsAncestors;
  private final @Nullable String where;
  private final List<Field> searched;
  private final List<Field> outputs;
  private final List<Person> persons;
  private final Map<String, Field> facets = new LinkedHashMap<>();

  /** Throws {@code INVALID_CONFIGURATION} if {@code settings} do not fit {@code layout}. */
  public SearchBox(Layout layout, SearchBoxSettings settings) {
    FieldFinder finder = chooseMainTable(layout, settings.table());
    main = finder.getMain();
    where = settings.where();
    // The condition names one alias, so it could not hide both a record and its ancestors.
    listsAncestors = where == null && Hierarchies.findClosure(layout, main.table()) != null;
    searched =
        settings.columns().isEmpty()
            ? finder.listSearched()
            : settings.columns().stream().map(name -> findField(finder, name)).toList();
    if (searched.isEmpty()) {
      throw createError("table '" + main.table().name() + "' has no shared text column");
    }
    persons =
        finder.listPersons().stream().filter(each -> searched.containsAll(each.parts())).toList();
    facets.put("archive", createRecordField("RECORD_PEER", "archive"));
    finder.findYear().ifPresent(field -> facets.put("year", field));
    finder.findKind().ifPresent(field -> facets.put("kind", field));
    outputs =
        Stream.of(
                Stream.ofNullable(facets.get("year")),
                searched.stream(),
                Stream.ofNullable(facets.get("kind")),
                finder.findShelfmark().stream(),
                Stream.of(
                    createRecordField("RECORD_ID", "record"),
                    createRecordField("RECORD_URL", "record_url")))
            .flatMap(fields -> fields)
            .distinct()
            .toList();
  }

  private static FieldFinder chooseMainTable(Layout layout, @Nullable String name) {
    List<JoinedTable.Reference> references = JoinedTable.listReferences(layout);
    return layout.tables().stream()
        .filter(table -> name == null ? !table.isCodeTable() : table.name().equalsIgnoreCase(name))
        .map(table -> new FieldFinder(JoinedTable.listTables(layout, references, table)))
        .filter(finder -> name != null || !finder.listSearched().isEmpty())
        .max(Comparator.comparingInt(FieldFinder::computeScore))
        .orElseThrow(
            () ->
                createError(
                    name == null
                        ? "no published table has a shared text column"
                        : "no published table is named '" + name + "'"));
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
    throw createError(
        "'%s' is no shared text column of %s"
            .formatted(name, finder.tables().stream().map(JoinedTable::alias).toList()));
  }

  private static PeerQueryException createError(String problem) {
    return new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION,
        "the search box has nothing to search: "
            + problem
            + "; the administrator can set `table` and `columns` under `search_box` in peer.yaml");
  }

  private Field createRecordField(String function, String label) {
    return new Field(main, function + "(" + quoteName(main.alias()) + ")", label);
  }

  /**
   * Returns the queries by name: {@code rows}, one for each filter that the layout has, and {@code
   * person_N} for the spellings and ids in each person column. With a hierarchy, {@code ancestors}
   * lists one record and those above it, the topmost first.
   */
  public Map<String, Statement> createQueries(Request request) {
    Map<String, Statement> queries = new LinkedHashMap<>();
    Clause picks = createPicks(request, persons);
    Clause matches = picks == null ? createSearch(searched, request.text) : picks;
    String order =
        picks == null ? "ORDER BY RELEVANCE " : facets.containsKey("year") ? "ORDER BY 1 " : "";
    queries.put(
        "rows", createQuery(outputs, "", matches, request, "", order + "LIMIT " + MAX_ROW_COUNT));
    String count = ", COUNT(" + quoteName(main.alias()) + ".*) AS records";
    // A count ignores its own filter, so that the other values stay selectable.
    facets.forEach(
        (name, field) ->
            queries.put(
                name,
                createQuery(
                    List.of(field), count, matches, request, name, "GROUP BY 1 ORDER BY 1")));
    for (int index = 0; index < persons.size(); index++) {
      Person person = persons.get(index);
      List<Field> fields = new ArrayList<>(List.of(person.getName().withLabel("name")));
      person.id().ifPresent(id -> fields.add(id.withLabel("id")));
      // A picked id adds its other spellings to the list.
      Clause listed =
          joinAlternatives(
              Stream.concat(
                      Stream.of(createSearch(List.of(person.getName()), request.text)),
                      Stream.ofNullable(createPicks(request, List.of(person))))
                  .toList());
      String tail =
          "GROUP BY %s ORDER BY records DESC LIMIT %d"
              .formatted(fields.size() == 1 ? "1" : "1, 2", MAX_SPELLING_COUNT);
      queries.put("person_" + (index + 1), createQuery(fields, count, listed, request, "", tail));
    }
    if (listsAncestors) {
      queries.put("ancestors", createAncestorQuery(request.filters.getOrDefault("record", "")));
    }
    return queries;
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

  private static Clause createSearch(List<Field> fields, String text) {
    String columns = String.join(", ", fields.stream().map(Field::sql).toList());
    return new Clause("SEARCH((" + columns + "), ?)", List.of(text), fields);
  }

  /** Returns null if {@code request} picks nothing that {@code persons} can have. */
  private static @Nullable Clause createPicks(Request request, List<Person> persons) {
    List<Clause> lists = new ArrayList<>();
    for (Person person : persons) {
      addList(person.getName(), request.names, lists);
      person.id().ifPresent(id -> addList(id, request.ids, lists));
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

  private Statement createQuery(
      List<Field> selected,
      String aggregate,
      Clause condition,
      Request request,
      String ignoredFilter,
      String tail) {
    List<Clause> clauses = new ArrayList<>(List.of(condition));
    facets.forEach(
        (name, field) -> {
          String value = request.filters.get(name);
          if (value != null && !name.equals(ignoredFilter)) {
            clauses.add(new Clause(field.sql() + " = ?", List.of(value), List.of(field)));
          }
        });
    if (where != null) {
      // The line break ends a trailing comment.
      clauses.add(new Clause("(" + where + "\n)", List.of(), List.of()));
    }
    Set<String> from = new LinkedHashSet<>(List.of("FROM " + quoteName(main.table().name())));
    Stream.concat(selected.stream(), clauses.stream().flatMap(clause -> clause.fields.stream()))
        .forEach(field -> from.addAll(field.table().listJoins()));
    return new Statement(
        "SELECT %s%s\n%s\nWHERE %s\n%s"
            .formatted(
                String.join(
                    ", ",
                    selected.stream()
                        .map(field -> field.sql() + " AS " + quoteName(field.label()))
                        .toList()),
                aggregate,
                String.join("\n", from),
                String.join(" AND ", clauses.stream().map(Clause::sql).toList()),
                tail),
        clauses.stream().flatMap(clause -> clause.params.stream()).toList());
  }
}
