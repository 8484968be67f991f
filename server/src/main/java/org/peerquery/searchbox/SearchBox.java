package org.peerquery.searchbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.SearchBoxSettings;

/**
 * Writes the queries behind the search box of one layout. What a user enters becomes a parameter,
 * never SQL. Immutable.
 */
public final class SearchBox {
  private static final int MAX_ROW_COUNT = 500;

  /** The main tables of the XML formats, which have equal columns. */
  private static final Set<String> IMPORTED_TABLE_NAMES = Set.of("unit", "letter", "record");

  /** SQL text with the values of its parameters. */
  public record Statement(String sql, List<String> params) {}

  /**
   * What a user has entered and chosen.
   *
   * @param filters the chosen {@code year}, {@code archive} and {@code kind}, the {@code record}
   *     whose ancestors to list, and {@code all} for rows without a limit
   * @param names the chosen spellings. With {@code ids}, they replace {@code text}, except for its
   *     exclusions.
   */
  public record Request(
      String text, Map<String, String> filters, List<String> names, List<String> ids) {
    public static final List<String> FILTER_NAMES =
        List.of("archive", "year", "kind", "record", "all");
  }

  private final List<TableSearch> tables = new ArrayList<>();

  /**
   * Throws {@code INVALID_CONFIGURATION} if {@code settings} do not fit {@code layout}.
   *
   * @param allowsRecordSearch whether the coordinators accept the third argument of {@code SEARCH}
   */
  public SearchBox(Layout layout, SearchBoxSettings settings, boolean allowsRecordSearch) {
    List<FieldFinder> finders = listMainTables(layout, settings.table());
    FieldFinder best =
        finders.stream()
            .max(Comparator.comparingInt(FieldFinder::computeScore))
            .orElseThrow(
                () ->
                    createError(
                        settings.table() == null
                            ? "no published table has a shared text column"
                            : "no published table is named '" + settings.table() + "'"));
    tables.add(new TableSearch(layout, best, settings, allowsRecordSearch));
    // The other settings name the aliases of one table.
    if (settings.columns().isEmpty() && settings.where() == null && isImportedTable(best)) {
      finders.stream()
          .filter(finder -> !finder.equals(best) && isImportedTable(finder))
          .filter(finder -> listColumnTypes(finder).equals(listColumnTypes(best)))
          .map(finder -> new TableSearch(layout, finder, settings, allowsRecordSearch))
          .filter(table -> listOutputShape(table).equals(listOutputShape(tables.getFirst())))
          .forEach(tables::add);
    }
  }

  private static boolean isImportedTable(FieldFinder finder) {
    return IMPORTED_TABLE_NAMES.contains(finder.getMain().table().name());
  }

  private static List<String> listColumnTypes(FieldFinder finder) {
    return finder.getMain().table().columns().stream()
        .map(column -> column.name() + " " + column.type())
        .toList();
  }

  /** Only tables with equal results can form a {@code UNION}. */
  private static List<String> listOutputShape(TableSearch table) {
    return table.getOutputs().stream()
        .map(field -> field.label().replace(field.table().alias() + " ", ""))
        .toList();
  }

  private static List<FieldFinder> listMainTables(Layout layout, @Nullable String name) {
    List<JoinedTable.Reference> references = JoinedTable.listReferences(layout);
    return layout.tables().stream()
        .filter(table -> name == null ? !table.isCodeTable() : table.name().equalsIgnoreCase(name))
        .map(table -> new FieldFinder(JoinedTable.listTables(layout, references, table, "")))
        .filter(finder -> name != null || !finder.listSearched().isEmpty())
        .toList();
  }

  static PeerQueryException createError(String problem) {
    return new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION,
        "the search box has nothing to search: "
            + problem
            + "; the administrator can set `table` and `columns` under `search_box` in peer.yaml");
  }

  /** Lists the searched columns as {@code table.column}. */
  public List<String> listSearchedColumns() {
    return tables.stream().flatMap(table -> table.getSearched().stream()).map(Field::sql).toList();
  }

  /**
   * Returns the queries by name: {@code rows}, one for each filter that the layout has, and {@code
   * person_N} for the spellings and ids in each person column. With a hierarchy, {@code ancestors}
   * lists one record and those above it, the topmost first. Further main tables add {@code
   * archive_2} and so on, since a {@code UNION} cannot be counted.
   */
  public Map<String, Statement> createQueries(Request request) {
    Map<String, Statement> queries = new LinkedHashMap<>();
    queries.put("rows", createRowQuery(request));
    Map<String, Integer> countsByName = new HashMap<>();
    for (TableSearch table : tables) {
      for (Map.Entry<String, Statement> query : table.listSummaryQueries(request)) {
        String name = query.getKey();
        int number = countsByName.merge(name, 1, Integer::sum);
        queries.put(
            number == 1 && !name.equals("person") ? name : name + "_" + number, query.getValue());
      }
    }
    return queries;
  }

  /** The record id breaks ties, so that the limit cuts at most the last record's rows. */
  private Statement createRowQuery(Request request) {
    List<Statement> selects = tables.stream().map(table -> table.createRowSelect(request)).toList();
    TableSearch first = tables.getFirst();
    return new Statement(
        "%sORDER BY %s%d%s"
            .formatted(
                selects.stream().map(Statement::sql).collect(Collectors.joining("UNION\n")),
                !first.hasPicks(request) ? "RELEVANCE, " : first.hasYear() ? "1, " : "",
                first.getOutputs().size() - 1,
                request.filters.containsKey("all") ? "" : " LIMIT " + MAX_ROW_COUNT),
        selects.stream().flatMap(select -> select.params.stream()).toList());
  }
}
