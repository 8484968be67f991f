package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Deadline;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.storage.PersonDatabase;

class LookupCacheTest {
  private static final int MAX_BYTES = 10_000;

  private final LookupCache cache = new LookupCache(MAX_BYTES);
  private PersonDatabase database;

  @BeforeEach
  void openDatabase(@TempDir Path directory) throws Exception {
    database = new PersonDatabase(directory, "tables: all");
    database.executeSql("INSERT INTO person VALUES ('Herder')");
  }

  @AfterEach
  void closeDatabase() throws Exception {
    database.close();
  }

  @Test
  void lookupsOfTwoStatesOrSummariesAreNeverCombined() {
    cache.addLookups(createTarget("a", 1), readLookups("Kant", 7));
    cache.addLookups(createTarget("a", 1), readLookups("Herder", 7));
    assertThat(isCached("a", 1, "Kant")).isTrue();
    assertThat(isCached("a", 2, "Kant")).isFalse();
    assertThat(isCached("b", 1, "Kant")).isFalse();
    cache.addLookups(createTarget("a", 1), readLookups("Herder", 8));
    assertThat(isCached("a", 1, "Kant")).isFalse();
    cache.addLookups(createTarget("a", 2), readLookups("Kant", 8));
    assertThat(isCached("a", 2, "Herder")).isFalse();
  }

  @Test
  void replicasOfASnapshotShareItsLookups() {
    cache.addLookups(
        createTarget("a", 0).redirectToSnapshot("mirror", 1, 1, false), readLookups("Kant", 1));
    assertThat(isCached("a", 1, "Kant")).isTrue();
    assertThat(isCached("mirror", 1, "Kant")).isFalse();
  }

  @Test
  void lookupsOfAnEarlierReleaseAreNotStored() {
    Target target = createTarget("a", 0).redirectToSnapshot("a", 1, 1, false);
    cache.addLookups(target, readLookups("Kant", 1).toBuilder().clearReadRevision().build());
    assertThat(isCached("a", 1, "Kant")).isFalse();

    cache.addLookups(target, readLookups("Herder", 1));
    assertThat(isCached("a", 1, "Herder")).isTrue();
    assertThat(isCached("a", 1, "Kant")).isFalse();
  }

  @Test
  void outdatedAndUnusedStatesArePurged() {
    cache.addLookups(createTarget("a", 1), readLookups("Kant", 7));
    cache.recordSummary("a", 1);
    cache.removeUnusedEntries();
    assertThat(isCached("a", 1, "Kant")).isTrue();
    cache.removeUnusedEntries();
    assertThat(cache.getByteCount()).isPositive();
    cache.removeUnusedEntries();
    assertThat(cache.getByteCount()).isZero();
    cache.addLookups(createTarget("a", 1), readLookups("Kant", 7));
    cache.recordSummary("a", 0);
    assertThat(cache.getByteCount()).isZero();
  }

  @Test
  void largestMemberIsEvictedAtTheMemoryLimit() throws Exception {
    cache.addLookups(createTarget("small", 1), readLookups("Kant", 7));
    for (int index = 0; index < 10; index++) {
      String name = "x".repeat(1000) + index;
      database.executeSql("INSERT INTO person VALUES ('" + name + "')");
      cache.addLookups(createTarget("large", 1), readLookups(name, 7));
      assertThat(cache.getByteCount()).isLessThanOrEqualTo(MAX_BYTES);
    }
    assertThat(isCached("small", 1, "Kant")).isTrue();
    assertThat(isCached("large", 1, "x".repeat(1000) + 0)).isFalse();
  }

  private Target createTarget(String peer, long summaryId) {
    return new Target(peer, database.getSubquery(), null, summaryId, "", 0, false);
  }

  private static RequestHeader createHeader(String name) {
    return RequestHeader.encodeHeader(
        "asker", PersonDatabase.selectName(name), Deadline.afterMillis(30_000));
  }

  private boolean isCached(String peer, long summaryId, String name) {
    return cache.findResult(createTarget(peer, summaryId), createHeader(name)) != null;
  }

  private SubqueryProto.Lookups readLookups(String name, long stateId) {
    CompletableFuture<SubqueryProto.Lookups> lookups = new CompletableFuture<>();
    database
        .getEvaluator()
        .submitBatch(
            List.of(
                createHeader(name)
                    .createTask(0, database.getSubquery(), /* reportsLookups= */ true)),
            completions -> lookups.complete(completions.getFirst().lookups()));
    return lookups.join().toBuilder().setStateId(stateId).build();
  }
}
