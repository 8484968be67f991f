package org.peerquery.cluster;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.PeerMain;
import org.peerquery.server.StateDirectory;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

/** Builds the command line of a peer's JVM, for a cluster and for {@code peer run}. Thread-safe. */
public final class PeerLauncher {
  private final RuntimeCache cache;
  private final List<String> extraOptions;
  private final List<String> nativeLibraryOptions;

  /** {@code extraOptions} are {@code ROLE=OPTION} entries, which override the defaults. */
  public PeerLauncher(RuntimeCache cache, List<String> extraOptions) throws IOException {
    JvmProfile.checkExtraOptions(extraOptions);
    this.cache = cache;
    this.extraOptions = List.copyOf(extraOptions);
    nativeLibraryOptions = cache.prepareNativeLibraries();
  }

  static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** Returns the roles of {@code name} in its own copy of the member directory. */
  static Set<Role> getRoles(String name, AddressBook members) {
    Member member = members.findMember(name);
    return member == null ? Set.of() : member.roles();
  }

  /** A volunteer gets its roles while it runs, so it needs their memory from its start. */
  private static Set<Role> readOfferedRoles(Path configFile) {
    try {
      return Offer.fromSettings(PeerConfig.loadFile(configFile).volunteering()).roles();
    } catch (PeerQueryException _) {
      // The peer reports the error in its log.
      return Set.of();
    }
  }

  /** The size of a database on a server is unknown until it has been published. */
  private static long estimateSnapshotBytes(StateDirectory state, Path configFile) {
    try {
      PeerConfig config = PeerConfig.loadFile(configFile);
      long byteCount =
          config.publishesSnapshots() ? Catalog.resolveFile(config).toFile().length() : 0;
      for (Path file : SnapshotStore.listStoreFiles(state.getSnapshotDirectory())) {
        byteCount = Math.max(byteCount, file.toFile().length());
      }
      return byteCount;
    } catch (IOException | InvalidPathException | PeerQueryException _) {
      // The peer reports the error in its log.
      return 0;
    }
  }

  static JvmProfile selectProfile(String name, AddressBook members, Path configFile) {
    Set<Role> roles = new HashSet<>(getRoles(name, members));
    roles.addAll(readOfferedRoles(configFile));
    return JvmProfile.selectProfile(roles, members.listMembers());
  }

  /** The class path is in the environment, which keeps the command short enough to read back. */
  public ProcessBuilder createProcessBuilder(
      String name, AddressBook members, StateDirectory state, Path configFile) {
    JvmProfile profile = selectProfile(name, members, configFile);
    List<String> command =
        createJvmCommand(
            profile,
            members.listMembers().size(),
            estimateSnapshotBytes(state, configFile),
            profile.selectExtraOptions(extraOptions));
    command.addAll(
        List.of(
            PeerMain.class.getName(),
            state.path().toString(),
            configFile.toAbsolutePath().toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", RuntimeCache.getClassPath());
    // By default glibc gives each thread an arena, and each arena retains its freed memory.
    builder.environment().put("MALLOC_ARENA_MAX", profile == JvmProfile.ORDINARY ? "1" : "2");
    return builder;
  }

  /**
   * Has a trial JVM accept the options of each of {@code profiles}, unless they are in {@code
   * savedOptions}.
   */
  void checkChangedOptions(
      Set<JvmProfile> profiles, int memberCount, List<String> savedOptions, Path trialDirectory)
      throws IOException, InterruptedException {
    for (JvmProfile profile : profiles) {
      List<String> saved = profile.selectExtraOptions(savedOptions);
      List<String> extras = new ArrayList<>(profile.selectExtraOptions(extraOptions));
      if (extras.isEmpty() || extras.equals(saved)) {
        continue;
      }
      // An agent's port or a log file can be in use by a running peer.
      extras.removeIf(
          option -> saved.contains(option) && option.matches("-(D|agent|javaagent|Xlog|Xrun).*"));
      List<String> command = createJvmCommand(profile, memberCount, 0, extras);
      command.addAll(List.of("--dry-run", PeerMain.class.getName()));
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().put("CLASSPATH", RuntimeCache.getClassPath());
      TrialJvm.checkStart(builder, extras, trialDirectory);
    }
  }

  private List<String> createJvmCommand(
      JvmProfile profile, int memberCount, long snapshotBytes, List<String> extras) {
    List<String> command = new ArrayList<>(List.of(getJavaExecutable()));
    command.addAll(JvmProfile.COMMON_OPTIONS);
    command.addAll(profile.listOptions(Parallel.CORE_COUNT, memberCount, snapshotBytes));
    command.addAll(nativeLibraryOptions);
    if (extras.stream().noneMatch(option -> option.startsWith("-XX:AOT"))) {
      command.addAll(cache.listAotOptions(profile));
    }
    command.addAll(extras);
    return command;
  }
}
