package org.peerquery.server.http;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Resolves tokens to clients. Implementations are thread-safe and never block. */
public interface Authenticator {
  /** Returns {@link Client#ANONYMOUS} for an unknown {@code token}. */
  Client authenticateToken(String token);

  /** Returns the id of the client that holds {@code token}, if that is valid. */
  default OptionalLong findClientId(String token) {
    Client client = authenticateToken(token);
    return client.access() == Access.PUBLIC ? OptionalLong.empty() : OptionalLong.of(client.id());
  }

  /** Returns the client of the bearer token in an {@code Authorization} header. */
  default Client authenticateHeader(@Nullable String authorization) {
    String scheme = "Bearer ";
    return authorization != null && authorization.regionMatches(true, 0, scheme, 0, scheme.length())
        ? authenticateToken(authorization.substring(scheme.length()).strip())
        : Client.ANONYMOUS;
  }

  /**
   * Returns an authenticator that passes the tokens that this one does not know to {@code next}.
   */
  default Authenticator orElse(Authenticator next) {
    return token -> {
      Client client = authenticateToken(token);
      return client.access() == Access.PUBLIC ? next.authenticateToken(token) : client;
    };
  }
}
