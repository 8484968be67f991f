package org.peerquery.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.mirror.MirrorNetwork.createDeadline;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.Publishing;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.MessageType;

/** The member jena publishes; bonn is the voter. */
final class MirrorServiceTest {
  private static final long CAPACITY_BYTES = 100 << 20;
  private static final String SECRET = "Withdrawn letter";
  private static final Publishing.Mirrors GOTHA = new Publishing.Mirrors(List.of("gotha"), 1);

  @TempDir Path directory;
  private MirrorNetwork network;
  private Catalog catalog;

  @BeforeEach
  void startVoter() throws Exception {
    catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
            INSERT INTO letter SELECT i, hex(randomblob(100)) FROM n;
            INSERT INTO letter VALUES (0, 'Withdrawn letter');
            """,
            "tables: all");
    network = new MirrorNetwork(directory, List.of("bonn", "jena", "gotha", "halle", "weimar"));
    network.startNode("bonn", Publishing.Mirrors.NONE, 0);
  }

  @AfterEach
  void stopNetwork() throws IOException {
    network.close();
  }

  @Test
  void mirrorReceivesTheRowsOnceAndThenDiffsAndErasesWithdrawnRows() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    assertThat(publishSnapshot().mirrors())
        .isEqualTo(new MirrorSet(List.of("gotha"), List.of("gotha"), 0));
    long receivedBytes = countReceivedBytes("gotha");
    assertThat(receivedBytes).isGreaterThan(3 * MirrorProtocol.CHUNK_BYTES);
    assertThat(network.storesText("gotha", SECRET)).isTrue();

    withdrawRow();
    Manifest second = publishSnapshot();
    assertThat(second.mirrors().holders()).containsExactly("gotha");
    assertThat(findCopy("gotha", second).getRowCount()).isEqualTo(2000);
    assertThat(countReceivedBytes("gotha") - receivedBytes).isLessThan(receivedBytes / 10);
    waitUntil("gotha erases the row", () -> !network.storesText("gotha", SECRET));
    assertThat(findCopy("gotha", second)).isNotNull();
  }

  @Test
  void stagedSnapshotOutlastsARestartUntilALaterManifestDecides() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    Manifest first = publishSnapshot();
    withdrawRow();
    Manifest delayed = stageSnapshot();
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = 1");
    Manifest failed = stageSnapshot();
    network.stopNode("gotha");
    startMirrors("gotha");

    waitUntil(
        "gotha knows the manifest",
        () -> !network.getNode("gotha").getRegistry().getLocalManifests().byMember().isEmpty());
    // A wrong deletion would follow after one idle period.
    Thread.sleep(3 * MirrorNetwork.IDLE_MILLIS);
    assertThat(List.of(first, delayed, failed))
        .allSatisfy(manifest -> assertThat(findCopy("gotha", manifest)).isNotNull());

    commitManifest(first.version(), delayed);
    waitUntil(
        "gotha deletes the others",
        () -> findCopy("gotha", first) == null && findCopy("gotha", failed) == null);
    assertThat(findCopy("gotha", delayed)).isNotNull();
  }

  @Test
  void stoppedMirrorBlocksNoPublishAndCatchesUp() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    publishSnapshot();
    network.stopNode("gotha");
    withdrawRow();
    assertThat(publishSnapshot().mirrors())
        .isEqualTo(new MirrorSet(List.of("gotha"), List.of(), 0));
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = 1");
    Manifest third = publishSnapshot();

    startMirrors("gotha");
    awaitHolders("gotha");
    assertThat(findCopy("gotha", third).getRowCount()).isEqualTo(1999);
    waitUntil("gotha erases the row", () -> !network.storesText("gotha", SECRET));
  }

  @Test
  void mirrorThatAwaitsTheRegistryBlocksNoPublish() throws Exception {
    blockMirrorAfterWholeCopy();

    withdrawRow();
    Deadline workDeadline = MirrorProtocol.createWorkDeadline(0);
    Manifest manifest = null;
    // More publishes than the mirror's thread can queue.
    for (int id = 1; id <= 10; id++) {
      SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = " + id);
      manifest = publishSnapshot();
      assertThat(manifest.mirrors().holders()).isEmpty();
      assertThat(workDeadline.isExpired()).isFalse();
    }
    network.reportPermission.complete(true);
    awaitHolders("gotha");
    assertThat(findCopy("gotha", manifest).getRowCount()).isEqualTo(1990);
  }

  @Test
  void returningMirrorErasesWithdrawnRowsWhileTheOwnerIsDown() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    publishSnapshot();
    network.stopNode("gotha");
    withdrawRow();
    publishSnapshot();
    network.stopNode("jena");
    startMirrors("gotha");
    waitUntil("gotha erases the row", () -> !network.storesText("gotha", SECRET));
  }

  @Test
  void erasedMirrorCopiesFromAnotherAndTheOwnerFromIt() throws Exception {
    startMirrors("gotha", "halle");
    Publishing.Mirrors named = new Publishing.Mirrors(List.of("gotha", "halle"), 2);
    network.startNode("jena", named, 0);
    Manifest manifest = publishSnapshot();
    network.getNode("jena").store().deleteSnapshot(manifest.snapshotId());
    network.stopNode("jena");
    network.stopNode("halle");
    network.eraseCopies("halle");
    startMirrors("halle");
    waitUntil("halle has a copy", () -> findCopy("halle", manifest) != null);
    network.stopNode("gotha");

    Snapshot restored = network.startNode("jena", named, 0).service().restoreSnapshot(manifest);
    assertThat(restored.getId()).isEqualTo(manifest.snapshotId());
    assertThat(restored.getRowCount()).isEqualTo(2001);
  }

  @Test
  void departedMemberIsErasedAlsoAtAMirrorThatWasDown() throws Exception {
    startMirrors("gotha", "halle");
    network.startNode("jena", new Publishing.Mirrors(List.of("gotha", "halle"), 2), 0);
    publishSnapshot();
    network.stopNode("halle");
    network.getNode("jena").getRegistry().removePeer("jena", createDeadline()).join();
    startMirrors("halle");
    for (String mirror : List.of("gotha", "halle")) {
      waitUntil(
          mirror + " erases all",
          () -> !Files.exists(network.resolveMirrors(mirror).resolve("jena")));
    }
  }

  @Test
  void mirrorThatIsNamedNoLongerErasesItsCopy() throws Exception {
    startMirrors("gotha", "halle");
    network.startNode("jena", GOTHA, 0);
    publishSnapshot();
    network.stopNode("jena");
    network.startNode("jena", new Publishing.Mirrors(List.of("halle"), 1), 0);
    awaitHolders("halle");
    waitUntil("gotha erases its copy", () -> !network.storesText("gotha", SECRET));
  }

  @Test
  void namedMirrorKeepsItsCopyWhenTheOwnerLetsTheNetworkChoose() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    Manifest first = publishSnapshot();
    network.stopNode("jena");
    network
        .startNode("jena", new Publishing.Mirrors(List.of(), 1), 0)
        .getRegistry()
        .readLocalManifests(createDeadline())
        .join();
    Thread.sleep(3 * MirrorNetwork.IDLE_MILLIS);
    assertThat(readManifests().dataVersion()).isEqualTo(first.version());
    assertThat(publishSnapshot().mirrors())
        .isEqualTo(new MirrorSet(List.of("gotha"), List.of("gotha"), 1));
  }

  @Test
  void lostMirrorIsReplacedByTheOwnerOrWithoutIt() throws Exception {
    startMirrors("gotha", "halle");
    network.startNode("jena", new Publishing.Mirrors(List.of(), 2), 0);
    assertThat(publishSnapshot().mirrors().holders()).containsExactlyInAnyOrder("gotha", "halle");
    startMirrors("weimar");
    network.stopNode("gotha");
    awaitHolders("halle", "weimar");

    network.stopNode("jena");
    network.stopNode("halle");
    network.eraseCopies("gotha");
    startMirrors("gotha");
    awaitHolders("gotha", "weimar");
    startMirrors("halle");
    waitUntil("halle erases its copy", () -> !network.storesText("halle", SECRET));
  }

  @Test
  void replacedMirrorKeepsTheLastCopyUntilItsReplacementHasOne() throws Exception {
    Manifest manifest = blockReplacementMirror();
    network.stopNode("jena");
    network.stopNode("halle");
    assertThat(readManifests().findSnapshotManifest("jena").mirrors())
        .isEqualTo(new MirrorSet(List.of("halle", "gotha"), List.of("gotha"), 1));

    network.reportPermission.complete(true);
    startMirrors("gotha");
    waitUntil(
        "gotha is the only mirror",
        () ->
            readManifests()
                .findSnapshotManifest("jena")
                .mirrors()
                .equals(new MirrorSet(List.of("gotha"), List.of("gotha"), 1)));
    assertThat(findCopy("gotha", manifest).getRowCount()).isEqualTo(2001);
  }

  @Test
  void replacedMirrorIsDroppedOnceItsReplacementHasACopy() throws Exception {
    blockReplacementMirror();
    network.reportPermission.complete(true);
    awaitHolders("halle");

    network.stopNode("jena");
    startMirrors("gotha");
    waitUntil("gotha erases its copy", () -> !network.storesText("gotha", SECRET));
  }

  @Test
  void replacedMirrorOfTwoKeepsItsCopyUntilBothOthersHaveOne() throws Exception {
    startMirrors("gotha", "halle");
    network.startNode("jena", new Publishing.Mirrors(List.of(), 2), 0);
    publishSnapshot();
    awaitHolders("gotha", "halle");
    network.stopNode("gotha");
    network.reportPermission = new CompletableFuture<>();
    startMirrors("weimar");
    waitUntil(
        "a third mirror is assigned",
        () -> readManifests().findSnapshotManifest("jena").involvesMember("weimar"));

    assertThat(readManifests().findSnapshotManifest("jena").mirrors().holders())
        .containsExactlyInAnyOrder("gotha", "halle");
    network.reportPermission.complete(true);
    awaitHolders("halle", "weimar");
  }

  @Test
  void delayedReportOfAnErasedCopyDropsNoHolder() throws Exception {
    // A file in place of its directory keeps halle without a copy.
    Files.createFile(network.resolveMirrors("halle"));
    Manifest manifest = blockReplacementMirror();

    network.getNode("halle").getRegistry().reportCopy(manifest, true, createDeadline()).join();

    // The owner supervises its mirrors five times a second.
    Thread.sleep(1_000);
    assertThat(readManifests().findSnapshotManifest("jena").mirrors().holders()).contains("gotha");
    network.reportPermission.complete(true);
  }

  @Test
  void mirrorErasesTheCopyOfAnOwnerWhoseManifestsARecoveryHasLost() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    publishSnapshot();
    network.stopNode("gotha");
    network.stopNode("jena");
    assertThat(network.storesText("gotha", SECRET)).isTrue();

    network.recoveredManifests = new Manifests(Manifests.RECOVERY_GAP, Map.of());
    network.staleManifests.put("gotha", network.recoveredManifests);
    startMirrors("gotha");

    waitUntil("gotha erases its copy", () -> !network.storesText("gotha", SECRET));
  }

  @Test
  void missingMirrorIsAddedOnceAMemberOffersEnough() throws Exception {
    network.startNode("gotha", Publishing.Mirrors.NONE, 1_000);
    network.startNode("jena", new Publishing.Mirrors(List.of(), 1), 0);
    assertThat(publishSnapshot().mirrors()).isEqualTo(new MirrorSet(List.of(), List.of(), 1));
    startMirrors("halle");
    awaitHolders("halle");
  }

  @Test
  void namedMirrorStoresNothingPastItsCapacity() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    long byteCount = publishSnapshot().byteCount();
    network.stopNode("gotha");
    network.startNode("gotha", Publishing.Mirrors.NONE, byteCount / 2);
    awaitHolders();
    assertThat(publishSnapshot().mirrors().holders()).isEmpty();
    assertThat(network.storesText("gotha", SECRET)).isFalse();
  }

  @Test
  void onlyAssignedMirrorsFetchAndOnlyTheOwnerStages() throws Exception {
    startMirrors("gotha", "halle");
    network.startNode("jena", GOTHA, 0);
    Manifest manifest = publishSnapshot();
    byte[] request =
        MirrorProto.TransferRequest.newBuilder()
            .setOwner("jena")
            .setSnapshotId(manifest.snapshotId())
            .build()
            .toByteArray();
    for (String source : List.of("jena", "gotha")) {
      assertThatThrownBy(() -> sendRequest("halle", source, MirrorProtocol.TRANSFER, request))
          .hasMessageContaining("that peer 'halle' may fetch");
    }
    long transferId =
        MirrorProto.Transfer.parseFrom(
                sendRequest("gotha", "jena", MirrorProtocol.TRANSFER, request))
            .getTransferId();
    byte[] chunk =
        MirrorProto.ChunkRequest.newBuilder().setTransferId(transferId).build().toByteArray();
    assertThatThrownBy(() -> sendRequest("halle", "jena", MirrorProtocol.CHUNK, chunk))
        .hasMessageContaining("no such transfer");

    byte[] stage =
        MirrorProto.StageRequest.newBuilder()
            .setSnapshotId(manifest.snapshotId())
            .build()
            .toByteArray();
    assertThatThrownBy(() -> sendRequest("gotha", "halle", MirrorProtocol.STAGE, stage))
        .hasMessageContaining("of peer 'gotha'");
    assertThat(findCopy("halle", manifest)).isNull();
  }

  @Test
  void damagedDiffIsReplacedByAWholeCopy() throws Exception {
    startMirrors("gotha");
    SnapshotStore store = network.startNode("jena", GOTHA, 0).store();
    Snapshot first = store.findSnapshot(publishSnapshot().snapshotId());
    SqliteFixture.executeSql(directory, "INSERT INTO letter VALUES (-1, 'To Goethe')");
    Path diffFile =
        store.findDiffFile(store.exportSnapshot(catalog, first, SnapshotProgress.IGNORED).getId());
    Files.writeString(
        diffFile,
        Files.readString(diffFile, StandardCharsets.ISO_8859_1).replace("Goethe", "Herder"),
        StandardCharsets.ISO_8859_1);
    assertThat(Files.readString(diffFile, StandardCharsets.ISO_8859_1)).contains("Herder");
    Snapshot second =
        store.listSnapshots().stream()
            .filter(snapshot -> snapshot.getId() != first.getId())
            .findAny()
            .orElseThrow();

    assertThat(
            network
                .getNode("jena")
                .service()
                .stageSnapshot(
                    readManifests().findSnapshotManifest("jena"), second, Duration.ofMinutes(1))
                .holders())
        .containsExactly("gotha");
    assertThat(network.storesText("gotha", "Goethe")).isTrue();
    assertThat(network.storesText("gotha", "Herder")).isFalse();
  }

  @Test
  void publishListsNoMirrorWhoseFileIsDeletedOrDamaged() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    String fileName = Snapshot.formatId(publishSnapshot().snapshotId()) + ".db";

    network.eraseCopies("gotha");
    assertThat(publishSnapshot().mirrors().holders()).containsExactly("gotha");
    assertThat(network.storesText("gotha", SECRET)).isTrue();

    Path file = network.resolveMirrors("gotha").resolve("jena").resolve(fileName);
    String content = Files.readString(file, StandardCharsets.ISO_8859_1);
    Files.writeString(
        file,
        content.replace("Withdrawn", "Corrupted"),
        StandardCharsets.ISO_8859_1,
        StandardOpenOption.WRITE);
    assertThat(publishSnapshot().mirrors().holders()).containsExactly("gotha");
    assertThat(network.storesText("gotha", SECRET)).isTrue();
  }

  @Test
  void mirrorKeepsOnlyTheLastTwoUncommittedSnapshots() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    List<Manifest> manifests = new ArrayList<>(List.of(publishSnapshot()));
    for (int id = 1; id <= 5; id++) {
      SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = " + id);
      manifests.add(stageSnapshot());
    }

    waitUntil(
        "gotha deletes the earlier ones",
        () ->
            manifests.stream()
                .filter(manifest -> findCopy("gotha", manifest) != null)
                .toList()
                .equals(List.of(manifests.get(0), manifests.get(4), manifests.get(5))));
  }

  @Test
  void blockedMirrorErasesWithdrawnRows() throws Exception {
    blockMirrorAfterWholeCopy();
    withdrawRow();
    publishSnapshot();

    waitUntil("gotha erases the row", () -> !network.storesText("gotha", SECRET));
  }

  @Test
  void wholeCopyIsTheBaseOfADiffAfterSeveralPublishes() throws Exception {
    Manifest first = blockMirrorAfterWholeCopy();
    withdrawRow();
    publishSnapshot();
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = 1");
    Manifest third = publishSnapshot();
    network.getNode("jena").store().deleteSnapshot(first.snapshotId());

    byte[] request =
        MirrorProto.TransferRequest.newBuilder()
            .setOwner("jena")
            .setSnapshotId(third.snapshotId())
            .addBaseIds(first.snapshotId())
            .build()
            .toByteArray();
    var transfer =
        MirrorProto.Transfer.parseFrom(
            sendRequest("gotha", "jena", MirrorProtocol.TRANSFER, request));

    assertThat(transfer.getHasBase()).isTrue();
    assertThat(transfer.getByteCount()).isLessThan(1_000);
  }

  @Test
  void chosenMirrorWithoutCapacityForTheTransferIsReplaced() throws Exception {
    network.startNode("jena", new Publishing.Mirrors(List.of(), 1), 0);
    network.startNode("gotha", Publishing.Mirrors.NONE, publishSnapshot().byteCount() + 10_000);
    assertThat(publishSnapshot().mirrors().assigned()).containsExactly("gotha");

    startMirrors("halle");

    awaitHolders("halle");
  }

  @Test
  void updateToASmallerSnapshotStaysWithinTheCapacity() throws Exception {
    network.startNode("jena", GOTHA, 0);
    long capacityBytes = publishSnapshot().byteCount() * 7 / 4;
    network.startNode("gotha", Publishing.Mirrors.NONE, capacityBytes);
    awaitHolders("gotha");
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id > 200");

    FutureTask<Manifest> publish = new FutureTask<>(this::publishSnapshot);
    Thread.ofPlatform().start(publish);
    long peakBytes = 0;
    while (!publish.isDone()) {
      File[] files = network.resolveMirrors("gotha").resolve("jena").toFile().listFiles();
      peakBytes = Math.max(peakBytes, Stream.of(files).mapToLong(File::length).sum());
    }

    assertThat(peakBytes).isLessThanOrEqualTo(capacityBytes);
    assertThat(publish.get().mirrors().holders()).containsExactly("gotha");
  }

  @Test
  void mirrorDeletesOnlyItsOwnFiles() throws Exception {
    List<Path> foreignFiles = new ArrayList<>();
    for (String name : List.of("catalog/catalog.db", "catalog/import.tmp", "jena/notes.tmp")) {
      Path file = network.resolveMirrors("gotha").resolve(name);
      Files.createDirectories(file.getParent());
      foreignFiles.add(Files.writeString(file, "foreign"));
    }
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    assertThat(publishSnapshot().mirrors().holders()).containsExactly("gotha");

    network.getNode("jena").getRegistry().removePeer("jena", createDeadline()).join();
    waitUntil("gotha erases its copy", () -> !network.storesText("gotha", SECRET));

    assertThat(foreignFiles).allMatch(Files::exists);
  }

  @Test
  void mirrorReturnsTheSnapshotWithoutCreatingAFile() throws Exception {
    startMirrors("gotha");
    MirrorNetwork.Node jena = network.startNode("jena", GOTHA, 0);
    Manifest manifest = publishSnapshot();
    jena.store().deleteSnapshot(manifest.snapshotId());
    Path copyDirectory = network.resolveMirrors("gotha").resolve("jena");
    FileTime modificationTime = FileTime.fromMillis(1_000);
    Files.setLastModifiedTime(copyDirectory, modificationTime);

    assertThat(jena.service().restoreSnapshot(manifest).getRowCount()).isEqualTo(2001);
    assertThat(Files.getLastModifiedTime(copyDirectory)).isEqualTo(modificationTime);
  }

  @Test
  void mirrorThatIsPartitionedFromTheVotersErasesWithdrawnRows() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    publishSnapshot();
    network.staleManifests.put("gotha", readManifests());
    withdrawRow();
    Manifest current = publishSnapshot();

    waitUntil("gotha erases the row", () -> !network.storesText("gotha", SECRET));
    assertThat(findCopy("gotha", current)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"live", "dropped", "stopped"})
  void partitionedMirrorErasesACopyThatItNoLongerHolds(String ownerChange) throws Exception {
    startMirrors("gotha", "halle");
    network.startNode("jena", GOTHA, 0);
    Manifest manifest = publishSnapshot();
    waitUntil(
        "gotha has the manifest",
        () ->
            network.getNode("gotha").getRegistry().getLocalManifests().getManifestVersion("jena")
                == manifest.version());
    network.staleManifests.put("gotha", readManifests());
    if (ownerChange.equals("dropped")) {
      network.stopNode("jena");
      network.startNode("jena", Publishing.Mirrors.NONE, 0);
    } else {
      if (ownerChange.equals("stopped")) {
        network.staleManifests.put("jena", readManifests());
      }
      commitManifest(manifest.version(), Manifest.createWithoutSnapshot("jena", -1));
      if (ownerChange.equals("stopped")) {
        network.stopNode("jena");
      }
    }

    waitUntil("gotha erases the row", () -> !network.storesText("gotha", SECRET));
  }

  @Test
  void loweredCapacityKeepsTheCurrentCopyIfThatFits() throws Exception {
    startMirrors("gotha");
    network.startNode("jena", GOTHA, 0);
    Manifest replaced = publishSnapshot();
    withdrawRow();
    Manifest current = publishSnapshot();
    awaitHolders("gotha");
    network.stopNode("jena");
    network.stopNode("gotha");
    String fileName = Snapshot.formatId(replaced.snapshotId()) + ".db";
    Files.copy(
        directory.resolve("jena/snapshots").resolve(fileName),
        network.resolveMirrors("gotha").resolve("jena").resolve(fileName),
        StandardCopyOption.REPLACE_EXISTING);

    network.startNode("gotha", Publishing.Mirrors.NONE, current.byteCount() * 3 / 2);

    assertThat(findCopy("gotha", current)).isNotNull();
    assertThat(findCopy("gotha", replaced)).isNull();
  }

  /** Returns the manifest whose copy gotha has built, and cannot report. */
  private Manifest blockMirrorAfterWholeCopy() throws IOException {
    network.startNode("jena", GOTHA, 0);
    Manifest manifest = publishSnapshot();
    network.reportPermission = new CompletableFuture<>();
    startMirrors("gotha");
    waitUntil("gotha reports its copy", network.delayedReport::isDone);
    return manifest;
  }

  /** Stops the only holder, gotha. Its replacement, halle, cannot report a copy. */
  private Manifest blockReplacementMirror() throws IOException {
    startMirrors("gotha");
    network.startNode("jena", new Publishing.Mirrors(List.of(), 1), 0);
    waitUntil(
        "jena knows the capacity of gotha",
        () ->
            network
                    .getNode("jena")
                    .getRegistry()
                    .getAddressBook()
                    .findMember("gotha")
                    .mirrorCapacityBytes()
                > 0);
    Manifest manifest = publishSnapshot();
    awaitHolders("gotha");
    network.stopNode("gotha");
    network.reportPermission = new CompletableFuture<>();
    startMirrors("halle");
    waitUntil(
        "halle is assigned",
        () -> readManifests().findSnapshotManifest("jena").involvesMember("halle"));
    return manifest;
  }

  private void startMirrors(String... names) throws IOException {
    for (String name : names) {
      network.startNode(name, Publishing.Mirrors.NONE, CAPACITY_BYTES);
    }
  }

  private void withdrawRow() throws SQLException {
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = 0");
  }

  private Manifest stageSnapshot() throws IOException {
    MirrorNetwork.Node jena = network.getNode("jena");
    Manifests base = readManifests();
    Manifest previous = base.findSnapshotManifest("jena");
    Snapshot snapshot =
        jena.store()
            .exportSnapshot(
                catalog,
                previous == null ? null : jena.store().findSnapshot(previous.snapshotId()),
                SnapshotProgress.IGNORED);
    return Manifest.createDraft(
        "jena",
        base.dataVersion() + 1,
        snapshot.getId(),
        0,
        snapshot.getByteCount(),
        jena.service().stageSnapshot(previous, snapshot, Duration.ofMinutes(1)));
  }

  /** Returns the manifest as it was committed. */
  private Manifest publishSnapshot() throws IOException {
    return commitManifest(readManifests().getManifestVersion("jena"), stageSnapshot());
  }

  private Manifest commitManifest(long baseVersion, Manifest draft) {
    SavedChange saved =
        network
            .getNode("jena")
            .getRegistry()
            .commitManifest(baseVersion, draft, catalog.getLayout(), createDeadline())
            .join();
    return draft.assignVersion(saved.dataVersion(), false);
  }

  private Manifests readManifests() {
    return network.getNode("bonn").getRegistry().readManifests(null, createDeadline()).join();
  }

  private void awaitHolders(String... expected) {
    waitUntil(
        "the holders are " + List.of(expected),
        () ->
            Set.copyOf(readManifests().findSnapshotManifest("jena").mirrors().holders())
                .equals(Set.of(expected)));
  }

  private Snapshot findCopy(String mirror, Manifest manifest) {
    return network.getNode(mirror).service().findSnapshot("jena", manifest.snapshotId());
  }

  private long countReceivedBytes(String name) {
    return network.getNode(name).running().transport().getCounters().bytesReceived();
  }

  private byte[] sendRequest(String sender, String receiver, MessageType type, byte[] payload) {
    return Tasks.awaitResult(
        network
            .getNode(sender)
            .running()
            .transport()
            .sendRequest(receiver, type, payload, createDeadline()));
  }
}
