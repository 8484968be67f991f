package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.snapshot.RowArray;

/**
 * The atoms of a subquery as a tree of joins by keys, whose root is the <i>anchor</i>. All goals
 * require that atom, and each has with any other atom also its parent.
 */
final class KeyTree {
  /**
   * A join by a key.
   *
   * @param isToOne whether {@code references} leads from the parent's rows to the child's
   */
  record Edge(Node parent, Node child, RowArray.Key references, boolean isToOne) {}

  static final class Node {
    final int atomIndex;
    final Atom atom;
    final List<Edge> childEdges = new ArrayList<>();
    @Nullable Edge parentEdge;

    Node(int atomIndex, Atom atom) {
      this.atomIndex = atomIndex;
      this.atom = atom;
    }
  }

  /** Each follows its parent. */
  final List<Node> nodes = new ArrayList<>();

  private final MergedSubquery subquery;
  private final Schema schema;
  private final @Nullable Node[] nodesByAtom;

  /** For each variable, the node nearest to the anchor that has it. */
  private final @Nullable Node[] nodesByVariable;

  private KeyTree(MergedSubquery subquery, Schema schema) {
    this.subquery = subquery;
    this.schema = schema;
    nodesByAtom = new Node[subquery.atoms().length];
    nodesByVariable = new Node[subquery.expressions().length];
  }

  /** Returns the tree whose anchor has all variables of {@code expression}, or null without one. */
  static @Nullable KeyTree planTree(MergedSubquery subquery, Schema schema, int expression) {
    KeyTree tree = new KeyTree(subquery, schema);
    BitSet variables = tree.findVariables(expression);
    for (int atomIndex : subquery.getRequiredPart(0).atoms()) {
      Atom atom = subquery.atoms()[atomIndex];
      if (variables.stream().allMatch(variable -> atom.findColumn(variable) >= 0)) {
        return tree.addNode(new Node(atomIndex, atom), -1)
                && tree.addChildren()
                && Arrays.stream(subquery.goals()).allMatch(tree::hasParents)
            ? tree
            : null;
      }
    }
    return null;
  }

  Node getAnchor() {
    return nodes.getFirst();
  }

  Node getNode(int atomIndex) {
    return Objects.requireNonNull(nodesByAtom[atomIndex]);
  }

  int getRecordColumn(Atom atom) {
    return schema.tables().get(atom.getTableIndex()).columns().size();
  }

  /** Returns the node nearest to the anchor that has {@code variable}. */
  @Nullable Node findNode(int variable) {
    return nodesByVariable[variable];
  }

  BitSet findVariables(int expression) {
    BitSet visited = new BitSet();
    BitSet variables = new BitSet();
    visited.set(expression);
    // The arguments of an expression precede it.
    for (int index = expression; index >= 0; index = visited.previousSetBit(index - 1)) {
      variables.set(index, subquery.expressions()[index].kind() == Kind.VARIABLE);
      Arrays.stream(subquery.expressions()[index].arguments()).forEach(visited::set);
    }
    return variables;
  }

  /** Lists the required part of {@code goal}, and then the alternatives of its groups. */
  List<Part> listParts(int[] goal) {
    return IntStream.concat(
            IntStream.of(goal[0]),
            Arrays.stream(goal).skip(1).flatMap(group -> Arrays.stream(subquery.groups()[group])))
        .mapToObj(part -> subquery.parts()[part])
        .toList();
  }

  /** Returns false if another variable than that of {@code joinColumn} is in an earlier column. */
  private boolean addNode(Node node, int joinColumn) {
    nodes.add(node);
    nodesByAtom[node.atomIndex] = node;
    for (int column = 0; column < node.atom.getWidth(); column++) {
      int variable = node.atom.getVariable(column);
      if (variable != Atom.UNUSED && column != joinColumn) {
        if (nodesByVariable[variable] != null) {
          return false;
        }
        nodesByVariable[variable] = node;
      }
    }
    return true;
  }

  private boolean addChildren() {
    for (int index = 0; index < nodes.size(); index++) {
      Node parent = nodes.get(index);
      for (int parentColumn = 0; parentColumn < parent.atom.getWidth(); parentColumn++) {
        for (int atomIndex = 0; atomIndex < nodesByAtom.length; atomIndex++) {
          Atom atom = subquery.atoms()[atomIndex];
          int column = atom.findColumn(parent.atom.getVariable(parentColumn));
          if (nodesByAtom[atomIndex] == null
              && column >= 0
              && !addChild(parent, parentColumn, new Node(atomIndex, atom), column)) {
            return false;
          }
        }
      }
    }
    return nodes.size() == nodesByAtom.length;
  }

  private boolean addChild(Node parent, int parentColumn, Node child, int column) {
    if (parentColumn == getRecordColumn(parent.atom)
        || column == getRecordColumn(child.atom)
        || getColumn(parent.atom, parentColumn).type() != getColumn(child.atom, column).type()) {
      return false;
    }
    boolean isToOne = isKey(child.atom, column);
    int parentTable = parent.atom.getTableIndex();
    int table = child.atom.getTableIndex();
    Edge edge =
        new Edge(
            parent,
            child,
            isToOne
                ? new RowArray.Key(
                    RowArray.Kind.REFERENCES, parentTable, parentColumn, table, column)
                : new RowArray.Key(
                    RowArray.Kind.REFERENCES, table, column, parentTable, parentColumn),
            isToOne);
    parent.childEdges.add(edge);
    child.parentEdge = edge;
    return (isToOne || isKey(parent.atom, parentColumn)) && addNode(child, column);
  }

  /** The array verifies that the column is unique. Its index must hold whole values. */
  private boolean isKey(Atom atom, int column) {
    PublishedColumn published = getColumn(atom, column);
    return published.stored().probeSql().equals(published.stored().readSql())
        && (published.isUnique()
            || schema
                .layout()
                .tables()
                .get(atom.getTableIndex())
                .primaryKey()
                .equals(List.of(column)));
  }

  private PublishedColumn getColumn(Atom atom, int column) {
    return schema.tables().get(atom.getTableIndex()).columns().get(column);
  }

  /** Without their parent, two children would join even where the parent has no row. */
  private boolean hasParents(int[] goal) {
    Part required = subquery.parts()[goal[0]];
    for (Part part : listParts(goal)) {
      for (int atomIndex : part.atoms()) {
        Edge edge = getNode(atomIndex).parentEdge;
        if (edge != null && !hasAtom(part, edge.parent) && !hasAtom(required, edge.parent)) {
          return false;
        }
      }
    }
    return hasAtom(required, getAnchor());
  }

  private static boolean hasAtom(Part part, Node node) {
    return Arrays.stream(part.atoms()).anyMatch(atomIndex -> atomIndex == node.atomIndex);
  }
}
