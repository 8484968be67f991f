package org.peerquery.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.mirror.MirrorNetwork;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ViewRevision;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.PublicationCheck;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.Publishing;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotRetention;
import org.peerquery.storage.snapshot.SnapshotStore;

final class PublisherTest {
  @TempDir Path directory;
  private final AtomicInteger databaseOpeningCount = new AtomicInteger();
  private final Set<String> registryCalls = ConcurrentHashMap.newKeySet();

  @Test
  void formerLiveMemberOpensItsDatabaseBeforeItReachesTheVoters() throws Exception {
    Catalog liveCatalog =
        SqliteFixture.createCatalog(directory, "CREATE TABLE t (v TEXT)", "tables: all");
    Catalog snapshotCatalog =
        SqliteFixture.openCatalog(directory, "tables: all\npublish: snapshot");
    try (LiveEvaluator live = createEvaluator(snapshotCatalog);
        Publisher _ = createPublisher(snapshotCatalog, live)) {
      assertThat(databaseOpeningCount).as("with an empty state directory").hasValue(0);
    }
    try (LiveEvaluator live = createEvaluator(liveCatalog);
        Publisher publisher = createPublisher(liveCatalog, live)) {
      publisher.startPublishing(() -> {});
      waitUntil("the member knows that it is live", () -> databaseOpeningCount.get() == 1);
    }

    try (LiveEvaluator live = createEvaluator(snapshotCatalog);
        Publisher _ = createPublisher(snapshotCatalog, live)) {
      assertThat(databaseOpeningCount).hasValue(2);
    }
  }

  @Test
  void viewsWithTheSameStringHashCodeDiffer() throws Exception {
    String yaml = "tables: [t]\nviews: {w: \"SELECT v FROM t WHERE v = '%s'\"}";
    Catalog first =
        SqliteFixture.createCatalog(directory, "CREATE TABLE t (v TEXT)", yaml.formatted("Aa"));
    Catalog second =
        SqliteFixture.createCatalog(directory, "CREATE TABLE u (v TEXT)", yaml.formatted("BB"));
    assertThat(WithdrawnTables.encodeViews(first.getConfig()))
        .isNotEqualTo(WithdrawnTables.encodeViews(second.getConfig()));
  }

  @Test
  void formerLiveMemberClosesItsDatabaseIfItsDirectoryShowsARecovery() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory, "CREATE TABLE t (v TEXT)", "tables: all\npublish: snapshot");
    new PublishLog(
            directory.resolve("publish.state"), 1, WithdrawnTables.encodeViews(catalog.getConfig()))
        .recordLiveMode();
    try (LiveEvaluator live = createEvaluator(catalog);
        Publisher publisher = createPublisher(catalog, live)) {
      DatabaseEvaluator opened = live.openDatabase();
      publisher.closeDatabaseAfterRecovery(7);
      assertThat(live.openDatabase()).isSameAs(opened);
      publisher.closeDatabaseAfterRecovery(7 + Manifests.RECOVERY_GAP);
      assertThat(live.openDatabase()).isNotSameAs(opened);
    }
  }

  @Test
  void liveMemberCommitsAManifestThatReplacesItsUncommittedSnapshot() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(directory, "CREATE TABLE t (v TEXT)", "tables: all");
    try (SnapshotStore store =
        new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters())) {
      new SnapshotRetention(store, 0, 0)
          .keepSnapshot(store.exportSnapshot(catalog, null, (_, _, _) -> {}).getId(), 1);
    }
    try (LiveEvaluator live = createEvaluator(catalog);
        Publisher publisher = createPublisher(catalog, live)) {
      publisher.startPublishing(() -> {});
      waitUntil("a manifest is sent", () -> registryCalls.contains("commitManifest"));
    }
  }

  @Test
  void delayedCommitOfTheFirstOfThreeAttemptsFindsItsFile() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (v TEXT)",
            "tables: all\npublish: snapshot\nrefresh: manual");
    AtomicBoolean delaysCommits = new AtomicBoolean();
    List<Object[]> delayedCommits = new CopyOnWriteArrayList<>();
    try (MirrorNetwork network = new MirrorNetwork(directory, List.of("weimar"));
        LiveEvaluator live = createEvaluator(catalog)) {
      MirrorNetwork.Node node = network.startNode("weimar", Publishing.Mirrors.NONE, 0);
      ManifestRegistry registry = createDelayingRegistry(node, delaysCommits, delayedCommits);
      try (Publisher publisher =
          new Publisher(
              "weimar",
              registry,
              catalog,
              node.store(),
              node.service(),
              live,
              directory.resolve("publish.state"),
              GlobalEventExecutor.INSTANCE)) {
        publisher.startPublishing(() -> {});
        publisher.requestPublish().get();
        delaysCommits.set(true);
        for (int attempt = 0; attempt < 3; attempt++) {
          SqliteFixture.executeSql(directory, "INSERT INTO t VALUES ('" + attempt + "')");
          assertThatThrownBy(() -> publisher.requestPublish().get())
              .hasMessageContaining("delayed");
        }
        Manifest first = (Manifest) delayedCommits.getFirst()[1];
        // A deletion would follow the third attempt in the background.
        Thread.sleep(1_000);
        assertThat(node.store().findSnapshot(first.snapshotId())).isNotNull();

        delaysCommits.set(false);
        assertThat(
                node.store()
                    .findSnapshot(publisher.requestPublish().get().manifest().snapshotId())
                    .getRowCount())
            .isEqualTo(3);
      }
    }
  }

  @Test
  void firstPublishIsRepeatedIfItsDelayedCommitNamesADeletedFile() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (v TEXT)",
            "tables: all\npublish: snapshot\nrefresh: manual");
    AtomicBoolean delaysCommits = new AtomicBoolean(true);
    List<Object[]> delayedCommits = new CopyOnWriteArrayList<>();
    try (MirrorNetwork network = new MirrorNetwork(directory, List.of("weimar"));
        LiveEvaluator live = createEvaluator(catalog)) {
      MirrorNetwork.Node node = network.startNode("weimar", Publishing.Mirrors.NONE, 0);
      try (Publisher publisher =
          new Publisher(
              "weimar",
              createDelayingRegistry(node, delaysCommits, delayedCommits),
              catalog,
              node.store(),
              node.service(),
              live,
              directory.resolve("publish.state"),
              GlobalEventExecutor.INSTANCE)) {
        publisher.startPublishing(() -> {});
        waitUntil("the first commit is sent", () -> !delayedCommits.isEmpty());
        for (int attempt = 0; attempt < 2; attempt++) {
          SqliteFixture.executeSql(directory, "INSERT INTO t VALUES ('" + attempt + "')");
          assertThatThrownBy(() -> publisher.requestPublish().get())
              .hasMessageContaining("delayed");
        }
        Manifest first = (Manifest) delayedCommits.getFirst()[1];
        waitUntil(
            "its file is deleted", () -> node.store().findSnapshot(first.snapshotId()) == null);

        node.getRegistry()
            .commitManifest(
                0, first, (Layout) delayedCommits.getFirst()[2], Deadline.afterMillis(10_000))
            .get();
        delaysCommits.set(false);

        waitUntil("the member has its snapshot", () -> !publisher.isSnapshotMissing());
      }
    }
  }

  @Test
  void unchangedSnapshotIsCommittedWithTheCurrentViewRevisions() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (v TEXT)",
            "tables: []\nviews: {w: SELECT v FROM t}\npublish: snapshot\nrefresh: manual");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    AtomicBoolean delaysCommits = new AtomicBoolean();
    List<Object[]> delayedCommits = new CopyOnWriteArrayList<>();
    try (MirrorNetwork network = new MirrorNetwork(directory, List.of("weimar"));
        LiveEvaluator live = createEvaluator(catalog)) {
      MirrorNetwork.Node node = network.startNode("weimar", Publishing.Mirrors.NONE, 0);
      try (Publisher publisher =
          new Publisher(
              "weimar",
              createDelayingRegistry(node, delaysCommits, delayedCommits),
              catalog,
              node.store(),
              node.service(),
              live,
              directory.resolve("publish.state"),
              GlobalEventExecutor.INSTANCE)) {
        publisher.startPublishing(() -> {});
        publisher.requestPublish().get();
        SqliteFixture.executeSql(directory, "ALTER TABLE t ADD note TEXT");
        delaysCommits.set(true);
        assertThatThrownBy(() -> publisher.requestPublish().get()).hasMessageContaining("delayed");

        assertThat(((Layout) delayedCommits.getFirst()[2]).viewRevisions().values())
            .extracting(ViewRevision::number)
            .containsExactly(2L);
      }
    }
  }

  @Test
  void withdrawalNeedsNeitherTheVotersNorTheNextExport() throws Exception {
    String settings = "publish: snapshot\nrefresh: 1h\n";
    Catalog first =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE kept (v TEXT); CREATE TABLE removed (v TEXT); INSERT INTO kept VALUES ('a')",
            settings + "tables: [kept, removed]");
    try (MirrorNetwork network = new MirrorNetwork(directory, List.of("weimar"));
        LiveEvaluator live = createEvaluator(first)) {
      MirrorNetwork.Node node = network.startNode("weimar", Publishing.Mirrors.NONE, 0);
      Snapshot snapshot;
      try (Publisher publisher = createPublisher(first, live, node)) {
        publisher.startPublishing(() -> {});
        snapshot =
            node.store().findSnapshot(publisher.requestPublish().get().manifest().snapshotId());
      }
      try (Publisher unchanged = createPublisher(first, live, node)) {
        assertThat(unchanged.getGate().findEvaluator(snapshot)).isSameAs(snapshot);
      }

      Catalog edited =
          SqliteFixture.openCatalog(
              directory,
              settings
                  + "tables: [kept]\nviews:\n  endless: WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT v FROM n CROSS JOIN kept WHERE i < 0");
      try (Publisher publisher = createPublisher(edited, live, node)) {
        assertThat(publisher.getGate().findEvaluator(snapshot)).isNotNull().isNotSameAs(snapshot);

        publisher.startPublishing(() -> {});
        waitUntil(
            "a snapshot with only the kept table is in force",
            () -> {
              Snapshot current =
                  node.store()
                      .findSnapshot(
                          node.getRegistry()
                              .getLocalManifests()
                              .findSnapshotManifest("weimar")
                              .snapshotId());
              return current.getLayout().tables().size() == 1
                  && publisher.getGate().isPublished(current);
            });
      }
    }
  }

  @Test
  void memberThatKnowsALaterManifestThanItsDiskConfirmsNothing() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (v TEXT)",
            "tables: all\npublish: snapshot\nrefresh: manual");
    Path logFile = directory.resolve("publish.state");
    try (MirrorNetwork network = new MirrorNetwork(directory, List.of("weimar"));
        LiveEvaluator live = createEvaluator(catalog)) {
      MirrorNetwork.Node node = network.startNode("weimar", Publishing.Mirrors.NONE, 0);
      PublicationCheck check;
      byte[] backup;
      try (Publisher publisher = createPublisher(catalog, live, node)) {
        publisher.startPublishing(() -> {});
        Publisher.Receipt receipt = publisher.requestPublish().get();
        check =
            new PublicationCheck(receipt.change().dataVersion(), receipt.manifest().requestId(), 0);
        assertThat(publisher.getConfirmer().confirmsPublication(check)).isTrue();
        publisher.getConfirmer().recordRemovalNotice(0);
        waitUntil(
            "the voter has answered", () -> publisher.getConfirmer().confirmsPublication(check));
        backup = Files.readAllBytes(logFile);
        publisher.requestPublish().get();
      }
      Files.write(logFile, backup);
      try (Publisher restored = createPublisher(catalog, live, node)) {
        restored.startPublishing(() -> {});
        waitUntil("the start has ended", () -> !restored.isSwitchingMode());
        assertThat(restored.getConfirmer().confirmsPublication(check)).isFalse();
      }
    }
  }

  private Publisher createPublisher(Catalog catalog, LiveEvaluator live, MirrorNetwork.Node node)
      throws IOException {
    return new Publisher(
        "weimar",
        node.getRegistry(),
        catalog,
        node.store(),
        node.service(),
        live,
        directory.resolve("publish.state"),
        GlobalEventExecutor.INSTANCE);
  }

  /** Returns a registry that puts the arguments of commits in {@code delayedCommits} instead. */
  private ManifestRegistry createDelayingRegistry(
      MirrorNetwork.Node node, AtomicBoolean delaysCommits, List<Object[]> delayedCommits) {
    return (ManifestRegistry)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ManifestRegistry.class},
            (_, method, arguments) -> {
              if (method.getName().equals("commitManifest") && delaysCommits.get()) {
                delayedCommits.add(arguments);
                return CompletableFuture.failedFuture(
                    new PeerQueryException(ErrorCode.OUTCOME_UNKNOWN, "the commit is delayed"));
              }
              return method.invoke(node.getRegistry(), arguments);
            });
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, false, true",
    "false, true, false, true",
    "false, false, false, false",
    "true, true, true, false"
  })
  void publishesAfterARecoveryOnlyIfThisProcessHasVerifiedItsDisk(
      boolean hasWitnesses, boolean publishesOnCommand, boolean restarts, boolean expectsPublish)
      throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory, "CREATE TABLE t (v TEXT)", "tables: all\npublish: snapshot");
    AtomicLong suspendedVersion = new AtomicLong(-1);
    List<Runnable> listeners = new CopyOnWriteArrayList<>();
    try (MirrorNetwork network = new MirrorNetwork(directory, List.of("weimar"));
        LiveEvaluator live = createEvaluator(catalog)) {
      MirrorNetwork.Node node = network.startNode("weimar", Publishing.Mirrors.NONE, 0);
      ManifestRegistry saved = node.getRegistry();
      LongSupplier savedVersion = () -> saved.getLocalManifests().getManifestVersion("weimar");
      UnaryOperator<Manifests> suspend =
          manifests ->
              manifests.getManifestVersion("weimar") != suspendedVersion.get()
                  ? manifests
                  : new Manifests(
                      manifests.dataVersion(),
                      Map.of(
                          "weimar",
                          manifests
                              .byMember()
                              .get("weimar")
                              .assignVersion(suspendedVersion.get(), true)));
      ManifestRegistry registry =
          (ManifestRegistry)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {ManifestRegistry.class},
                  (_, method, arguments) ->
                      switch (method.getName()) {
                        case "hasWitnesses" -> hasWitnesses;
                        case "getLocalManifests" -> suspend.apply(saved.getLocalManifests());
                        case "readLocalManifests" ->
                            saved.readLocalManifests((Deadline) arguments[0]).thenApply(suspend);
                        case "addManifestListener" -> listeners.add((Runnable) arguments[0]);
                        default -> method.invoke(saved, arguments);
                      });
      Callable<Publisher> startPublisher =
          () -> {
            Publisher started =
                new Publisher(
                    "weimar",
                    registry,
                    catalog,
                    node.store(),
                    node.service(),
                    live,
                    directory.resolve("publish.state"),
                    GlobalEventExecutor.INSTANCE);
            started.startPublishing(() -> {});
            return started;
          };
      try (Publisher first = startPublisher.call()) {
        waitUntil("the first publish is saved", () -> savedVersion.getAsLong() > 0);
        long version =
            publishesOnCommand
                ? first.requestPublish().get().change().dataVersion()
                : savedVersion.getAsLong();
        waitUntil("the manifest has arrived", () -> savedVersion.getAsLong() == version);
        if (restarts) {
          first.close();
        }
        suspendedVersion.set(version);
        listeners.forEach(Runnable::run);
        try (Publisher running = restarts ? startPublisher.call() : first) {
          waitUntil(
              "weimar has published or suspended its refresh",
              () -> savedVersion.getAsLong() > version || running.getStatus().problem() != null);
          assertThat(savedVersion.getAsLong() > version).isEqualTo(expectsPublish);
          assertThat(running.requestPublish().get().change().dataVersion()).isGreaterThan(version);
        }
      }
    }
  }

  private LiveEvaluator createEvaluator(Catalog catalog) {
    return new LiveEvaluator(
        () -> {
          DatabaseEvaluator evaluator =
              new DatabaseEvaluator(
                  catalog, directory.resolve("summary.cache"), new EvaluatorCounters());
          databaseOpeningCount.incrementAndGet();
          return evaluator;
        });
  }

  /** Its registry has no manifest. */
  private Publisher createPublisher(Catalog catalog, LiveEvaluator live) throws IOException {
    ManifestRegistry registry =
        (ManifestRegistry)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ManifestRegistry.class},
                (_, method, _) -> {
                  registryCalls.add(method.getName());
                  if (method.getName().equals("commitManifest")) {
                    return new CompletableFuture<>();
                  }
                  if (method.getName().equals("hasWitnesses")) {
                    return false;
                  }
                  return method.getReturnType() == CompletableFuture.class
                      ? CompletableFuture.completedFuture(Manifests.EMPTY)
                      : Manifests.EMPTY;
                });
    return new Publisher(
        "weimar",
        registry,
        catalog,
        new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters()),
        null,
        live,
        directory.resolve("publish.state"),
        GlobalEventExecutor.INSTANCE);
  }
}
