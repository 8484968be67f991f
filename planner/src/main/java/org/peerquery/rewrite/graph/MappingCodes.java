package org.peerquery.rewrite.graph;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;

/** Finds the cells of code tables, and the literals that mappings write or test for equality. */
final class MappingCodes {
  private MappingCodes() {}

  static List<Object> listCodes(Layout layout) {
    Set<Object> codes = new HashSet<>();
    for (Table table : layout.tables()) {
      for (Row row : Objects.requireNonNullElse(table.codeRows(), List.<Row>of())) {
        row.toList().stream().filter(Objects::nonNull).forEach(codes::add);
      }
    }
    return List.copyOf(codes);
  }

  static List<Object> listCodes(Mapping mapping) {
    Set<Object> codes = new HashSet<>();
    for (Rule rule : mapping.rules()) {
      for (Expression output : rule.select().outputs()) {
        if (output instanceof Expression.Literal literal && literal.value() != null) {
          codes.add(literal.value());
        }
      }
      collectFromCondition(rule.select().where(), codes);
      rule.select().from().forEach(from -> collectFromCondition(from.on(), codes));
    }
    return List.copyOf(codes);
  }

  private static void collectFromCondition(Condition condition, Set<Object> codes) {
    if (condition instanceof Condition.And and) {
      and.operands().forEach(operand -> collectFromCondition(operand, codes));
    } else if (condition instanceof Condition.Compare compare
        && compare.operator() == Condition.ComparisonOperator.EQUAL) {
      codes.add(compare.value());
    }
  }
}
