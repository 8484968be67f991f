package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.MappingRevision;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.Registry;
import org.peerquery.registry.SavedChange;

/** The endpoints that read and change mappings, layouts and membership in the registry. */
final class GraphRoutes {
  private GraphRoutes() {}

  /** {@code removalListener} receives the name of each member that a request here removed. */
  static void addRoutes(Routes routes, Registry registry, Consumer<String> removalListener) {
    routes.addRoute(
        "GET",
        "/v1/network",
        Access.QUERY,
        call ->
            registry
                .listNetwork(call.getVersion(), call.createReadDeadline())
                .thenApply(GraphRoutes::encodeNetwork));
    routes.addRoute(
        "GET",
        "/v1/peers/{name}",
        Access.QUERY,
        call -> {
          String peer = call.getPathParameter("name");
          // A read of a named version needs no majority, so it omits the current snapshot.
          CompletableFuture<Manifests> manifests =
              call.getVersion().isPresent()
                  ? CompletableFuture.completedFuture(Manifests.EMPTY)
                  : registry.readManifests(peer, call.createReadDeadline());
          return registry
              .getLayout(peer, call.getVersion(), call.createReadDeadline())
              .thenCombine(
                  manifests,
                  (layout, current) ->
                      LayoutJson.encodeLayout(peer, layout, current.findSnapshotManifest(peer)));
        });
    routes.addRoute(
        "DELETE",
        "/v1/peers/{name}",
        Access.ADMIN,
        call ->
            registry
                .removePeer(call.getPathParameter("name"), call.createChangeDeadline())
                .whenComplete(
                    (change, failure) -> {
                      if (failure == null) {
                        removalListener.accept(call.getPathParameter("name"));
                      }
                    })
                .thenApply(GraphRoutes::encodeChange));
    routes.addRoute(
        "GET",
        "/v1/mappings/{name}",
        Access.QUERY,
        call ->
            registry
                .getMapping(
                    call.getPathParameter("name"), call.getVersion(), call.createReadDeadline())
                .thenApply(
                    revision ->
                        ApiResponse.ofText(Objects.requireNonNull(revision.sql()))
                            .withHeader("ETag", "\"" + revision.version() + "\"")));
    routes.addRoute(
        "GET",
        "/v1/mappings/{name}/history",
        Access.QUERY,
        call ->
            registry
                .getMappingHistory(call.getPathParameter("name"), call.createReadDeadline())
                .thenApply(GraphRoutes::encodeHistory));
    routes.addRoute(
        "PUT",
        "/v1/mappings/{name}",
        Access.ADMIN,
        call ->
            registry
                .putMapping(
                    call.getPathParameter("name"),
                    call.getBodyText(),
                    call.getIfMatch(),
                    call.createChangeDeadline())
                .thenApply(GraphRoutes::encodeChange));
    routes.addRoute(
        "DELETE",
        "/v1/mappings/{name}",
        Access.ADMIN,
        call ->
            registry
                .deleteMapping(
                    call.getPathParameter("name"), call.getIfMatch(), call.createChangeDeadline())
                .thenApply(GraphRoutes::encodeChange));
    routes.addWorkerRoute(
        "POST",
        "/v1/mappings",
        Access.ADMIN,
        call ->
            registry
                .putMappings(decodeMappings(call), call.createChangeDeadline())
                .thenApply(GraphRoutes::encodeChange));
  }

  static ApiResponse encodeChange(SavedChange change) {
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeNumberField("version", change.version());
          writeStrings(json, "warnings", change.warnings());
        });
  }

  private static Map<String, String> decodeMappings(ApiCall call) {
    Map<String, String> sqlByName = new TreeMap<>();
    for (var field : call.getBodyJson().properties()) {
      if (!field.getValue().isTextual()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "the value of '" + field.getKey() + "' must be a string with the mapping's SQL");
      }
      sqlByName.put(field.getKey(), field.getValue().textValue());
    }
    return sqlByName;
  }

  private static ApiResponse encodeNetwork(NetworkListing network) {
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeNumberField("version", network.version());
          writeObjects(json, "peers", network.peers(), peer -> json.writeStringField("name", peer));
          writeObjects(
              json,
              "mappings",
              network.mappings(),
              mapping -> {
                json.writeStringField("name", mapping.name());
                json.writeStringField("source", mapping.source());
                json.writeStringField("target", mapping.target());
              });
        });
  }

  private static ApiResponse encodeHistory(List<MappingRevision> revisions) {
    return ApiResponse.ofFields(
        200,
        json ->
            writeObjects(
                json,
                "revisions",
                revisions,
                revision -> {
                  json.writeNumberField("version", revision.version());
                  json.writeStringField("source", revision.source());
                  json.writeStringField("target", revision.target());
                  json.writeStringField("author", revision.author());
                  json.writeStringField("saved_at", revision.savedAt().toString());
                  json.writeStringField("sql", revision.sql());
                }));
  }
}
