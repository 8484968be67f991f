package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.RecordCache.RecordKey;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.record.CopiedRecords;
import org.peerquery.record.FetchOutcome;
import org.peerquery.record.FilterDefinition;
import org.peerquery.record.KeyEncoder;
import org.peerquery.record.RecordBody;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.record.RecordRequest;
import org.peerquery.record.RecordSet;
import org.peerquery.record.RecordSource;
import org.peerquery.storage.operator.PageBound;
import org.peerquery.storage.operator.RecordEvaluation;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.FetchScreen;
import org.peerquery.storage.summary.RequestScreen;

/**
 * Computes the results of one dispatch from the members' records, which are cached or fetched. It
 * reads the cache on the screening threads, and is then confined to the event loop, on which it
 * evaluates nothing.
 */
final class RecordReads {
  /** A record takes one row of a fetch for each of its stored rows. */
  private static final int MAX_ROW_LIMIT = 4_096;

  /** A member computes a page or a count without sending all rows. */
  private static final int MAX_PARTIAL_ROW_LIMIT = 1_024;

  /** The fetches of one dispatch share this many rows, but each may have {@link #MIN_ROW_LIMIT}. */
  private static final int TOTAL_ROW_LIMIT = 100_000;

  private static final int MIN_ROW_LIMIT = 256;

  /** A fetch of a record has about this many rows. */
  private static final int ROWS_PER_RECORD = 2;

  /** Larger replies are not decoded, and count as too many rows. */
  private static final int MAX_REPLY_BYTES = 1 << 20;

  private static final int SMALL_REPLY_BYTES = 4 << 10;

  /** Beyond this, one dispatch decodes only small replies. */
  private static final long MAX_TOTAL_REPLY_BYTES = MemoryPool.SHARED.getDispatchLimit() / 16;

  private static final int MAX_QUEUED_REPLY_COUNT = 4_096;

  /** Decoding and storing rows would take four fifths of the event loop's time. */
  static final Executor DECODERS = createDecoders();

  /**
   * A page first fetches from one member for so many of its rows, but from at least the minimum.
   */
  private static final int PAGE_ROWS_PER_MEMBER = 4;

  private static final int MIN_FIRST_MEMBER_COUNT = 8;

  /** The records of one member. They must all be of one state. */
  private final class Read {
    final MemberRead member;
    final RecordPlan plan;
    final List<RecordFetch> fetches;

    final RecordCache.State state;
    final long stateId;

    /** For each fetch, null if the member has no summary. */
    final @Nullable FetchScreen[] screens;

    final @Nullable RecordSource[] recordSets;
    final List<Miss> misses = new ArrayList<>(0);
    int missingCount;

    /** The highest row limit that one of the fetches is known to exceed. */
    int exceededRowLimit;

    /** Whether the member has read {@link #stateId} after this query began. */
    boolean isCurrent;

    boolean isAbandoned;

    Read(MemberRead member, RecordPlan plan, List<RecordFetch> fetches, RecordCache.State state) {
      this.member = member;
      this.plan = plan;
      this.fetches = fetches;
      this.state = state;
      this.stateId = Objects.requireNonNull(member.findStateId());
      this.recordSets = new RecordSource[fetches.size()];
      this.screens = new FetchScreen[fetches.size()];
      this.missingCount = fetches.size();
    }

    void setRecords(int fetchIndex, RecordSource records) {
      recordSets[fetchIndex] = records;
      missingCount--;
    }

    /** Returns whether {@code entry} has the records of the fetch at {@code fetchIndex}. */
    boolean offerEntry(int fetchIndex, @Nullable FetchOutcome entry) {
      if (entry == null) {
        return false;
      }
      RecordSet records = entry.records();
      if (records == null || !fetches.get(fetchIndex).isServedBy(records)) {
        exceededRowLimit = Math.max(exceededRowLimit, entry.exceededRowLimit());
        return false;
      }
      setRecords(fetchIndex, records);
      return true;
    }

    boolean isPending() {
      return !isAbandoned && collector.isPending(member.index());
    }

    /** Returns null if the work is left to the member. */
    @Nullable SubqueryResult evaluateRecords() {
      SubqueryResult result =
          RecordEvaluation.evaluateRecords(
              plan,
              fetches,
              Arrays.stream(recordSets).map(Objects::requireNonNull).toList(),
              dispatch.selectRows(member),
              pageBound,
              dispatch.header().deadline());
      return result == null ? null : result.withStateId(stateId);
    }
  }

  /** A fetch whose records were not cached. */
  private record Miss(Read read, int fetchIndex, RecordKey key, RecordRequest request) {}

  /** A read whose rows sort no earlier than {@code cutoff}. */
  private record BoundedRead(Read read, SubqueryResult.Cutoff cutoff) {}

  private record Fetch(Miss miss, Target target) {}

  private final Dispatch dispatch;
  private final MemberReads members;
  private final RecordCache cache;
  private final TableCopier copier;
  private final ResultCollector collector;
  private final List<Read> incompleteReads = new ArrayList<>();
  private final List<BoundedRead> boundedReads = new ArrayList<>();
  private final List<Fetch> fetchesToSend = new ArrayList<>();
  private final @Nullable PageBound pageBound;
  private final int maxRowLimit;
  private final AtomicInteger copiedRecordCount = new AtomicInteger();
  private int rowLimit;
  private long replyBytes;
  private volatile boolean isOutOfMemory;

  /** The running fetches that other queries can wait for. */
  private int sharedFetchCount;

  RecordReads(Dispatch dispatch, MemberReads members, RecordCache cache, TableCopier copier) {
    this.dispatch = dispatch;
    this.members = members;
    this.cache = cache;
    this.copier = copier;
    Selection selection = dispatch.selection();
    this.maxRowLimit =
        selection.page() == null && selection.count() == null
            ? MAX_ROW_LIMIT
            : MAX_PARTIAL_ROW_LIMIT;
    this.pageBound = PageBound.createBound(dispatch.selection());
    this.collector = dispatch.collector();
  }

  /**
   * Returns false if {@code member} needs its subquery. Otherwise the result will follow.
   * Thread-safe, if each thread has its own {@code screen} and {@code encoder}.
   */
  boolean addRead(MemberRead member, RequestScreen screen, KeyEncoder encoder) {
    RecordCache.State state = dispatch.selection().snapshot() == null ? findState(member) : null;
    // A fetch reads more than the subquery, which only a cache repays.
    RecordPlan plan = state == null ? null : RecordBody.findRecordPlan(member.subquery());
    List<RecordFetch> fetches =
        plan == null ? null : screen.listFetches(plan, member.filters(), member.summary());
    if (state == null || plan == null || fetches == null) {
      return false;
    }
    Read read = new Read(member, plan, fetches, state);
    findCopiedRecords(read);
    SubqueryResult.Cutoff cutoff = read.missingCount == 0 ? null : screenFetches(read, screen);
    if (cutoff != null && read.missingCount > 0) {
      synchronized (this) {
        boundedReads.add(new BoundedRead(read, cutoff));
      }
      return true;
    }
    findRecords(read, encoder);
    return finishOrQueueRead(read);
  }

  /**
   * Sets the records of the fetches that the member's filters show to be empty. Returns a bound on
   * the first sort value of the others if the selection is a first page, and the filters give one.
   */
  private SubqueryResult.@Nullable Cutoff screenFetches(Read read, RequestScreen request) {
    DataSummary summary = read.member.summary();
    if (summary == null) {
      return null;
    }
    boolean isBounded = pageBound != null;
    Object firstValue = null;
    for (int index = 0; index < read.fetches.size(); index++) {
      if (read.recordSets[index] != null) {
        isBounded = false;
        continue;
      }
      FetchScreen screen = new FetchScreen(request, summary, read.plan, read.fetches.get(index));
      read.screens[index] = screen;
      SubqueryResult bound =
          pageBound == null ? null : screen.boundValues(pageBound.getKey(), read.member.filters());
      if ((bound != null && !bound.hasMore()) || screen.excludesFetch()) {
        read.setRecords(index, RecordSet.EMPTY);
      } else if (pageBound == null || bound == null) {
        isBounded = false;
      } else {
        Object value = Objects.requireNonNull(bound.cutoff()).nextValue();
        if (RowOrder.compareCells(value, firstValue, pageBound.getKey().descending()) < 0) {
          firstValue = value;
        }
      }
    }
    return isBounded ? new SubqueryResult.Cutoff(firstValue) : null;
  }

  /**
   * Reads the members of a first page in the order of their bounds. The merge asks for the others
   * again only if their bound can still enter the page.
   */
  private void readBoundedMembers(PageBound bound, Consumer<MemberRead> subqueryListener) {
    boolean isDescending = bound.getKey().descending();
    boundedReads.sort(
        (left, right) ->
            RowOrder.compareCells(left.cutoff.nextValue(), right.cutoff.nextValue(), isDescending));
    int neededRowCount = Objects.requireNonNull(dispatch.selection().page()).totalRowCount();
    int maxMissCount = Math.max(MIN_FIRST_MEMBER_COUNT, neededRowCount / PAGE_ROWS_PER_MEMBER);
    int unboundedMissCount = incompleteReads.size();
    if (unboundedMissCount + boundedReads.size() > maxMissCount) {
      for (Read read : incompleteReads) {
        read.misses.forEach(miss -> recordAvoidableMiss(miss, FetchScreen::listMissingDateFilters));
      }
    }
    KeyEncoder encoder = new KeyEncoder();
    int valuedMissCount = unboundedMissCount;
    for (BoundedRead bounded : boundedReads) {
      Read read = bounded.read;
      boolean isDeferred = bound.excludesCutoff(bounded.cutoff);
      if (!isDeferred) {
        findRecords(read, encoder);
        // Rows without a sort value follow those of all other members.
        int missCount =
            bounded.cutoff.nextValue() == null
                ? valuedMissCount + bound.getRowCount() / PAGE_ROWS_PER_MEMBER
                : valuedMissCount - unboundedMissCount;
        // A further round to a live member would wait for its relay.
        isDeferred =
            read.missingCount > 0 && read.member.manifest() != null && missCount >= maxMissCount;
      }
      if (isDeferred) {
        dispatch.counters().deferred.increment();
        members.presetResult(read.member, SubqueryResult.ofCutoff(bounded.cutoff, read.stateId));
      } else if (!finishOrQueueRead(read)) {
        subqueryListener.accept(read.member);
      }
      valuedMissCount =
          bounded.cutoff.nextValue() == null ? valuedMissCount : incompleteReads.size();
    }
  }

  private void recordAvoidableMiss(
      Miss miss, Function<FetchScreen, List<FilterDefinition>> missingFilters) {
    Manifest manifest = miss.read.member.manifest();
    FetchScreen screen = miss.read.screens[miss.fetchIndex];
    if (manifest != null && screen != null && copier.isUncopied(manifest.member())) {
      dispatch.summaries().recordAvoidableRequest(manifest, missingFilters.apply(screen));
    }
  }

  /** Returns false if the member needs its subquery. */
  private boolean finishOrQueueRead(Read read) {
    if (read.missingCount > 0) {
      synchronized (this) {
        incompleteReads.add(read);
      }
      return true;
    }
    SubqueryResult result = read.evaluateRecords();
    if (result != null) {
      dispatch.counters().cached.increment();
      members.presetResult(read.member, result);
    }
    return result != null;
  }

  /** Encodes the fetches, and passes {@code subqueryListener} the members with too many records. */
  void prepareFetches(Consumer<MemberRead> subqueryListener) {
    if (pageBound != null) {
      readBoundedMembers(pageBound, subqueryListener);
    }
    rowLimit =
        Math.clamp(
            TOTAL_ROW_LIMIT / Math.max(1, incompleteReads.size()), MIN_ROW_LIMIT, maxRowLimit);
    for (Read read : incompleteReads) {
      for (Miss miss : read.misses) {
        copier.recordFetch(read.member, read.state, read.fetches.get(miss.fetchIndex));
      }
      if (read.exceededRowLimit >= rowLimit) {
        subqueryListener.accept(read.member);
        continue;
      }
      read.misses.forEach(miss -> fetchesToSend.add(new Fetch(miss, createTarget(miss))));
    }
  }

  /**
   * Sends the fetches that no other query has sent. They outlast the dispatch for a short time, so
   * that the cache fills even while queries time out. On the event loop.
   */
  void startFetches(CallScope dispatchScope, Priority livePriority) {
    if (fetchesToSend.isEmpty() || collector.isFinished()) {
      return;
    }
    // The others must not wait for a silent member as long as such a query does.
    CallScope sharedScope =
        QueryBudget.waitsForSlowPeers(dispatch.header().deadline()) ? null : createSharedScope();
    List<MemberRequest> requests = new ArrayList<>();
    for (Fetch fetch : fetchesToSend) {
      List<Consumer<@Nullable FetchOutcome>> waiters = cache.getFetchWaiters().get(fetch.miss.key);
      if (waiters != null) {
        dispatch.counters().sharedFetches.increment();
        waiters.add(entry -> handleSharedEntry(fetch, entry));
      } else if (!acceptEntry(fetch.miss, cache.findEntry(fetch.miss.key))) {
        // The second lookup finds a reply that has arrived during the screening.
        requests.add(sharedScope == null ? createRequest(fetch) : shareFetch(fetch, sharedScope));
      }
    }
    Objects.requireNonNullElse(sharedScope, dispatchScope).sendRequests(requests, livePriority);
  }

  private static Executor createDecoders() {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_QUEUED_REPLY_COUNT),
            Thread.ofPlatform().name("record-decoder-", 0).daemon().factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private CallScope createSharedScope() {
    RequestHeader header = dispatch.header();
    CallScope scope =
        new CallScope(
            dispatch, header.withDeadline(QueryBudget.createFetchDeadline(header.deadline())));
    collector.addCancellation(
        () ->
            scope.scheduleTask(
                scope::close, sharedFetchCount == 0 ? 0 : QueryBudget.FETCH_GRACE_MILLIS));
    return scope;
  }

  private RecordCache.@Nullable State findState(MemberRead member) {
    Manifest manifest = member.manifest();
    DataSummary summary = member.summary();
    if (manifest != null) {
      return cache.findState(member.getPeer(), manifest.snapshotId(), manifest.revision());
    }
    return summary != null && summary.hasRepeatableResults()
        ? cache.findState(member.getPeer(), summary.getId(), 0)
        : null;
  }

  /** Once a query has read many records, the members with many share the work. */
  private void findCopiedRecords(Read read) {
    int maxRecordCount =
        (copiedRecordCount.get() < TOTAL_ROW_LIMIT ? maxRowLimit : MIN_ROW_LIMIT) / ROWS_PER_RECORD;
    for (int index = 0; index < read.fetches.size(); index++) {
      RecordSource records =
          cache.findCopiedRecords(read.state, read.fetches.get(index), maxRecordCount);
      if (records != null) {
        copier.recordLookup(read.member.getPeer());
        read.setRecords(index, records);
        if (records instanceof CopiedRecords copied) {
          copiedRecordCount.addAndGet(copied.getRecordCount());
        } else {
          // A newer summary may have a filter that saves planning this member.
          dispatch.summaries().recordSubquery(read.member.getPeer());
        }
      }
    }
  }

  /** Looks up the records that {@code read} lacks, and adds a miss for each that is not cached. */
  private void findRecords(Read read, KeyEncoder encoder) {
    for (int index = 0; index < read.fetches.size(); index++) {
      if (read.recordSets[index] == null) {
        findRecords(read, index, encoder);
      }
    }
  }

  private void findRecords(Read read, int fetchIndex, KeyEncoder encoder) {
    RecordFetch fetch = read.fetches.get(fetchIndex);
    RecordKey key = new RecordKey(read.state, fetch.createKey(encoder));
    if (!read.offerEntry(fetchIndex, cache.findEntry(key))) {
      RecordSet wider = cache.findWiderRecords(read.state, fetch, encoder);
      if (wider == null) {
        read.misses.add(new Miss(read, fetchIndex, key, fetch.createRequest()));
      } else {
        read.setRecords(fetchIndex, wider);
      }
    }
  }

  private Target createTarget(Miss miss) {
    return dispatch.createTarget(
        miss.read.member, miss.request.getSubquery(), encodeSelection(miss.request));
  }

  private byte[] encodeSelection(RecordRequest request) {
    return SelectionCodec.encodeSelection(
        new Selection(request.getFilters(), null, rowLimit, /* isProbe= */ true));
  }

  /** Lets other queries wait for the outcome, which is null if {@code scope} is closed first. */
  private MemberRequest shareFetch(Fetch fetch, CallScope scope) {
    RecordKey key = fetch.miss.key;
    List<Consumer<@Nullable FetchOutcome>> waiters = new ArrayList<>(0);
    cache.getFetchWaiters().put(key, waiters);
    sharedFetchCount++;
    boolean[] isPublished = {false};
    Consumer<@Nullable FetchOutcome> publisher =
        entry -> {
          if (!isPublished[0]) {
            isPublished[0] = true;
            sharedFetchCount--;
            cache.getFetchWaiters().remove(key);
            waiters.forEach(waiter -> waiter.accept(entry));
          }
        };
    scope.addCancellation(() -> publisher.accept(null));
    return createRequest(fetch, () -> fetch.miss.read.isPending() || !waiters.isEmpty(), publisher);
  }

  private MemberRequest createRequest(Fetch fetch) {
    return createRequest(fetch, fetch.miss.read::isPending, _ -> {});
  }

  private MemberRequest createRequest(
      Fetch fetch, BooleanSupplier isAwaited, Consumer<@Nullable FetchOutcome> publisher) {
    dispatch.counters().fetches.increment();
    return new MemberRequest(
        fetch.miss.read.member,
        fetch.target,
        isAwaited,
        this::decodeReply,
        result -> handleReply(fetch.miss, result, publisher));
  }

  private SubqueryResult decodeReply(byte[] encodedResult) {
    if (encodedResult.length > MAX_REPLY_BYTES
        || (replyBytes > MAX_TOTAL_REPLY_BYTES && encodedResult.length > SMALL_REPLY_BYTES)) {
      return SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT);
    }
    replyBytes += encodedResult.length;
    try {
      return SelectionCodec.decodeResultLazily(encodedResult);
    } catch (PeerQueryException malformed) {
      return SubqueryResult.ofFailure(UnreachedReason.DATABASE_ERROR);
    }
  }

  /** {@code publisher} receives the cache's entry, or null if the result is not of its state. */
  private void handleReply(
      Miss miss, SubqueryResult result, Consumer<@Nullable FetchOutcome> publisher) {
    Read read = miss.read;
    UnreachedReason failure = result.failure();
    // A fetch can read a column that the member refuses, and that its subquery does not need.
    if (failure != null
        && failure != UnreachedReason.ROW_LIMIT
        && failure != UnreachedReason.DATABASE_ERROR
        && failure != UnreachedReason.LAYOUT_CHANGED) {
      if (read.isPending()) {
        collector.setResult(read.member.index(), SubqueryResult.ofFailure(failure));
      }
      publisher.accept(null);
      return;
    }
    if (failure == null) {
      if (read.stateId != result.stateId()) {
        if (abandonRead(read)) {
          members.resendSubquery(read.member);
        }
        publisher.accept(null);
        return;
      }
      read.isCurrent = true;
    }
    if (result.rows().isEmpty()) {
      finishFetch(miss, storeResult(miss, result), publisher);
    } else {
      DECODERS.execute(
          () -> {
            FetchOutcome entry = storeResult(miss, result);
            dispatch.runOnEventLoop(() -> finishFetch(miss, entry, publisher));
          });
    }
  }

  /** Thread-safe. */
  private FetchOutcome storeResult(Miss miss, SubqueryResult result) {
    RecordSet records = result.failure() == null ? readRecords(miss, result) : null;
    FetchOutcome entry = new FetchOutcome(records, records == null ? rowLimit : 0);
    cache.putFetchedEntry(miss.key, miss.request, entry);
    return entry;
  }

  private void finishFetch(
      Miss miss, FetchOutcome entry, Consumer<@Nullable FetchOutcome> publisher) {
    if (!acceptEntry(miss, entry) && abandonRead(miss.read)) {
      members.sendSubquery(miss.read.member);
    }
    publisher.accept(entry);
  }

  private static @Nullable RecordSet readRecords(Miss miss, SubqueryResult result) {
    try {
      return miss.request.readRecords(result.rows());
    } catch (PeerQueryException malformed) {
      return null;
    }
  }

  /** A failure of the other query's fetch, such as its timeout, need not be this one's. */
  private void handleSharedEntry(Fetch fetch, @Nullable FetchOutcome entry) {
    Read read = fetch.miss.read;
    if (!read.isPending() || acceptEntry(fetch.miss, entry)) {
      return;
    }
    if (read.exceededRowLimit < rowLimit) {
      members.sendLateRequest(createRequest(fetch));
    } else if (abandonRead(read)) {
      members.sendSubquery(read.member);
    }
  }

  /** Returns whether {@code entry} serves {@code miss}. The last one starts the evaluation. */
  private boolean acceptEntry(Miss miss, @Nullable FetchOutcome entry) {
    Read read = miss.read;
    boolean isServed = read.offerEntry(miss.fetchIndex, entry);
    if (read.missingCount == 0 && read.isPending()) {
      dispatch.executor().execute(() -> evaluateArrivedRecords(read));
    }
    return isServed;
  }

  private void evaluateArrivedRecords(Read read) {
    if (!collector.isFinished() && !isOutOfMemory) {
      SubqueryResult result = read.evaluateRecords();
      for (Miss miss : read.misses) {
        if (Objects.requireNonNull(read.recordSets[miss.fetchIndex]).isEmpty()) {
          recordAvoidableMiss(miss, FetchScreen::listMissingValueFilters);
        }
      }
      // Results that wait for a busy event loop are counted too.
      UnreachedReason refusal =
          result == null ? null : collector.tryReserveRows(read.member.index(), result);
      if (refusal != null) {
        isOutOfMemory = true;
        dispatch.runOnEventLoop(() -> collector.failPending(refusal));
        return;
      }
      dispatch.runOnEventLoop(
          () -> {
            if (result == null) {
              members.sendSubquery(read.member);
            } else {
              members.setResult(read.member, result, read.isCurrent);
            }
          });
    }
  }

  /** Returns whether {@code read} was pending, so that its member now needs the subquery. */
  private boolean abandonRead(Read read) {
    boolean wasPending = read.isPending();
    read.isAbandoned = true;
    return wasPending;
  }
}
