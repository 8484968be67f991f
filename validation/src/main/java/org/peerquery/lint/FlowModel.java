package org.peerquery.lint;

import static org.peerquery.lint.MaskGraph.TRUE_NODE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.RuleInputs.Input;
import org.peerquery.lint.TableNodes.Variant;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/**
 * Follows members' stored columns through all mappings, without rows and without the planner
 * (journal/losses.md).
 *
 * <p>Each member has its own {@link Lane}s of a {@link MaskGraph}. A rule passes columns on once
 * the tables, columns and codes that it needs have arrived in that lane. The model merges paths and
 * does not compare keys, so it can claim too much, but a loss that it finds is real.
 *
 * <p>Add all rules, then call {@link #finishModel}. Not thread-safe.
 */
final class FlowModel {
  private static final int ROW = -1;

  /**
   * @param storedNode is set if the peer is the followed member
   * @param arrivalNode is set if a path leads from the followed member to the peer
   * @param activeNode the gates of the rules that read the peer open only while it is set
   */
  record PeerNodes(
      String name,
      int index,
      Layout layout,
      List<TableNodes> tables,
      int storedNode,
      int arrivalNode,
      int activeNode) {}

  /**
   * @param gateNode is set if the rule passes on rows of the followed member
   * @param leadingIndex the first required entry that is no code table, or -1
   */
  record RuleNodes(
      Mapping mapping, Rule rule, int gateNode, int leadingIndex, List<Entry> entries) {
    /** Returns the node that is set if a row of the leading entry passes the filters on codes. */
    int getAcceptedNode() {
      return entries.get(leadingIndex).acceptedNode;
    }
  }

  /** One {@code FROM} entry of a rule. */
  static final class Entry {
    private final TableNodes target;
    private final CodeTransfer codes;
    private final boolean readsOnlyStoredRows;

    /** Is set if a row arrives whose codes pass the rule's filters. */
    private final int acceptedNode;

    /** The gate of the rule if the rows of this entry determine the written variant, or else 0. */
    private int rowGateNode;

    private final List<Transfer> transfers = new ArrayList<>();
    private final IdentityHashMap<Variant, Optional<Variant>> targetVariants =
        new IdentityHashMap<>();

    private Entry(TableNodes target, CodeTransfer codes, boolean storedOnly, int acceptedNode) {
      this.target = target;
      this.codes = codes;
      readsOnlyStoredRows = storedOnly;
      this.acceptedNode = acceptedNode;
    }
  }

  /** Stored columns of {@code member}, by the plane in which each is followed. */
  record Lane(PeerNodes member, Map<Integer, ColumnId> columns) {}

  private record Transfer(int sourceColumn, int targetColumn, int gateNode) {}

  private record Cell(Variant variant, int column) {}

  final MaskGraph masks = new MaskGraph();
  private final List<PeerNodes> peers = new ArrayList<>();
  private final Map<String, PeerNodes> peersByName = new HashMap<>();
  private final Set<Object> testedCodes = new HashSet<>();
  private final Queue<Cell> unlinkedCells = new ArrayDeque<>();

  /** The index of the peer of each value node. */
  private int[] valueNodePeers = new int[0];

  private int[] componentRanks = new int[0];

  FlowModel(MappingGraph graph) {
    graph.layouts().forEach(this::addPeer);
  }

  List<PeerNodes> getPeers() {
    return peers;
  }

  PeerNodes getPeer(String name) {
    return Objects.requireNonNull(peersByName.get(name), name);
  }

  /** Lists the columns whose values mean something to other members. */
  static List<ColumnId> listValueColumns(Layout layout) {
    List<ColumnId> columns = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < layout.tables().size(); tableIndex++) {
      Table table = layout.tables().get(tableIndex);
      for (int index = 0; !table.isCodeTable() && index < table.columns().size(); index++) {
        if (holdsValues(layout, table.columns().get(index))) {
          columns.add(new ColumnId(tableIndex, index));
        }
      }
    }
    return columns;
  }

  static boolean holdsValues(Layout layout, Column column) {
    return !column.local() || layout.referencesCodeTable(column);
  }

  private void addPeer(String name, Layout layout) {
    List<TableNodes> tables =
        layout.tables().stream().map(table -> new TableNodes(table, peers.size(), masks)).toList();
    PeerNodes peer =
        new PeerNodes(
            name,
            peers.size(),
            layout,
            tables,
            masks.addCondition(),
            masks.addCondition(),
            masks.addCondition());
    peers.add(peer);
    peersByName.put(name, peer);
    masks.addEdge(peer.storedNode(), TRUE_NODE, peer.arrivalNode());
    for (TableNodes table : tables) {
      masks.addEdge(peer.storedNode(), TRUE_NODE, internNode(table.storedVariant, ROW));
      for (int node : table.filledNodes) {
        masks.addEdge(peer.storedNode(), TRUE_NODE, node);
      }
    }
    for (ColumnId id : listValueColumns(layout)) {
      internNode(tables.get(id.tableIndex()).storedVariant, id.columnIndex());
    }
  }

  List<RuleNodes> addMapping(Mapping mapping) {
    PeerNodes source = getPeer(mapping.source());
    masks.addEdge(source.arrivalNode(), TRUE_NODE, getPeer(mapping.target()).arrivalNode());
    return mapping.rules().stream()
        .map(rule -> addRule(mapping, rule, source.activeNode()))
        .toList();
  }

  /** Adds a rule that applies while {@code switchNode} is set. */
  RuleNodes addRule(Mapping mapping, Rule rule, int switchNode) {
    PeerNodes source = getPeer(mapping.source());
    TableNodes target = getPeer(mapping.target()).tables().get(rule.targetTableIndex());
    Select select = rule.select();
    List<Entry> entries = new ArrayList<>();
    int leadingIndex = -1;
    int condition = compileConditions(Selects.listRequiredConjuncts(select), select, source);
    for (int index = 0; index < select.from().size(); index++) {
      CodeTransfer codes = new CodeTransfer(select, source.layout(), index);
      testedCodes.addAll(codes.getTestedCodes());
      TableNodes table = source.tables().get(select.from().get(index).tableIndex());
      int acceptedNode =
          table.acceptedNodes.computeIfAbsent(
              List.of(codes.getFilters(), select.storedOnly()), _ -> masks.addCondition());
      Entry entry = new Entry(target, codes, select.storedOnly(), acceptedNode);
      entries.add(entry);
      if (!table.table.isCodeTable()) {
        table.readers.add(entry);
        table.selectorColumns.addAll(codes.getRequiredCodes().keySet());
        if (!select.from().get(index).optional()) {
          leadingIndex = leadingIndex < 0 ? index : leadingIndex;
          condition = masks.intersectConditions(condition, entry.acceptedNode);
        }
      }
    }
    // In network scope, the other rows of a join can come from any member.
    int gateNode = masks.addCondition();
    masks.addEdge(
        masks.intersectConditions(
            select.storedOnly() ? source.storedNode() : source.arrivalNode(),
            mapping.networkScope() ? TRUE_NODE : condition),
        switchNode,
        gateNode);
    RuleNodes nodes = new RuleNodes(mapping, rule, gateNode, leadingIndex, entries);
    addOutputs(nodes, source, target);
    return nodes;
  }

  /** While {@code switchNode} is set, the rule needs only a row of its leading entry. */
  void relaxRule(RuleNodes rule, int switchNode) {
    masks.addEdge(switchNode, rule.getAcceptedNode(), rule.gateNode());
  }

  private void addOutputs(RuleNodes nodes, PeerNodes source, TableNodes target) {
    Select select = nodes.rule().select();
    boolean hasNetworkScope = nodes.mapping().networkScope();
    int[] joinedNodes = compileJoins(nodes, source);
    for (int column = 0; column < select.outputs().size(); column++) {
      Expression output = select.outputs().get(column);
      if (output.equals(Expression.NULL)) {
        if (!nodes.rule().listsColumn(column)
            && target.table.columns().get(column).defaultValue() != null) {
          masks.addEdge(nodes.gateNode(), TRUE_NODE, target.comparableNodes[column]);
        }
        continue;
      }
      List<ColumnRef> inputs = listInputs(output, select, source.layout());
      int joined = TRUE_NODE;
      int known = TRUE_NODE;
      for (ColumnRef input : hasNetworkScope ? List.<ColumnRef>of() : inputs) {
        joined = masks.intersectConditions(joined, joinedNodes[input.fromIndex()]);
        ColumnId id = RuleInputs.locateColumn(select, input);
        TableNodes table = source.tables().get(id.tableIndex());
        // A key that is made from a primary key stands for the whole row, NULLs too.
        if (!(output instanceof Expression.MakeKey
            && table.table.primaryKey().contains(id.columnIndex()))) {
          known = masks.intersectConditions(known, table.filledNodes[id.columnIndex()]);
        }
      }
      known = masks.intersectConditions(joined, known);
      masks.addEdge(nodes.gateNode(), known, target.filledNodes[column]);
      if (!(output instanceof Expression.MakeKey)) {
        int valueGate =
            masks.intersectConditions(nodes.gateNode(), inputs.size() > 1 ? known : joined);
        for (ColumnRef input : inputs) {
          nodes
              .entries()
              .get(input.fromIndex())
              .transfers
              .add(new Transfer(input.columnIndex(), column, valueGate));
        }
      }
    }
    if (nodes.leadingIndex() < 0 || hasNetworkScope) {
      masks.addEdge(nodes.gateNode(), TRUE_NODE, internNode(target.internVariant(Map.of()), ROW));
    } else {
      nodes.entries().get(nodes.leadingIndex()).rowGateNode = nodes.gateNode();
    }
  }

  /** Returns, for each entry, a node that is set if a row of it can be joined. */
  private int[] compileJoins(RuleNodes nodes, PeerNodes source) {
    Select select = nodes.rule().select();
    int[] gates = new int[select.from().size()];
    for (int index = 0; index < gates.length; index++) {
      int gate = TRUE_NODE;
      if (index > nodes.leadingIndex()) {
        List<Condition> conjuncts = Conditions.listConjuncts(select.from().get(index).on());
        int condition = compileConditions(conjuncts, select, source);
        if (!Selects.getTable(select, source.layout(), index).isCodeTable()) {
          condition = masks.intersectConditions(condition, nodes.entries().get(index).acceptedNode);
        }
        for (Condition conjunct : conjuncts) {
          if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
              && Math.min(left.fromIndex(), right.fromIndex()) < index) {
            gate = gates[Math.min(left.fromIndex(), right.fromIndex())];
          }
        }
        gate = masks.intersectConditions(gate, condition);
      }
      gates[index] = gate;
    }
    return gates;
  }

  /** Lists the columns that {@code output} reads. A code table stands for the joined column. */
  static List<ColumnRef> listInputs(Expression output, Select select, Layout layout) {
    return Expressions.listColumns(List.of(output)).stream()
        .map(
            column ->
                Selects.getTable(select, layout, column.fromIndex()).isCodeTable()
                    ? findCodeColumn(column.fromIndex(), select, layout)
                    : column)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private static @Nullable ColumnRef findCodeColumn(int codeIndex, Select select, Layout layout) {
    for (Condition conjunct : Conditions.listConjuncts(select)) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
          && (left.fromIndex() == codeIndex || right.fromIndex() == codeIndex)) {
        ColumnRef other = left.fromIndex() == codeIndex ? right : left;
        if (!Selects.getTable(select, layout, other.fromIndex()).isCodeTable()
            && (other.fromIndex() < codeIndex
                || !select.from().get(other.fromIndex()).optional())) {
          return other;
        }
      }
    }
    return null;
  }

  private int compileConditions(List<Condition> conjuncts, Select select, PeerNodes source) {
    int condition = TRUE_NODE;
    for (List<Input> clause : RuleInputs.listClauses(conjuncts, select, source.layout())) {
      int clauseNode =
          clause.size() == 1 ? getInputNode(clause.getFirst(), source) : masks.addCondition();
      if (clause.size() > 1) {
        clause.forEach(input -> masks.addEdge(getInputNode(input, source), TRUE_NODE, clauseNode));
      }
      condition = masks.intersectConditions(condition, clauseNode);
    }
    return condition;
  }

  private static int getInputNode(Input input, PeerNodes source) {
    if (input.isCompared()
        && !holdsValues(source.layout(), source.layout().getColumn(input.column()))) {
      return source.storedNode();
    }
    TableNodes table = source.tables().get(input.column().tableIndex());
    return (input.seesDefault() ? table.comparableNodes : table.filledNodes)
        [input.column().columnIndex()];
  }

  private int internNode(Variant variant, int column) {
    int node = column == ROW ? variant.rowNode : variant.valueNodes[column];
    if (node != 0) {
      return node;
    }
    node = column == ROW ? masks.addCondition() : masks.addValueNode();
    unlinkedCells.add(new Cell(variant, column));
    if (column == ROW) {
      variant.rowNode = node;
      masks.addEdge(node, TRUE_NODE, variant.table.rowNode);
    } else {
      variant.valueNodes[column] = node;
      if (node >= valueNodePeers.length) {
        valueNodePeers = Arrays.copyOf(valueNodePeers, 2 * node);
      }
      valueNodePeers[node] = variant.table.peerIndex;
    }
    return node;
  }

  /** Finds the variants that rules can write, and links their cells. */
  void finishModel() {
    while (!unlinkedCells.isEmpty()) {
      Cell cell = unlinkedCells.remove();
      Variant variant = cell.variant();
      int node = internNode(variant, cell.column());
      for (Entry entry : variant.table.readers) {
        if (entry.readsOnlyStoredRows && !variant.equals(variant.table.storedVariant)) {
          continue;
        }
        entry
            .targetVariants
            .computeIfAbsent(
                variant,
                _ ->
                    Optional.ofNullable(entry.codes.transferCodes(variant.codes, testedCodes))
                        .map(
                            codes ->
                                entry.codes.addCaseResults(codes, entry.target.selectorColumns))
                        .map(entry.target::internVariant))
            .ifPresent(target -> linkCell(node, cell.column(), entry, target));
      }
    }
    componentRanks = masks.rankReachedComponents();
  }

  private void linkCell(int node, int column, Entry entry, Variant target) {
    if (column == ROW) {
      masks.addEdge(node, TRUE_NODE, entry.acceptedNode);
      if (entry.rowGateNode != 0) {
        masks.addEdge(node, entry.rowGateNode, internNode(target, ROW));
      }
    }
    for (Transfer transfer : entry.transfers) {
      if (transfer.sourceColumn() == column) {
        masks.addEdge(node, transfer.gateNode(), internNode(target, transfer.targetColumn()));
      }
    }
  }

  /**
   * Returns lanes for those value columns of {@code member} that a rule reads. Columns that flow
   * alike, such as all members' dates, get one plane if possible, so that one change moves them
   * all.
   */
  List<Lane> listLanes(PeerNodes member) {
    return listValueColumns(member.layout()).stream()
        .filter(id -> masks.hasEdges(getStoredNode(member, id)))
        .gather(Gatherers.windowFixed(MaskGraph.PLANE_COUNT))
        .map(columns -> new Lane(member, assignPlanes(member, columns)))
        .toList();
  }

  private Map<Integer, ColumnId> assignPlanes(PeerNodes member, List<ColumnId> columns) {
    Map<Integer, ColumnId> byPlane = new HashMap<>();
    ToIntFunction<ColumnId> getRank = id -> componentRanks[getStoredNode(member, id)];
    for (ColumnId id : columns.stream().sorted(Comparator.comparingInt(getRank)).toList()) {
      int plane = getRank.applyAsInt(id) % MaskGraph.PLANE_COUNT;
      for (int fallback = MaskGraph.PLANE_COUNT - 1; byPlane.containsKey(plane); fallback--) {
        plane = fallback;
      }
      byPlane.put(plane, id);
    }
    return byPlane;
  }

  private static int getStoredNode(PeerNodes member, ColumnId id) {
    return member.tables().get(id.tableIndex()).storedVariant.valueNodes[id.columnIndex()];
  }

  /** Replaces the followed lanes, which are 64 at most. Afterwards no peer is active. */
  void followLanes(List<Lane> lanes) {
    masks.rollBack(0);
    peers.forEach(peer -> masks.setCondition(peer.activeNode(), MaskGraph.ALL_LANES));
    // Values move fewer times if the conditions are final.
    for (int index = 0; index < lanes.size(); index++) {
      masks.setCondition(lanes.get(index).member().storedNode(), 1L << index);
    }
    masks.propagateChanges();
    for (int index = 0; index < lanes.size(); index++) {
      Lane lane = lanes.get(index);
      long laneBit = 1L << index;
      lane.columns()
          .forEach((plane, id) -> masks.setValue(getStoredNode(lane.member(), id), plane, laneBit));
    }
    masks.propagateChanges();
    peers.forEach(peer -> masks.clearCondition(peer.activeNode()));
  }

  int getPeerIndex(int valueNode) {
    return valueNodePeers[valueNode];
  }

  /** Returns, for each peer and plane, the lanes whose column arrives there. */
  long[][] collectArrivals() {
    long[][] arrivals = new long[peers.size()][MaskGraph.PLANE_COUNT];
    masks.visitValueChanges(
        0, (node, plane, lanes) -> arrivals[getPeerIndex(node)][plane] |= lanes);
    return arrivals;
  }

  boolean holdsInLane(int condition, int lane) {
    return masks.isSet(condition, 0, lane);
  }

  /** Says why {@code rule}, whose gate is closed in {@code lane}, passes on no row. */
  String describeClosedGate(RuleNodes rule, int lane) {
    Select select = rule.rule().select();
    PeerNodes source = getPeer(rule.mapping().source());
    String prefix = "the rule on line " + rule.rule().line();
    if (select.storedOnly()) {
      return prefix + " reads ONLY stored rows";
    }
    for (int index = 0; index < select.from().size(); index++) {
      TableNodes table = source.tables().get(select.from().get(index).tableIndex());
      if (!select.from().get(index).optional()
          && !table.table.isCodeTable()
          && !holdsInLane(rule.entries().get(index).acceptedNode, lane)) {
        return prefix
            + (holdsInLane(table.rowNode, lane)
                ? " filters out the codes in "
                : " needs the table ")
            + source.name()
            + "."
            + table.table.name();
      }
    }
    return prefix
        + " needs a value in "
        + RuleInputs.listClauses(Selects.listRequiredConjuncts(select), select, source.layout())
            .stream()
            .filter(
                clause ->
                    clause.stream()
                        .noneMatch(input -> holdsInLane(getInputNode(input, source), lane)))
            .limit(1)
            .flatMap(List::stream)
            .map(input -> formatColumn(source, input.column()))
            .collect(Collectors.joining(" or "));
  }

  /** Returns {@code peer.table.column}. */
  static String formatColumn(PeerNodes peer, ColumnId id) {
    return peer.name() + "." + peer.tables().get(id.tableIndex()).formatColumn(id.columnIndex());
  }
}
