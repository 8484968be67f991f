package org.peerquery.bench;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.UsageMeter.PeerUsage;

/**
 * The figures of one run, in the form of its JSON output. All but {@code failures}, {@code
 * wrongCount} and {@code sqlExecutionsPerPeerAndQuery} leave out the warm-up.
 *
 * @param neverSent the queries whose SQL text their peer had not sent before in this run
 * @param roleFaultMinute the 60 s from the failure of a hub, a coordinator, a relay and the
 *     registry leader
 * @param measuredPeerCount the peers whose CPU time or memory could be read
 * @param commitLatency that of the writes to the members' databases
 * @param publishLatency from the commit before a publish to its acknowledgement
 * @param audit null if an oracle has checked the rows of every answer
 */
public record Report(
    int peerCount,
    double rate,
    long seed,
    QueryGroup total,
    Map<String, QueryGroup> byKind,
    QueryGroup neverSent,
    Map<Long, QueryGroup> timeline,
    @Nullable QueryGroup roleFaultMinute,
    List<Event> events,
    List<Failure> failures,
    long wrongCount,
    int measuredPeerCount,
    double cpuMsPerQuery,
    Map<String, RoleUsage> byRole,
    String busiestPeer,
    double busiestPeerCores,
    double sqlExecutionsPerPeerAndQuery,
    double clientCpuMsPerQuery,
    LatencySummary schedulingLag,
    LatencySummary commitLatency,
    LatencySummary publishLatency,
    @Nullable Audit audit) {
  private static final long TIMELINE_STEP_SECONDS = 10;

  /** A set of queries. The means are over those that got an answer. */
  public record QueryGroup(
      LatencySummary latency,
      long completeCount,
      long partialCount,
      long unexplainedPartialCount,
      long refusedCount,
      long wrongCount,
      long redirectedCount,
      double meanRowCount,
      double meanResponseBytes) {
    static QueryGroup summarizeSamples(List<Sample> samples) {
      List<Sample> answered =
          samples.stream().filter(sample -> sample.verdict().outcome() != Outcome.REFUSED).toList();
      return new QueryGroup(
          LatencySummary.summarizeSamples(samples),
          countOutcome(samples, Outcome.COMPLETE),
          countOutcome(samples, Outcome.PARTIAL),
          countOutcome(samples, Outcome.UNEXPLAINED_PARTIAL),
          countOutcome(samples, Outcome.REFUSED),
          countOutcome(samples, Outcome.WRONG),
          samples.stream().filter(Sample::redirected).count(),
          answered.stream().mapToInt(Sample::rowCount).average().orElse(0),
          answered.stream().mapToInt(Sample::responseBytes).average().orElse(0));
    }
  }

  /**
   * What was checked after a run on a query file.
   *
   * @param count the pairs of an answer and a member
   * @param requiredRowCount the rows of the reference evaluator that answers had to hold
   * @param derivedRowCount the rows of answers that had to follow from their sources and paths
   */
  public record Audit(int count, int requiredRowCount, int derivedRowCount) {}

  /** An edit until its acknowledgement, or an outage until the peer serves again. */
  public record Event(double startSeconds, double durationSeconds, String description) {}

  /** The failed queries with one outcome and reason, and the first of them. */
  public record Failure(
      String outcome, String reason, int count, double firstSeconds, String firstDetail) {}

  /** The resources of the peers with one role, or of {@code all} peers. */
  public record RoleUsage(
      int peerCount, double cpuMsPerQuery, double meanPssMib, double maxPssMib) {}

  static Report createReport(
      Traffic traffic,
      LoadProfile profile,
      Scenario scenario,
      OpenLoop.Result result,
      UsageMeter.Usage usage,
      List<Event> events,
      LatencySummary commitLatency,
      LatencySummary publishLatency,
      @Nullable Audit audit) {
    List<Sample> measured = selectInterval(result.samples(), Duration.ZERO, profile.duration());
    double queriesPerMs = Math.max(1, measured.size()) / (double) profile.duration().toMillis();
    Map<String, QueryGroup> byKind = new LinkedHashMap<>();
    for (String kind : traffic.listKinds()) {
      byKind.put(
          kind,
          QueryGroup.summarizeSamples(
              measured.stream().filter(sample -> sample.kind().equals(kind)).toList()));
    }
    Map<Long, QueryGroup> timeline =
        result.samples().stream()
            .collect(
                Collectors.groupingBy(
                    sample ->
                        Math.floorDiv(sample.offsetNanos(), TIMELINE_STEP_SECONDS * 1_000_000_000)
                            * TIMELINE_STEP_SECONDS,
                    TreeMap::new,
                    Collectors.collectingAndThen(
                        Collectors.toList(), QueryGroup::summarizeSamples)));
    Map<String, RoleUsage> byRole = new LinkedHashMap<>();
    usage.peers().stream()
        .collect(Collectors.groupingBy(PeerUsage::role, TreeMap::new, Collectors.toList()))
        .forEach((role, peers) -> byRole.put(role, summarizeUsage(peers, queriesPerMs)));
    RoleUsage all = summarizeUsage(usage.peers(), queriesPerMs);
    byRole.put("all", all);
    Optional<PeerUsage> busiest =
        usage.peers().stream().max(Comparator.comparingDouble(PeerUsage::cores));
    return new Report(
        traffic.getTopology().peerNames().size(),
        profile.rate(),
        profile.seed(),
        QueryGroup.summarizeSamples(measured),
        byKind,
        QueryGroup.summarizeSamples(measured.stream().filter(Sample::neverSent).toList()),
        timeline,
        scenario.roleFault() == null
            ? null
            : QueryGroup.summarizeSamples(
                selectInterval(
                    measured,
                    Benchmark.ROLE_FAULT_OFFSET,
                    Benchmark.ROLE_FAULT_OFFSET.plusMinutes(1))),
        events.stream().sorted(Comparator.comparingDouble(Event::startSeconds)).toList(),
        groupFailures(result.samples()),
        countOutcome(result.samples(), Outcome.WRONG),
        all.peerCount(),
        all.cpuMsPerQuery(),
        byRole,
        busiest.map(peer -> peer.peer() + " (" + peer.role() + ")").orElse("unknown"),
        busiest.map(PeerUsage::cores).orElse(0.0),
        usage.peers().stream().mapToDouble(PeerUsage::sqlExecutionCount).average().orElse(0)
            / Math.max(1, result.samples().size()),
        usage.clientCpuSeconds() * 1000 / Math.max(1, measured.size()),
        result.lag(),
        commitLatency,
        publishLatency,
        audit);
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static List<Sample> selectInterval(List<Sample> samples, Duration start, Duration end) {
    return samples.stream()
        .filter(
            sample ->
                sample.offsetNanos() >= start.toNanos() && sample.offsetNanos() < end.toNanos())
        .toList();
  }

  private static RoleUsage summarizeUsage(List<PeerUsage> peers, double queriesPerMs) {
    // A peer that was down at the end of the run has no memory figure.
    var pss =
        peers.stream().mapToDouble(PeerUsage::pssMib).filter(mib -> mib > 0).summaryStatistics();
    return new RoleUsage(
        peers.size(),
        peers.stream().mapToDouble(PeerUsage::cores).sum() / queriesPerMs,
        pss.getAverage(),
        Math.max(0, pss.getMax()));
  }

  static List<Failure> groupFailures(List<Sample> samples) {
    return samples.stream()
        .filter(sample -> !sample.verdict().outcome().isSuccess())
        .collect(
            Collectors.groupingBy(
                sample -> sample.verdict().outcome() + sample.verdict().reason(),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(
            group -> {
              Verdict first = group.getFirst().verdict();
              return new Failure(
                  formatName(first.outcome()),
                  first.reason(),
                  group.size(),
                  group.getFirst().offsetNanos() / 1e9,
                  first.detail());
            })
        .toList();
  }

  private static long countOutcome(List<Sample> samples, Outcome outcome) {
    return samples.stream().filter(sample -> sample.verdict().outcome() == outcome).count();
  }
}
