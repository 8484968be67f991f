package org.peerquery.lint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerquery.lint.FlowModel.Lane;
import org.peerquery.lint.FlowModel.PeerNodes;
import org.peerquery.lint.FlowModel.RuleNodes;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.RetainedNames;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/** Finds where the stored columns of one member arrive, and the mappings at which they stop. */
public final class ColumnReach {
  private static final int MAX_LOSS_COUNT = 8;

  /**
   * The columns of {@code peer} that hold values.
   *
   * @param memberCount the members other than {@code peer}
   */
  public record Report(long version, String peer, int memberCount, List<Entry> columns) {}

  /**
   * One stored column.
   *
   * @param reached by member, its {@code table.column}s in which the values can arrive
   * @param lostAt the nearest mappings from a peer with the values to one without
   */
  public record Entry(
      String table, String column, SortedMap<String, List<String>> reached, List<Loss> lostAt) {}

  public record Loss(String mapping, String target, String detail) {}

  private final MappingGraph graph;
  private final FlowModel model;
  private final PeerNodes member;
  private final Map<String, List<RuleNodes>> rulesByMapping = new HashMap<>();

  private ColumnReach(MappingGraph graph, String peer) {
    this.graph = graph;
    model = new FlowModel(graph);
    graph.mappings().forEach((name, each) -> rulesByMapping.put(name, model.addMapping(each)));
    model.finishModel();
    member = model.getPeer(peer);
  }

  /** Fails with {@code NOT_FOUND} unless {@code peer} is a member. */
  public static Report describeMember(MappingGraph graph, String peer) {
    List<ColumnId> columns = FlowModel.listValueColumns(graph.getMemberLayout(peer));
    ColumnReach reach = new ColumnReach(graph, peer);
    Map<ColumnId, Entry> entries = new HashMap<>();
    for (Lane lane : reach.model.listLanes(reach.member)) {
      reach.model.followLanes(List.of(lane));
      lane.columns()
          .forEach((plane, id) -> entries.put(id, reach.createEntry(id, reach.findCopies(plane))));
    }
    return new Report(
        graph.version(),
        peer,
        graph.layouts().size() - graph.departedPeers().size() - 1,
        columns.stream()
            .map(id -> entries.containsKey(id) ? entries.get(id) : reach.createEntry(id, Map.of()))
            .toList());
  }

  /** Returns, by other peer, the columns that receive the column in {@code plane}. */
  private Map<String, List<ColumnId>> findCopies(int plane) {
    Map<String, List<ColumnId>> copies = new HashMap<>();
    for (PeerNodes peer : model.getPeers()) {
      for (ColumnId id : FlowModel.listValueColumns(peer.layout())) {
        if (peer.index() != member.index()
            && peer.tables()
                .get(id.tableIndex())
                .receivesValue(id.columnIndex(), model.masks, plane)) {
          copies.computeIfAbsent(peer.name(), _ -> new ArrayList<>()).add(id);
        }
      }
    }
    return copies;
  }

  private Entry createEntry(ColumnId id, Map<String, List<ColumnId>> copies) {
    SortedMap<String, List<String>> reached = new TreeMap<>();
    copies.forEach(
        (peer, columns) ->
            reached.put(
                peer,
                columns.stream()
                    .map(
                        copy ->
                            model
                                .getPeer(peer)
                                .tables()
                                .get(copy.tableIndex())
                                .formatColumn(copy.columnIndex()))
                    .toList()));
    reached.keySet().removeAll(graph.departedPeers());
    Map<String, List<ColumnId>> holders = new HashMap<>(copies);
    holders.put(member.name(), List.of(id));
    Table table = member.layout().tables().get(id.tableIndex());
    return new Entry(
        table.name(), table.columns().get(id.columnIndex()).name(), reached, findLosses(holders));
  }

  /** Searches breadth first, through the peers that have the values. */
  private List<Loss> findLosses(Map<String, List<ColumnId>> holders) {
    List<Loss> losses = new ArrayList<>();
    Set<String> visited = new HashSet<>(Set.of(member.name()));
    Queue<String> queue = new ArrayDeque<>(visited);
    while (!queue.isEmpty() && losses.size() < MAX_LOSS_COUNT) {
      String peer = queue.remove();
      for (Mapping mapping : GraphIndex.getIndex(graph).getOutgoing(peer)) {
        if (!holders.containsKey(mapping.target())) {
          String detail = describeLoss(mapping, holders.getOrDefault(peer, List.of()));
          losses.add(
              new Loss(
                  RetainedNames.removeSuffixes(mapping.name()),
                  RetainedNames.removeSuffixes(mapping.target()),
                  RetainedNames.removeSuffixes(detail)));
        } else if (visited.add(mapping.target())) {
          queue.add(mapping.target());
        }
      }
    }
    return losses.stream().distinct().limit(MAX_LOSS_COUNT).toList();
  }

  private String describeLoss(Mapping mapping, List<ColumnId> columns) {
    PeerNodes source = model.getPeer(mapping.source());
    List<RuleNodes> copyingRules =
        rulesByMapping.getOrDefault(mapping.name(), List.of()).stream()
            .filter(rule -> copiesAny(rule.rule().select(), source, columns))
            .toList();
    String name = FlowModel.formatColumn(source, columns.getFirst());
    return copyingRules.isEmpty()
        ? "no rule copies " + name
        : copyingRules.stream()
            .filter(rule -> !model.holdsInLane(rule.gateNode(), 0))
            .map(rule -> model.describeClosedGate(rule, 0))
            .findFirst()
            .orElse("no rule selects or joins the rows that hold it in " + name);
  }

  private static boolean copiesAny(Select select, PeerNodes source, List<ColumnId> columns) {
    return select.outputs().stream()
        .filter(output -> !(output instanceof Expression.MakeKey))
        .flatMap(output -> FlowModel.listInputs(output, select, source.layout()).stream())
        .anyMatch(input -> columns.contains(RuleInputs.locateColumn(select, input)));
  }
}
