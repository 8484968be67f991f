package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.dispatch.RecordCache.RecordKey;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Selection;
import org.peerquery.model.Row;
import org.peerquery.record.FetchOutcome;
import org.peerquery.record.KeyEncoder;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.transport.StaticAddressBook;

@Timeout(60)
class RecordCacheTest {
  private static final int MAX_BYTES = 1 << 20;

  private final RecordCache cache = new RecordCache(new StaticAddressBook(), MAX_BYTES);
  private RecordPlan plan;

  @BeforeEach
  void planNames(@TempDir Path directory) throws Exception {
    var catalog =
        SqliteFixture.createCatalog(directory, "CREATE TABLE person (name TEXT)", "tables: all");
    plan = Objects.requireNonNull(new PlannedNames("p0", catalog.getLayout()).findRecordPlan());
  }

  @Test
  void rowsOfAnyLengthAreReadBack() {
    List<String> names =
        IntStream.of(0, 1, 127, 128, 255, 256, 2_040, 2_041, 2_042, 2_043, 2_044, 16_383, 70_000)
            .mapToObj("x"::repeat)
            .toList();
    putNames("p0", "all", names);
    names.forEach(name -> putNames("p0", "one" + name.length(), List.of(name)));

    assertThat(findNames("p0", "all")).isEqualTo(names);
    for (String name : names) {
      assertThat(findNames("p0", "one" + name.length())).containsExactly(name);
    }
    assertThat(findNames("p1", "all")).isNull();
  }

  @Test
  void rowsThatSeveralFetchesReturnAreStoredOnce() {
    List<String> names = createNames("a", 200);
    putNames("p0", "first", names);
    long byteCount = cache.getByteCount();

    putNames("p0", "second", names.reversed());

    assertThat(cache.getByteCount()).isLessThan(byteCount * 5 / 4);
    assertThat(findNames("p0", "second")).isEqualTo(names.reversed());
  }

  @Test
  void evictionKeepsTheBudgetAndTheUsedEntries() {
    putNames("p0", "used", createNames("used", 10));
    putNames("p0", "unused", createNames("unused", 10));

    for (int index = 0; index < 2_000; index++) {
      assertThat(findNames("p0", "used")).isEqualTo(createNames("used", 10));
      putNames("p" + index % 7, "key" + index, createNames("key" + index, 10));
      if (cache.getByteCount() > MAX_BYTES - MAX_BYTES / 16) {
        waitUntil("the eviction ends", () -> cache.getByteCount() <= MAX_BYTES - MAX_BYTES / 16);
      }
    }

    assertThat(findNames("p0", "unused")).isNull();
    assertThat(cache.getByteCount()).isGreaterThan(MAX_BYTES / 2);
  }

  @Test
  void failedFetchKeepsTheEarlierRecords() {
    putNames("p0", "a", List.of("Kant"));

    cache.putEntry(createKey("p0", "a"), new FetchOutcome(null, 256));

    assertThat(findNames("p0", "a")).containsExactly("Kant");
    assertThat(cache.findEntry(createKey("p0", "a")).exceededRowLimit()).isEqualTo(256);
  }

  @Test
  void idleLiveMemberLosesItsRecordsAndItsStateAcceptsNoMore() {
    putNames("p0", "a", List.of("Kant"));
    RecordKey key = createKey("p0", "a");
    FetchOutcome entry = cache.findEntry(key);

    cache.dropIdleStates(System.nanoTime() - 60_000_000_000L);
    assertThat(cache.getByteCount()).isPositive();
    cache.dropIdleStates(System.nanoTime() + 1);
    cache.putEntry(key, entry);

    assertThat(cache.getByteCount()).isZero();
    assertThat(cache.findEntry(key)).isNull();
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index + "x".repeat(100)).toList();
  }

  private RecordFetch createFetch(String prefix) {
    Domain domain = Domain.ofPattern(new LikePattern(prefix + "%", false, false));
    return plan.listFetches(List.of(new Selection.Filter(0, domain)), (_, _, _) -> false)
        .getFirst();
  }

  private RecordKey createKey(String peer, String prefix) {
    return new RecordKey(
        cache.findState(peer, 1, 0), createFetch(prefix).createKey(new KeyEncoder()));
  }

  private void putNames(String peer, String prefix, List<String> names) {
    List<Row> rows = names.stream().map(name -> new Row(new Object[] {null, 0L, name})).toList();
    cache.putEntry(
        createKey(peer, prefix),
        new FetchOutcome(createFetch(prefix).createRequest().readRecords(rows), 0));
  }

  private @Nullable List<String> findNames(String peer, String prefix) {
    FetchOutcome entry = cache.findEntry(createKey(peer, prefix));
    if (entry == null) {
      return null;
    }
    List<String> names = new ArrayList<>();
    plan.translateRecords(
        createFetch(prefix),
        entry.records(),
        List.of(),
        null,
        () -> {},
        (row, _) -> names.add((String) row.get(0)));
    return names;
  }
}
