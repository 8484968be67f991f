package org.peerquery.registry.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the current voters through other members, when none in this process's directory has had a
 * leader for some time. Only voters are trusted with the membership, so most of those who answer
 * must name the same voters, and the directory then comes from one of these. Thread-safe.
 */
final class VoterFinder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterFinder.class);
  private static final long SEARCH_INTERVAL_MILLIS = 8_000;
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final int ASKED_MEMBER_COUNT = 5;

  private final Transport transport;
  private final MemberDirectory directory;
  private final ExecutorService searchThread = Tasks.createPool("registry-search", 1, 1);

  /**
   * Null while polls have a leader. The wait starts with the first that has none, and not with the
   * previous one, which is usually older: all members would then search at the same moment.
   */
  private volatile @Nullable Deadline nextSearch = Deadline.afterMillis(SEARCH_INTERVAL_MILLIS);

  private volatile boolean isRefused;

  /** Confined to {@code searchThread}. It stays while members answer, which saves connections. */
  private int candidateOffset;

  VoterFinder(Transport transport, MemberDirectory directory) {
    this.transport = transport;
    this.directory = directory;
  }

  /** Takes the outcome of a poll of a voter, and starts a search if one is due. */
  void recordPoll(boolean hasLeader) {
    if (hasLeader) {
      isRefused = false;
      nextSearch = null;
      return;
    }
    Deadline search = nextSearch;
    if (search == null || search.isExpired()) {
      nextSearch = Deadline.afterMillis(SEARCH_INTERVAL_MILLIS);
    }
    if (search != null && search.isExpired()) {
      var _ = Tasks.submitTask(searchThread, this::searchVoters);
    }
  }

  /**
   * Returns whether most members that answered the last search refused this key, which they first
   * confirm with their voters.
   */
  boolean isRefused() {
    return isRefused;
  }

  @Override
  public void close() {
    searchThread.shutdownNow();
  }

  /** Returns whether it found a newer directory. */
  private boolean searchVoters() {
    Directory known = directory.getDirectory();
    List<String> candidates =
        known.rankMembers(transport.getLocalName()).stream()
            .filter(member -> !member.hasRole(Role.VOTER))
            .map(Member::name)
            .toList();
    List<String> askedMembers = new ArrayList<>(directory.listVoterNames());
    for (int index = 0; index < Math.min(ASKED_MEMBER_COUNT, candidates.size()); index++) {
      askedMembers.add(candidates.get((candidateOffset + index) % candidates.size()));
    }
    AtomicInteger refusalCount = new AtomicInteger();
    Collection<Directory> replies =
        Tasks.collectReplies(
                askedMembers,
                member ->
                    fetchVoters(member)
                        .whenComplete(
                            (_, failure) -> {
                              if (failure != null
                                  && Tasks.convertFailure(failure).getCode()
                                      == ErrorCode.FORBIDDEN) {
                                refusalCount.incrementAndGet();
                              }
                            }))
            .values();
    Map<List<Member>, Long> countByVoters =
        replies.stream()
            .filter(reply -> reply.version() > known.version())
            .collect(Collectors.groupingBy(Directory::members, Collectors.counting()));
    long minCount = Math.max(replies.size() / 2 + 1, candidates.size() > 2 ? 2 : 1);
    isRefused = refusalCount.get() >= minCount;
    if (!countByVoters.isEmpty() || replies.size() < ASKED_MEMBER_COUNT / 2 + 1) {
      candidateOffset = (candidateOffset + ASKED_MEMBER_COUNT) % Math.max(1, candidates.size());
    }
    return countByVoters.entrySet().stream()
        .filter(entry -> entry.getValue() >= minCount)
        .flatMap(entry -> entry.getKey().stream())
        .anyMatch(this::adoptDirectory);
  }

  private CompletableFuture<Directory> fetchVoters(String member) {
    return transport
        .sendRequest(
            member,
            Protocol.VOTERS,
            Protocol.encodeEmptyRequest(),
            Deadline.afterMillis(TIMEOUT_MILLIS))
        .thenApply(Directory::decodeDirectory);
  }

  private boolean adoptDirectory(Member voter) {
    Directory fetched =
        Tasks.awaitResultOrNull(
            transport
                .sendRequest(
                    voter,
                    Protocol.DIRECTORY,
                    Protocol.encodeEmptyRequest(),
                    Deadline.afterMillis(TIMEOUT_MILLIS))
                .thenApply(Directory::decodeDirectory));
    if (fetched == null || fetched.version() <= directory.getVersion()) {
      return false;
    }
    LOGGER.info("other members name '{}' as a voter; taking its directory", voter.name());
    directory.offerDirectory(fetched);
    return true;
  }
}
