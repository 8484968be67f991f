package org.peerquery.searchbox;

import static org.peerquery.sql.Keywords.quoteName;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/**
 * The main table of a search box, or one that foreign keys lead to from it.
 *
 * @param route a letter for each join: F along a foreign key, and R against one
 * @param keyName the foreign key of the last join, or an empty text for the main table
 * @param on the condition of the last join
 */
record JoinedTable(
    @Nullable JoinedTable parent,
    Table table,
    String alias,
    String route,
    String keyName,
    String on) {
  /** A lookup, a child, a lookup through a link table, and that lookup's child. */
  private static final Set<String> ROUTES = Set.of("F", "R", "RF", "RFR");

  private static final Pattern KEY_SUFFIX = Pattern.compile("(?i)(?<=.)_(code|id|key|ref)$");

  /** A foreign key and the column that it references. */
  record Reference(ColumnId key, ColumnId target) {}

  static List<Reference> listReferences(Layout layout) {
    List<Reference> references = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < layout.tables().size(); tableIndex++) {
      for (int column = 0; column < layout.tables().get(tableIndex).columns().size(); column++) {
        ColumnId key = new ColumnId(tableIndex, column);
        ColumnId declared = layout.findReference(key);
        ColumnId target = declared == null ? guessReference(layout, key) : declared;
        if (target != null) {
          references.add(new Reference(key, target));
        }
      }
    }
    return references;
  }

  /**
   * Many databases declare no foreign keys. Returns the primary key of the table that {@code key}
   * is named after, for {@code letter_date.parent_id} that of {@code letter}, or for a name such as
   * {@code sender_id} that of the only table of persons.
   */
  private static @Nullable ColumnId guessReference(Layout layout, ColumnId key) {
    Column column = layout.getColumn(key);
    if (layout.tables().get(key.tableIndex()).primaryKey().equals(List.of(key.columnIndex()))) {
      return null;
    }
    String name = column.name().toLowerCase(Locale.ROOT);
    String stem = KEY_SUFFIX.matcher(name).replaceFirst("");
    List<ColumnId> personKeys = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < layout.tables().size(); tableIndex++) {
      Table table = layout.tables().get(tableIndex);
      if (table.primaryKey().size() != 1 || tableIndex == key.tableIndex()) {
        continue;
      }
      ColumnId target = new ColumnId(tableIndex, table.primaryKey().getFirst());
      Column primary = layout.getColumn(target);
      if (primary.local() != column.local() || primary.type() != column.type()) {
        continue;
      }
      boolean isOwner =
          stem.equals("parent")
              && layout.tables().get(key.tableIndex()).name().startsWith(table.name() + "_");
      if (isOwner
          || name.equalsIgnoreCase(table.name() + "_" + primary.name())
          || (!stem.equals(name)
              && (stem.equalsIgnoreCase(table.name())
                  || (stem + "s").equalsIgnoreCase(table.name())))) {
        return target;
      }
      if (!stem.equals(name)
          && NameRole.PERSON.matchesName(stem)
          && NameRole.PERSON.matchesName(table.name())
          && table.columns().stream().anyMatch(each -> NameRole.isPersonName(each.name()))) {
        personKeys.add(target);
      }
    }
    return personKeys.size() == 1 ? personKeys.getFirst() : null;
  }

  /**
   * Lists {@code main}, then the tables around it, the nearest first. Their aliases end in {@code
   * aliasSuffix}.
   */
  static List<JoinedTable> listTables(
      Layout layout, List<Reference> references, Table main, String aliasSuffix) {
    List<JoinedTable> tables = new ArrayList<>();
    tables.add(new JoinedTable(null, main, main.name(), "", "", ""));
    Set<String> aliases = new HashSet<>(Set.of(main.name().toLowerCase(Locale.ROOT)));
    for (int index = 0; index < tables.size(); index++) {
      JoinedTable parent = tables.get(index);
      for (Reference reference : references) {
        for (String step : List.of("F", "R")) {
          ColumnId near = step.equals("F") ? reference.key : reference.target;
          ColumnId far = step.equals("F") ? reference.target : reference.key;
          Table table = layout.tables().get(far.tableIndex());
          if (!ROUTES.contains(parent.route + step)
              || !layout.tables().get(near.tableIndex()).name().equals(parent.table.name())
              || parent.passesTable(table)) {
            continue;
          }
          String keyName = layout.getColumn(reference.key).name();
          String alias =
              (step.equals("F") ? KEY_SUFFIX.matcher(keyName).replaceFirst("") : table.name())
                  + aliasSuffix;
          while (!aliases.add(alias.toLowerCase(Locale.ROOT))) {
            alias += "_" + tables.size();
          }
          String on =
              "%s.%s = %s"
                  .formatted(
                      quoteName(alias),
                      quoteName(layout.getColumn(far).name()),
                      parent.formatColumn(layout.getColumn(near)));
          tables.add(new JoinedTable(parent, table, alias, parent.route + step, keyName, on));
        }
      }
    }
    return tables;
  }

  private boolean passesTable(Table other) {
    return table.name().equals(other.name()) || (parent != null && parent.passesTable(other));
  }

  /** Returns whether the name of this table, or of the key that leads here, has {@code role}. */
  boolean hasRole(NameRole role) {
    return role.matchesName(table.name()) || (route.endsWith("F") && role.matchesName(keyName));
  }

  String formatColumn(Column column) {
    return quoteName(alias) + "." + quoteName(column.name());
  }

  /** Lists the shared text columns whose names pass {@code nameTest}. */
  List<Column> listTexts(Predicate<String> nameTest) {
    return table.columns().stream()
        .filter(column -> column.type() == ValueType.TEXT && !column.local())
        .filter(column -> nameTest.test(column.name()))
        .toList();
  }

  /** Lists the joined tables that lead here, which end with this one. */
  List<JoinedTable> listPath() {
    if (parent == null) {
      return List.of();
    }
    List<JoinedTable> path = new ArrayList<>(parent.listPath());
    path.add(this);
    return path;
  }

  String formatJoin() {
    return "LEFT JOIN %s%s ON %s"
        .formatted(
            quoteName(table.name()), alias.equals(table.name()) ? "" : " " + quoteName(alias), on);
  }
}
