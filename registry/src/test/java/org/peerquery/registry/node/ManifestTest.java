package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.LAYOUT;
import static org.peerquery.registry.node.RegistryNetwork.NO_VERSION;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;
import static org.peerquery.registry.node.RegistryNetwork.createLayout;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Column;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.NetworkView;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueType;
import org.peerquery.model.Versions;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Address;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Role;

final class ManifestTest {
  private static final long FIRST_ID = 0xa1;
  private static final long SECOND_ID = 0xb2;

  @TempDir Path directory;
  private RegistryNetwork network;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new RegistryNetwork(directory, "bonn", "jena gotha halle");
    network.startNodes("bonn jena gotha halle");
  }

  @AfterEach
  void stopNetwork() throws IOException {
    network.close();
  }

  @Test
  void publishesMakeDataVersionsAndKeepTheGraph() throws IOException {
    NetworkView before = network.getNode("halle").getCurrentView(createDeadline()).join();
    long dataVersion = 0;
    // More entries than one snapshot of the log covers.
    for (int index = 0; index < 140; index++) {
      dataVersion =
          commitManifest(dataVersion, index % 2 == 0 ? FIRST_ID : SECOND_ID, MirrorSet.NONE)
              .join()
              .dataVersion();
    }
    waitUntil(
        "halle follows the manifests",
        () -> network.getNode("halle").getLatestView().manifests().dataVersion() == 140);
    NetworkView after = network.getNode("halle").getLatestView();
    assertThat(after.graph()).isSameAs(before.graph());
    assertThat(after.manifests().findSnapshotManifest("jena").snapshotId()).isEqualTo(SECOND_ID);
    assertThat(Files.size(network.resolveLog("bonn"))).isLessThan(8_000);

    network.stopNodes("bonn");
    network.startNodes("bonn").awaitConfirmation("gotha");
    assertThat(network.getNode("gotha").confirmVersions(createDeadline()).join())
        .isEqualTo(new Versions(1, 140));
    assertThat(readManifests()).isEqualTo(after.manifests());
  }

  @Test
  void delayedPublishIsRefusedAndRepeatedOneIsSavedOnce() {
    assertThat(commitManifest(0, FIRST_ID, MirrorSet.NONE).join().dataVersion()).isEqualTo(1);
    assertThat(commitManifest(0, FIRST_ID, MirrorSet.NONE).join().dataVersion()).isEqualTo(1);
    assertFails(commitManifest(0, SECOND_ID, MirrorSet.NONE), ErrorCode.PRECONDITION_FAILED);
    assertThat(commitManifest(1, FIRST_ID, MirrorSet.NONE).join().dataVersion())
        .as("an unchanged snapshot still commits")
        .isEqualTo(2);
    assertFails(commitManifest(1, SECOND_ID, MirrorSet.NONE), ErrorCode.PRECONDITION_FAILED);

    assertFails(
        network
            .getNode("gotha")
            .commitManifest(2, Manifest.createWithoutSnapshot("jena", 1), LAYOUT, createDeadline()),
        ErrorCode.FORBIDDEN);
  }

  @Test
  void layoutOfASnapshotMemberChangesOnlyWithItsManifest() {
    RegistryNode jena = network.getNode("jena");
    commitManifest(0, FIRST_ID, MirrorSet.NONE).join();
    Layout changed = createLayout("subject");
    assertFails(jena.publishLayout(changed, createDeadline()), ErrorCode.PRECONDITION_FAILED);
    SavedChange saved =
        jena.commitManifest(
                1,
                Manifest.createDraft("jena", 7, SECOND_ID, 0, 0, MirrorSet.NONE),
                changed,
                createDeadline())
            .join();
    assertThat(saved).isEqualTo(new SavedChange(2, 2, List.of()));
    NetworkView earlier =
        jena.getCurrentView(createDeadline())
            .join()
            .replaceGraph(jena.getGraph(1, createDeadline()).join());
    assertThat(earlier.unreadablePeers()).isEqualTo(Map.of("jena", UnreachedReason.LAYOUT_CHANGED));

    jena.commitManifest(2, Manifest.createWithoutSnapshot("jena", 8), changed, createDeadline())
        .join();
    jena.publishLayout(LAYOUT, createDeadline()).join();
    assertThat(jena.getLayout("jena", NO_VERSION, createDeadline()).join()).isEqualTo(LAYOUT);
    assertThat(readManifests().findSnapshotManifest("jena")).isNull();
  }

  @Test
  void versionFromBeforeASwitchToSnapshotsReadsTheMember() {
    RegistryNode jena = network.getNode("jena");
    long liveVersion =
        jena.publishLayout(createCodeLayout(false, List.of()), createDeadline()).join().version();
    jena.commitManifest(
            0,
            Manifest.createDraft("jena", 1, FIRST_ID, 0, 0, MirrorSet.NONE),
            createCodeLayout(true, List.of()),
            createDeadline())
        .join();
    NetworkView current = jena.getCurrentView(createDeadline()).join();
    assertThat(current.graph().version()).isGreaterThan(liveVersion);
    assertThat(
            current
                .replaceGraph(jena.getGraph(liveVersion, createDeadline()).join())
                .unreadablePeers())
        .isEmpty();
  }

  @Test
  void earlierVersionHasNoWithdrawnCodeRow() {
    RegistryNode jena = network.getNode("jena");
    Row withdrawn = new Row(new Object[] {"withdrawn"});
    long version =
        jena.publishLayout(createCodeLayout(false, List.of(withdrawn)), createDeadline())
            .join()
            .version();
    jena.publishLayout(createCodeLayout(false, List.of()), createDeadline()).join();
    Layout earlier =
        network
            .getNode("halle")
            .getLayout("jena", OptionalLong.of(version), createDeadline())
            .join();
    assertThat(earlier.tables().getFirst().codeRows()).doesNotContain(withdrawn);
  }

  @Test
  @ExpectedToFail("the log keeps each layout until the retention of its version ends")
  void votersEraseAWithdrawnCodeRow() throws IOException {
    RegistryNode jena = network.getNode("jena");
    Row withdrawn = new Row(new Object[] {"withdrawn label"});
    jena.publishLayout(createCodeLayout(false, List.of(withdrawn)), createDeadline()).join();
    jena.publishLayout(createCodeLayout(false, List.of()), createDeadline()).join();

    assertThat(
            Files.readString(
                network.resolveLog(network.awaitLeader()), StandardCharsets.ISO_8859_1))
        .doesNotContain("withdrawn label");
  }

  @Test
  void publishEndsOnlyThePollsOfItsOwnerAndMirrors() {
    commitManifest(0, FIRST_ID, MirrorSet.NONE).join();
    byte[] request =
        RegistryProto.WatchRequest.newBuilder()
            .setDirectoryVersion(1)
            .setVersion(Long.MAX_VALUE)
            .setLocalDataVersion(1)
            .build()
            .toByteArray();
    CompletableFuture<byte[]> poll =
        network
            .getTransport("halle")
            .sendRequest("bonn", Protocol.WATCH, request, createDeadline());
    commitManifest(1, SECOND_ID, new MirrorSet(List.of("gotha"), List.of(), 0)).join();
    waitUntil(
        "gotha learns of its assignment",
        () -> network.getNode("gotha").getLocalManifests().findSnapshotManifest("jena") != null);
    commitManifest(2, SECOND_ID, MirrorSet.NONE).join();
    waitUntil(
        "gotha learns that it was dropped",
        () -> network.getNode("gotha").getLocalManifests().byMember().isEmpty());
    network.readStatus("halle", "bonn").join();
    assertThat(poll).isNotDone();
  }

  @Test
  void mirrorsReportCopiesAndReplaceOthersOnlyIfTheNetworkChooses() {
    RegistryNode gotha = network.getNode("gotha");
    commitManifest(0, FIRST_ID, new MirrorSet(List.of("gotha", "halle"), List.of("halle"), 0))
        .join();
    Manifest first = readManifests().findSnapshotManifest("jena");
    gotha.reportCopy(first, true, createDeadline()).join();
    assertFails(
        network.getNode("bonn").reportCopy(first, true, createDeadline()), ErrorCode.FORBIDDEN);
    Manifest reported = readManifests().findSnapshotManifest("jena");
    assertThat(reported.mirrors().holders()).containsExactly("gotha", "halle");
    assertFails(
        gotha.assignMirrors(reported, List.of("gotha", "bonn"), createDeadline()),
        ErrorCode.FORBIDDEN);

    commitManifest(1, SECOND_ID, new MirrorSet(List.of("gotha", "halle"), List.of("halle"), 2))
        .join();
    gotha.reportCopy(first, true, createDeadline()).join();
    assertFails(
        gotha.assignMirrors(first, List.of("gotha", "bonn"), createDeadline()),
        ErrorCode.PRECONDITION_FAILED);
    gotha
        .assignMirrors(
            readManifests().findSnapshotManifest("jena"),
            List.of("gotha", "bonn"),
            createDeadline())
        .join();
    assertThat(readManifests().findSnapshotManifest("jena").mirrors())
        .isEqualTo(new MirrorSet(List.of("gotha", "bonn"), List.of(), 2));
  }

  @Test
  void leaveEndsAManifestAndItsAssignments() {
    commitManifest(0, FIRST_ID, new MirrorSet(List.of("gotha", "halle"), List.of("gotha"), 0))
        .join();
    network.getNode("bonn").removePeer("gotha", createDeadline()).join();
    assertThat(readManifests().findSnapshotManifest("jena").mirrors())
        .isEqualTo(new MirrorSet(List.of("halle"), List.of(), 0));
    network.getNode("jena").removePeer("jena", createDeadline()).join();
    assertThat(readManifests().listSnapshotManifests()).isEmpty();
    assertThat(readManifests().getManifestVersion("jena")).isEqualTo(3);
  }

  @Test
  void capacityOfferSurvivesOtherChangesOfTheMember() {
    RegistryNode jena = network.getNode("jena");
    jena.offerMirrorCapacity(50_000, createDeadline()).join();
    network.getNode("bonn").setRole("jena", Role.RELAY, true, createDeadline()).join();
    jena.publishAddress(
            new Address("localhost", jena.getAddressBook().findMember("jena").address().port()),
            null,
            createDeadline())
        .join();
    AddressBook members = network.getNode("halle").getAddressBook();
    members.refreshMembers().join();
    assertThat(members.findMember("jena").mirrorCapacityBytes()).isEqualTo(50_000);
  }

  @Test
  void recoverySuspendsEachSnapshotUntilItIsPublishedAgain() throws IOException {
    commitManifest(0, FIRST_ID, MirrorSet.NONE).join();
    network.stopNodes("bonn");
    network.recoverNetwork("bonn", false);
    network.startNodes("bonn").awaitConfirmation("halle");
    NetworkView recovered = network.getNode("halle").getCurrentView(createDeadline()).join();
    assertThat(recovered.unreadablePeers()).containsOnlyKeys("jena");
    assertFails(commitManifest(1, SECOND_ID, MirrorSet.NONE), ErrorCode.PRECONDITION_FAILED);
    commitManifest(recovered.manifests().getManifestVersion("jena"), SECOND_ID, MirrorSet.NONE)
        .join();
    assertThat(network.getNode("halle").getCurrentView(createDeadline()).join().unreadablePeers())
        .isEmpty();
  }

  @Test
  void restoredVoterDoesNotBringBackAnEarlierSnapshot() throws IOException {
    commitManifest(0, FIRST_ID, MirrorSet.NONE).join();
    network.stopNodes("bonn");
    network.backUpState("bonn");
    network.startNodes("bonn").awaitConfirmation("jena");
    commitManifest(1, SECOND_ID, MirrorSet.NONE).join();
    network.getNode("halle").getCurrentView(createDeadline()).join();
    network.stopNodes("bonn jena gotha");
    network.restoreState("bonn");
    network.startNodes("bonn").awaitOutage("bonn", "peer 'halle' has seen data version 2");

    network.stopNodes("bonn");
    network.getCutLinks().addAll(List.of(List.of("bonn", "halle"), List.of("halle", "bonn")));
    network.deleteSeenVersions("jena");
    network.startNodes("jena bonn").awaitConfirmation("jena");
    network
        .getNode("jena")
        .commitManifest(
            1,
            Manifest.createDraft("jena", 99, FIRST_ID, 0, 0, MirrorSet.NONE),
            LAYOUT,
            createDeadline())
        .join();
    network.getCutLinks().clear();
    network.awaitOutage("halle", "saved data version 2 twice");
  }

  private CompletableFuture<SavedChange> commitManifest(
      long baseVersion, long snapshotId, MirrorSet mirrors) {
    return network
        .getNode("jena")
        .commitManifest(
            baseVersion,
            Manifest.createDraft("jena", baseVersion + 1, snapshotId, 5, 100, mirrors),
            LAYOUT,
            createDeadline());
  }

  private static Layout createCodeLayout(boolean isIndexed, List<Row> codeRows) {
    Column label = new Column("label", ValueType.TEXT, false, false, isIndexed, null);
    return new Layout(
        List.of(new Table("kind", List.of(label), List.of(), List.of(), codeRows, null)));
  }

  private Manifests readManifests() {
    return network.getNode("halle").readManifests(null, createDeadline()).join();
  }
}
