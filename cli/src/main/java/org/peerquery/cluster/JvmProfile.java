package org.peerquery.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.HeapTrimmer;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/** The JVM options of a peer, by its heaviest role. journal/peer-jvm.md has the measurements. */
enum JvmProfile {
  /**
   * Evaluates subqueries and forwards queries. A small young generation bounds the pages that the
   * heap touches. A host runs hundreds, so each has few carriers of virtual threads.
   */
  ORDINARY(
      "evaluation",
      JvmProfile.SERIAL_OPTIONS
          + " -Xms20m -Xmn4m -Xmx512m -XX:+UseTransparentHugePages -XX:TrimNativeHeapInterval=30000 -XX:AsyncDeflationInterval=0"
          + " -Djdk.virtualThreadScheduler.parallelism=2"),
  /** Handles the subqueries of a whole group, so its code is hot. Its pauses delay every query. */
  RELAY("evaluation", JvmProfile.G1_OPTIONS + " -Xmn96m -Xms160m -Xmx768m"),
  /** Holds the log and compiles each change. A pause here delays every query. */
  VOTER("planning", JvmProfile.G1_OPTIONS + " -Xmn24m -Xms64m -Xmx1g"),
  /** Holds the compiled graph, its memos and the plan cache. */
  COORDINATOR(
      "planning",
      JvmProfile.G1_OPTIONS
          + " -XX:MinHeapFreeRatio=60 -XX:MaxHeapFreeRatio=80 -XX:MaxRAMPercentage=60 -XX:ErgoHeapSizeLimit=5g"),
  /** Does every job, in a network that has no coordinator. */
  GENERAL("planning", JvmProfile.SERIAL_OPTIONS + " -XX:CICompilerCount=2 -Xms32m -Xmx2g");

  /** An ahead-of-time cache is valid only with the options under which it was created. */
  static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+UnlockDiagnosticVMOptions",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          // Loading the planner's classes must not cause a full collection.
          "-XX:MetaspaceSize=128m",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.jfr.enabled=false");

  /**
   * By default, each growth of the code cache by 15% of its capacity starts a full collection,
   * which stops the deadline timers. With this threshold only a nearly full code cache does. The
   * heap shrinks at once after a collection by {@link HeapTrimmer}. See journal/deadlines.md.
   */
  private static final String SERIAL_OPTIONS =
      "-XX:+UseSerialGC -XX:SweeperThreshold=90 -XX:ReservedCodeCacheSize=128m -XX:-ShrinkHeapInSteps -XX:MaxHeapFreeRatio=50 -D"
          + HeapTrimmer.ENABLED_PROPERTY
          + "=true";

  /**
   * Every query waits for every member, so pauses must be short: each copies one small young
   * generation once.
   */
  private static final String G1_OPTIONS =
      "-XX:+UseG1GC -XX:MaxTenuringThreshold=0 -XX:MaxGCPauseMillis=8 -XX:G1MixedGCCountTarget=64 -XX:GCTimeRatio=1 -XX:ParallelGCThreads=4 -XX:ConcGCThreads=1 -XX:CICompilerCount=3 -XX:+UseTransparentHugePages";

  /**
   * Uses the client compiler alone. The methods that were hot in the training run are compiled at
   * start, so the first queries do not run in the interpreter.
   */
  private static final String C1_OPTIONS =
      "-XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -XX:+UnlockExperimentalVMOptions -XX:+AOTCompileEagerly";

  /** A peer on one core has its subquery path compiled by a short warm-up, before it listens. */
  private static final String SINGLE_CORE_THRESHOLDS =
      "-XX:CompileThresholdScaling=0.2 -XX:Tier3BackEdgeThreshold=2500";

  /**
   * Loops are compiled early. Other methods keep their threshold, since a member runs most of them
   * too seldom to repay the compiler. See journal/member-costs.md.
   */
  private static final String MULTI_CORE_THRESHOLDS = "-XX:Tier3BackEdgeThreshold=1000";

  /**
   * A coordinator's pauses delay every query, and more threads keep them short. Such a host has few
   * coordinators, so each needs larger caches. See journal/coordinator-heap.md.
   */
  private static final String LARGE_HOST_OPTIONS =
      "-XX:ParallelGCThreads=16 -XX:ConcGCThreads=2 -XX:CICompilerCount=6 -XX:ErgoHeapSizeLimit=18g";

  /** A search allocates tens of megabytes, which a smaller young generation would promote. */
  private static final String SMALL_NETWORK_OPTIONS = "-Xms256m -Xmn128m";

  /**
   * The coordinator of a large network fills its heap anyway. On a busy host G1 misses any pause
   * goal and shrinks the young generation, so that it promotes the tables of each running search. A
   * fixed size prevents that. See journal/coordinator-heap.md.
   */
  private static final String LARGE_NETWORK_OPTIONS =
      "-XX:InitialRAMPercentage=60 -XX:MaxHeapFreeRatio=100 -XX:NewRatio=8 -XX:MaxTenuringThreshold=1 -XX:MaxGCPauseMillis=60";

  private static final int MIN_LARGE_NETWORK_MEMBER_COUNT = 100;

  private static final int MIN_LARGE_HOST_CORE_COUNT = 16;

  private static final long MIN_LARGE_SNAPSHOT_BYTES = 1_000_000_000;

  private static final String ALL_PROFILES = "all";

  private final String cacheName;
  private final String options;

  JvmProfile(String cacheName, String options) {
    this.cacheName = cacheName;
    this.options = options;
  }

  static JvmProfile selectProfile(Set<Role> roles, List<Member> members) {
    if (roles.contains(Role.COORDINATOR)) {
      return COORDINATOR;
    }
    if (members.stream().noneMatch(member -> member.hasRole(Role.COORDINATOR))) {
      return GENERAL;
    }
    if (roles.contains(Role.VOTER)) {
      return VOTER;
    }
    return roles.contains(Role.RELAY) ? RELAY : ORDINARY;
  }

  /** Refuses an entry that is not of the form {@code ROLE=OPTION}. */
  static void checkExtraOptions(List<String> extraOptions) {
    String roles =
        ALL_PROFILES
            + "|"
            + Arrays.stream(values()).map(JvmProfile::getRoleName).collect(Collectors.joining("|"));
    for (String entry : extraOptions) {
      if (!entry.matches("(" + roles + ")=-.+")) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "--jvm-option '"
                + entry
                + "' must have the form ROLE=OPTION, where ROLE is "
                + roles
                + ", as in coordinator=-Xmx8g");
      }
    }
  }

  /** Names the ahead-of-time cache that holds the classes of this role. */
  String getCacheName() {
    return cacheName;
  }

  /** {@code snapshotBytes} estimates what the member publishes, and is 0 if it is live. */
  List<String> listOptions(int coreCount, int memberCount, long snapshotBytes) {
    String thresholds = coreCount == 1 ? SINGLE_CORE_THRESHOLDS : MULTI_CORE_THRESHOLDS;
    String hostOptions = usesC2(coreCount, snapshotBytes) ? "" : C1_OPTIONS + " " + thresholds;
    if (this == COORDINATOR) {
      hostOptions =
          (memberCount >= MIN_LARGE_NETWORK_MEMBER_COUNT
                  ? LARGE_NETWORK_OPTIONS
                  : SMALL_NETWORK_OPTIONS)
              + (coreCount >= MIN_LARGE_HOST_CORE_COUNT ? " " + LARGE_HOST_OPTIONS : "");
    }
    if (this != COORDINATOR && this != GENERAL) {
      hostOptions += " -D" + MemoryBudget.STAND_IN_PROPERTY + "=true";
    }
    return List.of((options + " " + hostOptions).split(" +"));
  }

  /**
   * The optimizing compiler costs an ordinary peer more than it saves, except that it takes a third
   * off a long publish; see journal/snapshot-bulk-load.md. On one core, it and its profiling leave
   * a restarted relay or voter too slow for its subqueries, for which every query waits. See
   * journal/real-machines.md.
   */
  private boolean usesC2(int coreCount, long snapshotBytes) {
    return switch (this) {
      case ORDINARY -> snapshotBytes >= MIN_LARGE_SNAPSHOT_BYTES;
      case RELAY, VOTER -> coreCount > 1;
      case COORDINATOR, GENERAL -> true;
    };
  }

  /** Returns the options of the {@code ROLE=OPTION} entries that apply to this profile. */
  List<String> selectExtraOptions(List<String> extraOptions) {
    return extraOptions.stream()
        .map(entry -> entry.split("=", 2))
        .filter(parts -> parts[0].equals(ALL_PROFILES) || parts[0].equals(getRoleName()))
        .map(parts -> parts[1])
        .toList();
  }

  private String getRoleName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
