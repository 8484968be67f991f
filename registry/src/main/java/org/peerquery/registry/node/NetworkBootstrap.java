package org.peerquery.registry.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Layout;
import org.peerquery.registry.voter.InitialLog;
import org.peerquery.registry.voter.ReceiptSaltFile;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/** The first version of a network, to be written into the state directories of its members. */
public final class NetworkBootstrap {
  private final InitialLog log;

  private NetworkBootstrap(InitialLog log) {
    this.log = log;
  }

  /**
   * Validates a new network, or throws the first error in it.
   *
   * @param layouts the layouts that are known; the other members publish theirs when they start
   */
  public static NetworkBootstrap createNetwork(
      GraphValidator graphValidator,
      List<Member> members,
      Map<String, Layout> layouts,
      Map<String, String> sqlByMapping) {
    return createNetwork(graphValidator, members, layouts, sqlByMapping, Map.of());
  }

  /**
   * The targets may later save exactly {@code deferredMappingsByTarget} with the checks of version
   * 1.
   */
  public static NetworkBootstrap createNetwork(
      GraphValidator graphValidator,
      List<Member> members,
      Map<String, Layout> layouts,
      Map<String, String> sqlByMapping,
      Map<String, Map<String, String>> deferredMappingsByTarget) {
    return new NetworkBootstrap(
        InitialLog.createForNewNetwork(
            graphValidator, members, layouts, sqlByMapping, deferredMappingsByTarget));
  }

  /** Writes the member directory, and the log if {@code peer} is a voter. Thread-safe. */
  public void writeState(String peer, Path stateDirectory) throws IOException {
    Member member = Objects.requireNonNull(log.getState().findMember(peer), peer);
    SeenVersions.deleteFile(stateDirectory);
    if (member.hasRole(Role.VOTER)) {
      new ReceiptSaltFile(stateDirectory).createSalt();
      log.writeLog(stateDirectory);
    }
    MemberDirectory.saveDirectory(stateDirectory, log.getState().getDirectory());
  }
}
