package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandNetwork.checkSuccess;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes that an HTTP proxy delivers after their client has given up. */
class DelayedRequestTest {
  private static final String SQL = "INSERT INTO bonn.item (title) SELECT title FROM gotha.item";

  private CommandNetwork network;
  private Path mappingFile;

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
    mappingFile = Files.createDirectory(directory.resolve("mappings")).resolve("gotha_to_bonn.sql");
    saveMapping("put", mappingFile);
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void delayedSuspensionKeepsALaterSaveAtAnotherPeer() throws Exception {
    checkEachDelay(
        "gotha",
        "mapping suspend gotha_to_bonn --reason wrong",
        () -> saveMapping("put", mappingFile),
        "mapping history gotha_to_bonn");
  }

  @Test
  void delayedDeletionKeepsALaterApplyThatFoundNothingToSave() throws Exception {
    checkEachDelay(
        "bonn",
        "mapping delete gotha_to_bonn",
        () -> saveMapping("apply", mappingFile.getParent()),
        "mapping history gotha_to_bonn");
  }

  @Test
  void delayedGrantKeepsALaterRevocation() throws Exception {
    checkEachDelay(
        "bonn",
        "peer role grant relay gotha",
        () -> checkSuccess(network.callPeer("gotha", "peer role revoke relay gotha")),
        "peer list");
  }

  @Test
  void delayedRevocationKeepsALaterToken() throws Exception {
    checkEachDelay(
        "bonn",
        "peer token revoke ada",
        () -> {
          network.callPeer("bonn", "peer token revoke ada");
          return checkSuccess(network.callPeer("bonn", "peer token create ada"));
        },
        "peer token list");
  }

  @Test
  @ExpectedToFail("without confirmations, a delayed request equals a new one")
  void delayedRequestOfAPlainClientKeepsALaterSave() throws Exception {
    try (DelayingProxy proxy = new DelayingProxy(network.getUrl("bonn"), 0);
        HttpClient client = HttpClient.newHttpClient()) {
      client.send(
          HttpRequest.newBuilder(URI.create(proxy.getUrl() + "/v1/mappings/gotha_to_bonn"))
              .header("Authorization", "Bearer " + network.readToken("bonn"))
              .DELETE()
              .build(),
          HttpResponse.BodyHandlers.discarding());
      saveMapping("put", mappingFile);
      proxy.deliverDelayedRequest();
      checkSuccess(network.callPeer("bonn", "mapping get gotha_to_bonn"));
    }
  }

  /** Delays each request of {@code command} in turn, until after {@code laterChange}. */
  private void checkEachDelay(
      String peer, String command, Callable<?> laterChange, String readCommand) throws Exception {
    for (int index = 0; ; index++) {
      try (DelayingProxy proxy = new DelayingProxy(network.getUrl(peer), index)) {
        CommandResult result =
            CommandNetwork.runWords(
                command + " --url=" + proxy.getUrl() + " --token=" + network.readToken(peer));
        laterChange.call();
        String expected = checkSuccess(network.callPeer("bonn", readCommand)).out();
        if (!proxy.deliverDelayedRequest()) {
          checkSuccess(result);
          return;
        }
        assertThat(result.exitStatus()).isNotZero();
        assertThat(network.callPeer("bonn", readCommand).out())
            .as("request %d", index)
            .isEqualTo(expected);
      }
    }
  }

  private CommandResult saveMapping(String command, Path argument) throws IOException {
    Files.writeString(mappingFile, SQL);
    return checkSuccess(network.callPeer("bonn", "mapping " + command, argument));
  }
}
