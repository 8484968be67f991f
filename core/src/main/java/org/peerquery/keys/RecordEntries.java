package org.peerquery.keys;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/** Decides which {@code FROM} entry of a rule gives its rows their record. */
public final class RecordEntries {
  private final Select select;
  private final Layout sourceLayout;
  private final Table targetTable;

  /** The outputs for the target's record key, with the arguments in place of each key. */
  private final List<Expression> keyArguments;

  private RecordEntries(Rule rule, Layout sourceLayout, Table targetTable) {
    this.select = rule.select();
    this.sourceLayout = sourceLayout;
    this.targetTable = targetTable;
    keyArguments = KeyUse.listKeyArguments(select, targetTable.getRecordKey());
  }

  /** Returns {@link #findEvidentEntry}, or else the first entry that is no code table. */
  public static int findRecordEntry(Rule rule, Layout sourceLayout, Table targetTable) {
    RecordEntries entries = new RecordEntries(rule, sourceLayout, targetTable);
    return findEvidentEntry(rule, sourceLayout, targetTable)
        .orElseGet(() -> entries.listEntries().stream().findFirst().orElse(0));
  }

  /** Returns the entry that the rule's key or target names, whatever the order of its joins. */
  public static Optional<Integer> findEvidentEntry(
      Rule rule, Layout sourceLayout, Table targetTable) {
    RecordEntries entries = new RecordEntries(rule, sourceLayout, targetTable);
    return entries
        .findByOwnKey()
        .or(entries::findByForeignKey)
        .or(entries::findBySharedColumn)
        .or(entries::findByName);
  }

  /** Finds the first row whose primary key, {@code records} entry or whole row is in the key. */
  private Optional<Integer> findByOwnKey() {
    for (Expression argument : keyArguments) {
      int fromIndex = Expressions.getFromIndex(argument);
      if (fromIndex >= 0
          && !getTable(fromIndex).isCodeTable()
          && (!(argument instanceof ColumnRef column)
              || getTable(fromIndex).primaryKey().contains(column.columnIndex())
              || getTable(fromIndex).recordColumns().contains(column.columnIndex()))) {
        return Optional.of(fromIndex);
      }
    }
    return Optional.empty();
  }

  /**
   * Finds the row whose primary key is joined to all columns of the key. A shared key beside other
   * values of its own row names no such row, since letters can have their box as their key.
   */
  private Optional<Integer> findByForeignKey() {
    List<Expression> columns = Expressions.listReferences(keyArguments);
    if (columns.stream()
        .anyMatch(
            each ->
                each instanceof ColumnRef column
                    && !sourceLayout.getColumn(locateColumn(column)).local()
                    && countValues(column.fromIndex()) > 0)) {
      return Optional.empty();
    }
    List<Integer> determined = listDeterminedEntries(columns);
    return listRequiredEntries().stream()
        .filter(determined::contains)
        .filter(
            index ->
                RowDependencies.collectEqualColumns(listPrimaryKey(index), select)
                    .containsAll(columns))
        .findFirst();
  }

  /**
   * Finds the only row that the key reads, if no other row gives the target more values. A row that
   * another written row refers to only groups those, as a fonds does. A key that is itself joined
   * to another row can stand for either row.
   */
  private Optional<Integer> findBySharedColumn() {
    List<Integer> keyIndexes = Expressions.listFromIndexes(keyArguments);
    if (keyIndexes.size() != 1 || !listRequiredEntries().containsAll(keyIndexes)) {
      return Optional.empty();
    }
    List<Integer> joinedIndexes =
        Expressions.listFromIndexes(
            List.copyOf(
                RowDependencies.collectEqualColumns(
                    Expressions.listReferences(keyArguments), select)));
    return Optional.of(keyIndexes.getFirst())
        .filter(keyIndex -> countValues(keyIndex) > 0 && hasMostValues(keyIndex))
        .filter(
            keyIndex ->
                listEntries().stream()
                    .filter(index -> !index.equals(keyIndex) && countValues(index) > 0)
                    .noneMatch(
                        index ->
                            joinedIndexes.contains(index)
                                || listDeterminedEntries(List.of(new Expression.WholeRow(index)))
                                    .contains(keyIndex)));
  }

  /**
   * Finds the only table with the name of the target, for a rule that writes no key and no more
   * values of another table.
   */
  private Optional<Integer> findByName() {
    List<Integer> indexes =
        listRequiredEntries().stream()
            .filter(index -> getTable(index).name().equalsIgnoreCase(targetTable.name()))
            .toList();
    return indexes.size() == 1
            && hasMostValues(indexes.getFirst())
            && Expressions.listReferences(keyArguments).isEmpty()
            && select.outputs().stream().noneMatch(Expression.MakeKey.class::isInstance)
        ? Optional.of(indexes.getFirst())
        : Optional.empty();
  }

  /** Returns the number of columns of {@code fromIndex} that the rule writes beside the key. */
  private long countValues(int fromIndex) {
    List<Expression> keyReferences = Expressions.listReferences(keyArguments);
    return Expressions.listReferences(select.outputs()).stream()
        .filter(
            each -> Expressions.getFromIndex(each) == fromIndex && !keyReferences.contains(each))
        .distinct()
        .count();
  }

  private boolean hasMostValues(int fromIndex) {
    return listEntries().stream().allMatch(index -> countValues(index) <= countValues(fromIndex));
  }

  private ColumnId locateColumn(ColumnRef column) {
    return new ColumnId(select.from().get(column.fromIndex()).tableIndex(), column.columnIndex());
  }

  private List<Integer> listDeterminedEntries(List<Expression> references) {
    return RowDependencies.listDeterminedEntries(references, select, sourceLayout);
  }

  private List<Expression> listPrimaryKey(int fromIndex) {
    return getTable(fromIndex).primaryKey().stream()
        .<Expression>map(column -> new ColumnRef(fromIndex, column))
        .toList();
  }

  private List<Integer> listRequiredEntries() {
    return listEntries().stream().filter(index -> !select.from().get(index).optional()).toList();
  }

  private List<Integer> listEntries() {
    return IntStream.range(0, select.from().size())
        .filter(index -> !getTable(index).isCodeTable())
        .boxed()
        .toList();
  }

  private Table getTable(int fromIndex) {
    return sourceLayout.tables().get(select.from().get(fromIndex).tableIndex());
  }
}
