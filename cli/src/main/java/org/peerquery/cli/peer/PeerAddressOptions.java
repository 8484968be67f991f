package org.peerquery.cli.peer;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import org.peerquery.transport.Address;
import org.peerquery.transport.HttpProxy;
import picocli.CommandLine.Option;

/** The mixin of the commands that create a peer's state directory. */
final class PeerAddressOptions {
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
      description = "The port for other members. Default: ${DEFAULT-VALUE}.")
  int port = 7401;

  @Option(
      names = "--http-host",
      paramLabel = "HOST",
      description =
          "The name under which clients reach the HTTP API. Any but a loopback address is served with TLS on all interfaces. Default: ${DEFAULT-VALUE}.")
  String httpHost = PeerSettings.LOOPBACK_HOST;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "The port of the HTTP API. Default: ${DEFAULT-VALUE}.")
  int httpPort = 7400;

  @Option(
      names = "--postgres-port",
      paramLabel = "PORT",
      description =
          "Also answers psql and other PostgreSQL clients, on this port of --http-host. Default: off.")
  int postgresPort;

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

  PeerSettings createSettings(String name, List<String> gateways) {
    if ((host == null) == gateways.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "pass either --host, or --gateway to join without an inbound port");
    }
    Address address = host == null ? Address.ofGateways(gateways) : new Address(host, port);
    return new PeerSettings(
        name,
        address,
        address.port(),
        httpHost,
        httpPort,
        postgresPort,
        proxyUrl == null || proxyUrl.isEmpty() ? null : HttpProxy.parseUrl(proxyUrl));
  }
}
