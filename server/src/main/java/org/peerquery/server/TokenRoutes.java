package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.LocalFence;
import org.peerquery.server.http.PersonalTokens;
import org.peerquery.server.http.Routes;

/** The endpoints that create, list and revoke {@link PersonalTokens}. */
final class TokenRoutes {
  private TokenRoutes() {}

  static void addRoutes(Routes routes, PersonalTokens tokens, RevocationPublisher revocations) {
    routes.addBlockingRoute("GET", "/v1/tokens", Access.ADMIN, call -> listTokens(tokens));
    LocalFence fence = new LocalFence();
    routes.addFencedRoute(
        "POST",
        "/v1/tokens",
        fence,
        call -> CompletableFuture.completedFuture(createToken(tokens, call)));
    routes.addFencedRoute(
        "DELETE",
        "/v1/tokens/{name}",
        fence,
        call -> {
          String name = call.getPathParameter("name");
          return revocations
              .revokeToken(name)
              .thenApply(
                  _ ->
                      ApiResponse.ofFields(
                          200,
                          json -> {
                            json.writeStringField("name", name);
                            writeStrings(json, "warnings", List.of());
                          }));
        });
  }

  private static ApiResponse createToken(PersonalTokens tokens, ApiCall call) {
    var body = call.getBodyJson();
    if (!body.path("name").isTextual() || body.size() != 1) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST, "the body needs the string 'name', and has no other field");
    }
    String name = body.path("name").textValue();
    String token = tokens.createToken(name);
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeStringField("name", name);
          json.writeStringField("token", token);
        });
  }

  private static ApiResponse listTokens(PersonalTokens tokens) {
    return ApiResponse.ofFields(
        200,
        json ->
            writeObjects(
                json,
                "tokens",
                tokens.listHolders(),
                holder -> {
                  json.writeStringField("name", holder.name());
                  json.writeStringField("created_at", holder.createdAt());
                }));
  }
}
