package org.peerquery.keys;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;

/** Builds the keys that the uses of one {@link MappingKey} make under its clause. */
final class KeyVariants {
  /**
   * One key that a use makes. The other fields describe the lookup row that has this key.
   *
   * @param omittedColumns the target columns of the parent rule that are NULL in it
   */
  record Variant(Expression.MakeKey key, List<Integer> omittedColumns, boolean omitsRecord) {}

  private final MappingKey key;
  private final Layout targetLayout;
  private final Function<KeyUse, BodyCompiler> bodies;
  private final boolean tracksRecords;

  /** Whether every use reads the same natural keys of the source, and so keeps their rows apart. */
  private final boolean inheritsKeys;

  /** Whether a use reads a natural key of the source through a function such as {@code TRIM}. */
  private final boolean normalizesLinks;

  /**
   * The first use of each group that reads a natural key of the source, if the groups differ in
   * those keys, or {@link #normalizesLinks} and a spelling can change. Otherwise empty.
   */
  private final List<KeyUse> linkedUses;

  /**
   * Whether each use reads a {@code peer_scoped} key, but only by a function that passes no hidden
   * key on. The key then holds within one origin, like a join on that function.
   */
  private final boolean includesOrigin;

  KeyVariants(
      MappingKey key,
      Layout targetLayout,
      Function<KeyUse, BodyCompiler> bodies,
      boolean tracksRecords) {
    this.key = key;
    this.targetLayout = targetLayout;
    this.bodies = bodies;
    this.tracksRecords = tracksRecords;
    normalizesLinks =
        key.getClause() == KeyClause.VALUE && key.getUses().stream().anyMatch(this::normalizesLink);
    inheritsKeys =
        key.getGroups().stream().map(group -> listLinks(group.getFirst())).distinct().count() == 1;
    linkedUses =
        (inheritsKeys && (!normalizesLinks || key.getUses().stream().allMatch(this::keepsSpelling)))
                || key.getClause() != KeyClause.VALUE
            ? List.of()
            : listLinkedUses();
    includesOrigin =
        key.getUses().stream()
            .allMatch(
                use ->
                    bodies.apply(use).readsScopedKey(use.getArguments())
                        && listLinks(use).isEmpty());
  }

  private List<KeyUse> listLinkedUses() {
    return KeyUse.groupBySignature(
            key.getUses().stream().filter(use -> bodies.apply(use).canReadLinkedRows()).toList())
        .stream()
        .map(List::getFirst)
        .filter(use -> !listLinks(use).isEmpty())
        // The other uses look up spellings in the first, which should have one row for each key.
        .sorted(Comparator.comparing(use -> normalizesLinks && !use.writesRowKey(targetLayout)))
        .toList();
  }

  /** Returns the use that writes the lookup row of {@code group}, or null under another clause. */
  @Nullable KeyUse findLookupParent(List<KeyUse> group) {
    return key.getClause() == KeyClause.LOOKUP
        ? group.stream().filter(use -> use.isParent(targetLayout)).findFirst().orElseThrow()
        : null;
  }

  /** Lists the variants of {@code use}, in one order for all uses with {@code lookupParent}. */
  List<Variant> listVariants(KeyUse use, @Nullable KeyUse lookupParent) {
    if (!linkedUses.isEmpty() && bodies.apply(use).canReadLinkedRows()) {
      return listValueVariants(use, listMixedKeys(use));
    }
    List<Expression> arguments = listArguments(use);
    return lookupParent == null
        ? listValueVariants(use, List.of(new Expression.MakeKey(key.getLabel(), arguments)))
        : listLookupVariants(use, lookupParent, arguments);
  }

  /**
   * Returns a variant for each of {@code keys}. The hidden keys of stored rows are their values, so
   * where the types of those differ, each key is also made from their texts.
   */
  private List<Variant> listValueVariants(KeyUse use, List<Expression.MakeKey> keys) {
    List<Expression.MakeKey> allKeys = new ArrayList<>(keys);
    BodyCompiler body = bodies.apply(use);
    if (key.getClause() == KeyClause.VALUE && readsLinksOfSeveralTypes()) {
      int valueCount = use.getArguments().size();
      for (Expression.MakeKey each : keys) {
        List<Expression> arguments = new ArrayList<>(each.arguments());
        arguments
            .subList(valueCount, arguments.size())
            .replaceAll(hidden -> body.readText((ColumnRef) hidden));
        if (arguments.size() > valueCount) {
          allKeys.add(new Expression.MakeKey(each.label() + "#text", arguments));
        }
      }
    }
    return allKeys.stream().map(each -> new Variant(each, List.of(), false)).toList();
  }

  private boolean readsLinksOfSeveralTypes() {
    Map<ColumnId, List<ValueType>> typesByLink = new HashMap<>();
    for (List<KeyUse> group : key.getGroups()) {
      BodyCompiler body = bodies.apply(group.getFirst());
      for (ColumnRef column : listLinkedColumns(group.getFirst())) {
        typesByLink
            .computeIfAbsent(body.findLink(column), _ -> new ArrayList<>())
            .add(body.getType(column));
      }
    }
    return typesByLink.values().stream().anyMatch(types -> KeyTexts.requiresCast(types.stream()));
  }

  /**
   * Lists the keys of {@code use} where the uses differ in their links. Two uses with equal links
   * meet only on equal hidden keys, and any other two by value. There is a label for each of {@link
   * #linkedUses}. A use with other links gets the hidden keys for it from the source rows with its
   * value, by a join that this method adds to its rule. So does a use with equal links if either of
   * the two normalizes a spelling. Rows then meet under the label of the first of their groups, so
   * a use needs no later label with its links.
   */
  private List<Expression.MakeKey> listMixedKeys(KeyUse use) {
    List<ColumnId> links = listLinks(use);
    List<List<ColumnId>> linksByLabel = linkedUses.stream().map(this::listLinks).toList();
    List<Expression.MakeKey> ownKeys = new ArrayList<>();
    List<Expression.MakeKey> joinedKeys = new ArrayList<>();
    int ownIndex =
        linkedUses.stream().map(KeyUse::computeSignature).toList().indexOf(use.computeSignature());
    if (links.isEmpty()) {
      ownKeys.add(new Expression.MakeKey(key.getLabel(), use.getArguments()));
    }
    for (int index = 0; index < linkedUses.size(); index++) {
      String label = key.getLabel() + "#link" + index;
      List<ColumnId> labelLinks = linksByLabel.get(index);
      KeyUse linked = linkedUses.get(index);
      if (labelLinks.equals(links)) {
        if (!normalizesLinks || index <= ownIndex) {
          List<ColumnRef> columns =
              normalizesLink(use) || normalizesLink(linked)
                  ? joinLinkedRow(use, linked)
                  : listLinkedColumns(use);
          // The first alternative must not be NULL where another one is not.
          ownKeys.add(
              normalizesLinks ? 0 : ownKeys.size(),
              new Expression.MakeKey(label, appendHiddenKeys(use, columns)));
        }
      } else if (links.isEmpty()
          || linksByLabel.indexOf(labelLinks) < linksByLabel.indexOf(links)) {
        joinedKeys.add(
            new Expression.MakeKey(label, appendHiddenKeys(use, joinLinkedRow(use, linked))));
      }
    }
    ownKeys.addAll(joinedKeys);
    return ownKeys;
  }

  /**
   * Joins to the rule of {@code use} the rows from which {@code linked} makes equal linked
   * arguments. If both have the same links, the join keeps rows with one spelling apart. Returns
   * the linked columns of the new entries.
   */
  private List<ColumnRef> joinLinkedRow(KeyUse use, KeyUse linked) {
    Map<Integer, Integer> addedIndexes = new HashMap<>();
    List<Condition.Equal> equalities = new ArrayList<>();
    for (int index = 0; index < linked.getArguments().size(); index++) {
      addEqualities(
          linked, linked.getArguments().get(index), use.getArguments().get(index), equalities);
    }
    if (normalizesLink(use) || normalizesLink(linked)) {
      addPartEqualities(use, linked, equalities);
    }
    for (int fromIndex :
        Expressions.listFromIndexes(equalities.stream().map(Condition.Equal::left).toList())) {
      bodies
          .apply(use)
          .addOptionalEntry(
              linked.getTableIndex(fromIndex),
              listLinks(use).equals(listLinks(linked)),
              entry -> {
                addedIndexes.put(fromIndex, entry);
                return createJoinCondition(equalities, fromIndex, addedIndexes);
              });
    }
    return listLinkedColumns(linked).stream()
        .map(
            column ->
                new ColumnRef(
                    Objects.requireNonNull(addedIndexes.get(column.fromIndex())),
                    column.columnIndex()))
        .toList();
  }

  /**
   * Adds an equality for each other part of a text that {@code linked} splits, so that the join
   * compares the whole text.
   */
  private void addPartEqualities(KeyUse use, KeyUse linked, List<Condition.Equal> equalities) {
    List<Expression> otherParts =
        linked.getArguments().stream()
            .filter(argument -> !listLinkedColumns(linked, argument).isEmpty())
            .flatMap(Expressions::streamNodes)
            .flatMap(node -> ComparedColumns.listOtherParts(node).stream())
            .toList();
    Map<Object, Expression> values = KeyParts.collectParts(use, targetLayout);
    KeyParts.collectParts(linked, targetLayout)
        .forEach(
            (id, part) -> {
              Expression value = values.get(id);
              if (value != null
                  && Expressions.listFromIndexes(List.of(part)).size() == 1
                  && Expressions.streamNodes(part).anyMatch(otherParts::contains)
                  && !equalities.contains(new Condition.Equal(part, value))) {
                equalities.add(new Condition.Equal(part, value));
              }
            });
  }

  /**
   * Adds to {@code equalities} what {@code argument = value} requires of the linked columns in
   * {@code argument}, an expression of {@code linked}. A template that reads several entries gives
   * an equality for each placeholder, so that each entry is joined without a product of the tables.
   */
  private void addEqualities(
      KeyUse linked, Expression argument, Expression value, List<Condition.Equal> equalities) {
    if (listLinkedColumns(linked, argument).isEmpty()) {
      return;
    }
    if (Expressions.listFromIndexes(List.of(argument)).size() > 1
        && !(value instanceof Expression.WholeRow)
        && argument instanceof Expression.Call(ValueFunction.FormatText format, var parts)) {
      // CONCAT converts a value of any type to text.
      Expression text =
          new Expression.Call(
              ValueFunction.OneWay.CONCAT, List.of(value, new Expression.Literal("")));
      for (int index = 0; index < parts.size(); index++) {
        Expression part =
            new Expression.Call(
                new ValueFunction.ParseText(format.segments(), index), List.of(text));
        addEqualities(linked, parts.get(index), part, equalities);
      }
    } else {
      equalities.add(new Condition.Equal(argument, value));
    }
  }

  /**
   * Returns the {@code equalities} whose left side reads the entry {@code fromIndex}, and only
   * entries that {@code addedIndexes} maps to their new indexes.
   */
  private static Condition createJoinCondition(
      List<Condition.Equal> equalities, int fromIndex, Map<Integer, Integer> addedIndexes) {
    List<Condition> conditions = new ArrayList<>();
    for (Condition.Equal equality : equalities) {
      List<Integer> indexes = Expressions.listFromIndexes(List.of(equality.left()));
      if (indexes.contains(fromIndex) && addedIndexes.keySet().containsAll(indexes)) {
        conditions.add(
            new Condition.Equal(
                Expressions.renameEntries(
                    equality.left(), index -> Objects.requireNonNull(addedIndexes.get(index))),
                equality.right()));
      }
    }
    return new Condition.And(conditions);
  }

  /** Returns the arguments of {@code use}, followed by the hidden keys of {@code columns}. */
  private List<Expression> appendHiddenKeys(KeyUse use, List<ColumnRef> columns) {
    List<Expression> arguments = new ArrayList<>(use.getArguments());
    for (ColumnRef column : columns) {
      arguments.add(bodies.apply(use).getHiddenColumn(KeyedLayout.Kind.KEY, column));
    }
    return arguments;
  }

  private List<Expression> listArguments(KeyUse use) {
    if (key.getClause() == KeyClause.LOOKUP || key.getClause() == KeyClause.VALUE) {
      List<Expression> arguments =
          appendHiddenKeys(use, inheritsKeys ? listLinkedColumns(use) : List.of());
      if (includesOrigin) {
        arguments.addAll(bodies.apply(use).createOriginKey(use.getArguments()).arguments());
      }
      return arguments;
    }
    List<Expression> arguments = new ArrayList<>(use.getArguments());
    // The row determines an argument that all uses share. Under clause 2 a visible key keeps it, to
    // be NULL where it is.
    if (key.getClause() == KeyClause.PRIMARY_KEY || !use.isMakeKey()) {
      arguments.clear();
      IntStream.range(0, use.getArguments().size())
          .filter(this::differsBetweenUses)
          .forEach(index -> arguments.add(use.getArguments().get(index)));
    }
    Expressions.listFromIndexes(use.getArguments())
        .forEach(fromIndex -> arguments.add(new Expression.WholeRow(fromIndex)));
    return arguments;
  }

  private boolean differsBetweenUses(int argumentIndex) {
    return key.getGroups().stream()
            .map(group -> group.getFirst().computeSignature().get(argumentIndex))
            .distinct()
            .count()
        > 1;
  }

  private List<ColumnId> listLinks(KeyUse use) {
    return listLinkedColumns(use).stream().map(bodies.apply(use)::findLink).toList();
  }

  /**
   * Lists the columns of source natural keys that {@code use} reads bare, reversibly or normalized.
   */
  private List<ColumnRef> listLinkedColumns(KeyUse use) {
    return use.getArguments().stream()
        .flatMap(argument -> listLinkedColumns(use, argument).stream())
        .toList();
  }

  private List<ColumnRef> listLinkedColumns(KeyUse use, Expression argument) {
    if (!isReversible(argument)) {
      return normalizesLinks || !changesSpelling(argument)
          ? listSpelledLinks(use, argument)
          : List.of();
    }
    // A repeated column counts each time, to match a use that fills those placeholders from two
    // rows.
    return Expressions.streamNodes(argument)
        .filter(ColumnRef.class::isInstance)
        .map(ColumnRef.class::cast)
        .filter(column -> bodies.apply(use).findLink(column) != null)
        .toList();
  }

  /** Returns whether {@code use} reads its linked columns bare, or in the form that they have. */
  private boolean keepsSpelling(KeyUse use) {
    return use.getArguments().stream()
        .allMatch(
            argument ->
                listLinkedColumns(use, argument).stream()
                    .allMatch(column -> bodies.apply(use).keepsValue(argument, column)));
  }

  private boolean normalizesLink(KeyUse use) {
    return use.getArguments().stream()
        .anyMatch(
            argument -> changesSpelling(argument) && !listSpelledLinks(use, argument).isEmpty());
  }

  /**
   * Lists the linked columns of which {@code argument} is a spelling: one column, or those of one
   * row that form a primary key.
   */
  private List<ColumnRef> listSpelledLinks(KeyUse use, Expression argument) {
    BodyCompiler body = bodies.apply(use);
    List<ColumnRef> columns =
        KeyParts.listSpelledColumns(
            argument, List.copyOf(KeyParts.collectParts(use, targetLayout).values()));
    List<ColumnRef> linkedColumns =
        columns.stream().filter(column -> body.findLink(column) != null).toList();
    return Expressions.listFromIndexes(List.of(argument)).size() == 1
            && (columns.size() == 1 || body.formsPrimaryKey(linkedColumns))
        ? linkedColumns
        : List.of();
  }

  /**
   * Returns whether {@code expression} can unite two spellings of a key. {@code ||} does not: where
   * it gives one text for two composite keys, those are the keys of two records.
   */
  private static boolean changesSpelling(Expression expression) {
    return Expressions.streamNodes(expression)
        .anyMatch(
            node ->
                node instanceof Expression.Call call
                    && BodyCompiler.normalizesSpelling(call)
                    && !BodyCompiler.isIdentity(call));
  }

  static boolean isReversible(Expression expression) {
    return Expressions.streamNodes(expression)
        .noneMatch(
            node ->
                node instanceof Expression.Call(ValueFunction function, var _)
                    && (function instanceof ValueFunction.CodeList
                        || function instanceof ValueFunction.PeriodFunction
                        || function instanceof ValueFunction.OneWay));
  }

  /** Returns a key for each subset of the parent's attributes, without and with the record. */
  private List<Variant> listLookupVariants(KeyUse use, KeyUse parent, List<Expression> arguments) {
    List<Expression> attributes = parent.listAttributes();
    List<Integer> attributeColumns = listColumnsThatRead(parent, attributes);
    Set<List<Integer>> omissions = new LinkedHashSet<>();
    for (int subset = (1 << attributes.size()) - 1; subset >= 0; subset--) {
      int mask = subset;
      omissions.add(
          listColumnsThatRead(
              parent,
              IntStream.range(0, attributes.size())
                  .filter(index -> (mask & (1 << index)) != 0)
                  .mapToObj(attributes::get)
                  .toList()));
    }
    int fromIndex = use.findFromIndex();
    List<Variant> variants = new ArrayList<>();
    for (List<Integer> omitted : omissions) {
      List<Integer> kept =
          attributeColumns.stream().filter(column -> !omitted.contains(column)).toList();
      List<Expression> variantArguments = new ArrayList<>(arguments);
      for (int column : kept) {
        variantArguments.add(
            Expressions.renameEntries(parent.getSelect().outputs().get(column), _ -> fromIndex));
      }
      String label =
          key.getLabel()
              + kept.stream().map(String::valueOf).collect(Collectors.joining(",", "#(", ")"));
      variants.add(new Variant(new Expression.MakeKey(label, variantArguments), omitted, true));
      if (tracksRecords) {
        variantArguments.add(bodies.apply(use).getRecordColumn(fromIndex));
        variants.add(
            new Variant(
                new Expression.MakeKey(label + "#record", variantArguments), omitted, false));
      }
    }
    return variants;
  }

  private static List<Integer> listColumnsThatRead(KeyUse parent, List<Expression> references) {
    List<Expression> outputs = parent.getSelect().outputs();
    return IntStream.range(0, outputs.size())
        .filter(
            column -> Expressions.streamNodes(outputs.get(column)).anyMatch(references::contains))
        .boxed()
        .toList();
  }
}
