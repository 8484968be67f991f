package org.peerquery.check;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Puts this host's peers under queries, writes, edits and faults, and records it all. Each commit
 * and each edit is followed at once by a query at a peer of any host, which tests freshness on one
 * clock.
 */
public final class Recorder {
  public static final long DEFAULT_QUERY_TIMEOUT_MILLIS = 2000;

  private static final int MAX_INSERTED_COUNT_PER_PEER = 6;
  private static final int WARM_UP_ROUND_COUNT = 20;
  private static final int WARM_UP_CONNECTION_COUNT = 8;

  /**
   * The mean rates, for each second and for this host. A rate of 0 turns that activity off.
   *
   * <p>Those from {@code roleChanges} on are off by default, because each aims at one mechanism and
   * disturbs the others. bench/check-history combines them; see journal/history-checker.md.
   */
  public record Rates(
      double queries,
      double writes,
      double edits,
      double faults,
      double roleChanges,
      double cacheProbes,
      double queryVariants,
      double maintenance,
      double delayedChanges,
      double publishes,
      double snapshotFaults) {}

  private interface Step {
    void runStep(Random random) throws Exception;
  }

  private final RecordingClient client;
  private final List<ClusterFile.Peer> localPeers;
  private final ExecutorService executor;
  private final AtomicLong newestVersion = new AtomicLong(1);

  /** Confined to the thread that writes. */
  private final List<Letter> insertedLetters = new ArrayList<>();

  private Recorder(RecordingClient client, ExecutorService executor) {
    this.client = client;
    this.executor = executor;
    localPeers = client.listLocalPeers();
  }

  /**
   * Starts this host's stopped peers, records for {@code duration}, and leaves them all running.
   */
  public static void recordHistory(
      Path stateDirectory,
      Path historyDirectory,
      Duration duration,
      Rates rates,
      long queryTimeoutMillis,
      long seed)
      throws IOException, InterruptedException, ExecutionException {
    if (queryTimeoutMillis < 1) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--timeout-ms is " + queryTimeoutMillis + "; it must be positive");
    }
    try (RecordingClient client =
            new RecordingClient(stateDirectory, historyDirectory, queryTimeoutMillis);
        FaultInjector faults = new FaultInjector(client, stateDirectory, rates.roleChanges() > 0)) {
      if (rates.delayedChanges() > 0
          && !client.cluster.peers().stream()
              .allMatch(peer -> peer.host().equals(ChangeDelayer.HOST_NAME))) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "--delayed-changes needs a cluster from 'cluster init' whose only host is localhost");
      }
      if (rates.publishes() + rates.snapshotFaults() > 0
          && client.listSnapshotMembers().isEmpty()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "--publishes and --snapshot-faults need a network from 'history init --snapshots', and a snapshot member on this host");
      }
      faults.restoreAll();
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        Recorder recorder = new Recorder(client, executor);
        recorder.warmUpClient();
        Deadline deadline = Deadline.afterMillis(duration.toMillis());
        Random seeds = new Random(seed);
        PublishProber prober = new PublishProber(client);
        SnapshotFaults snapshotFaults = new SnapshotFaults(client, faults, prober, executor);
        List<Future<?>> loops =
            List.of(
                recorder.startLoop(rates.queries(), deadline, seeds, recorder::startQuery),
                recorder.startLoop(rates.writes(), deadline, seeds, recorder::writeLetter),
                recorder.startLoop(rates.edits(), deadline, seeds, recorder::editMapping),
                // Two loops let faults overlap.
                recorder.startLoop(rates.faults() / 2, deadline, seeds, faults::injectFault),
                recorder.startLoop(rates.faults() / 2, deadline, seeds, faults::injectFault),
                // A new loop goes last, so that it does not change the seeds of the others.
                recorder.startLoop(
                    rates.roleChanges(), deadline, seeds, new RoleChanger(client)::changeRole),
                recorder.startLoop(
                    rates.cacheProbes(), deadline, seeds, new CacheProber(client)::probeCaches),
                recorder.startLoop(
                    rates.queryVariants(), deadline, seeds, recorder::startQueryVariant),
                recorder.startLoop(
                    rates.maintenance(),
                    deadline,
                    seeds,
                    new DatabaseMaintainer(client, executor)::maintainDatabase),
                recorder.startLoop(rates.delayedChanges(), deadline, seeds, faults::delayChanges),
                recorder.startLoop(
                    rates.publishes(),
                    deadline,
                    seeds,
                    random ->
                        executor.execute(
                            () ->
                                prober.probePublish(
                                    pickElement(client.listSnapshotMembers(), random), random))),
                recorder.startLoop(
                    rates.snapshotFaults() / 2, deadline, seeds, snapshotFaults::injectFault),
                recorder.startLoop(
                    rates.snapshotFaults() / 2, deadline, seeds, snapshotFaults::injectFault));
        for (Future<?> loop : loops) {
          loop.get();
        }
      }
      faults.restoreAll();
    }
  }

  static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /**
   * Keeps this JVM's class loading and first handshakes out of the recorded times. It sends no
   * query.
   */
  private void warmUpClient() throws InterruptedException {
    for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
      executor.invokeAll(
          localPeers.stream()
              .flatMap(
                  peer ->
                      Collections.<Callable<Response>>nCopies(
                          WARM_UP_CONNECTION_COUNT, () -> client.readResource(peer, "/health"))
                          .stream())
              .toList());
    }
  }

  /** Runs {@code step} at Poisson arrival times. A step that blocks delays the later ones. */
  private Future<?> startLoop(double rate, Deadline deadline, Random seeds, Step step) {
    Random random = new Random(seeds.nextLong());
    return executor.submit(
        () -> {
          long scheduledNanos = System.nanoTime();
          while (rate > 0) {
            scheduledNanos += (long) (random.nextExponential() * 1e9 / rate);
            while (System.nanoTime() < scheduledNanos && !deadline.isExpired()) {
              Thread.sleep(1);
            }
            if (deadline.isExpired()) {
              break;
            }
            step.runStep(new Random(random.nextLong()));
            // After a long step, the missed ones are dropped instead of run in a burst.
            scheduledNanos = Math.max(scheduledNanos, System.nanoTime() - 1_000_000_000L);
          }
          return null;
        });
  }

  private void startQuery(Random random) {
    ClusterFile.Peer peer = pickElement(localPeers, random);
    String sql =
        CheckNetwork.QUERIES.get(
            random.nextBoolean() ? 0 : random.nextInt(CheckNetwork.QUERIES.size()));
    String sender = CheckNetwork.formatSender(pickSenderIndex(random));
    Long version =
        random.nextInt(20) == 0
            ? Long.valueOf(Math.max(1, newestVersion.get() - random.nextInt(10)))
            : null;
    executor.execute(() -> client.recordQuery(peer, sql, sender, version));
  }

  private void startQueryVariant(Random random) {
    ClusterFile.Peer peer = pickElement(localPeers, random);
    String sql = QueryVariants.drawQuery(peer.name(), random);
    String sender = CheckNetwork.formatSender(pickSenderIndex(random));
    executor.execute(() -> client.recordQuery(peer, sql, sender, null));
  }

  private void startProbe(String sender, Random random) {
    ClusterFile.Peer peer = pickElement(client.cluster.peers(), random);
    executor.execute(() -> client.recordQuery(peer, CheckNetwork.QUERIES.getFirst(), sender, null));
  }

  /** Favours the low indexes. */
  private static int pickSenderIndex(Random random) {
    return random.nextInt(1 + random.nextInt(CheckNetwork.SENDER_COUNT));
  }

  private void writeLetter(Random random) {
    if (insertedLetters.size() > random.nextInt(MAX_INSERTED_COUNT_PER_PEER * localPeers.size())) {
      Letter letter = insertedLetters.remove(random.nextInt(insertedLetters.size()));
      client.recordDelete(letter);
      startProbe(letter.sender(), random);
      return;
    }
    Letter letter =
        CheckNetwork.createLetter(
            pickElement(localPeers, random).name(),
            client.history.createUniqueText(),
            random.nextInt(CheckNetwork.SENDER_COUNT),
            client.cluster.peers().size(),
            random);
    if (random.nextInt(10) == 0) {
      client.history.recordOperation(
          new Request.Rollback(letter),
          () -> {
            startProbe(letter.sender(), random);
            return client.getDatabase(letter.peer()).insertAndRollBack(letter);
          });
    } else {
      client.recordInsert(letter);
      insertedLetters.add(letter);
      startProbe(letter.sender(), random);
    }
  }

  /**
   * Prefers a mapping that is missing, so that deletes and leaves do not take the network apart.
   */
  private void editMapping(Random random) {
    List<String> names = client.listMappingsInto(localPeers);
    Response listing = client.readResource(pickElement(localPeers, random), "/v1/network");
    List<String> missingNames = new ArrayList<>();
    if (listing.status() == 200) {
      newestVersion.accumulateAndGet(listing.parseVersion(), Math::max);
      missingNames.addAll(names);
      missingNames.removeAll(listing.parseBody().path("mappings").findValuesAsText("name"));
    }
    String name =
        pickElement(
            missingNames.isEmpty() || random.nextInt(4) == 0 ? names : missingNames, random);
    Request.Edit edit =
        random.nextInt(12) == 0 ? new Request.Edit(name, null) : client.createEdit(name, random);
    // Edits overlap, so that some are in flight when a fault begins.
    executor.execute(
        () -> {
          client.recordEdit(edit);
          client.recordQuery(
              pickElement(client.cluster.peers(), random),
              CheckNetwork.QUERIES.getFirst(),
              CheckNetwork.getStoredSender(CheckNetwork.Link.parseName(name).source()),
              null);
          client.recordQuery(
              pickElement(client.cluster.peers(), random),
              CheckNetwork.QUERIES.getFirst(),
              CheckNetwork.formatSender(pickSenderIndex(random)),
              null);
        });
  }
}
