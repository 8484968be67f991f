package org.peerquery.server;

import org.jspecify.annotations.Nullable;
import org.peerquery.security.Secrets;

/** The two bearer tokens of one peer. */
public record Tokens(String queryToken, String adminToken) {
  private static final String SCHEME = "Bearer ";

  /** Returns the rights that the {@code Authorization} header grants. */
  Access resolveAccess(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return Access.PUBLIC;
    }
    String presented = authorization.substring(SCHEME.length()).strip();
    if (Secrets.matchesToken(queryToken, presented)) {
      return Access.QUERY;
    }
    return Secrets.matchesToken(adminToken, presented) ? Access.ADMIN : Access.PUBLIC;
  }

  @Override
  public String toString() {
    return "Tokens[redacted]";
  }
}
