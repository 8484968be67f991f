package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.NO_VERSION;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.MappingRevision;
import org.peerquery.registry.Registry;
import org.peerquery.registry.RegistryStatus;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.transport.Role;

/**
 * Edits and confirms while voters restart, lose disks, are cut off and are replaced, then checks
 * the recorded history. {@code -DfaultSeed} and {@code -DfaultCount} select other and longer runs.
 */
class RandomFaultTest {
  private static final long SEED = Long.getLong("faultSeed", 1);
  private static final int FAULT_COUNT = Integer.getInteger("faultCount", 12);
  private static final List<String> CANDIDATES = List.of("a", "b", "c", "d", "e", "f", "g");
  private static final List<String> CLIENTS = List.of("bonn", "jena");

  @TempDir Path directory;
  private final Random random = new Random(SEED);
  private final AtomicLong acknowledgedVersion = new AtomicLong();
  private final AtomicLong confirmationCount = new AtomicLong();
  private final AtomicLong attemptCount = new AtomicLong();
  private final Set<MappingRevision> observedRevisions = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> acknowledgedEdits = new ConcurrentHashMap<>();
  private final Set<String> refusedEdits = ConcurrentHashMap.newKeySet();
  private final Map<String, byte[]> oldLogs = new HashMap<>();
  private final Set<String> stoppedNodes = new TreeSet<>();
  private final Set<String> damagedVoters = new TreeSet<>();
  private RegistryNetwork network;
  private volatile boolean finished;

  /** The second network is large enough for witnesses. */
  @ParameterizedTest
  @ValueSource(strings = {"f g bonn jena", "f g bonn jena m1 m2 m3 m4 m5 m6 m7"})
  void keepsAcknowledgedChangesAndNeverConfirmsStaleVersion(String members) throws IOException {
    try (RegistryNetwork started =
        new RegistryNetwork(directory, "a b c d e", members).startNodes(members + " a b c d e")) {
      network = started;
      List<CompletableFuture<Void>> clients =
          CLIENTS.stream()
              .flatMap(
                  client ->
                      Stream.of(
                          repeatTask(() -> editMapping(client)),
                          repeatTask(() -> checkVersion(client))))
              .toList();
      try {
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
          long nextAttemptCount = attemptCount.get() + 2 + random.nextInt(8);
          waitUntil(
              "more edits have ended",
              () ->
                  attemptCount.get() >= nextAttemptCount
                      || clients.stream().anyMatch(CompletableFuture::isDone));
          injectFault();
        }
        repairNetwork();
      } finally {
        finished = true;
      }
      clients.forEach(CompletableFuture::join);

      network.awaitConfirmation("b");
      assertThat(network.putEdit("a", "b", 0)).isGreaterThan(acknowledgedVersion.get());
      checkHistory();
      System.out.printf(
          "seed %d: %d faults, %d of %d edits acknowledged, %d confirmations%n",
          SEED, FAULT_COUNT, acknowledgedEdits.size(), attemptCount.get(), confirmationCount.get());
    }
  }

  private CompletableFuture<Void> repeatTask(Runnable task) {
    return CompletableFuture.runAsync(
        () -> {
          while (!finished) {
            task.run();
          }
        },
        runnable -> Thread.ofPlatform().daemon().start(runnable));
  }

  private void editMapping(String client) {
    String sql =
        RegistryNetwork.createSql("a", client, "l.title") + " -- " + java.util.UUID.randomUUID();
    try {
      long version =
          Tasks.awaitResult(
                  network
                      .getNode(client)
                      .putMapping(client, sql, NO_VERSION, Deadline.afterMillis(800)))
              .version();
      acknowledgedEdits.put(sql, version);
      acknowledgedVersion.accumulateAndGet(version, Math::max);
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        refusedEdits.add(sql);
      }
    }
    attemptCount.incrementAndGet();
  }

  private void checkVersion(String client) {
    long expectedMinimum = acknowledgedVersion.get();
    Long version =
        Tasks.awaitResultOrNull(network.getNode(client).confirmVersion(Deadline.afterMillis(500)));
    if (version != null) {
      assertThat(version)
          .as("confirmed version with seed " + SEED)
          .isGreaterThanOrEqualTo(expectedMinimum);
      confirmationCount.incrementAndGet();
      Optional.ofNullable(
              Tasks.awaitResultOrNull(
                  network
                      .getNode(client)
                      .getMapping(client, OptionalLong.of(version), Deadline.afterMillis(500))))
          .ifPresent(observedRevisions::add);
    }
  }

  private void injectFault() throws IOException {
    String node = CANDIDATES.get(random.nextInt(CANDIDATES.size()));
    damagedVoters.removeIf(
        voter ->
            !stoppedNodes.contains(voter)
                && network.getNode(voter).getStatus().voterState()
                    != RegistryStatus.VoterState.RECOVERING);
    switch (random.nextInt(8)) {
      case 0, 1 -> repairNetwork();
      case 2 -> stopNode(node);
      case 3 -> damageDisk(node);
      case 4 -> isolateNode(node, random.nextBoolean(), random.nextBoolean());
      case 5 -> isolateNode(findLeader().orElse(node), true, random.nextBoolean());
      case 6 -> damageDisk(findLeader().orElse(node));
      default -> changeVoters(node);
    }
  }

  private Optional<String> findLeader() {
    return CANDIDATES.stream()
        .filter(
            node ->
                !stoppedNodes.contains(node)
                    && network.getNode(node).getStatus().voterState()
                        == RegistryStatus.VoterState.LEADER)
        .findAny();
  }

  private void stopNode(String node) throws IOException {
    if (stoppedNodes.add(node)) {
      network.stopNodes(node);
    }
  }

  /** Swaps the log for an earlier copy, or deletes it, at two voters at most. */
  private void damageDisk(String node) throws IOException {
    stopNode(node);
    Path log = network.resolveLog(node);
    if (Files.exists(log) && damagedVoters.size() < 2) {
      damagedVoters.add(node);
      byte[] oldLog = oldLogs.put(node, Files.readAllBytes(log));
      if (oldLog == null) {
        Files.delete(log);
      } else {
        Files.write(log, oldLog);
      }
    }
    stoppedNodes.remove(node);
    network.startNodes(node);
  }

  /** Cuts {@code node} off from the other candidates, and from one client. */
  private void isolateNode(String node, boolean cutsOutgoing, boolean cutsIncoming) {
    for (String other :
        Stream.concat(CANDIDATES.stream(), Stream.of("bonn"))
            .filter(name -> !name.equals(node))
            .toList()) {
      if (cutsOutgoing) {
        network.getCutLinks().add(List.of(node, other));
      }
      if (cutsIncoming) {
        network.getCutLinks().add(List.of(other, node));
      }
    }
  }

  /** Moves the role of {@code node}, and keeps at least five voters. Either step may time out. */
  private void changeVoters(String node) throws IOException {
    repairNetwork();
    String leader = network.awaitLeader();
    String newVoter = CANDIDATES.get(random.nextInt(CANDIDATES.size()));
    List<String> voters = network.listVoters(leader);
    if (voters.contains(node)
        && !voters.contains(newVoter)
        && Tasks.awaitResultOrNull(
                network
                    .getNode(leader)
                    .setRole(newVoter, Role.VOTER, true, Deadline.afterMillis(10_000)))
            != null) {
      Tasks.awaitResultOrNull(
          network.getNode(node).setRole(node, Role.VOTER, false, Deadline.afterMillis(10_000)));
    }
  }

  private void repairNetwork() throws IOException {
    network.getCutLinks().clear();
    for (String node : stoppedNodes) {
      network.startNodes(node);
    }
    stoppedNodes.clear();
  }

  private void checkHistory() {
    Registry registry = network.getNode("jena");
    assertThat(acknowledgedEdits).isNotEmpty();
    acknowledgedEdits.forEach(
        (sql, version) ->
            assertThat(
                    registry
                        .getMapping(
                            sql.contains("bonn") ? "bonn" : "jena",
                            OptionalLong.of(version),
                            createDeadline())
                        .join())
                .extracting(MappingRevision::version, MappingRevision::sql)
                .containsExactly(version, sql));
    observedRevisions.forEach(
        revision ->
            assertThat(
                    registry
                        .getMapping(
                            revision.name(), OptionalLong.of(revision.version()), createDeadline())
                        .join())
                .isEqualTo(revision));
    for (String client : CLIENTS) {
      assertThat(registry.getMappingHistory(client, createDeadline()).join())
          .extracting(MappingRevision::sql)
          .doesNotHaveDuplicates()
          .noneMatch(refusedEdits::contains);
    }
  }
}
