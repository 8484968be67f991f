package org.peerquery.keys;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueFunction.OneWay;

/** Finds the columns whose whole values a key spells, alone or with the rest of a composite key. */
final class KeyParts {
  private KeyParts() {}

  /**
   * Returns the values that identify a row together with {@code use}: the arguments of a {@code
   * MAKE_KEY} by index, or else the rule's outputs by the column of the primary key that they fill
   * or reference. Omits a column of that key for which the target table has several.
   */
  static Map<Object, Expression> collectParts(KeyUse use, Layout targetLayout) {
    Map<Object, Expression> parts = new LinkedHashMap<>();
    if (use.isMakeKey()) {
      use.getArguments().forEach(argument -> parts.put(parts.size(), argument));
      return parts;
    }
    ColumnId target = use.getTargetColumn();
    ColumnId key = Objects.requireNonNullElse(targetLayout.findReference(target), target);
    List<Integer> primaryKey = targetLayout.tables().get(key.tableIndex()).primaryKey();
    if (!primaryKey.contains(key.columnIndex())) {
      return parts;
    }
    List<Expression> outputs = use.getSelect().outputs();
    for (int columnIndex : primaryKey) {
      ColumnId part = new ColumnId(key.tableIndex(), columnIndex);
      List<Expression> values =
          IntStream.range(0, outputs.size())
              .mapToObj(index -> new ColumnId(target.tableIndex(), index))
              .filter(id -> id.equals(part) || part.equals(targetLayout.findReference(id)))
              .map(id -> outputs.get(id.columnIndex()))
              .toList();
      if (!part.equals(key)
          && values.size() == 1
          && !(values.getFirst() instanceof Expression.MakeKey)
          && !values.getFirst().equals(Expression.NULL)) {
        parts.put(part, values.getFirst());
      }
    }
    return parts;
  }

  /**
   * Lists the columns of which {@code value} is a spelling. Returns nothing if it reads only a part
   * of one, unless {@code parts} spell the rest.
   */
  static List<ColumnRef> listSpelledColumns(Expression value, List<Expression> parts) {
    List<Expression> spelledParts =
        parts.stream().flatMap(part -> listSpelledValues(part, List.of()).stream()).toList();
    List<Expression> values = listSpelledValues(value, spelledParts);
    return values.stream().allMatch(ColumnRef.class::isInstance)
        ? values.stream().map(ColumnRef.class::cast).toList()
        : List.of();
  }

  private static List<Expression> listSpelledValues(Expression value, List<Expression> parts) {
    if (!(value instanceof Expression.Call call)) {
      return value instanceof Expression.Literal ? List.of() : List.of(value);
    }
    List<Expression> otherParts = ComparedColumns.listOtherParts(call);
    if (!BodyCompiler.normalizesSpelling(call)
        && call.function() != OneWay.CONCAT
        && !ComparedColumns.isInjective(call.function())
        && (otherParts.isEmpty() || !parts.containsAll(otherParts))) {
      return List.of(value);
    }
    List<Expression> values = new ArrayList<>();
    call.arguments().forEach(argument -> values.addAll(listSpelledValues(argument, parts)));
    return values;
  }
}
