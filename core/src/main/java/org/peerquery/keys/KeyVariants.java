package org.peerquery.keys;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueFunction;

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

  KeyVariants(
      MappingKey key,
      Layout targetLayout,
      Function<KeyUse, BodyCompiler> bodies,
      boolean tracksRecords) {
    this.key = key;
    this.targetLayout = targetLayout;
    this.bodies = bodies;
    this.tracksRecords = tracksRecords;
    inheritsKeys =
        key.getGroups().stream().map(group -> listLinks(group.getFirst())).distinct().count() == 1;
  }

  /** Returns the use that writes the lookup row of {@code group}, or null under another clause. */
  @Nullable KeyUse findLookupParent(List<KeyUse> group) {
    return key.getClause() == KeyClause.LOOKUP
        ? group.stream().filter(use -> use.isParent(targetLayout)).findFirst().orElseThrow()
        : null;
  }

  /** Lists the variants of {@code use}, in one order for all uses with {@code lookupParent}. */
  List<Variant> listVariants(KeyUse use, @Nullable KeyUse lookupParent) {
    List<Expression> arguments = listArguments(use);
    return lookupParent == null
        ? List.of(new Variant(new Expression.MakeKey(key.getLabel(), arguments), List.of(), false))
        : listLookupVariants(use, lookupParent, arguments);
  }

  private List<Expression> listArguments(KeyUse use) {
    List<Expression> arguments = new ArrayList<>(use.getArguments());
    if (key.getClause() == KeyClause.LOOKUP || key.getClause() == KeyClause.VALUE) {
      if (inheritsKeys) {
        for (ColumnRef column : listLinkedColumns(use)) {
          arguments.add(bodies.apply(use).getHiddenColumn(KeyedLayout.Kind.KEY, column));
        }
      }
      return arguments;
    }
    // The row determines an argument that all uses share. Under clause 2 a visible key keeps it, to
    // be NULL where it is.
    if (key.getClause() == KeyClause.PRIMARY_KEY || !use.isMakeKey()) {
      arguments.clear();
      IntStream.range(0, use.getArguments().size())
          .filter(this::differsBetweenUses)
          .forEach(index -> arguments.add(use.getArguments().get(index)));
    }
    arguments.add(new Expression.WholeRow(use.findFromIndex()));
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

  /** Lists the columns of source natural keys that {@code use} reads bare or reversibly. */
  private List<ColumnRef> listLinkedColumns(KeyUse use) {
    return use.getArguments().stream()
        .filter(KeyVariants::isReversible)
        .flatMap(argument -> Expressions.listColumns(List.of(argument)).stream())
        .filter(column -> bodies.apply(use).findLink(column) != null)
        .toList();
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
