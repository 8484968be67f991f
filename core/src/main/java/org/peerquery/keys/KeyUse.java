package org.peerquery.keys;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.ValueType;

/**
 * An output of a rule that is a {@code MAKE_KEY}, or a value for a natural key or for a column that
 * refers to one.
 *
 * @param ruleIndex the index of {@code rule} in its mapping, which tells equal rules apart
 * @param column the index of the target column
 * @param valueType the type of the value, which stands for its text, or {@code TEXT} if all uses of
 *     the key compare without a cast
 */
public record KeyUse(int ruleIndex, Rule rule, int column, ValueType valueType) {
  /**
   * A source column, comparable between the uses of one key.
   *
   * @param keyRowIndex the index of its row among those that the arguments read, or -1
   */
  record RowColumn(int keyRowIndex, ColumnId id) {}

  /** A source column that a rule writes to the column {@code target}. */
  record Cell(ColumnId target, RowColumn source) {}

  /** Lists the outputs of {@code mapping} that could be uses, which are all but NULL. */
  static List<KeyUse> listOutputs(Mapping mapping) {
    List<KeyUse> uses = new ArrayList<>();
    for (int ruleIndex = 0; ruleIndex < mapping.rules().size(); ruleIndex++) {
      Rule rule = mapping.rules().get(ruleIndex);
      for (int column = 0; column < rule.select().outputs().size(); column++) {
        if (!rule.select().outputs().get(column).equals(Expression.NULL)) {
          uses.add(new KeyUse(ruleIndex, rule, column, ValueType.TEXT));
        }
      }
    }
    return uses;
  }

  /** Returns the target columns in which a row of {@code mapping} can have a value or key. */
  static Set<ColumnId> collectFilledColumns(Mapping mapping) {
    return listOutputs(mapping).stream().map(KeyUse::getTargetColumn).collect(Collectors.toSet());
  }

  /**
   * Returns {@code uses} of one key, with comparable arguments although their columns' types
   * differ.
   */
  static List<KeyUse> unifyTypes(List<KeyUse> uses, Layout targetLayout) {
    List<KeyUse> typedUses =
        uses.stream()
            .map(
                use ->
                    new KeyUse(
                        use.ruleIndex,
                        use.rule,
                        use.column,
                        targetLayout.getColumn(use.getTargetColumn()).type()))
            .toList();
    return !uses.getFirst().isMakeKey()
            && KeyTexts.requiresCast(typedUses.stream().map(KeyUse::valueType))
        ? typedUses
        : uses;
  }

  /** Groups {@code uses} by the source expressions that they make their key from. */
  static List<List<KeyUse>> groupBySignature(List<KeyUse> uses) {
    return List.copyOf(
        uses.stream()
            .collect(
                Collectors.groupingBy(
                    use -> use.computeSignature(), LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  Select getSelect() {
    return rule.select();
  }

  Expression getOutput() {
    return rule.select().outputs().get(column);
  }

  public ColumnId getTargetColumn() {
    return new ColumnId(rule.targetTableIndex(), column);
  }

  public boolean isMakeKey() {
    return getOutput() instanceof Expression.MakeKey;
  }

  /** Returns the arguments of the {@code MAKE_KEY}, or else the value. */
  public List<Expression> getArguments() {
    return getOutput() instanceof Expression.MakeKey key
        ? key.arguments()
        : List.of(KeyTexts.convertToText(getOutput(), valueType));
  }

  /**
   * Lists the outputs for {@code columns}, with each {@code MAKE_KEY} replaced by its arguments.
   */
  static List<Expression> listKeyArguments(Select select, List<Integer> columns) {
    List<Expression> arguments = new ArrayList<>();
    for (int column : columns) {
      Expression output = select.outputs().get(column);
      arguments.addAll(
          output instanceof Expression.MakeKey key ? key.arguments() : List.of(output));
    }
    return arguments;
  }

  /** Returns the only {@code FROM} entry that the arguments read, or -1. */
  int findFromIndex() {
    List<Integer> indexes = Expressions.listFromIndexes(getArguments());
    return indexes.size() == 1 ? indexes.getFirst() : -1;
  }

  /** Returns the index of the source table that the arguments read in one row, or -1. */
  public int findTableIndex() {
    int fromIndex = findFromIndex();
    return fromIndex < 0 ? -1 : getTableIndex(fromIndex);
  }

  /** Lists the table of each {@code FROM} entry that the arguments read, in their order. */
  List<Integer> listTableIndexes() {
    return Expressions.listFromIndexes(getArguments()).stream().map(this::getTableIndex).toList();
  }

  int getTableIndex(int fromIndex) {
    return rule.select().from().get(fromIndex).tableIndex();
  }

  /** Replaces {@code FROM} entries by their tables, so that expressions of two rules compare. */
  List<Expression> computeSignature(List<Expression> expressions) {
    IntUnaryOperator renaming = this::getTableIndex;
    return Expressions.renameEntries(expressions, renaming);
  }

  List<Expression> computeSignature() {
    return computeSignature(getArguments());
  }

  /** Lists the source columns and rows that the rule writes, other than those of this key. */
  List<Expression> listAttributes() {
    List<Expression> attributes =
        new ArrayList<>(Expressions.listReferences(getSelect().outputs()));
    attributes.removeAll(Expressions.listReferences(getArguments()));
    return attributes;
  }

  List<ColumnId> listSourceColumns() {
    return Expressions.listColumns(getArguments()).stream()
        .map(column -> new ColumnId(getTableIndex(column.fromIndex()), column.columnIndex()))
        .toList();
  }

  /** Returns whether {@code arguments} include this use's whole row or its primary key. */
  boolean identifiesRow(List<Expression> arguments, Layout sourceLayout) {
    int fromIndex = findFromIndex();
    if (fromIndex < 0) {
      return false;
    }
    List<Integer> primaryKey = sourceLayout.tables().get(getTableIndex(fromIndex)).primaryKey();
    return arguments.contains(new Expression.WholeRow(fromIndex))
        || (!primaryKey.isEmpty()
            && primaryKey.stream()
                .allMatch(index -> arguments.contains(new Expression.ColumnRef(fromIndex, index))));
  }

  /** Returns whether the arguments read shared columns alone. */
  boolean readsSharedColumns(Layout sourceLayout) {
    return !listTableIndexes().isEmpty()
        && getArguments().stream().noneMatch(Expression.WholeRow.class::isInstance)
        && listSourceColumns().stream().noneMatch(id -> sourceLayout.getColumn(id).local());
  }

  /**
   * Returns whether the arguments read one row, or {@code keyMode} lets a key stand for several.
   */
  boolean canStandForRows(KeyMode keyMode) {
    return findFromIndex() >= 0 || keyMode == KeyMode.BY_ROW;
  }

  /**
   * Returns whether the source's primary and natural keys lead from the arguments to all rows that
   * they read.
   */
  boolean determinesRows(Layout sourceLayout) {
    List<Expression> references = new ArrayList<>();
    for (Expression.ColumnRef column : Expressions.listColumns(getArguments())) {
      references.add(
          sourceLayout.isNaturalKey(locateColumn(column).id())
              ? new Expression.WholeRow(column.fromIndex())
              : column);
    }
    return RowDependencies.listDeterminedEntries(references, getSelect(), sourceLayout)
        .containsAll(Expressions.listFromIndexes(getArguments()));
  }

  /** Returns whether the rule writes this key as its row's key, and another source column. */
  public boolean isParent(Layout targetLayout) {
    return writesRowKey(targetLayout) && !listAttributes().isEmpty();
  }

  /** Returns whether the rule writes this key as its row's primary or natural key. */
  boolean writesRowKey(Layout targetLayout) {
    return targetLayout.tables().get(rule.targetTableIndex()).primaryKey().equals(List.of(column))
        || targetLayout.isNaturalKey(getTargetColumn());
  }

  /** Returns whether the rule writes this key as that of a row which refers to no other by it. */
  boolean createsRecord(Layout targetLayout) {
    return writesRowKey(targetLayout) && targetLayout.findReference(getTargetColumn()) == null;
  }

  /** Returns the cells that the rule fills from source columns other than those of this key. */
  Set<Cell> collectWrittenCells() {
    List<Expression> attributes = listAttributes();
    List<Expression> outputs = getSelect().outputs();
    Set<Cell> cells = new HashSet<>();
    for (int index = 0; index < outputs.size(); index++) {
      for (Expression.ColumnRef source : Expressions.listColumns(List.of(outputs.get(index)))) {
        if (attributes.contains(source)) {
          cells.add(new Cell(new ColumnId(rule.targetTableIndex(), index), locateColumn(source)));
        }
      }
    }
    return cells;
  }

  /**
   * Returns the other source columns that the rule writes: those of the key's rows, or also those
   * of other rows if {@code includesJoinedRows}.
   */
  Set<RowColumn> collectWrittenColumns(boolean includesJoinedRows) {
    return Expressions.listColumns(listAttributes()).stream()
        .map(this::locateColumn)
        .filter(column -> includesJoinedRows || column.keyRowIndex() >= 0)
        .collect(Collectors.toSet());
  }

  /**
   * Returns, for each written column of a row that the arguments do not read, the conditions that
   * select that row, such as a role or a foreign key. They compare between the uses of one key.
   */
  Map<RowColumn, Set<Object>> collectJoinConditions() {
    Map<RowColumn, Set<Object>> conditions = new HashMap<>();
    for (Expression.ColumnRef column : Expressions.listColumns(listAttributes())) {
      if (locateColumn(column).keyRowIndex() < 0) {
        conditions
            .computeIfAbsent(locateColumn(column), _ -> new HashSet<>())
            .addAll(collectJoinConditions(column.fromIndex()));
      }
    }
    return conditions;
  }

  /**
   * Returns the signatures of the conjuncts that read the entry {@code fromIndex}, or an entry that
   * is joined to it without a row of the key. That of an equality is the set of its sides.
   */
  private Set<Object> collectJoinConditions(int fromIndex) {
    List<Integer> keyIndexes = Expressions.listFromIndexes(getArguments());
    List<Integer> joinedIndexes = new ArrayList<>(List.of(fromIndex));
    Set<Object> signatures = new HashSet<>();
    for (int index = 0; index < joinedIndexes.size(); index++) {
      for (Condition conjunct : Conditions.listConjuncts(getSelect())) {
        List<Expression> operands = Conditions.listOperands(conjunct);
        List<Integer> readIndexes = Expressions.listFromIndexes(operands);
        if (readIndexes.contains(joinedIndexes.get(index))
            && !(conjunct instanceof Condition.NotNull)) {
          signatures.add(
              conjunct instanceof Condition.Equal
                  ? Set.copyOf(computeSignature(operands))
                  : Conditions.mapOperands(
                      conjunct, operand -> computeSignature(List.of(operand)).getFirst()));
          for (int readIndex : readIndexes) {
            if (!keyIndexes.contains(readIndex) && !joinedIndexes.contains(readIndex)) {
              joinedIndexes.add(readIndex);
            }
          }
        }
      }
    }
    return signatures;
  }

  /**
   * Returns the equalities between two rows that the arguments read, by their sides. Those name a
   * row by its position in the arguments, and so compare between the uses of one key.
   */
  Map<Set<Expression>, Condition> collectKeyRowJoins() {
    List<Integer> keyIndexes = Expressions.listFromIndexes(getArguments());
    Map<Set<Expression>, Condition> joins = new LinkedHashMap<>();
    for (Condition conjunct : Conditions.listConjuncts(getSelect())) {
      List<Expression> sides = Conditions.listOperands(conjunct);
      List<Integer> indexes = Expressions.listFromIndexes(sides);
      if (conjunct instanceof Condition.Equal
          && indexes.size() == 2
          && keyIndexes.containsAll(indexes)) {
        joins.put(Set.copyOf(Expressions.renameEntries(sides, keyIndexes::indexOf)), conjunct);
      }
    }
    return joins;
  }

  /** Returns whether the rule writes the columns of this key as values, and no other column. */
  boolean writesOnlyKeyValue() {
    List<Expression> values =
        getSelect().outputs().stream()
            .filter(output -> !(output instanceof Expression.MakeKey))
            .toList();
    return listAttributes().isEmpty() && !Expressions.listColumns(values).isEmpty();
  }

  /** Returns, by column, the literals that the rule requires in the key's source rows. */
  Map<RowColumn, Object> collectRequiredValues() {
    Map<RowColumn, Object> values = new HashMap<>();
    for (Condition conjunct : Conditions.listConjuncts(getSelect())) {
      if (conjunct
              instanceof Condition.Compare(Expression.ColumnRef operand, var operator, var value)
          && operator == Condition.ComparisonOperator.EQUAL
          && locateColumn(operand).keyRowIndex() >= 0) {
        values.put(locateColumn(operand), value);
      }
    }
    return values;
  }

  private RowColumn locateColumn(Expression.ColumnRef column) {
    return new RowColumn(
        Expressions.listFromIndexes(getArguments()).indexOf(column.fromIndex()),
        new ColumnId(getTableIndex(column.fromIndex()), column.columnIndex()));
  }

  /**
   * Returns whether the rule reads only the arguments' columns of the key's row, and has an inner
   * join on each. It then yields what a rule from the foreign key does.
   */
  boolean onlyJoinsOnKey() {
    List<Expression> references = Expressions.listReferences(getArguments());
    List<Expression> expressions = new ArrayList<>(getSelect().outputs());
    List<Expression> joinedColumns = new ArrayList<>();
    Conditions.listComparisons(getSelect())
        .forEach(comparison -> expressions.addAll(Conditions.listOperands(comparison)));
    Stream.concat(
            Stream.of(getSelect().where()),
            getSelect().from().stream().filter(from -> !from.optional()).map(Select.From::on))
        .flatMap(condition -> Conditions.listConjuncts(condition).stream())
        .filter(Condition.Equal.class::isInstance)
        .forEach(equality -> joinedColumns.addAll(Conditions.listOperands(equality)));
    int fromIndex = findFromIndex();
    return joinedColumns.containsAll(references)
        && Expressions.listReferences(expressions).stream()
            .allMatch(
                each -> Expressions.getFromIndex(each) != fromIndex || references.contains(each));
  }

  /** Returns whether the rule joins the key's table to itself on a column of the key. */
  boolean hasSelfJoin() {
    List<Expression> references = Expressions.listReferences(getArguments());
    return Conditions.listConjuncts(getSelect()).stream()
        .anyMatch(
            conjunct ->
                conjunct instanceof Condition.Equal(Expression left, Expression right)
                    && (references.contains(left) || references.contains(right))
                    && computeSignature(List.of(left)).equals(computeSignature(List.of(right))));
  }
}
