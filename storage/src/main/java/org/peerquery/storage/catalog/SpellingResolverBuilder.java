package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.Settings.KeyPart;

/** Creates the {@link SpellingResolver}s for the foreign keys that no lookup settles. Used once. */
final class SpellingResolverBuilder {
  /**
   * A published text column of a foreign key, whose {@code parts} reference published columns.
   *
   * @param isSettled whether the SQL of both columns gives linked rows equal text
   * @param canJoinUnlinked whether the parent's SQL can equate texts that this key distinguishes
   */
  private record Edge(
      TableColumn child,
      TableColumn parent,
      List<KeyPart> parts,
      boolean isSettled,
      boolean canJoinUnlinked) {}

  private final SchemaReader reader;
  private final Settings settings;
  private final ColumnPublisher publisher;
  private final List<List<TableColumn>> columnsByTable;
  private final Map<TableColumn, ColumnId> idsByColumn = new LinkedHashMap<>();
  private final List<PublishedTable> tables;
  private final List<Edge> edges = new ArrayList<>();

  /** {@code columnsByTable} has the columns of {@code tables}, in their order. */
  SpellingResolverBuilder(
      SchemaReader reader,
      Settings settings,
      ColumnPublisher publisher,
      List<List<TableColumn>> columnsByTable,
      List<PublishedTable> tables) {
    this.reader = reader;
    this.settings = settings;
    this.publisher = publisher;
    this.columnsByTable = columnsByTable;
    this.tables = List.copyOf(tables);
    for (int tableIndex = 0; tableIndex < columnsByTable.size(); tableIndex++) {
      List<TableColumn> columns = columnsByTable.get(tableIndex);
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        idsByColumn.put(columns.get(columnIndex), new ColumnId(tableIndex, columnIndex));
      }
    }
  }

  List<SpellingResolver> buildResolvers() throws SQLException {
    for (TableColumn child : idsByColumn.keySet()) {
      for (List<KeyPart> parts : settings.listForeignKeys(child)) {
        addEdge(child, parts);
      }
    }
    for (Hierarchy hierarchy : settings.hierarchies) {
      addImplicitEdge(hierarchy.parent(), hierarchy.key());
    }
    Set<TableColumn> mappedColumns = new LinkedHashSet<>();
    for (Edge edge : edges) {
      if (!edge.isSettled()) {
        // One child can reference several spellings unless it has a single key of one column.
        boolean mapsParents =
            edge.parts().size() > 1 || publisher.getSpellingGroups().hasConflict(edge.child());
        mappedColumns.addAll(collectColumns(edge.child(), _ -> mapsParents));
      } else if (edge.canJoinUnlinked()) {
        mappedColumns.addAll(collectColumns(edge.child(), _ -> false));
      }
    }
    List<SpellingResolver> resolvers = new ArrayList<>();
    Set<TableColumn> remainingColumns = new LinkedHashSet<>(mappedColumns);
    while (!remainingColumns.isEmpty()) {
      Set<TableColumn> component =
          collectColumns(remainingColumns.iterator().next(), mappedColumns::contains);
      remainingColumns.removeAll(component);
      resolvers.add(createResolver(component));
    }
    return resolvers;
  }

  /** Returns whether the primary key of {@code column} is unique under each key of the resolver. */
  boolean hasCollationOfParents(TableColumn column, SpellingResolver resolver) throws SQLException {
    List<ColumnId> ids = resolver.links().stream().map(link -> link.child().id()).toList();
    for (Edge edge : edges) {
      if (ids.contains(idsByColumn.get(edge.child()))
          && canDiffer(edge.child(), edge.parent())
          && (publisher.isRespelled(edge.parent())
              || !reader.hasParentCollation(column, edge.parent()))) {
        return false;
      }
    }
    return true;
  }

  private void addEdge(TableColumn child, List<KeyPart> declaredParts) throws SQLException {
    if (settings.findType(child) != ValueType.TEXT) {
      return;
    }
    List<KeyPart> parts = new ArrayList<>();
    for (KeyPart part : declaredParts) {
      parts.add(new KeyPart(part.child(), settings.findVisibleColumn(part.parent())));
    }
    TableColumn parent = Settings.getParent(parts, child);
    if (idsByColumn.containsKey(parent)
        && settings.findType(parent) == ValueType.TEXT
        && parts.stream().allMatch(part -> part.parent().table().equals(parent.table()))) {
      boolean isSettled =
          publisher.getSpellingGroups().hasExactLookup(child, declaredParts)
              || !canDiffer(child, parent);
      boolean canJoinUnlinked =
          publisher.canCollide(parent)
              || (publisher.isRespelled(parent) && reader.findCollation(child, parent) == null);
      edges.add(new Edge(child, parent, parts, isSettled, canJoinUnlinked));
    }
  }

  /**
   * Gives the parent column of a hierarchy the spellings of {@code key} although it has no foreign
   * key. No spelling group has that column, so its SQL looks up no spelling.
   */
  private void addImplicitEdge(TableColumn child, TableColumn key) throws SQLException {
    if (idsByColumn.containsKey(child)
        && idsByColumn.containsKey(key)
        && settings.listForeignKeys(child).isEmpty()
        && settings.findType(child) == ValueType.TEXT
        && settings.findType(key) == ValueType.TEXT
        && reader.hasUniqueKey(List.of(key))
        && reader.equatesSpellings(child, key)) {
      edges.add(
          new Edge(
              child,
              key,
              List.of(new KeyPart(child, key)),
              /* isSettled= */ false,
              /* canJoinUnlinked= */ false));
    }
  }

  private boolean canDiffer(TableColumn child, TableColumn parent) throws SQLException {
    return publisher.isRespelled(child)
        || publisher.isRespelled(parent)
        || reader.equatesSpellings(child, parent);
  }

  /** Returns what {@code start} reaches through children, and the parents that pass the filter. */
  private Set<TableColumn> collectColumns(TableColumn start, Predicate<TableColumn> parentFilter) {
    Set<TableColumn> columns = new LinkedHashSet<>(List.of(start));
    for (int previousCount = 0; previousCount < columns.size(); ) {
      previousCount = columns.size();
      for (Edge edge : edges) {
        if (columns.contains(edge.parent())) {
          columns.add(edge.child());
        } else if (columns.contains(edge.child()) && parentFilter.test(edge.parent())) {
          columns.add(edge.parent());
        }
      }
    }
    return columns;
  }

  private SpellingResolver createResolver(Set<TableColumn> mappedColumns) throws SQLException {
    List<Edge> ownEdges =
        edges.stream().filter(edge -> mappedColumns.contains(edge.child())).toList();
    Set<TableColumn> columns = new LinkedHashSet<>();
    Set<TableColumn> children = new HashSet<>();
    for (Edge edge : ownEdges) {
      columns.add(edge.parent());
      if (!edge.child().equals(edge.parent())) {
        children.add(edge.child());
      }
    }
    columns.addAll(mappedColumns);
    Map<TableColumn, SpellingResolver.Member> members = new LinkedHashMap<>();
    for (TableColumn column :
        columns.stream().sorted(Comparator.comparing(children::contains)).toList()) {
      members.put(
          column,
          new SpellingResolver.Member(
              getId(column),
              column.toString(),
              getPublishedColumn(column),
              mappedColumns.contains(column),
              "SELECT %s, count(*) FROM %s GROUP BY 1"
                  .formatted(formatValue(column), column.table().fromSql())));
    }
    List<SpellingResolver.Link> links = new ArrayList<>();
    for (Edge edge : ownEdges) {
      links.add(
          new SpellingResolver.Link(
              Objects.requireNonNull(members.get(edge.child())),
              Objects.requireNonNull(members.get(edge.parent())),
              edge.parts().size() > 1,
              edge.isSettled() ? null : createSearch(edge, edge.parts()),
              createSearch(edge, List.of(new KeyPart(edge.child(), edge.parent()))),
              edge.canJoinUnlinked() ? formatUnlinkedSearch(edge) : null));
    }
    return new SpellingResolver(List.copyOf(members.values()), List.copyOf(links));
  }

  /**
   * Selects the rows of both tables with the keys {@code peerquery_key0} and so on, which compare
   * as {@code parts} do, and with the published text as {@code peerquery_value}.
   */
  private String formatRows(Edge edge, List<KeyPart> parts) throws SQLException {
    StringJoiner parentCells = new StringJoiner(", ");
    StringJoiner childCells = new StringJoiner(", ");
    for (int index = 0; index < parts.size(); index++) {
      TableColumn child = parts.get(index).child();
      TableColumn parent = parts.get(index).parent();
      SchemaReader.Collation collation = reader.findCollation(child, parent);
      // The engine may be unable to compare two text columns that have no common collation.
      boolean isExactText = child.equals(edge.child()) && !reader.equatesSpellings(child, parent);
      parentCells.add(formatKey(parent, isExactText) + " AS peerquery_key" + index);
      childCells.add(collation != null ? collation.operandSql() : formatKey(child, isExactText));
    }
    return "(SELECT %s, %s AS peerquery_value, 1 AS peerquery_is_parent FROM %s UNION ALL SELECT %s, %s, 0 FROM %s) AS peerquery_rows"
        .formatted(
            parentCells,
            formatValue(edge.parent()),
            edge.parent().table().fromSql(),
            childCells,
            formatValue(edge.child()),
            edge.child().table().fromSql());
  }

  /**
   * Numbers the values of the key, and gives each row the text of its value's parent. Two numbers
   * with one text and equal other columns would join.
   */
  private String formatUnlinkedSearch(Edge edge) throws SQLException {
    StringJoiner keys = new StringJoiner(", ");
    StringJoiner groupKeys = new StringJoiner(", ").add("peerquery_text");
    StringJoiner nullConditions = new StringJoiner(" AND ");
    for (int index = 0; index < edge.parts().size(); index++) {
      keys.add("peerquery_key" + index);
      nullConditions.add("peerquery_key" + index + " IS NOT NULL");
      if (!edge.parts().get(index).child().equals(edge.child())) {
        groupKeys.add("peerquery_key" + index);
      }
    }
    return """
        SELECT peerquery_text FROM (
          SELECT %1$s, peerquery_is_parent, dense_rank() OVER (ORDER BY %1$s) AS peerquery_number,
            coalesce(max(CASE WHEN peerquery_is_parent = 1 THEN peerquery_value END) OVER (PARTITION BY %1$s), peerquery_value) AS peerquery_text
          FROM %2$s WHERE %3$s) AS peerquery_numbers
        GROUP BY %4$s HAVING min(peerquery_number) < max(peerquery_number)
          AND min(peerquery_is_parent) < max(peerquery_is_parent)
        ORDER BY 1 LIMIT 1\
        """
        .formatted(keys, formatRows(edge, edge.parts()), nullConditions, groupKeys);
  }

  /**
   * Groups the rows of both tables by {@code parts}. It joins only the groups with a third
   * spelling, since MariaDB needs quadratic time to join wide text without an index.
   */
  private SpellingResolver.Search createSearch(Edge edge, List<KeyPart> parts) throws SQLException {
    StringJoiner keys = new StringJoiner(", ");
    StringJoiner nullConditions = new StringJoiner(" AND ");
    StringJoiner conditions = new StringJoiner(" AND ");
    for (int index = 0; index < parts.size(); index++) {
      SchemaReader.Collation collation =
          reader.findCollation(parts.get(index).child(), parts.get(index).parent());
      String key = "peerquery_key" + index;
      keys.add(key);
      nullConditions.add(key + " IS NOT NULL");
      conditions.add(
          "peerquery_groups.%1$s %2$s peerquery_rows.%1$s"
              .formatted(key, collation != null ? collation.operatorSql() : "="));
    }
    String rowsSql = formatRows(edge, parts);
    String groupsSql =
        """
        SELECT %4$s%1$s, min(%2$s) AS peerquery_first, max(%2$s) AS peerquery_last,
          min(peerquery_value) AS peerquery_least, max(peerquery_value) AS peerquery_greatest
        FROM %3$s GROUP BY %1$s HAVING min(peerquery_is_parent) < max(peerquery_is_parent) AND %5$s
          AND min(peerquery_value) <> max(peerquery_value)\
        """
            .formatted(
                keys,
                "CASE WHEN peerquery_is_parent = 1 THEN peerquery_value END",
                rowsSql,
                reader.findGroupingHint(
                    parts.stream()
                        .flatMap(part -> Stream.of(part.child(), part.parent()))
                        .toList()),
                nullConditions);
    return new SpellingResolver.Search(
        "SELECT peerquery_first, peerquery_last, peerquery_least, peerquery_greatest FROM (%s) AS peerquery_groups"
            .formatted(groupsSql),
        "SELECT DISTINCT peerquery_first, peerquery_last, peerquery_value FROM (%s AND count(DISTINCT peerquery_value) > 2) AS peerquery_groups JOIN %s ON %s"
            .formatted(groupsSql, rowsSql, conditions));
  }

  private String formatKey(TableColumn column, boolean isExactText) throws SQLException {
    return isExactText
        ? reader.formatExactText(publisher.publishStoredSpelling(column).stored().readSql())
        : reader.quoteIdentifier(column.column().name());
  }

  private String formatValue(TableColumn column) {
    return reader.formatExactText(getPublishedColumn(column).stored().readSql());
  }

  TableColumn getColumn(ColumnId id) {
    return columnsByTable.get(id.tableIndex()).get(id.columnIndex());
  }

  private ColumnId getId(TableColumn column) {
    return Objects.requireNonNull(idsByColumn.get(column));
  }

  private PublishedColumn getPublishedColumn(TableColumn column) {
    ColumnId id = getId(column);
    return tables.get(id.tableIndex()).columns().get(id.columnIndex());
  }
}
