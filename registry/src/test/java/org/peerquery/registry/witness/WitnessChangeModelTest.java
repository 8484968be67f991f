package org.peerquery.registry.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.state.Directory;
import org.peerquery.security.Identity;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/**
 * Runs one voter's {@link MarkRegister} through random partitions, flushes, changes of witnesses,
 * restarts and resumptions. After each step, the voter starts on an empty disk beside each set of
 * members that has missed all writes since some time. Such a start must wait, or else read the last
 * acknowledged flush.
 */
class WitnessChangeModelTest {
  private static final int HISTORY_COUNT = Integer.getInteger("witnessHistoryCount", 60);
  private static final int STEP_COUNT = 25;
  private static final Identity IDENTITY = Identity.generateIdentity("v0");

  @TempDir Path directory;

  @Test
  void changesOfWitnessesAndReservesHideNoFlush() throws IOException {
    int startCount = 0;
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      History history = new History(seed, /* resumes= */ false);
      history.runSteps();
      assertThat(history.lossesWithWitnesses).as("seed %d", seed).isEmpty();
      startCount += history.startCount;
    }
    assertThat(startCount).isGreaterThan(HISTORY_COUNT);
  }

  @Test
  void resumptionHidesNoFlushFromAStartWithEnoughVoters() throws IOException {
    int lossCountWithWitnesses = 0;
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      History history = new History(seed, /* resumes= */ true);
      history.runSteps();
      assertThat(history.lossesWithVoters).as("seed %d", seed).isEmpty();
      lossCountWithWitnesses += history.lossesWithWitnesses.size();
    }
    assertThat(lossCountWithWitnesses).as("the witnesses alone do not suffice").isPositive();
  }

  /** A member's mark, and the step in which it arrived. */
  private record HeldMark(WitnessProto.SignedMark mark, int step) {}

  private final class History {
    final List<String> lossesWithWitnesses = new ArrayList<>();
    final List<String> lossesWithVoters = new ArrayList<>();
    int startCount;

    private final Random random;
    private final boolean resumes;
    private final Path stateDirectory;
    private final Directory members;
    private final List<String> otherNames = new ArrayList<>();
    private final List<String> otherVoters = new ArrayList<>();
    private final Map<String, HeldMark> marksByMember = new HashMap<>();
    private Set<String> reachable;
    private MarkRegister register;
    private boolean isOpen;
    private int step;
    private long writtenIndex;
    private long acknowledgedIndex;

    History(int seed, boolean resumes) {
      random = new Random(seed);
      this.resumes = resumes;
      stateDirectory = directory.resolve("state" + seed);
      int voterCount = List.of(3, 4, 5, 5, 5, 7).get(random.nextInt(6));
      int memberCount = List.of(10, 12, 16, 26, 40).get(random.nextInt(5));
      List<Member> all = new ArrayList<>();
      for (int index = 0; index < memberCount; index++) {
        boolean isVoter = index < voterCount;
        String name = (isVoter ? "v" : "m") + index;
        all.add(new Member(name, "host", 1, isVoter ? Set.of(Role.VOTER) : Set.of(), name));
        if (index > 0) {
          otherNames.add(name);
        }
        if (index > 0 && isVoter) {
          otherVoters.add(name);
        }
      }
      members = new Directory(1, all);
      reachable = Set.copyOf(otherNames);
      register = createRegister(stateDirectory);
    }

    void runSteps() throws IOException {
      register.openRegister(register.readMarks(), 0, 1, LogPosition.NONE);
      isOpen = true;
      register.refreshWitnesses();
      for (step = 1; step <= STEP_COUNT; step++) {
        if (random.nextInt(3) == 0) {
          double share = 0.25 + 0.75 * random.nextDouble();
          reachable =
              otherNames.stream()
                  .filter(name -> random.nextDouble() < (name.startsWith("v") ? 0.65 : share))
                  .collect(Collectors.toSet());
        }
        try {
          runRandomStep();
        } catch (PeerQueryException e) {
          // Some members keep the marks of the failed write.
        }
        checkStarts();
      }
    }

    private void runRandomStep() throws IOException {
      int choice = random.nextInt(10);
      boolean hasMajority =
          2 * (1 + otherVoters.stream().filter(reachable::contains).count())
              > otherVoters.size() + 1;
      if (choice == 0) {
        register = createRegister(stateDirectory);
        isOpen = false;
      }
      if (resumes && hasMajority && choice < 3) {
        var _ = register.startResumption();
      }
      if (!isOpen) {
        MarkReading reading = register.readMarks();
        if (reading.isComplete(reachable) || register.isResuming()) {
          register.openRegister(reading, 0, 1, new LogPosition(1, writtenIndex));
          isOpen = true;
        }
      } else if (choice < 5) {
        register.refreshWitnesses();
      } else {
        register.advanceMark(1, new LogPosition(1, ++writtenIndex), 1_000);
        acknowledgedIndex = writtenIndex;
      }
    }

    private void checkStarts() throws IOException {
      Set<String> partition = reachable;
      for (int lastStep :
          Set.copyOf(marksByMember.values().stream().map(HeldMark::step).toList())) {
        reachable = new HashSet<>(otherNames);
        reachable.removeIf(
            name -> marksByMember.containsKey(name) && marksByMember.get(name).step() > lastStep);
        MarkReading reading = createRegister(directory.resolve("empty")).readMarks();
        if (reading.isComplete(reachable)) {
          startCount++;
          if (reading.getPosition().index() < acknowledgedIndex) {
            String loss = "step " + step + " with " + reachable;
            lossesWithWitnesses.add(loss);
            if (reading.excludesResumption(reachable)) {
              lossesWithVoters.add(loss);
            }
          }
        }
      }
      reachable = partition;
    }

    private MarkRegister createRegister(Path state) {
      Transport transport =
          (Transport)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Transport.class},
                  (_, _, arguments) -> answerRequest((String) arguments[0], (byte[]) arguments[2]));
      return new MarkRegister(state, IDENTITY, transport, () -> members, _ -> {});
    }

    private CompletableFuture<byte[]> answerRequest(String member, byte[] payload)
        throws IOException {
      if (!reachable.contains(member)) {
        return CompletableFuture.failedFuture(
            new PeerQueryException(ErrorCode.UNAVAILABLE, "partitioned"));
      }
      var request = WitnessProto.MarkRequest.parseFrom(payload);
      HeldMark held = marksByMember.get(member);
      if (request.hasMark()
          && (held == null
              || (!held.mark().equals(request.getMark())
                  && Mark.decodeMark(request.getMark().getMark())
                      .covers(Mark.decodeMark(held.mark().getMark()))))) {
        held = new HeldMark(request.getMark(), step);
        marksByMember.put(member, held);
      }
      var reply = WitnessProto.MarkReply.newBuilder();
      if (held != null) {
        reply.setMark(held.mark());
      }
      return CompletableFuture.completedFuture(reply.build().toByteArray());
    }
  }
}
