package org.peerquery.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Collects tables and their keys, and builds the layout and the peer.yaml that yields it. */
final class LayoutBuilder {
  /** How a peer makes its foreign keys known. */
  enum KeyStyle {
    DECLARED_IN_DATABASE,
    DECLARED_IN_YAML,
    /** Undeclared columns named {@code *_id}. */
    NAMED,
    /** Undeclared columns named {@code *_ref}, which peer.yaml lists as {@code local}. */
    LISTED_AS_LOCAL
  }

  private final KeyStyle keyStyle;
  private final Map<String, Map<String, Column>> tables = new LinkedHashMap<>();
  private final Map<String, Column> primaryKeys = new HashMap<>();
  private final Map<String, List<Row>> codeRows = new HashMap<>();
  private final Map<String, Set<String>> yamlLists = new TreeMap<>();
  private final Map<String, Map<String, Object>> yamlMaps = new TreeMap<>();

  LayoutBuilder(KeyStyle keyStyle) {
    this.keyStyle = keyStyle;
  }

  int countTables() {
    return tables.size();
  }

  boolean hasTable(String table) {
    return tables.containsKey(table);
  }

  @Nullable String findPrimaryKey(String table) {
    Column key = primaryKeys.get(table);
    return key == null ? null : key.name();
  }

  void addColumn(String table, String name, ValueType type, boolean indexed) {
    if (type == ValueType.INTEGER && name.endsWith("_id")) {
      addListEntry("shared", table + "." + name);
    }
    getColumns(table).putIfAbsent(name, new Column(name, type, false, false, indexed, null));
  }

  void addColumnWithDefault(String table, String name, long value) {
    putMapEntry("defaults", table + "." + name, value);
    getColumns(table)
        .put(
            name,
            new Column(name, ValueType.INTEGER, false, false, false, null, null, false, value));
  }

  void addSurrogateKey(String table, String name) {
    putPrimaryKey(table, new Column(name, ValueType.INTEGER, true, true, true, null));
  }

  void addNaturalKey(String table, String name, ValueType type, boolean peerScoped) {
    addListEntry(peerScoped ? "peer_scoped" : "shared", table + "." + name);
    boolean isInteger = type == ValueType.INTEGER;
    if (keyStyle != KeyStyle.DECLARED_IN_DATABASE && !isInteger) {
      putMapEntry("primary_keys", table, name);
    }
    putPrimaryKey(
        table, new Column(name, type, false, isInteger, true, null, null, peerScoped, null));
  }

  /** Adds a code table in which {@code terms} have the keys {@code codes}. */
  void addCodeTable(String table, List<?> codes, List<String> terms) {
    addSurrogateKey(table, FieldStorage.CODE_KEY_COLUMN);
    addColumn(table, FieldStorage.CODE_TERM_COLUMN, ValueType.TEXT, false);
    addListEntry("code_tables", table);
    codeRows.put(
        table,
        IntStream.range(0, codes.size())
            .mapToObj(index -> new Row(new Object[] {codes.get(index), terms.get(index)}))
            .sorted(Comparator.comparing(row -> (Long) Objects.requireNonNull(row.get(0))))
            .toList());
  }

  /**
   * Adds a foreign key and returns its name. One to a natural key or a code table is always
   * declared, because its meaning depends on that.
   */
  String addReference(String table, String stem, String referencedTable) {
    Column key = Objects.requireNonNull(primaryKeys.get(referencedTable));
    boolean isCode = codeRows.containsKey(referencedTable);
    boolean declared =
        isCode
            || !key.local()
            || keyStyle == KeyStyle.DECLARED_IN_DATABASE
            || keyStyle == KeyStyle.DECLARED_IN_YAML;
    boolean listedAsLocal = !declared && keyStyle == KeyStyle.LISTED_AS_LOCAL;
    String name = stem + "_" + (!key.local() ? key.name() : listedAsLocal ? "ref" : "id");
    if (listedAsLocal) {
      addListEntry("local", table + "." + name);
    } else if (declared && keyStyle != KeyStyle.DECLARED_IN_DATABASE) {
      putMapEntry("references", table + "." + name, referencedTable + "." + key.name());
    }
    getColumns(table)
        .put(
            name,
            new Column(
                name,
                key.type(),
                key.local(),
                false,
                !isCode,
                declared ? referencedTable : null,
                declared ? key.name() : null,
                false,
                null));
    return name;
  }

  /** Shuffles the tables, and their columns after the primary key. */
  Layout buildLayout(Random random) {
    List<Table> result = new ArrayList<>();
    tables.forEach(
        (name, columnsByName) -> {
          List<Column> columns = new ArrayList<>(columnsByName.values());
          boolean hasKey = primaryKeys.containsKey(name);
          Collections.shuffle(columns.subList(hasKey ? 1 : 0, columns.size()), random);
          result.add(
              new Table(
                  name,
                  columns,
                  hasKey ? List.of(0) : List.of(),
                  List.of(),
                  codeRows.get(name),
                  null));
        });
    Collections.shuffle(result, random);
    return new Layout(result);
  }

  PeerSchema.Declarations buildDeclarations(Layout layout) {
    StringBuilder yaml =
        new StringBuilder("tables: " + layout.tables().stream().map(Table::name).toList() + "\n");
    yamlLists.forEach((field, entries) -> yaml.append(field + ": " + entries + "\n"));
    yamlMaps.forEach(
        (field, entries) -> {
          yaml.append(field + ":\n");
          entries.forEach((key, value) -> yaml.append("  " + key + ": " + value + "\n"));
        });
    return new PeerSchema.Declarations(keyStyle == KeyStyle.DECLARED_IN_DATABASE, yaml.toString());
  }

  /** The key must be the first column of {@code table}. */
  private void putPrimaryKey(String table, Column key) {
    primaryKeys.put(table, key);
    getColumns(table).put(key.name(), key);
  }

  private Map<String, Column> getColumns(String table) {
    return tables.computeIfAbsent(table, _ -> new LinkedHashMap<>());
  }

  private void addListEntry(String field, String entry) {
    yamlLists.computeIfAbsent(field, _ -> new TreeSet<>()).add(entry);
  }

  private void putMapEntry(String field, String key, Object value) {
    yamlMaps.computeIfAbsent(field, _ -> new TreeMap<>()).put(key, value);
  }
}
