package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.client.PeerClient;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.CertificateAuthority;
import org.peerquery.security.Identity;
import org.peerquery.server.http.RenewableTlsContext;

class PeerTest {
  @TempDir Path directory;

  @Test
  void servesItsDescribedRoutesOverTlsOffLoopback() throws Exception {
    Path configFile =
        DemoNetwork.createNetwork(directory.resolve("network")).getPeerConfigFile("jena");
    StateDirectory state = new StateDirectory(directory.resolve("state"));
    int port = TestPorts.allocatePorts(2);
    Object[] create = {
      "peer",
      "create",
      "jena",
      "--state",
      state.path(),
      "--host",
      "127.0.0.1",
      "--port",
      port + 1,
      "--http-host",
      "archive.example",
      "--http-port",
      port
    };
    assertThat(runCommand(create).exitStatus()).isZero();
    assertThat(runCommand(create).err()).contains("already belongs to a network");
    String token = state.readTokens().queryToken();
    String url = "https://localhost:" + port;

    try (Peer peer = new Peer(state, configFile, DispatchMode.AUTO);
        PeerClient client = new PeerClient(url, token, state.path().resolve("ca.pem"))) {
      waitUntil(
          "the peer is ready", () -> client.sendRequest("GET", "/ready", "").statusCode() == 200);
      new OpenApiChecker(client).checkRoutes(peer.listRoutes());
      assertThat(
              client
                  .postJson(
                      "/v1/query", Map.of("sql", "SELECT betreff FROM brief", "timeout_ms", 60_000))
                  .path("rows"))
          .hasSize(2);
      assertThat(runCommand("status", "--url", url, "--token", token).err()).contains("--ca-file");
      assertThatThrownBy(
              () -> client.withPeer("http://localhost:" + port, token).getJson("/health"))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> new Peer(state, configFile, DispatchMode.AUTO))
          .hasMessageContaining("already runs");
      checkReadinessFollowsDatabase(client, configFile.resolveSibling("catalog.db"));
      checkCertificateRenewal(state.path(), url);
    }
  }

  private void checkReadinessFollowsDatabase(PeerClient client, Path database) throws IOException {
    Path moved = Files.move(database, directory.resolve("moved.db"));
    waitUntil("/ready fails", () -> client.sendRequest("GET", "/ready", "").statusCode() == 503);
    assertThat(client.requestText("GET", "/metrics", "")).contains("peerquery_ready 0");
    Files.move(moved, database);
    waitUntil("/ready succeeds", () -> client.sendRequest("GET", "/ready", "").statusCode() == 200);
  }

  private void checkCertificateRenewal(Path state, String url) throws Exception {
    Path oldAuthorityFile = state.resolve("ca.pem");
    for (String name : List.of("first.pem", "second.pem")) {
      Path authorityFile = directory.resolve(name);
      CertificateAuthority authority = new CertificateAuthority();
      authority.writeCertificate(authorityFile);
      Identity renewed = authority.issueServerIdentity("jena", List.of("localhost"));
      Files.writeString(state.resolve("https-chain.pem"), renewed.formatCertificate());
      // The next connection must find the new certificate without its key.
      Thread.sleep(RenewableTlsContext.CHECK_INTERVAL_MILLIS);
      assertThat(isTrusted(url, oldAuthorityFile)).isTrue();
      renewed.saveFile(state.resolve("https-key.pem"));
      waitUntil("the peer uses the certificate of " + name, () -> isTrusted(url, authorityFile));
      assertThat(isTrusted(url, oldAuthorityFile)).isFalse();
      oldAuthorityFile = authorityFile;
    }
    Identity unfinished =
        new CertificateAuthority().issueServerIdentity("jena", List.of("localhost"));
    String certificate = unfinished.formatCertificate();
    Files.writeString(
        state.resolve("https-chain.pem"), certificate + certificate.substring(0, 100));
    unfinished.saveFile(state.resolve("https-key.pem"));
    for (int attempt = 0; attempt < 2; attempt++) {
      Thread.sleep(RenewableTlsContext.CHECK_INTERVAL_MILLIS);
      assertThat(isTrusted(url, oldAuthorityFile))
          .as("the earlier certificate outlasts a truncated chain")
          .isTrue();
    }
  }

  private static boolean isTrusted(String url, Path authorityFile) {
    try (PeerClient client = new PeerClient(url, "unused", authorityFile)) {
      return client.sendRequest("GET", "/health", "").statusCode() == 200;
    } catch (IOException | PeerQueryException _) {
      return false;
    }
  }
}
