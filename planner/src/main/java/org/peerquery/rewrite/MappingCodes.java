package org.peerquery.rewrite;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;

/** Finds the literals that mappings write into a column or compare a column with for equality. */
final class MappingCodes {
  private MappingCodes() {}

  static Set<Object> collectCodes(List<Mapping> mappings) {
    Set<Object> codes = new HashSet<>();
    for (Mapping mapping : mappings) {
      for (Rule rule : mapping.rules()) {
        for (Expression output : rule.select().outputs()) {
          if (output instanceof Expression.Literal literal && literal.value() != null) {
            codes.add(literal.value());
          }
        }
        collectFromCondition(rule.select().where(), codes);
        rule.select().from().forEach(from -> collectFromCondition(from.on(), codes));
      }
    }
    return codes;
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
