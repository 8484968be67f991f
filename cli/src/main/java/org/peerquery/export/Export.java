package org.peerquery.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.SortKey;

/**
 * Collects an answer of any size from pages (journal/export.md). Used once, by one thread.
 *
 * <p>A coordinator serves only the current snapshots. So each page names them all, and a member
 * that publishes meanwhile is read again. Once a round sees no publish, all rows are those of its
 * data version. A live member that commits between two of its pages is read again too. If it never
 * stops, it is unreached, and supplies the rows that its last two reads have in common.
 */
public final class Export implements AutoCloseable {
  private static final int CONCURRENT_PAGE_COUNT = 3;
  private static final int TARGET_PAGE_CHARACTERS = 8 << 20;
  private static final int FIRST_PAGE_ROW_COUNT = 20_000;
  private static final int MAX_ROUND_COUNT = 12;

  /** Members that failed for one of these reasons are asked again in the first rounds. */
  private static final Set<String> TRANSIENT_REASONS =
      Set.of("timeout", "overloaded", "rewriting_limit");

  private static final int MAX_RETRY_ROUND_COUNT = 2;

  private record Task(String peer, String cursor, int rowCount) {}

  private final PageFetcher fetcher;
  private final int maxPageRowCount;
  private final Consumer<String> progressListener;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final RowSpool spool;

  /** The first page's fields. The coverage depends only on the version. */
  private final ObjectNode summary;

  /** The snapshot from which each member's spooled rows are. */
  private final Map<String, String> snapshots = new HashMap<>();

  /** The state in which each live member was first read. */
  private final Map<String, String> liveStates = new HashMap<>();

  private final Set<String> stalePeers = new TreeSet<>();
  private final Set<String> changedLivePeers = new TreeSet<>();
  private final Map<String, String> failures = new TreeMap<>();
  private final Set<String> warnings = new LinkedHashSet<>();
  private final Deque<Task> tasks = new ArrayDeque<>();
  private boolean isSeparable = true;

  /**
   * Reads the first page.
   *
   * @param query the body of an ordinary query request
   * @param progressListener gets a description of the state after each page
   */
  public Export(
      PeerClient client, ObjectNode query, int maxPageRowCount, Consumer<String> progressListener)
      throws IOException, InterruptedException, SQLException {
    this.maxPageRowCount = maxPageRowCount;
    this.progressListener = progressListener;
    Page first =
        fetchFirstPage(
            new PageFetcher(client, query), null, Math.min(FIRST_PAGE_ROW_COUNT, maxPageRowCount));
    summary = first.fields();
    fetcher = new PageFetcher(client, query.deepCopy().set("version", summary.get("version")));
    spool = new RowSpool(summary.path("columns").size());
    startRound(first, null);
  }

  public JsonNode getColumns() {
    return summary.path("columns");
  }

  /** Reads all other pages. Throws if the members do not stop publishing. */
  public void readPages() throws IOException, InterruptedException, SQLException {
    for (int roundCount = 1; summary.has("export"); roundCount++) {
      runTasks();
      Set<String> repeatedPeers = new TreeSet<>(stalePeers);
      for (Map.Entry<String, String> failure : failures.entrySet()) {
        if (roundCount <= MAX_RETRY_ROUND_COUNT && TRANSIENT_REASONS.contains(failure.getValue())) {
          repeatedPeers.add(failure.getKey());
        }
      }
      if (roundCount <= MAX_RETRY_ROUND_COUNT) {
        repeatedPeers.addAll(changedLivePeers);
      }
      if (repeatedPeers.isEmpty()) {
        reportChangedLivePeers();
        return;
      }
      if (roundCount == MAX_ROUND_COUNT) {
        throw new PeerQueryException(
            ErrorCode.UNAVAILABLE,
            "the export has no single data_version, because members published during each of "
                + MAX_ROUND_COUNT
                + " attempts, last "
                + stalePeers
                + "; retry later, or export fewer rows");
      }
      Set<String> peers = isSeparable ? repeatedPeers : null;
      progressListener.accept("reading " + (peers == null ? "all members" : peers) + " again");
      spool.deleteRows(
          peers,
          liveStates.keySet().stream()
              .filter(peer -> peers == null || peers.contains(peer))
              .toList());
      // A member whose rows fit one page is read in one state.
      startRound(fetchFirstPage(fetcher, peers, maxPageRowCount), peers);
    }
  }

  /** A deleted row of a join also costs the other members that it came from. */
  private void reportChangedLivePeers() throws SQLException {
    if (changedLivePeers.isEmpty()) {
      return;
    }
    Set<String> peers = spool.deleteUnconfirmedRows(changedLivePeers);
    peers.addAll(changedLivePeers);
    peers.forEach(peer -> failures.putIfAbsent(peer, "database_error"));
    warnings.add(
        "the live members %s committed during each attempt to read them, or cannot show that they did not, as for MySQL and for the views of a server; any row that changed meanwhile is missing; raise --page-rows, retry later, or ask them to set 'publish: snapshot'"
            .formatted(changedLivePeers));
  }

  /** Null {@code peers} stands for all. */
  private static Page fetchFirstPage(PageFetcher source, @Nullable Set<String> peers, int rowCount)
      throws IOException, InterruptedException {
    ObjectNode position = Json.MAPPER.createObjectNode();
    if (peers != null) {
      peers.forEach(position.putArray("peers")::add);
    }
    return source.fetchPage(position, rowCount);
  }

  private void startRound(Page first, @Nullable Set<String> peers)
      throws IOException, SQLException {
    for (Set<String> names :
        List.of(
            snapshots.keySet(),
            liveStates.keySet(),
            failures.keySet(),
            stalePeers,
            changedLivePeers)) {
      names.removeIf(peer -> peers == null || peers.contains(peer));
    }
    for (Map.Entry<String, JsonNode> entry : first.getExport().path("snapshots").properties()) {
      if (peers == null || peers.contains(entry.getKey())) {
        snapshots.put(entry.getKey(), entry.getValue().asText());
      }
    }
    addPage(first);
  }

  private void runTasks() throws IOException, InterruptedException, SQLException {
    CompletionService<Page> pages = new ExecutorCompletionService<>(threads);
    for (int activeCount = 0; activeCount > 0 || !tasks.isEmpty(); ) {
      Task task = activeCount < CONCURRENT_PAGE_COUNT ? tasks.poll() : null;
      if (task == null) {
        addPage(takePage(pages));
        activeCount--;
        progressListener.accept(
            "%d rows received, %d reads of members left"
                .formatted(spool.getAddedCount(), activeCount + tasks.size()));
      } else if (isSeparable ? !stalePeers.contains(task.peer) : stalePeers.isEmpty()) {
        ObjectNode position = Json.MAPPER.createObjectNode().put("cursor", task.cursor);
        var _ = pages.submit(() -> fetcher.fetchPage(position, task.rowCount));
        activeCount++;
      }
    }
  }

  private static Page takePage(CompletionService<Page> pages)
      throws IOException, InterruptedException {
    try {
      return pages.take().get();
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IOException(exception);
      }
    }
  }

  private void addPage(Page page) throws IOException, SQLException {
    JsonNode export = page.getExport();
    isSeparable &= export.path("separable").asBoolean();
    long previousCount = spool.getAddedCount();
    page.addRows(spool);
    failures.putAll(page.getFailures());
    page.fields().path("warnings").forEach(warning -> warnings.add(warning.asText()));
    summary.set("data_version", page.fields().get("data_version"));
    if (page.fields().has("confirmed_at")) {
      summary.putIfAbsent("confirmed_at", page.fields().get("confirmed_at"));
    }
    for (Map.Entry<String, JsonNode> entry : export.path("states").properties()) {
      String state = entry.getValue().asText();
      if (!failures.containsKey(entry.getKey())
          && !liveStates.computeIfAbsent(entry.getKey(), _ -> state).equals(state)) {
        changedLivePeers.add(entry.getKey());
      }
    }
    Set<String> peers = new HashSet<>(snapshots.keySet());
    export.path("snapshots").fieldNames().forEachRemaining(peers::add);
    peers.removeIf(
        peer ->
            Objects.equals(snapshots.get(peer), export.path("snapshots").path(peer).textValue()));
    stalePeers.addAll(peers);
    // A join across peers can make more rows than were requested.
    long rowCount = Math.min(page.requestedCount(), spool.getAddedCount() - previousCount + 1);
    long fittingCount = rowCount * TARGET_PAGE_CHARACTERS / page.text().length();
    int nextRowCount =
        Math.clamp(Math.min(fittingCount, 8L * page.requestedCount()), 1, maxPageRowCount);
    for (JsonNode next : export.path("next")) {
      tasks.addFirst(
          new Task(next.path("peer").asText(), next.path("cursor").asText(), nextRowCount));
    }
  }

  /**
   * Passes the rows of the answer to {@code visitor}, in order. Returns the answer's other fields,
   * with {@code row_count} and without paths.
   */
  public ObjectNode visitRows(Consumer<List<JsonNode>> visitor) throws SQLException {
    JsonNode export = summary.path("export");
    long offset = export.path("offset").asLong();
    long limit = export.path("limit").asLong(Long.MAX_VALUE);
    long[] rowIndex = {-offset};
    Consumer<List<JsonNode>> pageVisitor =
        row -> {
          if (rowIndex[0] >= 0 && rowIndex[0] < limit) {
            visitor.accept(row);
          }
          rowIndex[0]++;
        };
    if (export.isMissingNode()) {
      spool.visitAddedRows(pageVisitor);
    } else {
      progressListener.accept(spool.getAddedCount() + " rows received, sorting");
      spool.deleteSubsumedRows();
      spool.visitSortedRows(
          export
              .path("order")
              .valueStream()
              .map(
                  key ->
                      new SortKey(key.path("column").asInt(), key.path("descending").asBoolean()))
              .toList(),
          pageVisitor);
    }
    return describeAnswer(Math.clamp(rowIndex[0], 0, limit), rowIndex[0] > limit);
  }

  private ObjectNode describeAnswer(long rowCount, boolean isTruncated) {
    ObjectNode answer = Json.MAPPER.createObjectNode();
    answer.put("status", failures.isEmpty() ? "complete" : "partial");
    for (String name : List.of("version", "data_version", "confirmed_at", "columns")) {
      if (summary.has(name)) {
        answer.set(name, summary.get(name));
      }
    }
    answer.put("row_count", rowCount);
    answer.put("limit_reached", isTruncated || summary.path("limit_reached").asBoolean());
    Set<String> peers = new TreeSet<>(summary.path("covered").findValuesAsText("peer"));
    peers.addAll(summary.path("unreached").findValuesAsText("peer"));
    peers.removeAll(failures.keySet());
    ArrayNode covered = answer.putArray("covered");
    peers.forEach(peer -> covered.addObject().put("peer", peer));
    ArrayNode unreached = answer.putArray("unreached");
    failures.forEach(
        (peer, reason) -> unreached.addObject().put("peer", peer).put("reason", reason));
    answer.set("excluded", summary.get("excluded"));
    ArrayNode texts = answer.putArray("warnings");
    warnings.forEach(texts::add);
    return answer;
  }

  @Override
  public void close() throws SQLException {
    threads.shutdownNow();
    spool.close();
  }
}
