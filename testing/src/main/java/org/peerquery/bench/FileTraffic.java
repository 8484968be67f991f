package org.peerquery.bench;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.mariadb.jdbc.client.Context;
import org.peerquery.bench.Traffic.Request;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.reference.Rows;
import org.peerquery.sql.QueryParser;

/**
 * The traffic that the files in any network directory describe. Its edits and writes change no
 * answer. Each answer's form is checked during the run, and a {@link RowAudit} follows.
 */
final class FileTraffic implements Traffic {
  private static final String WRITE_FILE_NAME = "writes.jsonl";
  private static final int MAX_SAMPLE_COUNT = 2000;

  private record WriteLine(String peer, String sql) {}

  private final NetworkData data;
  private final Topology topology;
  private final Map<String, Integer> peerIndexes = new HashMap<>();
  private final List<QueryLine> queries;
  private final List<EditLine> editLines;
  private final Map<String, List<WriteLine>> writesByPeer;
  private final AtomicIntegerArray writeCounts;
  private final AtomicInteger nextQueryIndex;
  private final int auditCount;
  private final QueryParser parser = new QueryParser();

  /** The hash of the rows of each query's first complete answer. */
  private final Map<QueryLine, Integer> rowHashes = new ConcurrentHashMap<>();

  /** A uniform sample of the right answers. It guards {@code random} and {@code answerCount}. */
  private final List<RowAudit.Subject> samples = new ArrayList<>();

  private final Random random;
  private int answerCount;

  FileTraffic(Path networkDirectory, long seed, Scenario scenario) {
    Path queryFile = networkDirectory.resolve(QueryLine.FILE_NAME);
    if (!Files.isRegularFile(queryFile)) {
      throw createError(
          queryFile
              + " does not exist; write it, or name a directory that 'peerquery generate' wrote");
    }
    if (scenario.hotShare() > 0) {
      throw createError("--hot-share needs a network that 'peerquery generate' wrote");
    }
    NetworkDirectory directory = NetworkDirectory.scanDirectory(networkDirectory);
    data = NetworkData.loadNetwork(directory);
    topology = Topology.describeGraph(data.graph(), directory.readMappings());
    topology.peerNames().forEach(peer -> peerIndexes.put(peer, peerIndexes.size()));
    queries =
        JsonLines.readFile(queryFile, QueryLine.class).stream()
            .filter(line -> scenario.onlyKind() == null || line.kind().equals(scenario.onlyKind()))
            .toList();
    if (queries.isEmpty()) {
      throw createError(queryFile + " has no query, or none of the kind that --kind names");
    }
    queries.forEach(line -> getPeerIndex(line.peer()));
    editLines = readOptionalFile(networkDirectory.resolve(EditLine.FILE_NAME), EditLine.class);
    writesByPeer =
        readOptionalFile(networkDirectory.resolve(WRITE_FILE_NAME), WriteLine.class).stream()
            .collect(Collectors.groupingBy(WriteLine::peer));
    writeCounts = new AtomicIntegerArray(peerIndexes.size());
    auditCount = scenario.auditCount();
    random = new Random(~seed);
    nextQueryIndex = new AtomicInteger(random.nextInt(queries.size()));
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public List<String> listKinds() {
    return queries.stream().map(QueryLine::kind).distinct().sorted().toList();
  }

  @Override
  public Request drawQuery() {
    return new LineRequest(queries.get(nextQueryIndex.getAndIncrement() % queries.size()));
  }

  @Override
  public List<Edit> drawEdits(int count, List<Integer> downPeers, Random editRandom) {
    List<Edit> edits = new ArrayList<>();
    for (EditLine line : editLines) {
      Topology.Link old =
          topology.mappings().stream()
              .filter(mapping -> mapping.name().equals(line.mapping()))
              .findAny()
              .orElseThrow(
                  () ->
                      createError(
                          EditLine.FILE_NAME
                              + " names the unknown mapping '"
                              + line.mapping()
                              + "'"));
      if (edits.size() < count && !downPeers.contains(old.target())) {
        edits.add(
            new Edit(new Topology.Link(old.name(), old.source(), old.target(), line.sql()), null));
      }
    }
    if (edits.size() < count) {
      throw createError(
          "the run needs "
              + count
              + " edits, but "
              + EditLine.FILE_NAME
              + " has "
              + edits.size()
              + "; raise --edit-interval, or set it to 0");
    }
    return edits;
  }

  @Override
  public boolean hasWrites() {
    return !writesByPeer.isEmpty();
  }

  /** Returns the peer's lines in turn. */
  @Override
  public List<String> formatWrite(int peer, int revision) {
    List<WriteLine> lines = writesByPeer.get(topology.peerNames().get(peer));
    return lines == null
        ? List.of()
        : List.of(lines.get(writeCounts.getAndIncrement(peer) % lines.size()).sql());
  }

  @Override
  public Publication drawPublication(int peer, int turn) {
    return new Publication(formatWrite(peer, turn), null, null);
  }

  @Override
  public List<String> formatRemoval(int peer) {
    return List.of();
  }

  @Override
  public RowAudit.Result auditAnswers() {
    synchronized (samples) {
      return new RowAudit(data, topology, samples).runAudits(auditCount, random.nextLong());
    }
  }

  private void sampleAnswer(RowAudit.Subject subject) {
    synchronized (samples) {
      int index = random.nextInt(++answerCount);
      if (samples.size() < MAX_SAMPLE_COUNT) {
        samples.add(subject);
      } else if (index < MAX_SAMPLE_COUNT) {
        samples.set(index, subject);
      }
    }
  }

  private int getPeerIndex(String peer) {
    Integer index = peerIndexes.get(peer);
    if (index == null) {
      throw createError(QueryLine.FILE_NAME + " names the unknown peer '" + peer + "'");
    }
    return index;
  }

  private static <T> List<T> readOptionalFile(Path file, Class<T> type) {
    return Files.exists(file) ? JsonLines.readFile(file, type) : List.of();
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, message);
  }

  private final class LineRequest implements Request {
    private final QueryLine line;

    LineRequest(QueryLine line) {
      this.line = line;
    }

    @Override
    public int asker() {
      return getPeerIndex(line.peer());
    }

    @Override
    public QueryLine line() {
      return line;
    }

    @Override
    public Request redirectRequest(IntPredicate isDown) {
      Request request = this;
      for (int skipped = 0; skipped < queries.size() && isDown.test(request.asker()); skipped++) {
        request = drawQuery();
      }
      return request;
    }

    @Override
    public CompletableFuture<Verdict> checkAnswer(
        ReceivedAnswer answer, byte[] body, Context context) {
      Query query =
          parser.parseQuery(
              line.sql(), line.params(), line.peer(), data.graph().getLayout(line.peer()));
      FormChecker form = new FormChecker(answer, topology.peerNames());
      Optional<Verdict> violation =
          form.checkForm(context.minVersion(), query.columnNames())
              .or(() -> form.checkRows(query))
              .or(() -> compareRepetition(answer, query));
      if (violation.isEmpty()) {
        sampleAnswer(new RowAudit.Subject(context.scheduledNanos(), line, query, answer, body));
      }
      return CompletableFuture.completedFuture(
          violation.orElseGet(() -> form.classifyAnswer(context.wasDown())));
    }

    private Optional<Verdict> compareRepetition(ReceivedAnswer answer, Query query) {
      if (!answer.unreached().isEmpty()) {
        return Optional.empty();
      }
      List<Row> rows = new ArrayList<>(answer.rows());
      rows.sort(Rows.createComparator(List.of(), query.columnNames().size()));
      int hash = rows.hashCode();
      return rowHashes.computeIfAbsent(line, _ -> hash) == hash
          ? Optional.empty()
          : Optional.of(
              Verdict.createWrong("rows differ from an earlier answer", rows.size() + " rows"));
    }
  }
}
