package org.peerquery.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.client.Context;
import org.peerquery.bench.Traffic.Request;
import org.peerquery.generate.Accession;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.QueryKind;
import org.peerquery.generate.Workload;

/** The traffic of a network that {@code peerquery generate} wrote. An oracle checks each answer. */
final class GeneratedTraffic implements Traffic {
  private final GeneratedNetwork network;
  private final Topology topology;
  private final @Nullable QueryKind onlyKind;
  private final double hotShare;
  private final Random random;
  private final Workload workload;

  /** Separate, so that outages and publishes do not change the seeded stream of queries. */
  private final Workload redirectWorkload;

  private final Workload publishWorkload;

  /** The oracle after each number of edits. */
  private final List<AnswerOracle> oracles = new CopyOnWriteArrayList<>();

  GeneratedTraffic(GeneratedNetwork network, long seed, Scenario scenario) {
    this.network = network;
    topology = Topology.describeNetwork(network);
    onlyKind =
        Stream.of(QueryKind.values())
            .filter(kind -> Report.formatName(kind).equals(scenario.onlyKind()))
            .findAny()
            .orElse(null);
    hotShare = scenario.hotShare();
    random = new Random(~seed);
    workload = new Workload(network, seed);
    redirectWorkload = new Workload(network, seed + 3);
    publishWorkload = new Workload(network, seed + 4);
    oracles.add(new AnswerOracle(network));
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public List<String> listKinds() {
    return Stream.of(QueryKind.values()).map(Report::formatName).toList();
  }

  @Override
  public Request drawQuery() {
    boolean hot = random.nextDouble() < hotShare;
    return new LetterRequest(
        workload.drawQuery(
            Objects.requireNonNullElseGet(onlyKind, workload::drawKind),
            hot ? topology.largestHub() : workload.drawAsker(),
            hot ? 0 : workload.drawPerson()));
  }

  @Override
  public List<Edit> drawEdits(int count, List<Integer> downPeers, Random editRandom) {
    List<Edit> edits = new ArrayList<>();
    while (edits.size() < count) {
      AnswerOracle.Edit edit =
          oracles.getLast().drawEdit(editRandom, target -> !downPeers.contains(target));
      oracles.add(oracles.getLast().applyEdit(edit.mapping()));
      edits.add(
          new Edit(
              Topology.describeMapping(network, edit.mapping()),
              new LetterRequest(edit.affectedQuery())));
    }
    return edits;
  }

  @Override
  public boolean hasWrites() {
    return true;
  }

  @Override
  public List<String> formatWrite(int peer, int revision) {
    return List.of(network.formatWrite(peer, revision));
  }

  @Override
  public Publication drawPublication(int peer, int turn) {
    int sender = publishWorkload.drawPerson();
    Accession accession = new Accession(network, peer, sender, turn);
    List<String> statements = new ArrayList<>(formatRemoval(peer));
    statements.addAll(accession.formatInsertion());
    return new Publication(
        statements,
        accession,
        new LetterRequest(publishWorkload.createFullQuery(publishWorkload.drawAsker(), sender)));
  }

  @Override
  public List<String> formatRemoval(int peer) {
    return Accession.formatDeletion(network, peer);
  }

  private final class LetterRequest implements Request {
    private final LetterQuery query;
    private final QueryLine line;

    LetterRequest(LetterQuery query) {
      this.query = query;
      line = QueryLine.formatQuery(network, query);
    }

    @Override
    public int asker() {
      return query.asker();
    }

    @Override
    public QueryLine line() {
      return line;
    }

    @Override
    public Request redirectRequest(IntPredicate isDown) {
      int peerCount = topology.peerNames().size();
      int asker = query.asker();
      for (int skipped = 0; skipped < peerCount && isDown.test(asker); skipped++) {
        asker = (asker + 1) % peerCount;
      }
      synchronized (redirectWorkload) {
        return new LetterRequest(redirectWorkload.redirectQuery(query, asker));
      }
    }

    /** Returns the best verdict for any set of accessions that the data version can hold. */
    @Override
    public CompletableFuture<Verdict> checkAnswer(
        ReceivedAnswer answer, byte[] body, Context context) {
      AnswerOracle oracle = oracles.get(context.editCount());
      return context
          .dataHistory()
          .findAccessionSets(query, answer.dataVersion())
          .thenApply(
              sets ->
                  sets.stream()
                      .map(accessions -> oracle.computeAnswer(query, accessions))
                      .map(expected -> new AnswerChecker(answer, expected, topology.peerNames()))
                      .map(checker -> checker.checkAnswer(context.minVersion(), context.wasDown()))
                      .min(Comparator.comparing(Verdict::outcome))
                      .orElseThrow());
    }
  }
}
