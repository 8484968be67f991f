package org.peerquery.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Option;

/** The mixin of every command that calls a peer's HTTP API. */
final class ConnectionOptions {
  @Option(
      names = "--url",
      required = true,
      defaultValue = "${env:PEERQUERY_URL}",
      paramLabel = "URL",
      description = "The peer's HTTP address. Default: $PEERQUERY_URL.")
  String url = "";

  @Option(
      names = "--token",
      required = true,
      defaultValue = "${env:PEERQUERY_TOKEN}",
      paramLabel = "TOKEN",
      description = "The peer's query token or admin token. Default: $PEERQUERY_TOKEN.")
  String token = "";

  @Option(
      names = "--ca-file",
      defaultValue = "${env:PEERQUERY_CA_FILE}",
      paramLabel = "FILE",
      description = "The network's CA certificate, for an https URL. Default: $PEERQUERY_CA_FILE.")
  @Nullable Path caFile;

  PeerClient openClient() throws IOException {
    return new PeerClient(url, token, caFile);
  }
}
