package org.peerquery.cli.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.transport.Address;
import org.peerquery.transport.HttpProxy;
import picocli.CommandLine.Option;

/** The mixin of the commands that create a peer's state directory. */
final class PeerAddressOptions {
  private static final int DEFAULT_PORT = 7401;
  private static final int DEFAULT_HTTP_PORT = 7400;

  @Option(
      names = "--state",
      required = true,
      paramLabel = "DIR",
      description = "The directory for the peer's keys, tokens and registry files.")
  Path stateDirectory = Path.of("");

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "The DNS name or IP address under which other members reach this peer. Required without --gateway.")
  @Nullable String host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port for other members. Default: " + DEFAULT_PORT + ".")
  @Nullable Integer port;

  @Option(
      names = "--http-host",
      paramLabel = "HOST",
      description =
          "The name under which clients reach the HTTP API. Any but a loopback address is served with TLS on all interfaces. Default: "
              + PeerSettings.LOOPBACK_HOST
              + ".")
  @Nullable String httpHost;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "The port of the HTTP API. Default: " + DEFAULT_HTTP_PORT + ".")
  @Nullable Integer httpPort;

  @Option(
      names = "--postgres-port",
      paramLabel = "PORT",
      description =
          "Also answers psql and other PostgreSQL clients, on this port of --http-host. Default: off.")
  @Nullable Integer postgresPort;

  @Option(
      names = "--proxy",
      paramLabel = "URL",
      defaultValue = "${env:PEERQUERY_PROXY}",
      description =
          "The HTTP proxy for all connections to other members, as http://[USER:PASSWORD@]HOST:PORT. Default: PEERQUERY_PROXY.")
  @Nullable String proxyUrl;

  StateDirectory getState() {
    return new StateDirectory(stateDirectory);
  }

  /** Names the peer.yaml beside the state directory if it exists, as after {@code peer import}. */
  String formatRunCommand() {
    Path siblingFile = stateDirectory.resolveSibling(PeerConfig.FILE_NAME);
    return "peerquery peer run --state "
        + stateDirectory
        + " --config "
        + (Files.exists(siblingFile) ? siblingFile : PeerConfig.FILE_NAME);
  }

  /** An option that is absent keeps the value that the state directory has. */
  PeerSettings createSettings(String name, List<String> gateways) throws IOException {
    if ((host == null) == gateways.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "pass either --host, or --gateway to join without an inbound port");
    }
    PeerSettings saved =
        getState().isInitialized()
            ? getState().readSettings()
            : new PeerSettings(
                name,
                PeerSettings.LOOPBACK_HOST,
                DEFAULT_PORT,
                PeerSettings.LOOPBACK_HOST,
                DEFAULT_HTTP_PORT);
    int savedPort = saved.address().usesGateways() ? DEFAULT_PORT : saved.address().port();
    Address address =
        host == null
            ? Address.ofGateways(gateways)
            : new Address(host, Objects.requireNonNullElse(port, savedPort));
    boolean keepsListenPort = host != null && saved.listenPort() != saved.address().port();
    HttpProxy proxy = saved.proxy();
    if (proxyUrl != null) {
      proxy = proxyUrl.isEmpty() ? null : HttpProxy.parseUrl(proxyUrl);
    }
    return new PeerSettings(
        name,
        address,
        keepsListenPort ? saved.listenPort() : address.port(),
        Objects.requireNonNullElse(httpHost, saved.httpHost()),
        Objects.requireNonNullElse(httpPort, saved.httpPort()),
        Objects.requireNonNullElse(postgresPort, saved.postgresPort()),
        proxy);
  }
}
