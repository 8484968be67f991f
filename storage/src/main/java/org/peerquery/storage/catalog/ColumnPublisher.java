package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.connector.ProbeMethod;

/**
 * Decides how a column is read and probed, so that the rows which a foreign key links in the
 * database have equal values (journal/foreign-key-equality.md).
 */
public final class ColumnPublisher {
  private final SchemaReader reader;
  private final Settings settings;
  private final Set<TableColumn> referencedColumns = new HashSet<>();
  private final Set<TableColumn> respelledColumns = new HashSet<>();
  private final Set<String> publishedNames = new HashSet<>();

  /** The columns whose foreign key is being followed, which ends a cycle of foreign keys. */
  private final Set<TableColumn> activeColumns = new HashSet<>();

  /** Whether a column of the table that is being published is read from a volatile table. */
  private boolean readsVolatileParent;

  public ColumnPublisher(SchemaReader reader, Settings settings, Collection<StoredTable> published)
      throws SQLException {
    this.reader = reader;
    this.settings = settings;
    for (StoredTable table : published) {
      publishedNames.add(table.name());
      for (TableColumn column : table.listColumns()) {
        TableColumn parent = settings.findReference(column);
        if (parent != null) {
          referencedColumns.add(parent);
        }
      }
    }
  }

  public PublishedTable publishTable(int tableIndex, StoredTable table, List<TableColumn> columns)
      throws SQLException {
    List<PublishedColumn> publishedColumns = new ArrayList<>();
    readsVolatileParent = false;
    for (TableColumn column : columns) {
      publishedColumns.add(publishColumn(column));
    }
    return new PublishedTable(
        tableIndex,
        readsVolatileParent || reader.isVolatile(table),
        table.fromSql(),
        List.copyOf(publishedColumns),
        table.signature());
  }

  /** A column without a type, which only a draft reads, is text. */
  private PublishedColumn publishColumn(TableColumn column) throws SQLException {
    ValueType type = Objects.requireNonNullElse(settings.findType(column), ValueType.TEXT);
    Set<Object> nullValues = new HashSet<>();
    for (String text : settings.nullValues.getOrDefault(column, List.of())) {
      nullValues.add(Objects.requireNonNullElse(StoredValues.convertValue(text, type), text));
    }
    StoredColumn stored = isKey(column) ? reader.describeKey(column) : column.column();
    PublishedColumn published =
        new PublishedColumn(
            stored,
            type,
            Set.copyOf(nullValues),
            stored.probeSql().equals(StoredColumn.NO_PROBE)
                ? ProbeMethod.NONE
                : ProbeMethod.findMethod(stored.storage(), type));
    if (type != ValueType.TEXT || !activeColumns.add(column)) {
      return published;
    }
    PublishedColumn respelled = readParentSpelling(column, published);
    activeColumns.remove(column);
    return respelled != null ? respelled : published;
  }

  private boolean isKey(TableColumn column) throws SQLException {
    String name = column.column().name();
    return settings.getPrimaryKey(column.table()).contains(name)
        || settings.records.getOrDefault(column.table(), List.of()).contains(name)
        || referencedColumns.contains(column)
        || settings.findReference(column) != null
        || new ColumnClassifier(settings).classifyColumn(column).local();
  }

  /**
   * Returns {@code child} read as the referenced row spells it, or null if the spellings cannot
   * differ. A value that references no row, or several, keeps its own spelling.
   */
  private @Nullable PublishedColumn readParentSpelling(TableColumn child, PublishedColumn published)
      throws SQLException {
    List<Settings.KeyPart> parts = settings.listKeyParts(child);
    TableColumn parent =
        parts.stream()
            .filter(part -> part.child().equals(child))
            .map(Settings.KeyPart::parent)
            .findFirst()
            .orElse(null);
    // Without an index, which only `references` can lack, each row would scan the parent.
    if (parent == null
        || !publishedNames.contains(parent.table().name())
        || settings.findType(parent) != ValueType.TEXT
        || parts.stream()
            .noneMatch(
                part -> part.parent().column().indexed() || part.parent().column().unique())) {
      return null;
    }
    SchemaReader.Collation collation = reader.findCollation(child, parent);
    PublishedColumn publishedParent = publishColumn(parent);
    boolean isParentRespelled = respelledColumns.contains(parent);
    if (collation == null && !isParentRespelled) {
      return null;
    }
    StringJoiner keys = new StringJoiner(", ");
    StringJoiner conditions = new StringJoiner(" AND ");
    for (int index = 0; index < parts.size(); index++) {
      Settings.KeyPart part = parts.get(index);
      SchemaReader.Collation partCollation = reader.findCollation(part.child(), part.parent());
      keys.add(reader.quoteIdentifier(part.parent().column().name()) + " AS peerquery_key" + index);
      conditions.add(
          "peerquery_key%d = %s"
              .formatted(
                  index,
                  partCollation != null
                      ? partCollation.operandSql()
                      : reader.quoteIdentifier(part.child().column().name())));
    }
    // The derived table hides the parent's column names, so the child's need no qualifier.
    String readSql =
        "coalesce((SELECT CASE count(*) WHEN 1 THEN min(peerquery_value) END FROM (SELECT %s, %s AS peerquery_value FROM %s) AS peerquery_parent WHERE %s), %s)"
            .formatted(
                keys,
                publishedParent.stored().readSql(),
                parent.table().fromSql(),
                conditions,
                published.stored().readSql());
    respelledColumns.add(child);
    readsVolatileParent |= reader.isVolatile(parent.table());
    // LIKE and ranges need not agree with equality, so only probes for keys remain.
    boolean probesKeys =
        collation != null
            && collation.matchesProbes()
            && published.probeMethod() != ProbeMethod.NONE
            && !(isParentRespelled && publishedParent.probeMethod() == ProbeMethod.NONE);
    return new PublishedColumn(
        published.stored().withReadSql(published.stored().storage(), readSql, probesKeys),
        published.type(),
        published.nullValues(),
        probesKeys ? ProbeMethod.TEXT_KEYS : ProbeMethod.NONE);
  }
}
