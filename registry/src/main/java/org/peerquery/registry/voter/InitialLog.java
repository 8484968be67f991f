package org.peerquery.registry.voter;

import io.microraft.RaftEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.DeferredMappings;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.HistoryCompactor;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/** Writes a log that starts a Raft group: of a new network, or of one that lost its majority. */
public final class InitialLog {
  /** The distance in versions, log indexes and terms from all that lost voters can have reached. */
  private static final int RESTART_GAP = Manifests.RECOVERY_GAP;

  private final RegistryState state;
  private final LogImage image;

  private InitialLog(RegistryState state, long index, int term, long configurationIndex) {
    this.state = state;
    List<RaftEndpoint> voters =
        state.getDirectory().listVoters().stream()
            .<RaftEndpoint>map(voter -> new Endpoint(voter.name(), configurationIndex))
            .toList();
    if (voters.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "a network needs at least one member with the voter role");
    }
    image =
        LogImage.createFromSnapshot(
            LogCodec.createSnapshot(
                index, term, LogCodec.createMembers(configurationIndex, voters, voters), state));
  }

  /** Validates version 1 of a new network. Each revision's author is the member that owns it. */
  public static InitialLog createForNewNetwork(
      GraphValidator graphValidator,
      List<Member> members,
      Map<String, Layout> layouts,
      Map<String, String> sqlByMapping,
      Map<String, Map<String, String>> deferredMappingsByTarget) {
    long nowMillis = System.currentTimeMillis();
    List<Revision> revisions = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (Member member : members) {
      String name = member.name();
      if (!names.add(name)) {
        throw new PeerQueryException(ErrorCode.NAME_TAKEN, "peer name '" + name + "' occurs twice");
      }
      revisions.add(
          Revision.createInitial(
              name,
              nowMillis,
              new Change.MemberChange(
                  name,
                  MemberValidator.createMember(
                          RegistryState.EMPTY,
                          name,
                          member.address(),
                          member.roles(),
                          member.fingerprint())
                      .replaceMirrorCapacity(member.mirrorCapacityBytes())
                      .replaceReleaseNumber(member.releaseNumber())
                      .replaceOffer(member.offer()))));
      if (layouts.containsKey(name)) {
        revisions.add(
            Revision.createInitial(
                name, nowMillis, new Change.LayoutChange(name, layouts.get(name))));
      }
    }
    for (Change change :
        new MappingValidator(graphValidator)
            .validateBootstrap(RegistryState.createInitial(1, revisions), sqlByMapping)) {
      revisions.add(
          Revision.createInitial(((Change.MappingChange) change).target(), nowMillis, change));
    }
    deferredMappingsByTarget.forEach(
        (target, mappings) ->
            mappings.forEach(
                (name, sql) ->
                    revisions.add(DeferredMappings.createRevision(target, nowMillis, name, sql))));
    RegistryState state = RegistryState.createInitial(1, revisions);
    ChangeValidator.checkSize(RegistryState.EMPTY, state);
    return new InitialLog(state, 1, 1, 0);
  }

  /**
   * Continues from all entries in the log of {@code voter}, which becomes the only voter. The new
   * versions are above {@code seen}, which an earlier recovery may have made.
   */
  public static InitialLog createForSoleVoter(Path stateDirectory, String voter, Versions seen)
      throws IOException {
    LogImage image = loadImage(stateDirectory);
    RegistryState state = image.computeState(Long.MAX_VALUE);
    long lostCount =
        Math.max(
            seen.version() - state.getVersion(),
            seen.dataVersion() - state.getManifests().dataVersion());
    // A member detects a recovery by a higher dataVersion / RESTART_GAP. Lost publishes that no
    // running member reports can have reached the next multiple already.
    boolean isNearMultiple = state.getManifests().dataVersion() % RESTART_GAP >= RESTART_GAP / 2;
    long gapCount =
        (isNearMultiple ? 2 : 1) + Math.max(0, Math.round((double) lostCount / RESTART_GAP));
    int gap = Math.toIntExact(RESTART_GAP * gapCount);
    long version = state.getVersion() + gap;
    List<Revision> revisions = new ArrayList<>();
    for (Revision revision : HistoryCompactor.listNeededRevisions(state)) {
      if (revision.change() instanceof Change.MemberChange change && change.member() != null) {
        Member member =
            RoleValidator.replaceRole(change.member(), Role.VOTER, change.name().equals(voter));
        // The new version makes a running member publish its layout again, which may have been
        // lost.
        revisions.add(
            new Revision(
                version,
                revision.author(),
                revision.savedAtMillis(),
                revision.requestId(),
                new Change.MemberChange(change.name(), member),
                state.findVersionHash(state.getVersion()).orElse(1)));
      } else if (revision.author().equals(voter) || !MemberValidator.isKeyInvitation(revision)) {
        revisions.add(revision);
      }
    }
    revisions.sort(Comparator.comparingLong(Revision::version));
    // A multiple of the snapshot interval keeps MicroRaft's next compaction within its log.
    // Each recovery adds twice its gap to the index, so this one passes the configurations of the
    // earlier ones that gap covers. Running members follow only a configuration with a higher
    // index.
    long index = image.getLastPosition().index() / RESTART_GAP * RESTART_GAP + 2L * gap;
    return new InitialLog(
        RegistryState.createInitial(version, revisions).suspendManifests(state.getManifests(), gap),
        index,
        image.vote().term() + gap,
        index);
  }

  /**
   * Returns whether {@link #createForSoleVoter} wrote {@code image}, and no leader has added to it.
   */
  static boolean isUnusedSurvivorLog(LogImage image) {
    long index = image.snapshot().getIndex();
    return image.entries().isEmpty()
        && index % RESTART_GAP == 0
        && image.getLastMembers().getLogIndex() == index;
  }

  /** Names the last term and index of a voter's log, and the version that all its entries make. */
  public static String describeLog(Path stateDirectory) throws IOException {
    LogImage image = loadImage(stateDirectory);
    return image.getLastPosition()
        + " (version "
        + image.computeState(Long.MAX_VALUE).getVersion()
        + ")";
  }

  public static LogPosition readLastPosition(Path stateDirectory) throws IOException {
    return loadImage(stateDirectory).getLastPosition();
  }

  /** Lists the voters as of the last entry of a voter's log. */
  public static List<String> listVoters(Path stateDirectory) throws IOException {
    return readDirectory(stateDirectory).listVoters().stream().map(Member::name).toList();
  }

  /** Returns the members as of the last entry of a voter's log. */
  public static Directory readDirectory(Path stateDirectory) throws IOException {
    return loadImage(stateDirectory).computeState(Long.MAX_VALUE).getDirectory();
  }

  /**
   * Keeps a copy of a voter's log as {@code raft.log.retired}, before it is replaced. An earlier
   * copy gets a numeric suffix.
   */
  public static void backUpLog(Path stateDirectory) throws IOException {
    Path retiredFile = LogStore.rotateRetiredFile(stateDirectory);
    DurableFiles.replaceFile(retiredFile, Files.readAllBytes(LogStore.resolveFile(stateDirectory)));
  }

  private static LogImage loadImage(Path stateDirectory) throws IOException {
    try (LogStore store = new LogStore(stateDirectory)) {
      LogImage image = store.findImage();
      if (image == null) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            LogStore.resolveFile(stateDirectory)
                + " is missing or has no intact snapshot; run this at a voter whose disk survived");
      }
      return image;
    }
  }

  public RegistryState getState() {
    return state;
  }

  public void writeLog(Path stateDirectory) throws IOException {
    DurableFiles.replaceFile(LogStore.resolveFile(stateDirectory), image.encodeFile());
  }
}
