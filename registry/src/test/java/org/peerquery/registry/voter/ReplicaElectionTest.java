package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.Deadline;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/** Runs one real candidate against four scripted voters. */
class ReplicaElectionTest {
  private static final int FIRST_ELECTION_TERM = 2;
  private static final Endpoint CANDIDATE = new Endpoint("a", 0);

  private final CompletableFuture<Integer> firstLeadingTerm = new CompletableFuture<>();
  private final CompletableFuture<RaftMessage> firstResponse = new CompletableFuture<>();
  private Replica replica;

  @Test
  void doesNotCountVoteThatWasLostWithItsDisk(@TempDir Path directory) throws Exception {
    runReplica(
        directory,
        () ->
            assertThat(firstLeadingTerm.get(40, TimeUnit.SECONDS))
                .isGreaterThan(FIRST_ELECTION_TERM));
  }

  @Test
  void ignoresPreVoteWhileItsElectionRuns(@TempDir Path directory) throws Exception {
    runReplica(
        directory,
        () -> assertThat(firstResponse.get(40, TimeUnit.SECONDS)).isInstanceOf(VoteResponse.class));
  }

  private void runReplica(Path directory, Callable<?> check) throws Exception {
    List<Member> voters =
        Stream.of("a", "b", "c", "d", "e")
            .map(name -> new Member(name, "127.0.0.1", 1, Set.of(Role.VOTER), "00".repeat(32)))
            .toList();
    InitialLog.createForNewNetwork(new LintGraphValidator(), voters, Map.of(), Map.of(), Map.of())
        .writeLog(directory);
    try (LogStore store = new LogStore(directory)) {
      store.replaceImage(store.getImage());
      replica =
          new Replica(CANDIDATE, store, new AppliedState(_ -> {}, (_, _) -> {}), createTransport());
      try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
        Future<?> run =
            thread.submit(
                () -> replica.runUntilTerminated(() -> {}, () -> false, new CompletableFuture<>()));
        try {
          check.call();
        } finally {
          run.cancel(true);
        }
      }
    }
  }

  private Transport createTransport() {
    return (Transport)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getLocalName" -> CANDIDATE.name();
                  case "isSuspected" -> false;
                  case "sendRequest" ->
                      CompletableFuture.completedFuture(
                          describeVoter((String) arguments[0]).encodeStatus());
                  case "sendMessage" -> {
                    answerMessage((String) arguments[0], (byte[]) arguments[2]);
                    yield null;
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  /** Voter b loses its disk after its first vote, and recovers with a vote for itself. */
  private ReplicaStatus describeVoter(String voter) {
    int term = replica.getTerm();
    String candidate = voter.equals("b") && term == FIRST_ELECTION_TERM ? voter : CANDIDATE.name();
    return new ReplicaStatus(
        true,
        false,
        true,
        term,
        LogPosition.NONE,
        LogPosition.NONE,
        Configuration.UNKNOWN,
        List.of(),
        candidate,
        0,
        false);
  }

  /**
   * Voters b and c grant every request. Voter e answers a request for its vote with two requests.
   */
  private void answerMessage(String voter, byte[] payload) {
    RaftMessage request = RaftMessageCodec.decodeMessage(CANDIDATE.name(), payload).message();
    if (request instanceof AppendEntriesRequest || request instanceof InstallSnapshotRequest) {
      firstLeadingTerm.complete(request.getTerm());
    } else if (request instanceof PreVoteResponse || request instanceof VoteResponse) {
      firstResponse.complete(request);
    } else if (voter.equals("e") && request instanceof VoteRequest) {
      Endpoint sender = new Endpoint(voter, 0);
      deliverMessage(
          voter,
          LogCodec.MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(RaftMessageCodec.GROUP_ID)
              .setSender(sender)
              .setTerm(request.getTerm() + 1)
              .build());
      deliverMessage(
          voter,
          LogCodec.MODELS
              .createVoteRequestBuilder()
              .setGroupId(RaftMessageCodec.GROUP_ID)
              .setSender(sender)
              .setTerm(request.getTerm())
              .build());
    } else if (Set.of("b", "c").contains(voter)) {
      Endpoint sender = new Endpoint(voter, 0);
      RaftMessage response =
          request instanceof PreVoteRequest
              ? LogCodec.MODELS
                  .createPreVoteResponseBuilder()
                  .setGroupId(RaftMessageCodec.GROUP_ID)
                  .setSender(sender)
                  .setTerm(request.getTerm())
                  .setGranted(true)
                  .build()
              : LogCodec.MODELS
                  .createVoteResponseBuilder()
                  .setGroupId(RaftMessageCodec.GROUP_ID)
                  .setSender(sender)
                  .setTerm(request.getTerm())
                  .setGranted(true)
                  .build();
      deliverMessage(voter, response);
    }
  }

  private void deliverMessage(String voter, RaftMessage message) {
    replica.handleMessage(
        new Message(
            voter,
            "",
            RaftMessageCodec.encodeMessage(CANDIDATE, message),
            Deadline.afterMillis(40_000)));
  }
}
