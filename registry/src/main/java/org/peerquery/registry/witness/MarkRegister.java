package org.peerquery.registry.witness;

import static org.peerquery.wire.Messages.parseMessage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.FileStamp;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.security.Identity;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One voter's mark, replicated at other members, so that it can tell a restart from a return with
 * an old disk. No flush of its log returns before its mark is stored, so a log that reaches the
 * mark holds all that the voter has promised. Thread-safe; methods block.
 *
 * <p>Each mark names the voter's witnesses, and a reader follows it to the latest ones. A change of
 * witnesses first writes to the old and the new group together, like Raft's joint consensus. See
 * journal/voter-recovery.md.
 */
public final class MarkRegister {
  /** Ends the advice to start absent members. */
  public static final String RESUME_ADVICE =
      ", or if they are lost, run 'peerquery peer resume' at a voter";

  /** The usual timeout of a request to a witness. */
  public static final long TIMEOUT_MILLIS = 2_000;

  private static final long RESUMPTION_TIMEOUT_MILLIS = 25_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkRegister.class);

  private final Path policyFile;
  private final String localName;
  private final Supplier<Directory> directories;
  private final MarkSigner signer;
  private final MarkClient client;
  private final Consumer<LogPosition> positionListener;

  /** The newest mark that any member may hold. */
  private volatile Mark mark = Mark.NONE;

  /** Whether a write of {@code mark} has completed. */
  private boolean isStored;

  private boolean isOpen;

  /** A start does not rely on the reserves, since the fence of a recovery does not cover them. */
  private volatile boolean hasOpened;

  private volatile boolean hasResumed;

  /** Whether witnesses have been missed since {@link #takeRefreshRequest}. */
  private final AtomicBoolean needsRefresh = new AtomicBoolean();

  private final AtomicReference<CompletableFuture<Boolean>> resumption =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  /** {@code positionListener} receives the position of the marks that members return. */
  public MarkRegister(
      Path stateDirectory,
      Identity identity,
      Transport transport,
      Supplier<Directory> directories,
      Consumer<LogPosition> positionListener) {
    this.positionListener = positionListener;
    policyFile = DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("witnesses");
    localName = identity.getName();
    this.directories = directories;
    signer = new MarkSigner(identity);
    client = new MarkClient(transport, signer, directories, TIMEOUT_MILLIS);
  }

  /** Returns whether the network of {@code directory} has the members and voters for witnesses. */
  public static boolean supportsWitnesses(Directory directory) {
    return directory.members().size() > WitnessGroup.WITNESS_COUNT
        && !new Configuration(0, directory.listVoters().stream().map(Member::name).toList())
            .canBeRolledBack();
  }

  /**
   * Asks the candidates, and the holders of the latest policy that this disk or any reply names.
   */
  public MarkReading readMarks() throws IOException {
    Mark merged = readPolicyFile();
    Map<String, Versions> seenVersions = new HashMap<>();
    Set<String> askedMembers = new HashSet<>();
    Set<String> nextMembers = new HashSet<>(createSelector().listCandidates());
    nextMembers.addAll(merged.policy().listHolders());
    nextMembers.addAll(merged.policy().listReserves());
    while (askedMembers.addAll(nextMembers)) {
      for (var reply : client.readMarks(nextMembers).entrySet()) {
        seenVersions.put(
            reply.getKey(),
            new Versions(reply.getValue().getSeenVersion(), reply.getValue().getSeenDataVersion()));
        merged = merged.mergeMark(signer.verifyMark(reply.getValue().getMark()));
      }
      nextMembers = new HashSet<>(merged.policy().listHolders());
      nextMembers.addAll(merged.policy().listReserves());
      nextMembers.removeAll(askedMembers);
    }
    positionListener.accept(merged.position());
    return new MarkReading(merged, seenVersions);
  }

  /** Returns whether this disk lacks the record of its witnesses, or has a copy of it. */
  public boolean isPolicyFileRestored() throws IOException {
    return Files.notExists(policyFile) || new FileStamp(policyFile).isFileRestored();
  }

  /** Returns whether this voter's marks are written to witnesses. It does not block. */
  public boolean hasWitnesses() {
    return !mark.policy().groups().contains(WitnessGroup.NONE);
  }

  /**
   * Passes a position to the listener that covers each mark stored before this call, also by a
   * process whose memory was lost in a revert. It does not wait for a running write.
   */
  public void checkMark() {
    Mark merged = mark;
    WitnessPolicy askedPolicy = null;
    while (!merged.policy().equals(askedPolicy)) {
      WitnessPolicy policy = merged.policy();
      Predicate<Set<String>> isQuorum =
          names -> policy.groups().stream().allMatch(group -> group.intersectsEachWrite(names));
      Map<String, WitnessProto.MarkReply> replies = client.readMarks(policy, isQuorum);
      for (WitnessProto.MarkReply reply : replies.values()) {
        merged = merged.mergeMark(signer.verifyMark(reply.getMark()));
      }
      positionListener.accept(merged.position());
      if (!isQuorum.test(replies.keySet())) {
        needsRefresh.set(true);
        Set<String> missing = new TreeSet<>(policy.listHolders());
        missing.removeAll(replies.keySet());
        throw new PeerQueryException(
            ErrorCode.UNAVAILABLE,
            "too few of its witnesses answer to rule out a revert; start "
                + missing
                + RESUME_ADVICE);
      }
      askedPolicy = policy;
    }
  }

  /** Stores the first mark of a run of the Raft node, under the policy of {@code reading}. */
  public synchronized void openRegister(
      MarkReading reading, long incarnation, int term, LogPosition position) {
    storeMark(
        reading
            .getMark()
            .mergeMark(new Mark(term, position, WitnessPolicy.createInitial(incarnation))));
    if (mark.policy().groups().size() > 1) {
      // An earlier run may have ended this change in the next epoch, unseen and with another group.
      storeMark(mark.advanceEpoch(2, mark.policy().groups()));
    }
    isOpen = true;
    hasOpened = true;
  }

  /**
   * Gives up the holders that do not answer, on an administrator's word that no disk is old. Until
   * the voter has chosen other witnesses, a write needs only a majority of the voters. It does not
   * block, and the result is false if that choice does not succeed in time.
   */
  public CompletableFuture<Boolean> startResumption() {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    return resumption
        .updateAndGet(running -> running.isDone() ? started : running)
        .completeOnTimeout(false, RESUMPTION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns whether a resumption has succeeded in this process. */
  public boolean hasResumed() {
    return hasResumed;
  }

  public boolean isResuming() {
    return !resumption.get().isDone();
  }

  /** Returns whether a write or a check has lacked witnesses since the last call. */
  boolean takeRefreshRequest() {
    return needsRefresh.getAndSet(false);
  }

  /** Stops {@link #refreshWitnesses} until the next {@link #openRegister}. */
  public synchronized void closeRegister() {
    isOpen = false;
  }

  /** Returns once a mark with {@code term} and {@code position} is stored. */
  public synchronized void advanceMark(int term, LogPosition position, long timeoutMillis) {
    Mark nextMark = mark.mergeMark(new Mark(term, position, mark.policy()));
    if (!isStored || !nextMark.equals(mark)) {
      storeMark(client.withTimeout(timeoutMillis), nextMark, _ -> true);
    }
    replaceDepartedWitnesses();
  }

  /**
   * Replaces stopped witnesses, and sends the mark again for those that have lost it.
   *
   * @return whether the voter has the witnesses that it would choose if all members ran
   */
  public boolean refreshWitnesses() throws IOException {
    CompletableFuture<Boolean> pending = resumption.get();
    boolean hasBestGroup = chooseWitnesses(!pending.isDone());
    synchronized (this) {
      if (isOpen) {
        hasResumed |= !pending.isDone();
        pending.complete(true);
      }
    }
    return hasBestGroup;
  }

  /** {@code isForced} prefers no witnesses to keeping a group that may lack its quorum. */
  private boolean chooseWitnesses(boolean isForced) throws IOException {
    WitnessSelector selector = createSelector();
    if (!supportsWitnesses(selector.directory())) {
      return changeGroup(WitnessGroup.NONE);
    }
    List<String> candidates = selector.listCandidates();
    Map<String, WitnessProto.MarkReply> replies = client.readMarks(candidates);
    replies
        .values()
        .forEach(reply -> positionListener.accept(signer.verifyMark(reply.getMark()).position()));
    Set<String> runningMembers = replies.keySet();
    WitnessGroup group = selector.selectGroup(runningMembers);
    if (!group.hasWitnessQuorum(runningMembers) || !group.hasVoterMajority(runningMembers)) {
      if (isForced) {
        changeGroup(WitnessGroup.NONE);
      } else {
        resendMark();
      }
      return false;
    }
    return changeGroup(selector.completeGroup(group))
        && group.equals(selector.selectGroup(candidates));
  }

  /**
   * Runs at each flush, since a replacement needs a quorum of the old group, and a series of leaves
   * can end that before the next {@link #refreshWitnesses}.
   */
  private void replaceDepartedWitnesses() {
    WitnessSelector selector = createSelector();
    List<String> witnesses =
        mark.policy().groups().stream()
            .flatMap(group -> Stream.concat(group.witnesses().stream(), group.reserves().stream()))
            .toList();
    if (!isOpen
        || selector.directory().members().stream()
            .map(Member::name)
            .toList()
            .containsAll(witnesses)) {
      return;
    }
    try {
      changeGroup(
          supportsWitnesses(selector.directory())
              ? selector.completeGroup(selector.selectGroup(witnesses))
              : WitnessGroup.NONE);
    } catch (IOException | PeerQueryException e) {
      LOGGER.warn("cannot replace this voter's departed witnesses: {}", e.toString());
    }
  }

  private synchronized void resendMark() throws IOException {
    if (isOpen) {
      storeMark(mark);
      savePolicyFile();
    }
  }

  private synchronized boolean changeGroup(WitnessGroup group) throws IOException {
    resendMark();
    if (isOpen && !mark.policy().groups().equals(Set.of(group))) {
      Set<WitnessGroup> jointGroups = new HashSet<>(mark.policy().groups());
      jointGroups.add(group);
      // A voter that loses its disk finds its witnesses at the other voters.
      storeMark(client, mark.advanceEpoch(1, jointGroups), group::hasVoterMajority);
      storeMark(mark.advanceEpoch(1, Set.of(group)));
      savePolicyFile();
      LOGGER.info("this voter's witnesses are {}", group.witnesses());
    }
    return isOpen;
  }

  private void storeMark(Mark nextMark) {
    storeMark(client, nextMark, _ -> true);
  }

  /** Keeps {@code nextMark} even if the write fails, since some members may have stored it. */
  private void storeMark(MarkClient writer, Mark nextMark, Predicate<Set<String>> condition) {
    mark = nextMark;
    isStored = false;
    if (!writer.writeMark(nextMark, condition, this::hasFallbackQuorum)) {
      needsRefresh.set(true);
    }
    isStored = true;
  }

  private boolean hasFallbackQuorum(WitnessGroup group, Set<String> holders) {
    return group.hasFallbackQuorum(holders)
        || (hasOpened && group.hasReserveQuorum(holders))
        || (isResuming() && group.hasVoterMajority(holders));
  }

  private Mark readPolicyFile() throws IOException {
    List<byte[]> records = RecordFile.readRecords(policyFile);
    return records.isEmpty()
        ? Mark.NONE
        : signer.verifyMark(parseMessage(WitnessProto.SignedMark.parser(), records.getFirst()));
  }

  private void savePolicyFile() throws IOException {
    FileStamp stamp = new FileStamp(policyFile);
    if (mark.policy().equals(readPolicyFile().policy())) {
      stamp.saveStamp();
    } else {
      byte[] content = RecordFile.encodeFile(List.of(signer.signMark(mark).toByteArray()));
      stamp.replaceFile(target -> DurableFiles.replaceFile(target, content));
    }
  }

  private WitnessSelector createSelector() {
    return new WitnessSelector(directories.get(), localName);
  }
}
