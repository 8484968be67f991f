package org.peerquery.storage.draft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.TableColumn;
import org.peerquery.storage.draft.DraftSettings.Section;

/** Drafts and proposes the settings about keys, records and code tables (journal/drafts.md). */
final class KeyAdvisor {
  private static final int MAX_CODE_ROWS = 500;
  private static final int MAX_CODE_COLUMNS = 8;
  private static final int MIN_USES_PER_CODE = 20;
  private static final int MAX_ROWS_PER_RECORD = 30;
  private static final int MIN_DENSE_ROWS = 20;
  private static final Pattern OPAQUE_KEY = Pattern.compile("[\\p{XDigit}-]{16,}|\\d+");

  /** Excludes IP addresses and private host names, which each archive can have. */
  private static final Pattern URI =
      Pattern.compile(
          "(?i)https?://[^/:?#]+\\.(?!(local(host|domain)?|lan|intern(al)?|intranet|home|corp)\\b)[a-z]{2,}([/:?#].*)?|urn:.*");

  /** A foreign key, and the table whose rows it makes the records of its own. */
  private record Owner(ColumnProfile key, TableProfile table) {}

  private final DraftSettings settings;
  private final List<TableProfile> tables;
  private final Map<String, TableProfile> tablesByName = new HashMap<>();
  private final Set<TableProfile> codeTables = new HashSet<>();

  KeyAdvisor(DraftSettings settings, List<TableProfile> tables) {
    this.settings = settings;
    this.tables = tables;
    tables.forEach(table -> tablesByName.put(table.getName(), table));
  }

  void addSettings() {
    proposeCodeTables();
    for (TableProfile table : tables) {
      for (ColumnProfile column : table.columns) {
        if (!codeTables.contains(table) && needsScope(table, column)) {
          settings.addSetting(
              Section.PEER_SCOPED, column.column, "", "a foreign key references it");
        } else if (column.parent == null && column.getType() == ValueType.INTEGER) {
          proposeRowNumber(table, column);
        } else if (column.parent == null
            && column.getType() == ValueType.TEXT
            && !codeTables.contains(table)) {
          draftTextKey(table, column);
        }
      }
    }
    tables.stream().filter(table -> !codeTables.contains(table)).forEach(this::draftRecord);
  }

  private void proposeCodeTables() {
    for (TableProfile table : tables) {
      long useCount =
          streamChildren(table)
              .filter(child -> !child.column.table().equals(table.table))
              .mapToLong(child -> child.valueCount)
              .max()
              .orElse(-1);
      boolean isUsedAsCode =
          Names.isCodeList(table.getName())
              ? useCount >= 0
              : useCount >= MIN_USES_PER_CODE * Math.max(1, table.getRowCount())
                  && table.columns.stream()
                      .noneMatch(
                          column -> Names.isTitle(column.getName()) || needsScope(table, column));
      if (isSmall(table) && isUsedAsCode && !Names.isIndependentEntity(table.getName())) {
        addCodeTable(table, "%d rows".formatted(table.getRowCount()));
      }
    }
    // A translation table has the labels of a code table.
    for (TableProfile table : tables) {
      for (ColumnProfile column : table.columns) {
        TableProfile parent = findParentTable(column);
        if (parent != null
            && codeTables.contains(parent)
            && isSmall(table)
            && table.table.primaryKey().contains(column.getName())
            && Names.extendsName(table.getName(), parent.getName())) {
          addCodeTable(
              table, "%d rows that describe %s".formatted(table.getRowCount(), parent.getName()));
        }
      }
    }
  }

  private static boolean isSmall(TableProfile table) {
    return table.progress.complete()
        && table.getRowCount() <= MAX_CODE_ROWS
        && table.columns.size() <= MAX_CODE_COLUMNS;
  }

  private void addCodeTable(TableProfile table, String reason) {
    codeTables.add(table);
    settings.addProposal(Section.CODE_TABLES, table.getName(), "", reason);
  }

  /** Points out an integer column that seems to hold row numbers without declaring it. */
  private void proposeRowNumber(TableProfile table, ColumnProfile column) {
    if (table.isPrimaryKey(column)) {
      return;
    }
    TableProfile target =
        tables.stream()
            .filter(other -> Names.namesTable(column.getName(), other.getName()))
            .filter(other -> !other.equals(table) && isWithinKeyRange(column, other))
            .min(Comparator.comparingInt(other -> other.getName().length()))
            .orElse(null);
    ColumnProfile key = target == null ? null : target.findPrimaryKey();
    if (key != null) {
      settings.addProposal(
          Section.REFERENCES,
          column.column,
          key.column.toString(),
          "its name and range match that key");
    } else if (!column.local && Names.isRowNumber(column.getName())) {
      settings.addProposal(Section.LOCAL, column.column, "", "its name suggests row numbers");
    } else if (!column.local) {
      tables.stream()
          .filter(other -> spansKeyRange(column, other))
          .findFirst()
          .ifPresent(
              other ->
                  settings.addProposal(
                      Section.LOCAL,
                      column.column,
                      "",
                      "its values, %d to %d, span the row numbers of %s"
                          .formatted(
                              column.numbers.getMin(), column.numbers.getMax(), other.getName())));
    }
  }

  private static boolean isWithinKeyRange(ColumnProfile column, TableProfile table) {
    ColumnProfile key = table.findPrimaryKey();
    return key != null
        && key.getType() == ValueType.INTEGER
        && column.numbers.getMin() >= key.numbers.getMin()
        && column.numbers.getMax() <= key.numbers.getMax();
  }

  /** Returns whether the values reach from the first to the last twentieth of the row numbers. */
  private static boolean spansKeyRange(ColumnProfile column, TableProfile table) {
    ColumnProfile key = table.findPrimaryKey();
    long rowCount = table.getRowCount();
    long margin = rowCount / MIN_DENSE_ROWS;
    if (rowCount < MIN_DENSE_ROWS || column.numbers.getCount() == 0) {
      return false;
    }
    if (key == null) {
      return table.columns.contains(column)
          && column.numbers.getMin() == 1
          && column.numbers.getMax() == rowCount;
    }
    return isWithinKeyRange(column, table)
        && column.numbers.getMin() <= key.numbers.getMin() + margin
        && column.numbers.getMax() >= key.numbers.getMax() - margin;
  }

  /** Returns whether {@code column} is a natural key whose values another archive can reuse. */
  private boolean needsScope(TableProfile table, ColumnProfile column) {
    return column.parent == null
        && !column.local
        && isReferenced(table, column)
        && !isGlobalIdentifier(column);
  }

  private boolean isReferenced(TableProfile table, ColumnProfile column) {
    return streamChildren(table).anyMatch(child -> column.column.equals(child.parent));
  }

  private static boolean isGlobalIdentifier(ColumnProfile column) {
    return Names.isAuthorityNumber(column.getName()) || matchesAll(column, URI);
  }

  private void draftTextKey(TableProfile table, ColumnProfile column) {
    boolean isDeclaredKey =
        table.isPrimaryKey(column)
            || (column.column.column().unique() && isReferenced(table, column));
    if (!isDeclaredKey) {
      draftUndeclaredKey(table, column);
    } else if (isGlobalIdentifier(column)) {
      settings.addSetting(Section.SHARED, column.column, "", "an authority number or URI");
    } else if (Names.isShelfmark(column.getName()) || !matchesAll(column, OPAQUE_KEY)) {
      settings.addSetting(Section.PEER_SCOPED, column.column, "", "a text key");
    }
  }

  private static boolean matchesAll(ColumnProfile column, Pattern pattern) {
    return !column.texts.isEmpty() && column.texts.stream().allMatch(pattern.asMatchPredicate());
  }

  /** A shelfmark can name the records of a table without a key, but a later row can repeat it. */
  private void draftUndeclaredKey(TableProfile table, ColumnProfile column) {
    if (!table.table.primaryKey().isEmpty()
        || !Names.isShelfmark(column.getName())
        || settings.containsName(Section.RECORDS, table.getName())) {
      return;
    }
    ColumnProfile parent =
        tables.stream()
            .flatMap(other -> other.columns.stream().filter(key -> isUniqueText(other, key)))
            .filter(key -> key.getName().equalsIgnoreCase(column.getName()))
            .filter(key -> column.hasAllTexts() && key.texts.containsAll(column.texts))
            .max(Comparator.comparingLong(key -> key.valueCount))
            .orElse(null);
    if (parent == null) {
      settings.addProposal(
          Section.RECORDS,
          table.getName(),
          column.getName(),
          "if the rows with one value are one record");
      return;
    }
    if (parent.equals(column)) {
      settings.addProposal(
          Section.RECORDS,
          table.getName(),
          column.getName(),
          "if no two records will ever share a value; list the column in peer_scoped too");
      settings.addProposal(Section.PEER_SCOPED, column.column, "", "if it is listed in records");
    } else if (isRecordKey(parent)) {
      settings.addSetting(
          Section.REFERENCES,
          column.column,
          parent.column.toString(),
          "each value occurs there once");
      if (parent.parent == null && parent.column.table().primaryKey().isEmpty()) {
        // The reference makes it a natural key, also without the proposed `records` entry.
        settings.addSetting(Section.PEER_SCOPED, parent.column, "", "a shelfmark");
      }
      proposeRecord(table, column, parent.column.table().name());
    }
  }

  /** Beside a row number, a shelfmark stays an ordinary value. */
  private static boolean isRecordKey(ColumnProfile shelfmark) {
    List<String> primaryKey = shelfmark.column.table().primaryKey();
    return primaryKey.isEmpty() || primaryKey.equals(List.of(shelfmark.getName()));
  }

  private static boolean isUniqueText(TableProfile table, ColumnProfile column) {
    return table.progress.complete()
        && column.valueCount > 0
        && column.texts.size() == table.getRowCount();
  }

  /** Drafts the foreign key to the row that the rows of {@code table} are details of. */
  private void draftRecord(TableProfile table) {
    boolean hasTitle = table.columns.stream().anyMatch(column -> Names.isTitle(column.getName()));
    List<Owner> owners = new ArrayList<>();
    for (ColumnProfile column : table.columns) {
      TableProfile parent = findParentTable(column);
      if (parent != null && isOwnedBy(table, column, parent, hasTitle)) {
        owners.add(new Owner(column, parent));
      }
    }
    Owner owner =
        owners.stream()
            .max(
                Comparator.comparing(
                        (Owner other) -> !Names.isIndependentEntity(other.table().getName()))
                    .thenComparingLong(other -> other.table().getRowCount()))
            .orElse(null);
    if (owner == null) {
      return;
    }
    // Any other table could hold records of its own, such as the letters of one correspondent.
    if (holdsTranslations(table, owner)) {
      settings.addSetting(
          Section.RECORDS,
          table.getName(),
          owner.key().getName(),
          "translations of " + owner.table().getName());
    } else {
      proposeRecord(table, owner.key(), owner.table().getName());
    }
  }

  private void proposeRecord(TableProfile table, ColumnProfile key, String parentName) {
    settings.addProposal(
        Section.RECORDS,
        table.getName(),
        key.getName(),
        "if its rows are parts of %s, and no records of their own".formatted(parentName));
  }

  private static boolean holdsTranslations(TableProfile table, Owner owner) {
    List<String> primaryKey = table.table.primaryKey();
    return primaryKey.size() == 2
        && primaryKey.contains(owner.key().getName())
        && primaryKey.stream()
            .anyMatch(name -> !name.equals(owner.key().getName()) && Names.isLanguage(name));
  }

  private boolean isOwnedBy(
      TableProfile table, ColumnProfile column, TableProfile parent, boolean hasTitle) {
    ColumnProfile parentKey = parent.findPrimaryKey();
    boolean extendsParent = Names.extendsName(table.getName(), parent.getName());
    boolean isKeyPart = table.table.primaryKey().contains(column.getName());
    if (parentKey == null
        || !parentKey.column.equals(column.parent)
        || parent.equals(table)
        || codeTables.contains(parent)
        || table.isPrimaryKey(column)
        || column.valueCount < table.getRowCount()
        || (Names.isIndependentEntity(parent.getName()) && !extendsParent)) {
      return false;
    }
    return (isKeyPart && extendsParent)
        || (!hasTitle
            && (extendsParent || !Names.isIndependentEntity(table.getName()) || isLeaf(table))
            && table.getRowCount() <= MAX_ROWS_PER_RECORD * parent.getRowCount()
            && (isKeyPart
                || Names.namesTable(column.getName(), parent.getName())
                || column.getName().equalsIgnoreCase(parentKey.getName())));
  }

  private boolean isLeaf(TableProfile table) {
    return streamChildren(table).findAny().isEmpty();
  }

  private @Nullable TableProfile findParentTable(ColumnProfile column) {
    TableColumn parent = column.parent;
    return parent == null ? null : tablesByName.get(parent.table().name());
  }

  /** Streams the columns whose foreign key references {@code table}. */
  private Stream<ColumnProfile> streamChildren(TableProfile table) {
    StoredTable stored = table.table;
    return tables.stream()
        .flatMap(other -> other.columns.stream())
        .filter(
            column -> column.parent != null && column.parent.table().name().equals(stored.name()));
  }
}
