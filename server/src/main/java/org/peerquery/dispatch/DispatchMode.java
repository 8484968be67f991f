package org.peerquery.dispatch;

import java.util.Locale;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The route that subqueries take. journal/dispatch.md has the measurements of each. */
public enum DispatchMode {
  /** Through the relays of the directory, and directly if it has none. */
  AUTO,
  /**
   * Directly to each peer. It saves a hop and the wait for a batch, but costs a frame for each peer
   * and query, so use it only in a small or lightly loaded network.
   */
  DIRECT;

  /** Parses the lower-case name of a mode. {@code relay} is another name for {@link #AUTO}. */
  public static DispatchMode parseMode(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "auto", "relay" -> AUTO;
      case "direct" -> DIRECT;

      default ->
          throw new PeerQueryException(
              ErrorCode.INVALID_CONFIGURATION,
              "unknown dispatch mode " + name + "; use auto, relay or direct");
    };
  }
}
