package org.peerquery.lint;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.FlowModel.Lane;
import org.peerquery.lint.FlowModel.RuleNodes;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/**
 * Ranks mappings by what their repair would regain. The unit is an <em>arrival</em>: one stored
 * column of one member that reaches one other member.
 *
 * <p>Each possible repair is in the {@link FlowModel} behind a switch. In a large network, a first
 * pass estimates the gain of each mapping from the first members that gain, and a second counts
 * that of the best (journal/losses.md).
 */
public final class LossRanker {
  private static final int MAX_MAPPING_COUNT = 20;
  private static final int FINALIST_COUNT = 30;
  private static final int SAMPLED_ASKER_COUNT = 24;

  /** Counting the gain of every mapping can take time cubic in the members. */
  private static final int MAX_EXACT_MEMBER_COUNT = 256;

  /**
   * The ranking of one version.
   *
   * @param columnCount the stored columns of all members that hold values
   * @param arrivalCount the arrivals in this version
   * @param repairableCount the mappings with a gain, of which {@code mappings} has the first
   */
  public record Report(
      long version,
      int memberCount,
      long columnCount,
      long arrivalCount,
      int repairableCount,
      List<MappingLoss> mappings) {}

  /**
   * What one mapping could regain.
   *
   * @param gain the arrivals that all its repairs add together
   * @param sourceCount the members whose columns would arrive
   * @param askerCount the members at which they would arrive
   * @param repairs those that gain by themselves, the best first
   */
  public record MappingLoss(
      String mapping,
      String source,
      String target,
      long gain,
      int sourceCount,
      int askerCount,
      List<String> repairs) {}

  /** A switch of the model, and what it has gained so far. */
  private static final class Trial {
    final int switchNode;

    /** Describes the repair, given a lane in which it gains. */
    final IntFunction<String> describer;

    final BitSet sources = new BitSet();
    final BitSet askers = new BitSet();
    long gain;
    @Nullable String detail;

    Trial(int switchNode, IntFunction<String> describer) {
      this.switchNode = switchNode;
      this.describer = describer;
    }
  }

  private record Candidate(Mapping mapping, Trial estimate, Trial whole, List<Trial> repairs) {}

  private final MappingGraph graph;
  private final Deadline deadline;
  private final FlowModel model;
  private final BitSet members = new BitSet();

  private LossRanker(MappingGraph graph, Deadline deadline) {
    this.graph = graph;
    this.deadline = deadline;
    model = new FlowModel(graph);
    for (int index = 0; index < model.getPeers().size(); index++) {
      members.set(index, !graph.departedPeers().contains(model.getPeers().get(index).name()));
    }
  }

  /**
   * Takes one thread for seconds in a network of hundreds.
   *
   * @throws PeerQueryException {@code DEADLINE_EXCEEDED}, rather than an incomplete ranking
   */
  public static Report rankMappings(MappingGraph graph, Deadline deadline) {
    return new LossRanker(graph, deadline).createReport();
  }

  private Report createReport() {
    ColumnMeanings meanings = ColumnMeanings.createWithoutSamples();
    MeaningMatcher matcher = new MeaningMatcher(meanings, meanings);
    List<Candidate> candidates =
        streamMappings().map(mapping -> addCandidate(mapping, matcher)).toList();
    model.finishModel();
    List<List<Lane>> groups =
        members.stream()
            .mapToObj(model.getPeers()::get)
            .flatMap(member -> model.listLanes(member).stream())
            .gather(Gatherers.windowFixed(Long.SIZE))
            .toList();
    int maxAskerCount =
        members.cardinality() > MAX_EXACT_MEMBER_COUNT ? SAMPLED_ASKER_COUNT : Integer.MAX_VALUE;
    long arrivalCount = 0;
    for (List<Lane> lanes : groups) {
      RepairTrials trials = new RepairTrials(model, members, lanes);
      arrivalCount += trials.countArrivals();
      candidates.forEach(each -> runTrial(each.estimate(), trials, lanes, maxAskerCount));
    }
    List<Candidate> ranked = sortByGain(candidates, Candidate::estimate);
    List<Candidate> finalists = ranked.stream().limit(FINALIST_COUNT).toList();
    for (List<Lane> lanes : groups) {
      RepairTrials trials = new RepairTrials(model, members, lanes);
      for (Candidate finalist : finalists) {
        runTrial(finalist.whole(), trials, lanes, Integer.MAX_VALUE);
        finalist.repairs().forEach(each -> runTrial(each, trials, lanes, maxAskerCount));
      }
    }
    return new Report(
        graph.version(),
        members.cardinality(),
        members.stream()
            .mapToLong(
                index -> FlowModel.listValueColumns(model.getPeers().get(index).layout()).size())
            .sum(),
        arrivalCount,
        ranked.size(),
        sortByGain(finalists, Candidate::whole).stream()
            .limit(MAX_MAPPING_COUNT)
            .map(LossRanker::describeCandidate)
            .toList());
  }

  private static List<Candidate> sortByGain(
      List<Candidate> candidates, Function<Candidate, Trial> getTrial) {
    return candidates.stream()
        .filter(candidate -> getTrial.apply(candidate).gain > 0)
        .sorted(Comparator.comparingLong(candidate -> -getTrial.apply(candidate).gain))
        .toList();
  }

  /** A mapping of which no rule is in force is one without rules. */
  private Stream<Mapping> streamMappings() {
    return Stream.concat(
        graph.mappings().values().stream(),
        graph.brokenMappings().values().stream()
            .filter(broken -> !graph.mappings().containsKey(broken.name()))
            .filter(
                broken ->
                    graph.layouts().keySet().containsAll(List.of(broken.source(), broken.target())))
            .map(
                broken ->
                    new Mapping(
                        broken.name(), broken.source(), broken.target(), false, List.of())));
  }

  private Candidate addCandidate(Mapping mapping, MeaningMatcher matcher) {
    checkDeadline();
    int switchNode = model.masks.addCondition();
    Candidate candidate =
        new Candidate(
            mapping,
            new Trial(switchNode, _ -> ""),
            new Trial(switchNode, _ -> ""),
            new ArrayList<>());
    Set<Integer> relayedTables =
        mapping.rules().stream()
            .filter(rule -> !rule.select().storedOnly())
            .map(Rule::targetTableIndex)
            .collect(Collectors.toSet());
    for (RuleNodes nodes : model.addMapping(mapping)) {
      Rule rule = nodes.rule();
      Select select = rule.select();
      if (!select.storedOnly() && copiesLeadingValue(nodes)) {
        model.relaxRule(
            nodes,
            addRepair(
                candidate,
                lane ->
                    "pass on the rows that are dropped because "
                        + model.describeClosedGate(nodes, lane)));
      } else if (select.storedOnly() && !relayedTables.contains(rule.targetTableIndex())) {
        model.addRule(
            mapping,
            new Rule(
                rule.targetTableIndex(),
                new Select(select.from(), select.where(), select.outputs(), false),
                rule.line()),
            addRepair(
                candidate, _ -> "add a copy of the rule on line " + rule.line() + " without ONLY"));
      }
    }
    for (ColumnRepair repair : ColumnRepair.findRepairs(mapping, graph, matcher)) {
      model.addRule(
          mapping,
          repair.createRule(mapping, graph.getLayout(mapping.target())),
          addRepair(
              candidate,
              _ ->
                  "copy %s to %s (%s)"
                      .formatted(
                          FlowModel.formatColumn(model.getPeer(mapping.source()), repair.source()),
                          FlowModel.formatColumn(model.getPeer(mapping.target()), repair.target()),
                          repair.evidence())));
    }
    return candidate;
  }

  /** Without its joins, any other rule would write only keys and literals. */
  private boolean copiesLeadingValue(RuleNodes nodes) {
    List<Expression> outputs = nodes.rule().select().outputs();
    Table table =
        graph.getLayout(nodes.mapping().target()).tables().get(nodes.rule().targetTableIndex());
    return IntStream.range(0, outputs.size())
        .filter(column -> table.columns().get(column).referencedTable() == null)
        .mapToObj(outputs::get)
        .filter(output -> !(output instanceof Expression.MakeKey))
        .anyMatch(
            output -> Expressions.listFromIndexes(List.of(output)).contains(nodes.leadingIndex()));
  }

  private int addRepair(Candidate candidate, IntFunction<String> describer) {
    int switchNode = model.masks.addCondition();
    model.masks.addEdge(candidate.whole().switchNode, MaskGraph.TRUE_NODE, switchNode);
    candidate.repairs().add(new Trial(switchNode, describer));
    return switchNode;
  }

  private void runTrial(Trial trial, RepairTrials trials, List<Lane> lanes, int maxAskerCount) {
    checkDeadline();
    RepairTrials.Gain gain = trials.runTrial(trial.switchNode, maxAskerCount);
    trial.gain += gain.arrivalCount();
    trial.askers.or(gain.askers());
    for (long rest = gain.lanes(); rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      trial.sources.set(lanes.get(lane).member().index());
      if (trial.detail == null) {
        trial.detail = trial.describer.apply(lane);
      }
    }
  }

  private static MappingLoss describeCandidate(Candidate candidate) {
    Mapping mapping = candidate.mapping();
    Trial whole = candidate.whole();
    return new MappingLoss(
        mapping.name(),
        mapping.source(),
        mapping.target(),
        whole.gain,
        whole.sources.cardinality(),
        whole.askers.cardinality(),
        candidate.repairs().stream()
            .filter(trial -> trial.gain > 0)
            .sorted(Comparator.comparingLong(trial -> -trial.gain))
            .map(trial -> String.valueOf(trial.detail))
            .toList());
  }

  private void checkDeadline() {
    if (deadline.isExpired()) {
      throw new PeerQueryException(
          ErrorCode.DEADLINE_EXCEEDED,
          "the ranking of "
              + graph.mappings().size()
              + " mappings passed its deadline; retry when the peer is less busy");
    }
  }
}
