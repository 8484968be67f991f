package org.peerquery.cli;

import java.io.IOException;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Mixin;

/** A command that calls one peer's HTTP API. */
public abstract class ClientCommand extends ReportingCommand {
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  /** Returns the exit status. */
  protected abstract int callPeer(PeerClient client) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (PeerClient client = connection.openClient()) {
      try {
        return callPeer(client);
      } catch (PeerQueryException exception) {
        throw exception.getCode() != ErrorCode.UNAUTHENTICATED
            ? exception
            : new PeerQueryException(
                ErrorCode.UNAUTHENTICATED,
                connection.url
                    + " refused the token; each peer has its own, so pass the content of query.token or admin.token from its state directory in --token or PEERQUERY_TOKEN",
                exception);
      } catch (IOException exception) {
        throw new PeerQueryException(
            ErrorCode.UNAVAILABLE,
            "no valid response from "
                + connection.url
                + " ("
                + exception.getMessage()
                + "); check that the peer is running, and that the URL has its scheme and its HTTP port",
            exception);
      }
    }
  }
}
