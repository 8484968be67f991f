package org.peerquery.transport;

import java.net.URI;
import java.net.URISyntaxException;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** An HTTP proxy that supports CONNECT. {@link #toString} omits the credentials in {@code url}. */
public record HttpProxy(URI url) {
  private static final int MAX_PORT = 65_535;

  public static HttpProxy parseUrl(String text) {
    try {
      URI url = new URI(text);
      if ("http".equalsIgnoreCase(url.getScheme())
          && url.getHost() != null
          && url.getPort() > 0
          && url.getPort() <= MAX_PORT
          && url.getRawPath().length() <= 1) {
        return new HttpProxy(url);
      }
      throw createFormatError();
    } catch (URISyntaxException _) {
      // The exception's message would show the password.
      throw createFormatError();
    }
  }

  @Override
  public String toString() {
    return "http://" + url.getHost() + ":" + url.getPort();
  }

  private static PeerQueryException createFormatError() {
    return new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION,
        "proxy must be http://HOST:PORT or http://USER:PASSWORD@HOST:PORT, with special characters percent-encoded");
  }
}
