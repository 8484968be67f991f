package org.peerquery.bench;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.Report.Event;
import org.peerquery.bench.Scenario.Fault;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * One run against a running cluster: queries, restarts, publishes and mapping edits, each on its
 * own schedule.
 */
public final class Benchmark {
  /**
   * When a hub, a coordinator, a relay and the registry leader fail, counted from the end of the
   * warm-up.
   */
  static final Duration ROLE_FAULT_OFFSET = Duration.ofSeconds(5);

  private final ClusterUnderTest cluster;
  private final Traffic traffic;
  private final LoadProfile profile;
  private final Scenario scenario;
  private final Random random;
  private final List<CompletableFuture<?>> tasks = new CopyOnWriteArrayList<>();
  private final List<Event> events = new CopyOnWriteArrayList<>();

  private Benchmark(
      ClusterUnderTest cluster, Traffic traffic, LoadProfile profile, Scenario scenario) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.profile = profile;
    this.scenario = scenario;
    random = new Random(profile.seed() + 1);
  }

  /**
   * Runs the benchmark, and leaves all peers up and all mappings and letters as generated, also on
   * SIGINT.
   *
   * @param sampleOutput receives one line for each query, after the load has ended
   */
  public static Report runBenchmark(
      Path networkDirectory,
      Path stateDirectory,
      LoadProfile profile,
      Scenario scenario,
      @Nullable Writer sampleOutput)
      throws IOException {
    Traffic traffic =
        NetworkSpec.hasManifest(networkDirectory)
            ? new GeneratedTraffic(
                new GeneratedNetwork(NetworkSpec.readManifest(networkDirectory)),
                profile.seed(),
                scenario)
            : new FileTraffic(networkDirectory, profile.seed(), scenario);
    if (scenario.onlyKind() != null && !traffic.listKinds().contains(scenario.onlyKind())) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--kind must be one of "
              + traffic.listKinds()
              + ", but is '"
              + scenario.onlyKind()
              + "'");
    }
    if (!traffic.hasWrites() && Objects.requireNonNullElse(scenario.writesPerSecond(), 0.0) > 0) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--writes needs a file writes.jsonl in " + networkDirectory);
    }
    try (ClusterUnderTest cluster = new ClusterUnderTest(traffic.getTopology(), stateDirectory)) {
      if (!cluster.isLocal()
          && (scenario.roleFault() != null
              || scenario.downShare() + scenario.lateShare() > 0
              || computeWriteRate(cluster, traffic, scenario) > 0)) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "--role-fault, --down-share, --late-share and --writes need a cluster whose peers all run on this machine");
      }
      scenario.externalOutages().forEach(outage -> cluster.findPeers(outage.peerOrHost()));
      return new Benchmark(cluster, traffic, profile, scenario).runLoad(sampleOutput);
    }
  }

  /** By default, each local member commits once a minute. */
  private static double computeWriteRate(
      ClusterUnderTest cluster, Traffic traffic, Scenario scenario) {
    return Objects.requireNonNullElse(
        scenario.writesPerSecond(),
        cluster.isLocal() && traffic.hasWrites() ? cluster.getPeers().size() / 60.0 : 0);
  }

  private Report runLoad(@Nullable Writer sampleOutput) throws IOException {
    MappingEditor editor = new MappingEditor(cluster);
    List<Long> editOffsets = listOffsets(scenario.editInterval().toNanos());
    int downCount = countPeers(scenario.downShare());
    List<Integer> weakPeers = drawPeers(downCount + countPeers(scenario.lateShare()));
    List<Integer> downPeers = weakPeers.subList(0, downCount);
    List<Integer> latePeers = weakPeers.subList(downCount, weakPeers.size());
    List<Traffic.Edit> edits = traffic.drawEdits(editOffsets.size(), downPeers, random);
    PublishLoad publishes = new PublishLoad(cluster, traffic, profile.seed() + 4);
    publishes.removeAccessions();
    LatePeers delays = new LatePeers(cluster, scenario.lateDelay());
    UsageMeter meter = new UsageMeter(cluster);
    try (QueryRunner runner =
        new QueryRunner(
            cluster, traffic, editor.getHistory(), publishes.getHistory(), profile, scenario)) {
      FaultInjector faults = new FaultInjector(cluster, meter, runner::abandonPeer);
      Runnable restoreCluster =
          () -> {
            publishes.stopPublishes();
            faults.recoverPeers();
            delays.restorePeers();
            editor.restoreMappings();
            publishes.removeAccessions();
          };
      Thread shutdownHook = new Thread(restoreCluster);
      Runtime.getRuntime().addShutdownHook(shutdownHook);
      try {
        delays.delayPeers(latePeers);
        downPeers.forEach(peer -> faults.beginOutage(peer, Fault.KILL));
        OpenLoop loop = new OpenLoop(profile);
        recordCondition("down", downPeers);
        recordCondition(scenario.lateDelay().toMillis() + " ms late", latePeers);
        scheduleTask(loop, 0, meter::startMeasurement);
        scheduleEdits(loop, editOffsets, edits, editor, runner);
        if (cluster.isLocal()) {
          scheduleOutages(loop, faults);
        }
        scenario.externalOutages().forEach(outage -> scheduleExternalOutage(loop, outage, runner));
        WriteLoad writes =
            new WriteLoad(
                cluster, traffic, computeWriteRate(cluster, traffic, scenario), profile.seed() + 2);
        CompletableFuture<LatencySummary> commitLatency =
            CompletableFuture.supplyAsync(() -> writes.runWrites(loop), Thread.ofVirtual()::start);
        CompletableFuture<LatencySummary> publishLatency =
            CompletableFuture.supplyAsync(
                () ->
                    publishes.runPublishes(loop, scenario.publishInterval(), runner::requestQuery),
                Thread.ofVirtual()::start);
        OpenLoop.Result result =
            loop.runQueries(scheduledNanos -> runner.startQuery(loop, scheduledNanos));
        meter.stopMeasurement();
        tasks.forEach(CompletableFuture::join);
        UsageMeter.Usage usage = meter.collectUsage(loop.getEndNanos());
        RowAudit.Result audit = traffic.auditAnswers();
        if (audit != null) {
          result = applyViolations(result, audit.violations(), loop.getMeasurementStartNanos());
        }
        if (sampleOutput != null) {
          SampleWriter.writeSamples(
              result.samples(), loop.getMeasurementStartNanos(), sampleOutput);
        }
        return Report.createReport(
            traffic,
            profile,
            scenario,
            result,
            usage,
            events,
            commitLatency.join(),
            publishLatency.join(),
            audit == null ? null : audit.summary());
      } finally {
        restoreCluster.run();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
    }
  }

  private OpenLoop.Result applyViolations(
      OpenLoop.Result result, Map<Long, Verdict> violations, long measurementStartNanos) {
    List<Sample> samples = new ArrayList<>();
    for (Sample sample : result.samples()) {
      Verdict violation = violations.get(measurementStartNanos + sample.offsetNanos());
      samples.add(
          violation == null ? sample : sample.markWrong(violation, profile.timeout().toNanos()));
    }
    return new OpenLoop.Result(samples, result.lag());
  }

  /** Rounds up, so that a small cluster has a weak peer too. */
  private int countPeers(double share) {
    return BigDecimal.valueOf(share)
        .multiply(BigDecimal.valueOf(cluster.getPeers().size()))
        .setScale(0, RoundingMode.UP)
        .intValue();
  }

  /** Draws among all peers, whatever their roles. */
  private List<Integer> drawPeers(int count) {
    return new Random(profile.seed() + 5)
        .ints(0, cluster.getPeers().size())
        .distinct()
        .limit(count)
        .boxed()
        .toList();
  }

  private void recordCondition(String condition, List<Integer> peers) {
    if (!peers.isEmpty()) {
      events.add(
          new Event(
              -profile.warmUp().toSeconds(),
              profile.warmUp().plus(profile.duration()).toSeconds(),
              condition
                  + " "
                  + peers.stream()
                      .collect(
                          Collectors.groupingBy(
                              cluster::getRole, TreeMap::new, Collectors.counting()))));
    }
  }

  private void scheduleEdits(
      OpenLoop loop,
      List<Long> offsets,
      List<Traffic.Edit> edits,
      MappingEditor editor,
      QueryRunner runner) {
    // One task, because each edit was drawn for the graph that the earlier ones leave.
    scheduleTask(
        loop,
        -profile.warmUp().toNanos(),
        () -> {
          for (int index = 0; index < edits.size(); index++) {
            OpenLoop.waitUntil(loop.getMeasurementStartNanos() + offsets.get(index));
            long startNanos = System.nanoTime();
            editor.saveEdit(edits.get(index).mapping());
            Optional.ofNullable(edits.get(index).affectedQuery()).ifPresent(runner::requestQuery);
            recordEvent(loop, startNanos, "edit " + edits.get(index).mapping().name());
          }
        });
  }

  private void scheduleOutages(OpenLoop loop, FaultInjector faults) {
    int peerCount = cluster.getPeers().size();
    List<Long> offsets =
        listOffsets(
            scenario.restartsPerHour() == 0
                ? 0
                : (long) (3600e9 / (scenario.restartsPerHour() * peerCount)));
    for (int index = 0; index < offsets.size(); index++) {
      int peer = random.nextInt(peerCount);
      Fault fault = index % 3 == 1 ? Fault.PAUSE : Fault.KILL;
      scheduleTask(
          loop,
          offsets.get(index),
          () -> causeOutage(loop, faults, peer, cluster.getRole(peer), fault));
    }
    Fault roleFault = scenario.roleFault();
    if (roleFault != null) {
      scheduleTask(
          loop,
          ROLE_FAULT_OFFSET.toNanos(),
          () ->
              faults.findRolePeers().entrySet().stream()
                  .map(
                      entry ->
                          startThread(
                              () ->
                                  causeOutage(
                                      loop, faults, entry.getKey(), entry.getValue(), roleFault)))
                  .toList()
                  .forEach(CompletableFuture::join));
    }
  }

  private void scheduleExternalOutage(
      OpenLoop loop, Scenario.ExternalOutage outage, QueryRunner runner) {
    long startNanos = convertToNanoTime(outage.start());
    long endNanos = convertToNanoTime(outage.end());
    if (startNanos >= loop.getEndNanos()) {
      return;
    }
    scheduleTask(
        loop,
        startNanos - loop.getMeasurementStartNanos(),
        () -> {
          List<Integer> peers =
              cluster.findPeers(outage.peerOrHost()).stream()
                  .filter(peer -> cluster.getOutages().beginOutage(peer, startNanos))
                  .toList();
          peers.forEach(runner::abandonPeer);
          OpenLoop.waitUntil(Math.min(endNanos, loop.getEndNanos()));
          peers.forEach(peer -> cluster.getOutages().endOutage(peer, endNanos));
          recordEvent(loop, startNanos, "declared outage of " + outage.peerOrHost());
        });
  }

  private static long convertToNanoTime(Instant instant) {
    return System.nanoTime() + Duration.between(Instant.now(), instant).toNanos();
  }

  private void causeOutage(
      OpenLoop loop, FaultInjector faults, int peer, String role, Fault fault) {
    long startNanos = System.nanoTime();
    if (faults.causeOutage(peer, fault, scenario.downtime())) {
      recordEvent(
          loop,
          startNanos,
          Report.formatName(fault) + " " + cluster.getPeers().get(peer).name() + " (" + role + ")");
    }
  }

  private void recordEvent(OpenLoop loop, long startNanos, String description) {
    events.add(
        new Event(
            (startNanos - loop.getMeasurementStartNanos()) / 1e9,
            (System.nanoTime() - startNanos) / 1e9,
            description));
  }

  /** Returns the midpoints of the intervals of the run, counted from the end of the warm-up. */
  private List<Long> listOffsets(long intervalNanos) {
    return intervalNanos == 0
        ? List.of()
        : Stream.iterate(
                intervalNanos / 2 - profile.warmUp().toNanos(),
                offset -> offset < profile.duration().toNanos(),
                offset -> offset + intervalNanos)
            .toList();
  }

  private void scheduleTask(OpenLoop loop, long offsetNanos, Runnable task) {
    tasks.add(
        startThread(
            () -> {
              OpenLoop.waitUntil(loop.getMeasurementStartNanos() + offsetNanos);
              task.run();
            }));
  }

  private static CompletableFuture<Void> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofVirtual()::start);
  }
}
