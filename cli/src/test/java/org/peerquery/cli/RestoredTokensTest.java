package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandNetwork.checkSuccess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.registry.node.MemberDirectory;

/** Members whose record of personal tokens is restored from before a revocation. */
class RestoredTokensTest {
  private CommandNetwork network;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    network = new CommandNetwork(directory);
    network.createNetwork("bonn");
    network.createCatalog("gotha");
    checkSuccess(
        network.createState(
            "gotha", "join " + network.invitePeer("bonn", "gotha") + " --host 127.0.0.1"));
    network.startPeer("gotha");
    network.waitUntilReady("gotha");
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gotha", "bonn"})
  void restoredMemberAcceptsOnlyTheTokensThatWereNotRevoked(String peer) throws IOException {
    String other = peer.equals("bonn") ? "gotha" : "bonn";
    String kept = createToken(peer, "kept");
    String revoked = createToken(peer, "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile(peer));
    assertThat(checkSuccess(network.callPeer(peer, "peer token revoke revoked")).err()).isEmpty();
    network.killPeer(other);
    restoreTokens(peer, backup);
    network.waitUntilPhase(peer, "waiting_for_registry");
    for (String token : List.of(kept, revoked)) {
      assertThat(listMembers(peer, token).err()).contains("accepts personal tokens once");
    }

    network.startPeer(other);
    network.waitUntilReady(peer);
    checkSuccess(listMembers(peer, kept));
    assertThat(listMembers(peer, revoked).err()).contains("token");
    assertThat(network.callPeer(peer, "peer token list").out())
        .contains("kept")
        .doesNotContain("revoked");
    checkSuccess(listMembers(peer, createToken(peer, "revoked")));
  }

  @Test
  void revocationWithoutTheVoterTakesEffectAndReachesItLater() throws IOException {
    String revoked = createToken("gotha", "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile("gotha"));
    network.killPeer("bonn");
    assertThat(checkSuccess(network.callPeer("gotha", "peer token revoke revoked")).err())
        .contains("too few voters have stored that");
    network.killPeer("gotha");
    network.startPeer("gotha");
    network.startPeer("bonn");
    waitUntil(
        "bonn has stored the revocation",
        () -> Files.exists(network.resolveFile("bonn", "state/registry/revocations/gotha")));
    restoreTokens("gotha", backup);
    network.waitUntilReady("gotha");
    assertThat(listMembers("gotha", revoked).err()).contains("token");
    assertThat(network.readLog("gotha")).contains("[revoked] stay revoked");
  }

  @Test
  void soleVoterRepeatsARevocationUntilEachMemberHasIt() throws IOException {
    network.createCatalog("jena");
    checkSuccess(
        network.createState(
            "jena", "join " + network.invitePeer("bonn", "jena") + " --host 127.0.0.1"));
    String revoked = createToken("bonn", "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile("bonn"));
    assertThat(checkSuccess(network.callPeer("bonn", "peer token revoke revoked")).err())
        .contains("too few voters have stored that");
    network.startPeer("jena");
    waitUntil(
        "jena has stored the revocation",
        () -> Files.exists(network.resolveFile("jena", "state/registry/revocations/bonn")));
    network.killPeer("gotha");
    restoreTokens("bonn", backup);
    waitUntil("bonn has read it", () -> network.readLog("bonn").contains("[revoked] stay revoked"));
    network.waitUntilReady("bonn");
    assertThat(listMembers("bonn", revoked).err()).contains("token");
  }

  @Test
  @ExpectedToFail("a restore cannot be told from a restart while the only holder is down")
  void soleVoterRevivesNoTokenWhileTheHolderOfItsRevocationIsDown() throws IOException {
    network.createCatalog("jena");
    checkSuccess(
        network.createState(
            "jena", "join " + network.invitePeer("bonn", "jena") + " --host 127.0.0.1"));
    String revoked = createToken("bonn", "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile("bonn"));
    checkSuccess(network.callPeer("bonn", "peer token revoke revoked"));
    network.killPeer("gotha");
    restoreTokens("bonn", backup);
    network.startPeer("jena");
    network.waitUntilReady("bonn");
    assertThat(listMembers("bonn", revoked).err()).contains("token");
  }

  @Test
  void backupThatNamesAFormerVoterRevivesNoToken() throws IOException {
    String revoked = createToken("gotha", "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile("gotha"));
    Path memberFile = network.resolveFile("gotha", "state/registry/members");
    byte[] memberBackup = Files.readAllBytes(memberFile);
    for (String voter : List.of("jena", "halle", "weimar")) {
      startMember(voter);
      checkSuccess(network.callPeer("bonn", "peer role grant voter " + voter));
    }
    checkSuccess(network.callPeer("bonn", "peer role revoke voter bonn"));
    // The restart makes gotha read the new voters before it revokes the token.
    network.killPeer("gotha");
    network.startPeer("gotha");
    network.waitUntilReady("gotha");
    checkSuccess(network.callPeer("gotha", "peer token revoke revoked"));
    waitUntil(
        "the voters have stored the revocation",
        () -> Stream.of("jena", "halle", "weimar").allMatch(this::holdsRevocations));
    network.killPeer("gotha");
    Files.write(memberFile, memberBackup);
    restoreTokens("gotha", backup);
    network.waitUntilReady("gotha");

    assertThat(listMembers("gotha", revoked).err()).contains("token");
  }

  @Test
  void newVoterCopiesTheRevocationsOfAMemberThatIsDown() throws IOException {
    String revoked = createToken("gotha", "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile("gotha"));
    checkSuccess(network.callPeer("gotha", "peer token revoke revoked"));
    waitUntil("bonn has stored the revocation", () -> holdsRevocations("bonn"));
    network.killPeer("gotha");
    startMember("jena");
    checkSuccess(network.callPeer("bonn", "peer replace-voter bonn jena"));
    waitUntil("jena has copied the revocation", () -> holdsRevocations("jena"));
    waitUntil(
        "jena saves changes as the sole voter",
        () -> network.callPeer("jena", "peer role grant relay jena").exitStatus() == 0);
    network.killPeer("bonn");
    MemberDirectory.copyDirectory(
        network.resolveFile("jena", "state"), network.resolveFile("gotha", "state"));
    restoreTokens("gotha", backup);

    waitUntil(
        "gotha has read it", () -> network.readLog("gotha").contains("[revoked] stay revoked"));
    assertThat(listMembers("gotha", revoked).err()).contains("token");
  }

  private void startMember(String peer) throws IOException {
    network.createCatalog(peer);
    checkSuccess(
        network.createState(
            peer, "join " + network.invitePeer("bonn", peer) + " --host 127.0.0.1"));
    network.startPeer(peer);
    network.waitUntilReady(peer);
  }

  private boolean holdsRevocations(String peer) {
    return Files.exists(network.resolveFile(peer, "state/registry/revocations/gotha"));
  }

  private String createToken(String peer, String name) throws IOException {
    return checkSuccess(network.callPeer(peer, "peer token create " + name)).out().strip();
  }

  private CommandResult listMembers(String peer, String token) {
    return CommandNetwork.runWords("peer list --url=" + network.getUrl(peer) + " --token=" + token);
  }

  private void restoreTokens(String peer, byte[] backup) throws IOException {
    network.killPeer(peer);
    Files.write(resolveTokenFile(peer), backup);
    Files.deleteIfExists(network.resolveFile(peer, "state/revoked-tokens"));
    network.startPeer(peer);
  }

  private Path resolveTokenFile(String peer) {
    return network.resolveFile(peer, "state/personal-tokens.tsv");
  }
}
