package org.peerquery.registry.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerquery.transport.Transport;

/**
 * Runs {@link QuorumReader} against a model of a log with random edits, removals and additions of
 * voters. Each entry reaches a bare majority. A member answers as any of its incarnations, with any
 * prefix of the log that reaches the mark of that incarnation.
 */
final class RandomVoterChangeTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c", "d", "e", "f");
  private static final int SEED_COUNT = 500;
  private static final int ENTRY_COUNT = 12;
  private static final int READS_PER_ENTRY = 8;

  /** Runs no retry, so that a read is a function of the first replies and their order. */
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1) {
        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
          return super.schedule(task, 1, TimeUnit.DAYS);
        }
      };

  /** One term of service of a voter, from the log entry at {@code firstIndex}. */
  private static final class Incarnation {
    final int firstIndex;
    int markIndex;
    int removalIndex = Integer.MAX_VALUE;

    Incarnation(int firstIndex) {
      this.firstIndex = firstIndex;
      markIndex = firstIndex;
    }
  }

  /** The version after an entry is its index. */
  private static final class Model {
    final Random random;
    final List<Configuration> configurationByIndex = new ArrayList<>();
    final Map<String, List<Incarnation>> incarnationsByMember = new HashMap<>();
    final Map<String, Incarnation> voters = new TreeMap<>();

    Model(long seed) {
      random = new Random(seed);
      MEMBERS.subList(0, 5).forEach(member -> addVoter(member, 0));
      appendConfiguration();
    }

    int getLastIndex() {
      return configurationByIndex.size() - 1;
    }

    void appendRandomEntry() {
      int index = getLastIndex() + 1;
      String member = MEMBERS.get(random.nextInt(MEMBERS.size()));
      if (!voters.containsKey(member)) {
        addVoter(member, index);
        appendConfiguration();
      } else if (voters.size() > 3 && random.nextBoolean()) {
        voters.remove(member).removalIndex = index;
        appendConfiguration();
      } else {
        configurationByIndex.add(configurationByIndex.getLast());
      }
      List<Incarnation> holders = new ArrayList<>(voters.values());
      Collections.shuffle(holders, random);
      holders.subList(0, holders.size() / 2 + 1).forEach(holder -> holder.markIndex = index);
    }

    /** Returns the index up to which a random disk of {@code member} has the log. */
    int drawAppliedIndex(String member) {
      List<Incarnation> incarnations = incarnationsByMember.get(member);
      Incarnation incarnation = incarnations.get(random.nextInt(incarnations.size()));
      return random.nextInt(4) > 0
          ? incarnation.markIndex
          : random.nextInt(
              incarnation.markIndex, Math.min(incarnation.removalIndex, getLastIndex()) + 1);
    }

    private void addVoter(String member, int index) {
      voters.put(member, new Incarnation(index));
      incarnationsByMember.computeIfAbsent(member, _ -> new ArrayList<>()).add(voters.get(member));
    }

    private void appendConfiguration() {
      configurationByIndex.add(
          new Configuration(
              configurationByIndex.size(),
              List.copyOf(voters.keySet()),
              voters.values().stream().map(voter -> (long) voter.firstIndex).toList()));
    }
  }

  @AfterEach
  void stopTimer() {
    timer.shutdownNow();
  }

  @Test
  void noSubsetOfOldDisksConfirmsAnOutdatedVersion() {
    int confirmationCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Model model = new Model(seed);
      for (int entryIndex = 0; entryIndex < ENTRY_COUNT; entryIndex++) {
        model.appendRandomEntry();
        for (int readIndex = 0; readIndex < READS_PER_ENTRY; readIndex++) {
          Map<String, Integer> appliedIndexes = new HashMap<>();
          MEMBERS.stream()
              .filter(model.incarnationsByMember::containsKey)
              .filter(_ -> model.random.nextInt(4) > 0)
              .forEach(member -> appliedIndexes.put(member, model.drawAppliedIndex(member)));
          // Each of the three kinds of network gets a third of the seeds.
          OptionalLong version = readVersion(model, appliedIndexes, seed % 3 / 2.0);
          if (version.isPresent()) {
            confirmationCount++;
            assertThat(version).as("seed %s", seed).hasValue(model.getLastIndex());
          }
        }
      }
    }
    assertThat(confirmationCount).isGreaterThan(SEED_COUNT * ENTRY_COUNT);
  }

  @Test
  void laggingVotersOfTheCurrentIncarnationsConfirm() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Model model = new Model(seed);
      for (int entryIndex = 0; entryIndex < ENTRY_COUNT; entryIndex++) {
        model.appendRandomEntry();
        List<String> voters = new ArrayList<>(model.voters.keySet());
        Collections.shuffle(voters, model.random);
        Map<String, Integer> appliedIndexes = new HashMap<>();
        voters
            .subList(0, voters.size() / 2 + 1)
            .forEach(voter -> appliedIndexes.put(voter, model.voters.get(voter).markIndex));
        assertThat(readVersion(model, appliedIndexes, 0))
            .as("seed %s", seed)
            .hasValue(model.getLastIndex());
      }
    }
  }

  /**
   * Reads as a member that has just started. Members without an applied index are silent.
   *
   * @param oldReleaseShare the probability that a reply has no incarnations
   */
  private OptionalLong readVersion(
      Model model, Map<String, Integer> appliedIndexes, double oldReleaseShare) {
    List<String> members = new ArrayList<>(MEMBERS);
    Collections.shuffle(members, model.random);
    Map<String, CompletableFuture<byte[]>> replies = new HashMap<>();
    members.forEach(member -> replies.put(member, new CompletableFuture<>()));
    Transport transport =
        (Transport)
            Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, _, arguments) -> replies.get((String) arguments[0]));
    CompletableFuture<QuorumReader.Reply> read =
        new QuorumReader(transport, timer, () -> members, () -> VersionStamp.NONE, _ -> {})
            .readMajority(_ -> true, 60_000);
    for (String member : members.stream().filter(appliedIndexes::containsKey).toList()) {
      int index = appliedIndexes.get(member);
      Configuration configuration = model.configurationByIndex.get(index);
      if (model.random.nextDouble() < oldReleaseShare) {
        configuration = new Configuration(configuration.logIndex(), configuration.voters());
      }
      replies
          .get(member)
          .complete(
              new NodeStatus(
                      0, index, 0, 0, true, true, 1, configuration, OptionalLong.empty(), "", false)
                  .encodeStatus());
    }
    return read.cancel(false)
        ? OptionalLong.empty()
        : OptionalLong.of(read.join().status().version());
  }
}
