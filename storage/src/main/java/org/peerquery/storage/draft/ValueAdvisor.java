package org.peerquery.storage.draft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.TableColumn;
import org.peerquery.storage.draft.DraftSettings.Section;

/** Drafts {@code types} that keep every value, and proposes {@code defaults} for flags. */
final class ValueAdvisor {
  private final DraftSettings settings;
  private final Map<TableColumn, ValueType> draftedTypes = new HashMap<>();

  ValueAdvisor(DraftSettings settings) {
    this.settings = settings;
  }

  void addSettings(List<TableProfile> tables) {
    for (TableProfile table : tables) {
      for (ColumnProfile column : table.columns) {
        draftType(table, column);
        proposeDefault(table, column);
        noteDatePair(table, column);
      }
    }
    // A foreign key joins only if it has the type of its parent, which can be a foreign key too.
    List<ColumnProfile> columns = tables.stream().flatMap(table -> table.columns.stream()).toList();
    for (int previousCount = -1; previousCount != draftedTypes.size(); ) {
      previousCount = draftedTypes.size();
      columns.forEach(column -> adoptParentType(column));
    }
    for (ColumnProfile column : columns) {
      if (column.column.column().type() == null && !draftedTypes.containsKey(column.column)) {
        setType(column, column.findKeepingType(), "the database reports no type");
      }
    }
  }

  private void draftType(TableProfile table, ColumnProfile column) {
    String declared = column.getType().getWireName();
    String evidence =
        "%d values are no %s, such as '%s'"
            .formatted(column.mistypedCount, declared, column.mistypedExample);
    long lostCount = column.unreadableCount + (column.parent != null ? column.mistypedCount : 0);
    if (lostCount > 0) {
      table.notes.add(
          "%d values of %s read as NULL; a view can convert them"
              .formatted(lostCount, column.getName()));
    }
    if (column.parent == null && column.mistypedCount > 0) {
      boolean isNumericDate =
          column.getType() == ValueType.DATE
              && (column.findKeepingType() == ValueType.INTEGER
                  || column.findKeepingType() == ValueType.DECIMAL);
      setType(
          column,
          column.findKeepingType(),
          isNumericDate ? evidence + "; a view can convert Unix times to dates" : evidence);
    } else if (column.parent == null && column.column.column().type() == null) {
      setType(column, column.findKeepingType(), "the database reports no type");
    }
  }

  private static void noteDatePair(TableProfile table, ColumnProfile start) {
    for (ColumnProfile end : table.columns) {
      if (Names.isDatePair(start.getName(), end.getName())) {
        table.notes.add(
            "%s and %s seem to bound one date. A view can publish them as one column of type period, also where a bound is missing"
                .formatted(start.getName(), end.getName()));
      }
    }
  }

  private void adoptParentType(ColumnProfile column) {
    TableColumn parent = column.parent;
    if (parent == null || draftedTypes.containsKey(column.column)) {
      return;
    }
    ValueType parentType = draftedTypes.getOrDefault(parent, parent.column().type());
    if (parentType != null && parentType != column.column.column().type()) {
      setType(column, parentType, "the type of " + parent + ", which it references");
    }
  }

  private void setType(ColumnProfile column, ValueType type, String reason) {
    draftedTypes.put(column.column, type);
    settings.addSetting(Section.TYPES, column.column, type.getWireName(), reason);
    if (column.local && column.parent == null && column.getType() == ValueType.INTEGER) {
      settings.addSetting(Section.LOCAL, column.column, "", "as it was before its type changed");
    }
  }

  private void proposeDefault(TableProfile table, ColumnProfile column) {
    Long shownValue = Names.findShownValue(column.getName());
    boolean isFlag =
        (column.getType() == ValueType.BOOLEAN || column.getType() == ValueType.INTEGER)
            && !column.local
            && column.numbers.getMin() >= 0
            && column.numbers.getMax() <= 1;
    if (shownValue == null || !isFlag) {
      return;
    }
    long setCount = column.numbers.getSum();
    long hiddenCount = shownValue == 0 ? setCount : column.valueCount - setCount;
    String condition =
        column.getName()
            + " = "
            + (column.getType() == ValueType.BOOLEAN ? shownValue == 1 : shownValue);
    table.notes.add(
        "%s marks %d of %d rows as not public. Listing the table publishes them too; publish a view with WHERE %s instead"
            .formatted(column.getName(), hiddenCount, table.getRowCount(), condition));
    settings.addProposal(
        Section.DEFAULTS,
        column.column,
        shownValue.toString(),
        "for rules with WHERE " + condition);
  }
}
