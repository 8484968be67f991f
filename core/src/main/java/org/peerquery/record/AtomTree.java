package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;

/**
 * A spanning tree of a factor's joins, with the anchor as its root. Each row of a match lies on the
 * path of its atom, so a record that has those paths has every match of its anchor row. Used once.
 */
final class AtomTree {
  /**
   * @param path leads to all rows that the joins allow
   * @param testedPath leads to those that also pass the constant tests of the required part
   */
  private record Node(Atom atom, JoinPath path, JoinPath testedPath) {}

  private final RecordSchema schema;
  private final Conjunction required;
  private final List<Node> requiredNodes = new ArrayList<>();
  private final BitSet shape = new BitSet();

  private AtomTree(Conjunction required, RecordSchema schema) {
    this.schema = schema;
    this.required = required;
  }

  /** Returns null if an atom is not connected to {@code anchor}, or reads a hidden column. */
  static @Nullable AtomTree buildTree(Conjunction required, Atom anchor, RecordSchema schema) {
    AtomTree tree = new AtomTree(required, schema);
    int[] variables = new int[anchor.getWidth() - 1];
    Arrays.setAll(variables, anchor::getVariable);
    JoinPath root =
        schema.internPath(new JoinPath.Step(null, anchor.getTableIndex(), List.of(), Map.of()));
    List<Atom> others = new ArrayList<>(required.atoms());
    others.remove(anchor);
    return tree.addNode(
                new Node(new Atom(anchor.getTableIndex(), variables, false), root, root),
                tree.requiredNodes)
            && tree.attachAtoms(others, tree.requiredNodes)
        ? tree
        : null;
  }

  RecordSchema getSchema() {
    return schema;
  }

  JoinPath getAnchorPath() {
    return requiredNodes.getFirst().path();
  }

  BitSet getShape() {
    return shape;
  }

  /** Lists the required atoms in join order. The anchor lacks the variable of its row. */
  List<Atom> listAtoms() {
    return requiredNodes.stream().map(Node::atom).toList();
  }

  /** Returns the atoms of {@code alternative} in join order, or null if one is not connected. */
  @Nullable List<Atom> attachAlternative(Conjunction alternative) {
    List<Node> nodes = new ArrayList<>(requiredNodes);
    return attachAtoms(new ArrayList<>(alternative.atoms()), nodes)
        ? nodes.stream().skip(requiredNodes.size()).map(Node::atom).toList()
        : null;
  }

  /** Returns the column nearest to the anchor in which a required atom has {@code variable}. */
  RecordFactor.@Nullable SlotSource findSource(int variable) {
    for (int index = 0; index < requiredNodes.size(); index++) {
      Node node = requiredNodes.get(index);
      int column = node.atom().findColumn(variable);
      if (column >= 0) {
        return new RecordFactor.SlotSource(index, node.testedPath(), column);
      }
    }
    return null;
  }

  /** Moves {@code atoms} to {@code nodes} in breadth-first order. */
  private boolean attachAtoms(List<Atom> atoms, List<Node> nodes) {
    for (int parentIndex = 0; parentIndex < nodes.size(); parentIndex++) {
      Node parent = nodes.get(parentIndex);
      for (Atom atom : List.copyOf(atoms)) {
        List<JoinPath.ColumnPair> equalities = listEqualities(parent.atom(), atom);
        if (!equalities.isEmpty()) {
          atoms.remove(atom);
          int table = atom.getTableIndex();
          JoinPath.Step step = new JoinPath.Step(parent.path(), table, equalities, Map.of());
          JoinPath.Step testedStep =
              new JoinPath.Step(parent.testedPath(), table, equalities, collectTests(atom));
          if (!addNode(
              new Node(atom, schema.internPath(step), schema.internPath(testedStep)), nodes)) {
            return false;
          }
        }
      }
    }
    return atoms.isEmpty();
  }

  private boolean addNode(Node node, List<Node> nodes) {
    nodes.add(node);
    shape.set(node.path().getId());
    Atom atom = node.atom();
    for (int column = 0; column < atom.getWidth(); column++) {
      if (atom.getVariable(column) != Atom.UNUSED) {
        if (column >= schema.getColumnCount(atom.getTableIndex())) {
          return false;
        }
        shape.set(schema.getColumnId(atom.getTableIndex(), column));
      }
    }
    return true;
  }

  private static List<JoinPath.ColumnPair> listEqualities(Atom parent, Atom atom) {
    List<JoinPath.ColumnPair> equalities = new ArrayList<>(1);
    for (int column = 0; column < atom.getWidth(); column++) {
      int parentColumn = parent.findColumn(atom.getVariable(column));
      if (parentColumn >= 0) {
        equalities.add(new JoinPath.ColumnPair(parentColumn, column));
      }
    }
    return equalities;
  }

  /** Omits the tests for NULL, which would only tell apart locators with about the same rows. */
  private Map<Integer, Domain> collectTests(Atom atom) {
    Map<Integer, Domain> tests = new TreeMap<>();
    for (int index = 0; index < required.getDomains().length; index++) {
      int column = atom.findColumn(required.getBoundedVariables()[index]);
      if (column >= 0 && !required.getDomains()[index].containsAll(Domain.VALUES)) {
        tests.put(column, required.getDomains()[index]);
      }
    }
    return tests;
  }
}
