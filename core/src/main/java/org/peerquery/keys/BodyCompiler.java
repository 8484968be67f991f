package org.peerquery.keys;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedLayout.Kind;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueType;

/** Rewrites the conditions of one {@link Select} to read hidden columns. */
final class BodyCompiler {
  private static final Set<ValueFunction> SPELLING_FUNCTIONS =
      Set.of(OneWay.TRIM, OneWay.UPPER, OneWay.LOWER, OneWay.REPLACE);

  private record ColumnPair(ColumnRef left, ColumnRef right) {}

  private final Select select;
  private final KeyedLayout layout;
  private final KeyLinks links;
  private final boolean readsUnion;

  /** The columns whose joins by value hold within one origin. Empty if the rows have only one. */
  private final Set<ColumnId> originColumns;

  /** The entries of {@code select}, followed by those of {@link #addOptionalEntry}. */
  private final List<Select.From> entries = new ArrayList<>();

  /** The indexes of the {@link #entries} whose conditions compare no hidden keys. */
  private final BitSet valueJoinIndexes = new BitSet();

  /**
   * Creates the compiler for {@code select}, which reads the union of all paths if {@code
   * readsUnion}, and otherwise one path whose last mapping has {@code pathLinks}.
   */
  BodyCompiler(Select select, KeyedLayout layout, KeyLinks pathLinks, boolean readsUnion) {
    this.select = select;
    this.layout = layout;
    this.links = readsUnion ? layout.getScopedLinks() : pathLinks;
    this.readsUnion = readsUnion;
    originColumns =
        readsUnion || links.hasOrigins() ? layout.getScopedLinks().getColumns() : Set.of();
    entries.addAll(select.from());
  }

  Select compileSelect() {
    List<Select.From> compiled = new ArrayList<>(entries);
    if (select.storedOnly()) {
      return new Select(compiled, select.where(), select.outputs(), true);
    }
    for (int index = 0; index < entries.size(); index++) {
      Select.From from = entries.get(index);
      if (valueJoinIndexes.get(index)) {
        compiled.set(
            index,
            new Select.From(
                from.tableIndex(),
                from.optional(),
                Conditions.mapComparisons(from.on(), each -> restrictToOneOrigin(each, each))));
      } else {
        Condition on =
            readsUnion && index >= select.from().size()
                ? Conditions.mapComparisons(
                    from.on(), each -> compileKeyJoin(each, Conditions.listConjuncts(from.on())))
                : compileCondition(from.on());
        compiled.set(index, new Select.From(from.tableIndex(), from.optional(), on));
      }
    }
    return new Select(compiled, compileCondition(select.where()), select.outputs(), false);
  }

  /**
   * Returns false for an {@code ONLY} rule of one path, which has no rows if that path has links.
   */
  boolean canReadLinkedRows() {
    return readsUnion || !select.storedOnly();
  }

  /**
   * Appends a {@code LEFT JOIN} within one path, and returns its {@code FROM} index, which is also
   * the argument of {@code createCondition}. On one path it compares hidden keys only if {@code
   * comparesKeys}.
   */
  int addOptionalEntry(
      int tableIndex, boolean comparesKeys, IntFunction<Condition> createCondition) {
    int fromIndex = entries.size();
    entries.add(new Select.From(tableIndex, true, createCondition.apply(fromIndex)));
    valueJoinIndexes.set(fromIndex, !comparesKeys && !readsUnion);
    return fromIndex;
  }

  /** Returns the first column of the set that links {@code column} to a natural key, or null. */
  @Nullable ColumnId findLink(ColumnRef column) {
    return links.findRepresentative(getColumnId(column));
  }

  /** Returns whether {@code expression} gives each value of the linked {@code column}, or NULL. */
  boolean keepsValue(Expression expression, ColumnRef column) {
    return NormalForms.keepsValue(expression, links.getNormalForms(getColumnId(column)));
  }

  /** Returns the hidden column of {@code kind} for {@code column}, or else {@code column}. */
  ColumnRef getHiddenColumn(Kind kind, ColumnRef column) {
    int index =
        layout.findHiddenColumn(kind, getColumnId(column).tableIndex(), column.columnIndex());
    return index < 0 || select.storedOnly() ? column : new ColumnRef(column.fromIndex(), index);
  }

  ColumnRef getRecordColumn(int fromIndex) {
    return new ColumnRef(
        fromIndex, layout.getRecordColumn(select.from().get(fromIndex).tableIndex()));
  }

  /**
   * Returns the key for the origin of {@code values}, or for that of the row if they read only code
   * tables and local columns.
   */
  Expression.MakeKey createOriginKey(List<Expression> values) {
    ColumnRef origin = findOrigin(values);
    if (origin == null) {
      int fromIndex = Origins.findRowEntry(select, layout.getPublishedLayout());
      origin =
          new ColumnRef(
              fromIndex,
              layout.findHiddenColumn(Kind.ORIGIN, entries.get(fromIndex).tableIndex(), -1));
    }
    int pathColumn = layout.findPathColumn(getColumnId(origin).tableIndex());
    return new Expression.MakeKey(
        "#origin",
        readsUnion
            ? List.of(origin, new ColumnRef(origin.fromIndex(), pathColumn))
            : List.of(origin));
  }

  /** Returns whether {@code values} read a {@code peer_scoped} key in rows of several origins. */
  boolean readsScopedKey(List<Expression> values) {
    return Expressions.listColumns(values).stream()
        .anyMatch(column -> originColumns.contains(getColumnId(column)));
  }

  /** Returns the origin of a column that {@code values} read, if possible of a scoped one. */
  private @Nullable ColumnRef findOrigin(List<Expression> values) {
    return listOrigins(values).stream().findFirst().orElse(null);
  }

  /** Lists the origin of a scoped column that {@code values} read, or else those of all columns. */
  private List<ColumnRef> listOrigins(List<Expression> values) {
    return Expressions.listColumns(values).stream()
        .sorted(Comparator.comparing(column -> !originColumns.contains(getColumnId(column))))
        .map(
            column ->
                new ColumnRef(
                    column.fromIndex(),
                    layout.findHiddenColumn(
                        Kind.ORIGIN, getColumnId(column).tableIndex(), column.columnIndex())))
        .filter(origin -> origin.columnIndex() >= 0)
        .limit(readsScopedKey(values) ? 1 : Long.MAX_VALUE)
        .toList();
  }

  /**
   * Returns {@code condition}, for equal origins only if {@code comparison} joins a {@code
   * peer_scoped} key to another row. If the other side reads several origins, one of them suffices.
   */
  private Condition restrictToOneOrigin(Condition condition, Condition comparison) {
    if (!(comparison instanceof Condition.Equal(Expression left, Expression right))
        || !readsScopedKey(List.of(left, right))) {
      return condition;
    }
    List<Condition> equalities = new ArrayList<>();
    for (ColumnRef leftOrigin : listOrigins(List.of(left))) {
      for (ColumnRef rightOrigin : listOrigins(List.of(right))) {
        if (leftOrigin.fromIndex() == rightOrigin.fromIndex()) {
          return condition;
        }
        equalities.add(new Condition.Equal(leftOrigin, rightOrigin));
      }
    }
    return equalities.isEmpty()
        ? condition
        : new Condition.And(
            List.of(
                condition,
                equalities.size() == 1 ? equalities.getFirst() : new Condition.Or(equalities)));
  }

  private ColumnId getColumnId(ColumnRef column) {
    return new ColumnId(entries.get(column.fromIndex()).tableIndex(), column.columnIndex());
  }

  private Condition compileCondition(Condition condition) {
    return compileCondition(condition, Conditions.listConjuncts(condition));
  }

  private Condition compileCondition(Condition condition, List<Condition> conjuncts) {
    return Conditions.mapComparisons(
        condition,
        comparison ->
            switch (comparison) {
              case Condition.Equal(ColumnRef left, ColumnRef right) -> compileJoin(left, right);
              case Condition.Equal equality -> compileComputedJoin(equality, conjuncts);
              case Condition.Compare _, Condition.In _, Condition.Like _, Condition.Overlaps _ ->
                  Conditions.mapOperands(comparison, this::readComparedValue);
              default -> comparison;
            });
  }

  private Expression readComparedValue(Expression operand) {
    return operand instanceof ColumnRef column
        ? getHiddenColumn(Kind.COMPARED_VALUE, column)
        : operand;
  }

  private Condition compileJoin(ColumnRef left, ColumnRef right) {
    Condition equality = new Condition.Equal(left, right);
    if (links.linksColumns(getColumnId(left), getColumnId(right))) {
      return new Condition.And(List.of(equality, equateHiddenColumns(Kind.KEY, left, right)));
    }
    ColumnId scopedKey = findLink(left) != null ? findLink(left) : findLink(right);
    if (readsUnion && scopedKey != null) {
      ColumnRef leftValue = findPathValue(left, scopedKey);
      ColumnRef rightValue = findPathValue(right, scopedKey);
      if (leftValue != null && rightValue != null) {
        // The keys are equal if the last mapping links the columns, and else the path values.
        Condition pathEquality =
            new Condition.Or(
                List.of(
                    equateHiddenColumns(Kind.KEY, left, right),
                    restrictToOneOrigin(new Condition.Equal(leftValue, rightValue), equality)));
        return new Condition.And(List.of(equality, pathEquality));
      }
    }
    return restrictToOneOrigin(equality, equality);
  }

  /**
   * A join that holds only for equal values of two linked columns also compares their hidden keys.
   * A join that normalizes their spelling compares those wherever the two values are equal.
   */
  private Condition compileComputedJoin(Condition.Equal equality, List<Condition> conjuncts) {
    List<ColumnPair> pairs =
        listLinkedPairs(ComparedColumns.listEqualities(equality, conjuncts, true));
    Condition byValue = restrictToOnePath(equality);
    if (pairs.isEmpty()) {
      return restrictToOneOrigin(byValue, equality);
    }
    List<Condition> keyEqualities =
        pairs.stream().map(pair -> equateKeys(pair.left, pair.right)).toList();
    Condition sameKeys =
        pairs.size() == 1 ? keyEqualities.getFirst() : new Condition.And(keyEqualities);
    if (pairs.equals(listLinkedPairs(ComparedColumns.listEqualities(equality, conjuncts, false)))) {
      // Only a bare equality of local columns keeps both entries on one path.
      return new Condition.And(
          List.of(
              keyEqualities.stream().anyMatch(Condition.Or.class::isInstance) ? byValue : equality,
              sameKeys));
    }
    if (pairs.stream().anyMatch(pair -> pair.left.fromIndex() == pair.right.fromIndex())) {
      return restrictToOneOrigin(byValue, equality);
    }
    return new Condition.And(
        List.of(
            byValue,
            new Condition.Or(
                List.of(sameKeys, restrictToOneOrigin(createTextInequality(pairs), equality)))));
  }

  /**
   * Lists the {@code equalities} of two linked columns. Several equalities count only if they
   * compare a whole key, since a join on a part of it is meant to pair different records.
   */
  private List<ColumnPair> listLinkedPairs(List<Condition.Equal> equalities) {
    List<ColumnPair> pairs = new ArrayList<>();
    for (Condition.Equal equality : equalities) {
      if (equality instanceof Condition.Equal(ColumnRef left, ColumnRef right)
          && links.linksColumns(getColumnId(left), getColumnId(right))) {
        pairs.add(new ColumnPair(left, right));
      }
    }
    return equalities.size() == 1 || formsPrimaryKey(pairs.stream().map(ColumnPair::left).toList())
        ? pairs
        : List.of();
  }

  /** Returns whether {@code columns} have the links of the linked columns of one primary key. */
  boolean formsPrimaryKey(List<ColumnRef> columns) {
    if (columns.isEmpty()) {
      return false;
    }
    Set<@Nullable ColumnId> columnLinks = new HashSet<>();
    columns.forEach(column -> columnLinks.add(findLink(column)));
    List<Table> tables = layout.getPublishedLayout().tables();
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      Set<@Nullable ColumnId> keyLinks = new HashSet<>();
      for (int columnIndex : tables.get(tableIndex).primaryKey()) {
        keyLinks.add(links.findRepresentative(new ColumnId(tableIndex, columnIndex)));
      }
      keyLinks.remove(null);
      if (keyLinks.equals(columnLinks)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Compiles a comparison of {@link #addOptionalEntry} on the union of all paths. If it applies one
   * function to a {@code peer_scoped} key and to an unlinked text column, then rows with equal
   * values meet only as in {@link #compileJoin}, since the last mapping may have linked the two.
   */
  private Condition compileKeyJoin(Condition comparison, List<Condition> conjuncts) {
    Condition compiled = compileCondition(comparison, conjuncts);
    if (!(comparison instanceof Condition.Equal(Expression.Call keyCall, Expression.Call call))) {
      return compiled;
    }
    List<ColumnRef> columns = List.copyOf(Expressions.listColumns(List.of(keyCall, call)));
    if (columns.size() != 2) {
      return compiled;
    }
    ColumnRef key = columns.getFirst();
    ColumnRef column = columns.getLast();
    ColumnId scopedKey = findLink(key);
    if (scopedKey == null
        || findLink(column) != null
        || getType(key) != ValueType.TEXT
        || !Expressions.mapLeaves(call, leaf -> leaf.equals(column) ? key : leaf).equals(keyCall)) {
      return compiled;
    }
    ColumnRef keyValue = findPathValue(key, scopedKey);
    ColumnRef columnValue = findPathValue(column, scopedKey);
    if (keyValue == null || columnValue == null) {
      return compiled;
    }
    Condition sameRowOrOtherValue =
        new Condition.Or(
            List.of(
                equateHiddenColumns(Kind.KEY, key, column),
                new Condition.Equal(keyValue, columnValue),
                createTextInequality(List.of(new ColumnPair(key, column)))));
    return new Condition.And(List.of(compiled, sameRowOrOtherValue));
  }

  ValueType getType(ColumnRef column) {
    return layout.getExtendedLayout().getColumn(getColumnId(column)).type();
  }

  /** Returns the text of {@code column}, which is NULL for a key unless the column is text. */
  Expression readText(ColumnRef column) {
    return KeyTexts.convertToText(column, getType(column));
  }

  /**
   * Equates the hidden keys of two linked columns. In a stored row those are the published values,
   * whose types can differ.
   */
  private Condition equateKeys(ColumnRef left, ColumnRef right) {
    Condition keyEquality = equateHiddenColumns(Kind.KEY, left, right);
    return KeyTexts.requiresCast(Stream.of(getType(left), getType(right)))
        ? new Condition.Or(
            List.of(
                keyEquality,
                new Condition.Equal(
                    readText(getHiddenColumn(Kind.KEY, left)),
                    readText(getHiddenColumn(Kind.KEY, right)))))
        : keyEquality;
  }

  /**
   * Returns {@code left <> right} for any of {@code pairs}, in functions that peers of all releases
   * evaluate. Removing each text from the other leaves nothing only if each is a repetition of the
   * other, and so equal.
   */
  private Condition createTextInequality(List<ColumnPair> pairs) {
    Expression empty = new Expression.Literal("");
    Expression remainders =
        pairs.stream()
            .flatMap(
                pair ->
                    Stream.of(pair, new ColumnPair(/* left= */ pair.right, /* right= */ pair.left)))
            .<Expression>map(
                pair ->
                    new Expression.Call(
                        OneWay.REPLACE, List.of(readText(pair.left), readText(pair.right), empty)))
            .reduce((first, second) -> new Expression.Call(OneWay.CONCAT, List.of(first, second)))
            .orElseThrow();
    return new Condition.Compare(remainders, Condition.ComparisonOperator.NOT_EQUAL, "");
  }

  /** A join on a function of a {@code peer_scoped} key holds within one path. */
  private Condition restrictToOnePath(Condition.Equal equality) {
    List<Expression> operands = List.of(equality.left(), equality.right());
    if (!readsUnion
        || Expressions.listColumns(operands).stream().allMatch(each -> findLink(each) == null)) {
      return equality;
    }
    List<ColumnRef> pathColumns =
        Expressions.listFromIndexes(operands).stream()
            .map(
                index ->
                    new ColumnRef(index, layout.findPathColumn(entries.get(index).tableIndex())))
            .filter(column -> column.columnIndex() >= 0)
            .toList();
    List<Condition> conditions = new ArrayList<>(List.of(equality));
    pathColumns.stream()
        .skip(1)
        .forEach(column -> conditions.add(new Condition.Equal(pathColumns.getFirst(), column)));
    return new Condition.And(conditions);
  }

  /** Returns whether {@code call} returns a value with the text of its argument, or NULL. */
  static boolean isIdentity(Expression.Call call) {
    return call.function() instanceof ValueFunction.NullIf
        || call.function() instanceof ValueFunction.Cast
        || call.function().equals(new ValueFunction.FormatText(List.of("", "")));
  }

  /**
   * Returns whether {@code call} returns a spelling of its whole first argument, or NULL. A join on
   * a part, as by {@code SUBSTR}, is meant to pair different records.
   */
  static boolean normalizesSpelling(Expression.Call call) {
    return isIdentity(call) || SPELLING_FUNCTIONS.contains(call.function());
  }

  private @Nullable ColumnRef findPathValue(ColumnRef column, ColumnId scopedKey) {
    int index =
        layout.findHiddenColumn(
            getColumnId(column).tableIndex(),
            new KeyedLayout.HiddenColumn(Kind.PATH_VALUE, column.columnIndex(), scopedKey));
    return index < 0 ? null : new ColumnRef(column.fromIndex(), index);
  }

  private Condition equateHiddenColumns(Kind kind, ColumnRef left, ColumnRef right) {
    return new Condition.Equal(getHiddenColumn(kind, left), getHiddenColumn(kind, right));
  }
}
