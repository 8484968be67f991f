package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Domain;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.MergedSubquery.Expression;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.logic.Selection;
import org.peerquery.model.Records;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;
import org.peerquery.storage.operator.KeyTree.Node;

/**
 * All that a count observes of the row of each atom. Each row of the anchor is one record, so two
 * with equal observations throughout the {@link KeyTree} are in the same groups.
 */
final class CountObservations {
  private static final ValueFunction RECORD_ID =
      new ValueFunction.ParseText(List.of("", Records.SEPARATOR, ""), 0);

  /** Whether an expression is in {@code domain}, or without one, its value. */
  record Observation(int expression, @Nullable Domain domain) {}

  /** The observations of an atom that share some of their {@code columns}. */
  record CellGroup(BitSet columns, Set<Observation> observations) {}

  private final MergedSubquery subquery;
  private final KeyTree tree;
  private final Map<Node, List<CellGroup>> groupsByNode = new HashMap<>();

  private CountObservations(MergedSubquery subquery, KeyTree tree) {
    this.subquery = subquery;
    this.tree = tree;
  }

  /** Returns null unless all goals count the anchor's rows, and treat their records alike. */
  static @Nullable CountObservations findObservations(
      MergedSubquery subquery, KeyTree tree, Selection selection) {
    CountObservations found = new CountObservations(subquery, tree);
    Selection.Count count = Objects.requireNonNull(selection.count());
    int record = subquery.getRequiredPart(0).findOutput(count.recordColumn());
    Atom anchor = tree.getAnchor().atom;
    boolean isValid =
        anchor.findColumn(found.findRecordVariable(record)) == tree.getRecordColumn(anchor);
    for (int[] goal : subquery.goals()) {
      Part required = subquery.parts()[goal[0]];
      isValid &= required.findOutput(count.recordColumn()) == record;
      for (Selection.Filter filter : selection.filters()) {
        int output = required.findOutput(filter.column());
        isValid &= output >= 0 && found.observeExpression(output, filter.domain());
      }
      isValid &= tree.listParts(goal).stream().allMatch(part -> found.observePart(part, count));
    }
    return isValid ? found : null;
  }

  List<CellGroup> listGroups(Node node) {
    return groupsByNode.computeIfAbsent(node, _ -> new ArrayList<>());
  }

  /**
   * Returns the variable that {@code index} only prefixes or reduces to a record's id, which keeps
   * record cells distinct and never gives NULL. Returns {@link Atom#UNUSED} for other expressions.
   */
  private int findRecordVariable(int index) {
    boolean isId = false;
    for (int inner = index; ; inner = subquery.expressions()[inner].arguments()[0]) {
      Expression expression = subquery.expressions()[inner];
      if (expression.kind() == Kind.VARIABLE) {
        return inner;
      }
      if (expression.kind() == Kind.CALL && RECORD_ID.equals(expression.operand()) && !isId) {
        isId = true;
      } else if (!(expression.kind() == Kind.CALL
          && expression.operand() instanceof ValueFunction.FormatText(List<String> segments)
          && segments.size() == 2
          && !segments.getFirst().contains(Records.SEPARATOR)
          && segments.getLast().isEmpty())) {
        return Atom.UNUSED;
      }
    }
  }

  private boolean observePart(Part part, Selection.Count count) {
    boolean isValid = true;
    for (int constraint : part.constraints()) {
      isValid &= observeExpression(constraint, Domain.NOT_NULL);
    }
    for (int index = 0; index < part.columns().length; index++) {
      int column = part.columns()[index];
      if (count.groupColumns().contains(column)
          || count.aggregates().stream().anyMatch(output -> output.column() == column)) {
        isValid &= observeExpression(part.outputs()[index], null);
      }
    }
    return isValid;
  }

  /** Returns false if the observation would tell the records apart. */
  private boolean observeExpression(int index, @Nullable Domain domain) {
    Expression expression = subquery.expressions()[index];
    int[] arguments = expression.arguments();
    boolean isPresenceTest = domain != null && domain.containsAll(Domain.VALUES);
    if (expression.kind() == Kind.MEMBER && isPresenceTest) {
      return observeExpression(arguments[0], (Domain) expression.operand());
    }
    if (expression.kind() == Kind.GUARDED) {
      return observeExpression(arguments[0], domain)
          && Arrays.stream(arguments, 1, arguments.length)
              .allMatch(guard -> observeExpression(guard, Domain.NOT_NULL));
    }
    BitSet variables = tree.findVariables(index);
    if (variables.isEmpty()) {
      return true;
    }
    Node node = tree.findNode(variables.nextSetBit(0));
    if (node == null) {
      return false;
    }
    if (variables.stream().anyMatch(variable -> !node.equals(tree.findNode(variable)))) {
      return Arrays.stream(arguments).allMatch(argument -> observeExpression(argument, null));
    }
    BitSet columns = new BitSet();
    variables.stream().map(node.atom::findColumn).forEach(columns::set);
    if (columns.get(tree.getRecordColumn(node.atom))) {
      return isPresenceTest && findRecordVariable(index) != Atom.UNUSED;
    }
    List<CellGroup> groups = listGroups(node);
    CellGroup group = new CellGroup(columns, new LinkedHashSet<>());
    group.observations.add(new Observation(index, isPresenceTest ? Domain.NOT_NULL : domain));
    for (CellGroup other : List.copyOf(groups)) {
      if (other.columns.intersects(columns)) {
        groups.remove(other);
        columns.or(other.columns);
        group.observations.addAll(other.observations);
      }
    }
    return groups.add(group);
  }
}
