package org.peerquery.cli.peer;

import java.nio.file.Path;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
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
      required = true,
      paramLabel = "HOST",
      description = "The DNS name or IP address under which other members reach this peer.")
  String host = "";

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

  StateDirectory getState() {
    return new StateDirectory(stateDirectory);
  }

  PeerSettings createSettings(String name) {
    return new PeerSettings(name, host, port, httpHost, httpPort);
  }
}
