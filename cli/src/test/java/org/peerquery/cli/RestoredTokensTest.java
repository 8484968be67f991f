package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandNetwork.checkSuccess;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;

/** Members whose record of personal tokens is restored from before a revocation. */
class RestoredTokensTest {
  /** A peer does not start without these. */
  private static final Set<String> REQUIRED_FILES =
      Set.of("identity.pem", "peer.properties", "query.token", "admin.token", "registry/members");

  private static final String REFUSAL = "refused the token";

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
    for (int attempt = 0; attempt < 2; attempt++) {
      CommandResult result = network.callPeer("gotha", "peer token revoke revoked");
      assertThat(result.exitStatus()).isNotZero();
      assertThat(result.err()).contains("the registry has not saved");
      assertRefused("gotha", revoked);
    }
    network.killPeer("gotha");
    network.startPeer("gotha");
    network.startPeer("bonn");
    waitUntil("bonn has saved the revocation", () -> hasSavedRevocation("bonn", "gotha"));
    restoreTokens("gotha", backup);
    network.waitUntilReady("gotha");
    assertThat(listMembers("gotha", revoked).err()).contains("token");
    assertThat(network.readLog("gotha")).contains("[revoked] stay revoked");
  }

  @Test
  void repeatedRevocationSucceedsOnceTheVoterIsBack() throws IOException {
    createToken("gotha", "revoked");
    network.killPeer("bonn");
    assertThat(network.callPeer("gotha", "peer token revoke revoked").exitStatus()).isNotZero();
    network.startPeer("bonn");
    waitUntil(
        "the revocation is acknowledged",
        () -> network.callPeer("gotha", "peer token revoke Revoked").exitStatus() == 0);
    assertThat(network.callPeer("gotha", "peer token revoke revoked").err())
        .contains("no token named");
  }

  @Test
  void anyMixOfEarlierFilesRevivesNoToken() throws IOException {
    List<Map<String, byte[]>> backups = new ArrayList<>(List.of(readState("gotha")));
    List<String> revokedTokens = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      revokedTokens.add(createToken("gotha", "reader" + round));
      backups.add(readState("gotha"));
      checkSuccess(network.callPeer("gotha", "peer token revoke reader" + round));
      backups.add(readState("gotha"));
      network.killPeer("gotha");
      Set<String> names = new TreeSet<>();
      backups.forEach(backup -> names.addAll(backup.keySet()));
      for (String name : names) {
        // A generator for each file keeps the draws the same if a release adds a file.
        Random fileRandom = new Random(new Random(name.hashCode() + round).nextLong());
        byte[] content = backups.get(fileRandom.nextInt(backups.size())).get(name);
        Path file = network.resolveFile("gotha", "state/" + name);
        if (content != null && (REQUIRED_FILES.contains(name) || fileRandom.nextInt(4) > 0)) {
          Files.write(file, content);
        } else {
          Files.deleteIfExists(file);
        }
      }
      network.startPeer("gotha");
      waitUntil(
          "gotha refuses each revoked token, and has never accepted one",
          () ->
              revokedTokens.stream()
                  .map(token -> listMembers("gotha", token))
                  .map(result -> assertFailure(result).err())
                  .toList()
                  .stream()
                  .allMatch(error -> error.contains(REFUSAL)));
      network.waitUntilReady("gotha");
    }
  }

  @Test
  void recoveryOfARestoredSoleVoterRevivesNoToken() throws IOException {
    String kept = createToken("bonn", "kept");
    String revoked = createToken("bonn", "revoked");
    Map<String, byte[]> backup = readState("bonn");
    checkSuccess(network.callPeer("bonn", "peer token revoke revoked"));
    waitUntil("gotha has a backup", () -> Files.exists(resolveBackupFile("gotha", "bonn")));
    restoreState("bonn", backup);
    checkSuccess(
        CommandNetwork.runWords(
            "peer recover --accept-data-loss --state", network.resolveFile("bonn", "state")));
    network.startPeer("bonn");

    waitUntil("bonn accepts tokens", () -> listMembers("bonn", kept).exitStatus() == 0);
    assertRefused("bonn", revoked);
    waitUntil("the log has it again", () -> hasSavedRevocation("bonn", "bonn"));
  }

  /** The release before the log held revocations left them only in these two kinds of file. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storedRevocationOfThePreviousReleaseReachesTheLog(boolean isAtOwner) throws Exception {
    String revoked = createToken("gotha", "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile("gotha"));
    byte[] digest =
        MessageDigest.getInstance("SHA-256").digest(revoked.getBytes(StandardCharsets.UTF_8));
    String holder = isAtOwner ? "gotha" : "bonn";
    Path file =
        isAtOwner
            ? network.resolveFile("gotha", "state/revoked-tokens")
            : resolveBackupFile("bonn", "gotha");
    network.killPeer(holder);
    DurableFiles.replaceFile(
        file,
        isAtOwner
            ? (HexFormat.of().formatHex(digest, 0, 8) + "\n").getBytes(StandardCharsets.UTF_8)
            : RecordFile.encodeFile(
                List.of(
                    RegistryProto.TokenRevocations.newBuilder()
                        .addTokenIds(ByteBuffer.wrap(digest).getLong())
                        .build()
                        .toByteArray())));
    network.startPeer(holder);
    waitUntil("bonn has saved the revocation", () -> hasSavedRevocation("bonn", "gotha"));
    Files.delete(file);
    restoreTokens("gotha", backup);
    network.waitUntilReady("gotha");
    assertRefused("gotha", revoked);
  }

  @Test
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
  void soleVoterWithARestoredLogRevivesNoTokenWhileItsHolderIsDown() throws IOException {
    network.createCatalog("jena");
    checkSuccess(
        network.createState(
            "jena", "join " + network.invitePeer("bonn", "jena") + " --host 127.0.0.1"));
    String revoked = createToken("bonn", "revoked");
    Map<String, byte[]> backup = readState("bonn");
    checkSuccess(network.callPeer("bonn", "peer token revoke revoked"));
    network.killPeer("gotha");
    restoreState("bonn", backup);
    network.startPeer("bonn");
    network.startPeer("jena");
    network.waitUntilReady("bonn");

    assertThat(assertFailure(listMembers("bonn", revoked)).err()).contains("token");
  }

  @Test
  void soleVoterAcknowledgesNoRevocationAloneAndResumesItsTokensOnCommand() throws IOException {
    String kept = createToken("bonn", "kept");
    String revoked = createToken("bonn", "revoked");
    network.killPeer("gotha");
    assertThat(assertFailure(network.callPeer("bonn", "peer token revoke revoked")).err())
        .contains("another member must store them");
    network.killPeer("bonn");
    network.startPeer("bonn");
    network.waitUntilPhase("bonn", "waiting_for_registry");

    checkSuccess(network.callPeer("bonn", "peer resume"));

    waitUntil("bonn accepts tokens", () -> listMembers("bonn", kept).exitStatus() == 0);
    assertRefused("bonn", revoked);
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
    network.killPeer("gotha");
    Files.write(memberFile, memberBackup);
    restoreTokens("gotha", backup);
    network.waitUntilReady("gotha");

    assertThat(listMembers("gotha", revoked).err()).contains("token");
  }

  @Test
  void voterChangeJustAfterARevocationRevivesNoToken() throws IOException {
    startMember("jena");
    String revoked = createToken("gotha", "revoked");
    byte[] backup = Files.readAllBytes(resolveTokenFile("gotha"));
    checkSuccess(network.callPeer("gotha", "peer token revoke revoked"));
    network.killPeer("gotha");
    checkSuccess(network.callPeer("bonn", "peer replace-voter bonn jena"));
    waitUntil(
        "jena saves changes as the sole voter",
        () -> network.callPeer("jena", "peer role grant relay jena").exitStatus() == 0);
    network.killPeer("bonn");
    MemberDirectory.copyDirectory(
        network.resolveFile("jena", "state"), network.resolveFile("gotha", "state"));
    restoreTokens("gotha", backup);

    waitUntil(
        "gotha has read it", () -> network.readLog("gotha").contains("[revoked] stay revoked"));
    network.waitUntilListening("gotha");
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

  private boolean hasSavedRevocation(String voter, String owner) throws IOException {
    return Files.readString(
            network.resolveFile(voter, "state/registry/raft.log"), StandardCharsets.ISO_8859_1)
        .contains("revoked-tokens/" + owner);
  }

  private Path resolveBackupFile(String holder, String owner) {
    return network.resolveFile(holder, "state/registry/revocations/" + owner);
  }

  /** Returns the files of the state directory by their relative path. */
  private Map<String, byte[]> readState(String peer) throws IOException {
    Path stateDirectory = network.resolveFile(peer, "state");
    Map<String, byte[]> contentByName = new HashMap<>();
    waitUntil(
        "no file of " + peer + " is replaced during the copy",
        () -> {
          contentByName.clear();
          try (Stream<Path> files = Files.walk(stateDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
              contentByName.put(
                  stateDirectory.relativize(file).toString(), Files.readAllBytes(file));
            }
            return true;
          } catch (NoSuchFileException | UncheckedIOException temporaryFileRenamed) {
            return false;
          }
        });
    return contentByName;
  }

  private void assertRefused(String peer, String token) {
    assertThat(assertFailure(listMembers(peer, token)).err()).contains(REFUSAL);
  }

  private static CommandResult assertFailure(CommandResult result) {
    assertThat(result.exitStatus()).as(result.out()).isNotZero();
    return result;
  }

  private String createToken(String peer, String name) throws IOException {
    return checkSuccess(network.callPeer(peer, "peer token create " + name)).out().strip();
  }

  private CommandResult listMembers(String peer, String token) {
    return CommandNetwork.runWords("peer list --url=" + network.getUrl(peer) + " --token=" + token);
  }

  private void restoreState(String peer, Map<String, byte[]> backup) throws IOException {
    network.killPeer(peer);
    for (String name : readState(peer).keySet()) {
      Files.delete(network.resolveFile(peer, "state/" + name));
    }
    for (Map.Entry<String, byte[]> file : backup.entrySet()) {
      Files.write(network.resolveFile(peer, "state/" + file.getKey()), file.getValue());
    }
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
