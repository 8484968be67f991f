package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;

/**
 * A spanning tree of a factor's joins, with the anchor as its root. Each row of a match lies on the
 * path of its atom, so a record that has those paths has every match of its anchor row. Used once.
 */
final class AtomTree {
  /**
   * @param path leads to all rows that the joins allow
   * @param testedPath leads to those that also pass the constant tests of their parts
   */
  private record Node(Atom atom, JoinPath path, JoinPath testedPath) {}

  private final RecordSchema schema;
  private final List<Node> requiredNodes = new ArrayList<>();

  /** By output column, its source in each part that has it, or null in one that computes it. */
  private final Map<Integer, List<RecordFactor.@Nullable SlotSource>> sourcesByColumn =
      new HashMap<>();

  /** The atoms of the alternatives so far, which are numbered after the required ones. */
  private int optionalAtomCount;

  private final BitSet shape = new BitSet();

  private AtomTree(RecordSchema schema) {
    this.schema = schema;
  }

  /** Returns null if an atom is not connected to {@code anchor}, or reads a hidden column. */
  static @Nullable AtomTree buildTree(Conjunction required, Atom anchor, RecordSchema schema) {
    AtomTree tree = new AtomTree(schema);
    int[] variables = new int[anchor.getWidth() - 1];
    Arrays.setAll(variables, anchor::getVariable);
    JoinPath root =
        schema.internPath(new JoinPath.Step(null, anchor.getTableIndex(), List.of(), Map.of()));
    List<Atom> others = new ArrayList<>(required.atoms());
    others.remove(anchor);
    if (!tree.addNode(
            new Node(new Atom(anchor.getTableIndex(), variables, false), root, root),
            tree.requiredNodes)
        || !tree.attachAtoms(others, required, tree.requiredNodes)) {
      return null;
    }
    tree.addSources(required, tree.requiredNodes);
    return tree;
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
    if (!attachAtoms(new ArrayList<>(alternative.atoms()), alternative, nodes)) {
      return null;
    }
    addSources(alternative, nodes);
    optionalAtomCount += nodes.size() - requiredNodes.size();
    return nodes.stream().skip(requiredNodes.size()).map(Node::atom).toList();
  }

  /** Returns the column nearest to the anchor in which a required atom has {@code variable}. */
  RecordFactor.@Nullable SlotSource findSource(int variable) {
    return findSource(variable, requiredNodes);
  }

  /** Lists the source of an output {@code column} in each part, or null if one computes it. */
  @Nullable List<RecordFactor.SlotSource> listSources(int column) {
    List<RecordFactor.SlotSource> sources = new ArrayList<>(1);
    for (RecordFactor.SlotSource source : sourcesByColumn.getOrDefault(column, List.of())) {
      if (source == null) {
        return null;
      }
      sources.add(source);
    }
    return sources;
  }

  private void addSources(Conjunction part, List<Node> nodes) {
    for (Output output : part.outputs()) {
      sourcesByColumn
          .computeIfAbsent(output.column(), _ -> new ArrayList<>(1))
          .add(
              output.term() instanceof Term.Variable(int variable)
                  ? findSource(variable, nodes)
                  : null);
    }
  }

  private RecordFactor.@Nullable SlotSource findSource(int variable, List<Node> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      int column = node.atom().findColumn(variable);
      if (column >= 0) {
        int atomIndex = index < requiredNodes.size() ? index : index + optionalAtomCount;
        return new RecordFactor.SlotSource(atomIndex, node.testedPath(), column);
      }
    }
    return null;
  }

  /** Moves the {@code atoms} of {@code part} to {@code nodes} in breadth-first order. */
  private boolean attachAtoms(List<Atom> atoms, Conjunction part, List<Node> nodes) {
    for (int parentIndex = 0; parentIndex < nodes.size(); parentIndex++) {
      Node parent = nodes.get(parentIndex);
      for (Atom atom : List.copyOf(atoms)) {
        List<JoinPath.ColumnPair> equalities = listEqualities(parent.atom(), atom);
        if (!equalities.isEmpty()) {
          atoms.remove(atom);
          int table = atom.getTableIndex();
          JoinPath.Step step = new JoinPath.Step(parent.path(), table, equalities, Map.of());
          JoinPath.Step testedStep =
              new JoinPath.Step(parent.testedPath(), table, equalities, collectTests(atom, part));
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
  private static Map<Integer, Domain> collectTests(Atom atom, Conjunction part) {
    Map<Integer, Domain> tests = new TreeMap<>();
    for (int index = 0; index < part.getDomains().length; index++) {
      int column = atom.findColumn(part.getBoundedVariables()[index]);
      if (column >= 0 && !part.getDomains()[index].containsAll(Domain.VALUES)) {
        tests.put(column, part.getDomains()[index]);
      }
    }
    return tests;
  }
}
