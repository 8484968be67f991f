package org.peerquery.cli;

import java.io.IOException;
import java.time.Duration;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Mixin;

/** A command that calls one peer's HTTP API. */
public abstract class ClientCommand extends ReportingCommand {
  // The longest that a peer works on a read, a change, and a check of mappings.
  protected static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);
  protected static final Duration CHECK_TIMEOUT = Duration.ofSeconds(60);

  /** Covers the connection, the network and a peer whose machine has no spare CPU. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  /** Returns the exit status. */
  protected abstract int callPeer(PeerClient client) throws IOException;

  /** Returns the time within which a working peer answers each request of this command. */
  protected Duration getPeerTimeout() {
    return CHANGE_TIMEOUT;
  }

  @Override
  public final Integer call() throws IOException {
    try (PeerClient client = connection.openClient()) {
      try {
        return callPeer(client.withTimeout(getPeerTimeout().plus(GRACE_PERIOD)));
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
