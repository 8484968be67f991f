package org.peerquery.bench;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Aggregation;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;
import org.peerquery.reference.ChaseLimits;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.ReferenceEvaluator;
import org.peerquery.reference.Rows;

/**
 * Checks sampled answers with the reference evaluator, which shares nothing with the planner. A
 * chase of the whole network would take days, so each audit covers one answer and one member.
 *
 * <p>Fewer stored rows and fewer mappings never yield more. So the answer must hold whatever some
 * of the member's records yield along some paths. And each row must follow from its sources along
 * the paths that the answer lists for them.
 */
final class RowAudit {
  private static final int MAX_MAPPING_COUNT = 400;
  private static final int RECORDS_PER_QUERY = 3;
  private static final int ROWS_PER_AUDIT = 3;
  private static final int MAX_SOURCE_COUNT = 3;

  /** The search for missing rows follows only the first paths to each peer that add something. */
  private static final ChaseLimits SEARCH_LIMITS =
      new ChaseLimits(
          12,
          ChaseLimits.DEFAULT.rowCount(),
          ChaseLimits.DEFAULT.roundCount(),
          ChaseLimits.DEFAULT.textLength());

  private static final long HEAP_BYTES_PER_THREAD = 500_000_000;

  /** A row that does not follow costs a chase of whole databases, so the audits end early. */
  private static final int MAX_VIOLATION_COUNT = 10;

  /** The records of each source that are tried for a row, before all stored rows are. */
  private static final List<Integer> RECORD_COUNTS = List.of(3, 30);

  /** How many answers that omit a member are searched for one that it may have rows for. */
  private static final int CANDIDATE_COUNT = 200;

  /** An answer that has passed the checks of the run. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Subject(
      long scheduledNanos, QueryLine line, Query query, ReceivedAnswer answer, byte[] body) {}

  /** {@code violations} has the verdict on each wrong answer, by its scheduled start. */
  record Result(Report.Audit summary, Map<Long, Verdict> violations) {}

  private final NetworkData data;
  private final Topology topology;
  private final List<Subject> subjects;
  private final AnswerReader reader;
  private final Map<Long, Verdict> violations = new ConcurrentHashMap<>();
  private final AtomicInteger auditCount = new AtomicInteger();
  private final AtomicInteger requiredRowCount = new AtomicInteger();
  private final AtomicInteger derivedRowCount = new AtomicInteger();

  RowAudit(NetworkData data, Topology topology, List<Subject> subjects) {
    this.data = data;
    this.topology = topology;
    this.subjects = subjects;
    reader = new AnswerReader(topology);
  }

  /** Takes the members in random order, and audits two answers for each. */
  Result runAudits(int maxAuditCount, long seed) {
    List<Integer> members =
        new ArrayList<>(IntStream.range(0, topology.peerNames().size()).boxed().toList());
    Collections.shuffle(members, new Random(seed));
    Runtime runtime = Runtime.getRuntime();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            Math.clamp(
                runtime.maxMemory() / HEAP_BYTES_PER_THREAD, 1, runtime.availableProcessors()))) {
      IntStream.range(0, Math.ceilDiv(maxAuditCount, 2))
          .mapToObj(
              turn ->
                  CompletableFuture.runAsync(
                      () ->
                          auditMember(members.get(turn % members.size()), new Random(seed + turn)),
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return new Result(
        new Report.Audit(auditCount.get(), requiredRowCount.get(), derivedRowCount.get()),
        violations);
  }

  /** Audits a random answer with rows of {@code member}, and a suspect one without. */
  private void auditMember(int member, Random random) {
    if (violations.size() >= MAX_VIOLATION_COUNT) {
      return;
    }
    StoredRecordIndex index = indexRecords(member);
    List<Subject> shuffled = new ArrayList<>(subjects);
    shuffled.removeIf(subject -> subject.answer().unreached().containsKey(member));
    Collections.shuffle(shuffled, random);
    Predicate<Subject> hasRows =
        subject -> subject.answer().sources().stream().anyMatch(peers -> peers.get(member));
    Stream.of(
            shuffled.stream().filter(hasRows).findFirst(),
            shuffled.stream()
                .filter(hasRows.negate())
                .limit(CANDIDATE_COUNT)
                .max(
                    Comparator.comparingDouble(
                        subject ->
                            index.computeBestScore(collectWords(subject.query(), null))
                                * (hasFullPage(subject) ? 0.5 : 1))))
        .flatMap(Optional::stream)
        .forEach(subject -> auditAnswer(subject, member, index, random));
  }

  private void auditAnswer(Subject subject, int member, StoredRecordIndex index, Random random) {
    auditCount.incrementAndGet();
    ReceivedAnswer answer = subject.answer();
    Map<Integer, Set<String>> pathMappings =
        reader.readPathMappings(
            subject.body(), topology.peerNames().indexOf(subject.line().peer()));
    List<Integer> rowIndexes = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < answer.rows().size(); rowIndex++) {
      BitSet sources = answer.sources().get(rowIndex);
      if (subject.query().aggregation() == null
          && sources.get(member)
          && sources.cardinality() <= MAX_SOURCE_COUNT) {
        rowIndexes.add(rowIndex);
      }
    }
    Collections.shuffle(rowIndexes, random);
    Set<Integer> records =
        new HashSet<>(index.findRecords(collectWords(subject.query(), null), RECORDS_PER_QUERY));
    for (int rowIndex : rowIndexes.subList(0, Math.min(ROWS_PER_AUDIT, rowIndexes.size()))) {
      Row row = answer.rows().get(rowIndex);
      records.addAll(index.findRecords(collectWords(subject.query(), row), 1));
      Map<Integer, StoredRecordIndex> sources = new HashMap<>();
      answer.sources().get(rowIndex).stream()
          .forEach(peer -> sources.put(peer, peer == member ? index : indexRecords(peer)));
      derivedRowCount.incrementAndGet();
      if (!canDeriveRow(subject, row, sources, pathMappings)) {
        addViolation(subject, "row does not follow from its sources and paths", row, member);
        return;
      }
    }
    String name = topology.peerNames().get(member);
    Set<String> mappings =
        selectMappings(member, topology.peerNames().indexOf(subject.line().peer()));
    mappings.addAll(pathMappings.getOrDefault(member, Set.of()));
    List<Row> rows =
        chaseRows(
            subject,
            mappings,
            Map.of(name, index.selectRows(records, data.graph().getLayout(name))),
            SEARCH_LIMITS);
    for (Row row : rows) {
      if (subject.query().aggregation() == null) {
        checkRow(subject, row, member);
      } else {
        checkGroup(subject, row, member);
      }
    }
  }

  private boolean canDeriveRow(
      Subject subject,
      Row row,
      Map<Integer, StoredRecordIndex> sources,
      Map<Integer, Set<String>> pathMappings) {
    Set<String> words = collectWords(subject.query(), row);
    Set<String> mappings = new HashSet<>();
    sources.keySet().forEach(peer -> mappings.addAll(pathMappings.getOrDefault(peer, Set.of())));
    for (int attempt = 0; attempt <= RECORD_COUNTS.size(); attempt++) {
      Map<String, List<List<Row>>> storedRows = new HashMap<>();
      for (Map.Entry<Integer, StoredRecordIndex> source : sources.entrySet()) {
        String name = topology.peerNames().get(source.getKey());
        StoredRecordIndex index = source.getValue();
        storedRows.put(
            name,
            attempt == RECORD_COUNTS.size()
                ? index.listAllRows()
                : index.selectRows(
                    index.findRecords(words, RECORD_COUNTS.get(attempt)),
                    data.graph().getLayout(name)));
      }
      if (Rows.findUncovered(
              List.of(row), chaseRows(subject, mappings, storedRows, ChaseLimits.DEFAULT))
          .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** A row that subsumes {@code row} sorts before it, and equal on the columns that it knows. */
  private void checkRow(Subject subject, Row row, int member) {
    Query query = subject.query();
    List<Row> page = subject.answer().rows();
    boolean mayFollowPage =
        hasFullPage(subject)
            && (page.isEmpty() || Rows.createComparator(query).compare(row, page.getLast()) > 0);
    boolean mayPrecedePage =
        query.offset() > 0 && (page.isEmpty() || maySortBefore(query, row, page.getFirst()));
    if (!mayFollowPage && !mayPrecedePage) {
      requiredRowCount.incrementAndGet();
      if (!Rows.findUncovered(List.of(row), page).isEmpty()) {
        addViolation(subject, "missing row", row, member);
      }
    }
  }

  /** Whether {@code row}, or a row that subsumes it, can sort before {@code first}. */
  private static boolean maySortBefore(Query query, Row row, Row first) {
    if (query.orderBy().contains(SortKey.RELEVANCE)) {
      // Any further cell can raise the score.
      return row.toList().contains(null) || Rows.createComparator(query).compare(row, first) <= 0;
    }
    return query.orderBy().stream().anyMatch(key -> row.get(key.column()) == null)
        || Rows.createComparator(query.orderBy(), 0).compare(row, first) <= 0;
  }

  /** A group without NULL exists in the full answer too, with counts that are no lower. */
  private void checkGroup(Subject subject, Row row, int member) {
    Aggregation aggregation = Objects.requireNonNull(subject.query().aggregation());
    if (hasFullPage(subject) || subject.query().offset() > 0 || row.toList().contains(null)) {
      return;
    }
    requiredRowCount.incrementAndGet();
    Predicate<Row> coversGroup =
        received ->
            IntStream.range(0, row.size())
                .allMatch(
                    column ->
                        switch (aggregation.outputs().get(column).function()) {
                          case GROUP_VALUE -> Objects.equals(received.get(column), row.get(column));
                          case COUNT_DISTINCT ->
                              received.get(column) instanceof Long count
                                  && row.get(column) instanceof Long least
                                  && count >= least;
                          case MIN, MAX -> true;
                        });
    if (subject.answer().rows().stream().noneMatch(coversGroup)) {
      addViolation(subject, "missing group or low count", row, member);
    }
  }

  /** Returns the rows before {@code LIMIT}, with dates as the API spells them. */
  private List<Row> chaseRows(
      Subject subject,
      Set<String> mappingNames,
      Map<String, List<List<Row>>> storedRows,
      ChaseLimits limits) {
    SortedMap<String, Mapping> mappings = new TreeMap<>(data.graph().mappings());
    mappings.keySet().retainAll(mappingNames);
    MappingGraph graph = new MappingGraph(0, data.graph().layouts(), mappings, new TreeMap<>());
    return ReferenceEvaluator.chaseNetwork(graph, storedRows, limits)
        .evaluateQuery(subject.line().peer(), subject.query())
        .unlimitedRows()
        .stream()
        .map(
            row ->
                new Row(
                    row.toList().stream()
                        .<@Nullable Object>map(
                            cell -> cell instanceof LocalDate date ? date.toString() : cell)
                        .toArray()))
        .toList();
  }

  /** Returns the mappings that lie on the shortest walks from {@code origin} to {@code asker}. */
  private Set<String> selectMappings(int origin, int asker) {
    int[] fromOrigin = computeDistances(origin, Topology.Link::source, Topology.Link::target);
    int[] toAsker = computeDistances(asker, Topology.Link::target, Topology.Link::source);
    return topology.mappings().stream()
        .sorted(Comparator.comparingInt(link -> fromOrigin[link.source()] + toAsker[link.target()]))
        .limit(MAX_MAPPING_COUNT)
        .map(Topology.Link::name)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private int[] computeDistances(
      int start, ToIntFunction<Topology.Link> from, ToIntFunction<Topology.Link> to) {
    int[] distances = new int[topology.peerNames().size()];
    Arrays.fill(distances, distances.length);
    distances[start] = 0;
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (Topology.Link link : topology.mappings()) {
        if (distances[from.applyAsInt(link)] + 1 < distances[to.applyAsInt(link)]) {
          distances[to.applyAsInt(link)] = distances[from.applyAsInt(link)] + 1;
          hasChanged = true;
        }
      }
    }
    return distances;
  }

  /** Returns the words of the texts that {@code query} searches for, and those of {@code row}. */
  private static Set<String> collectWords(Query query, @Nullable Row row) {
    Set<String> words = new HashSet<>();
    for (Select branch : query.branches()) {
      for (Condition condition : Conditions.listConjuncts(branch)) {
        words.addAll(
            StoredRecordIndex.listWords(
                switch (condition) {
                  case Condition.Compare(_, var operator, String text)
                      when operator == Condition.ComparisonOperator.EQUAL ->
                      text;
                  case Condition.Match match -> match.pattern();
                  case Condition.Search search -> search.text();
                  case Condition.Like like -> like.pattern().replace('%', '*');
                  default -> null;
                }));
      }
    }
    if (row != null) {
      row.toList().forEach(cell -> words.addAll(StoredRecordIndex.listWords(cell)));
    }
    return words;
  }

  private static boolean hasFullPage(Subject subject) {
    return subject.answer().rows().size() == subject.query().limit().orElse(Long.MAX_VALUE);
  }

  private StoredRecordIndex indexRecords(int peer) {
    return new StoredRecordIndex(
        Objects.requireNonNull(data.catalogs().get(topology.peerNames().get(peer))));
  }

  private void addViolation(Subject subject, String reason, Row row, int member) {
    violations.put(
        subject.scheduledNanos(),
        Verdict.createWrong(reason, row + " of " + topology.peerNames().get(member))
            .describeQuery(subject.line()));
  }
}
