package org.peerquery.server.http;

import org.peerquery.security.Secrets;

/** The two bearer tokens that every peer has. */
public record Tokens(String queryToken, String adminToken) implements Authenticator {
  @Override
  public Client authenticateToken(String token) {
    if (Secrets.matchesToken(queryToken, token)) {
      return Client.QUERY;
    }
    return Secrets.matchesToken(adminToken, token) ? Client.ADMIN : Client.ANONYMOUS;
  }

  @Override
  public String toString() {
    return "Tokens[redacted]";
  }
}
