package org.peerquery.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.Accession;
import org.peerquery.generate.LetterQuery;

/** Tells which accessions the snapshots of each data version hold. Thread-safe. */
final class DataHistory {
  /**
   * A commit that replaces a member's accession.
   *
   * @param baseVersion a data version from before the commit began
   * @param publishedVersion that of the first acknowledged publish after the commit
   */
  record Commit(long baseVersion, CompletableFuture<Long> publishedVersion) {}

  private record Lifetime(Accession accession, Commit insertion, @Nullable Commit deletion) {}

  private final List<Lifetime> lifetimes = new ArrayList<>();
  private final Map<Integer, Integer> lifetimeIndexesByPeer = new HashMap<>();
  private long acknowledgedVersion;
  private long observedVersion;

  synchronized long getAcknowledgedVersion() {
    return acknowledgedVersion;
  }

  synchronized void acknowledgePublish(long dataVersion) {
    acknowledgedVersion = Math.max(acknowledgedVersion, dataVersion);
    observedVersion = Math.max(observedVersion, dataVersion);
  }

  /** Call it before the commit, and complete its {@code publishedVersion} after the publish. */
  synchronized Commit beginCommit(int peer, Accession accession) {
    Commit commit = new Commit(observedVersion, new CompletableFuture<>());
    Integer previousIndex = lifetimeIndexesByPeer.put(peer, lifetimes.size());
    if (previousIndex != null) {
      Lifetime previous = lifetimes.get(previousIndex);
      lifetimes.set(
          previousIndex, new Lifetime(previous.accession(), previous.insertion(), commit));
    }
    lifetimes.add(new Lifetime(accession, commit, null));
    return commit;
  }

  /**
   * Returns each set of accessions that {@code query} can find at {@code dataVersion}, once the
   * publishes that decide it have ended. There is one set, unless that version lies between a
   * commit and its publish, where the member's own refresh may have published the commit.
   */
  CompletableFuture<List<List<Accession>>> findAccessionSets(LetterQuery query, long dataVersion) {
    List<Lifetime> candidates;
    synchronized (this) {
      observedVersion = Math.max(observedVersion, dataVersion);
      candidates = List.copyOf(lifetimes);
    }
    CompletableFuture<List<List<Accession>>> sets =
        CompletableFuture.completedFuture(List.of(List.of()));
    for (Lifetime lifetime : candidates) {
      if (lifetime.accession().matchesQuery(query)) {
        sets =
            sets.thenCombine(
                findVisibility(lifetime.insertion(), dataVersion)
                    .thenCombine(
                        findVisibility(lifetime.deletion(), dataVersion),
                        Visibility::subtractCommit),
                (known, visibility) -> extendSets(known, lifetime.accession(), visibility));
      }
    }
    return sets;
  }

  private enum Visibility {
    INVISIBLE,
    UNKNOWN,
    VISIBLE;

    /** Returns the visibility of a row whose insertion has this one. */
    Visibility subtractCommit(Visibility deletion) {
      if (this == INVISIBLE || deletion == VISIBLE) {
        return INVISIBLE;
      }
      return deletion == INVISIBLE ? this : UNKNOWN;
    }
  }

  private static CompletableFuture<Visibility> findVisibility(
      @Nullable Commit commit, long dataVersion) {
    return commit == null || dataVersion <= commit.baseVersion()
        ? CompletableFuture.completedFuture(Visibility.INVISIBLE)
        : commit
            .publishedVersion()
            .thenApply(version -> dataVersion >= version ? Visibility.VISIBLE : Visibility.UNKNOWN);
  }

  private static List<List<Accession>> extendSets(
      List<List<Accession>> sets, Accession accession, Visibility visibility) {
    List<List<Accession>> result = new ArrayList<>();
    if (visibility != Visibility.VISIBLE) {
      result.addAll(sets);
    }
    if (visibility != Visibility.INVISIBLE) {
      for (List<Accession> set : sets) {
        List<Accession> extended = new ArrayList<>(set);
        extended.add(accession);
        result.add(extended);
      }
    }
    return result;
  }
}
