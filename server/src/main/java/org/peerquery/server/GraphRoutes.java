package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.WithdrawnCodeRows;
import org.peerquery.registry.MappingRevision;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.Registry;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.SavedChange;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;

/** The endpoints that read and change mappings, layouts and membership in the registry. */
final class GraphRoutes {
  private GraphRoutes() {}

  /** {@code removalListener} receives the name of each member that a request here removed. */
  static void addRoutes(
      Routes routes, Registry registry, RemovalNotices notices, Consumer<String> removalListener) {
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
          // Only its code rows make a read of a named version need a majority, so it omits the
          // current snapshot.
          CompletableFuture<Manifests> manifests =
              call.getVersion().isPresent()
                  ? CompletableFuture.completedFuture(Manifests.EMPTY)
                  : registry.readManifests(peer, call.createReadDeadline());
          return registry
              .getLayout(peer, call.getVersion(), call.createReadDeadline())
              .thenCombine(
                  manifests,
                  (layout, current) -> {
                    Manifest manifest = current.findSnapshotManifest(peer);
                    return LayoutJson.encodeLayout(
                        peer,
                        manifest != null && manifest.isSuspended()
                            ? WithdrawnCodeRows.removeRows(layout, null)
                            : layout,
                        manifest);
                  });
        });
    routes.addRoute(
        "DELETE",
        "/v1/peers/{name}",
        Access.ADMIN,
        call ->
            removePeer(registry, notices, removalListener, call)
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
        call -> saveMappings(registry, call).thenApply(GraphRoutes::encodeChange));
    routes.addWorkerRoute(
        "PATCH",
        "/v1/mappings",
        Access.ADMIN,
        call -> applyMappings(registry, call).thenApply(GraphRoutes::encodeChange));
    routes.addWorkerRoute(
        "POST",
        "/v1/mappings/{name}/suspend",
        Access.ADMIN,
        call -> suspendMapping(registry, call).thenApply(GraphRoutes::encodeChange));
  }

  private static CompletableFuture<SavedChange> removePeer(
      Registry registry, RemovalNotices notices, Consumer<String> removalListener, ApiCall call) {
    String name = call.getPathParameter("name");
    RemovalMode mode = parseRemovalMode(call);
    Deadline deadline = call.createChangeDeadline();
    CompletableFuture<List<String>> notice = notices.sendNotice(name);
    return notice
        .thenCompose(_ -> registry.removePeer(name, mode, deadline))
        .thenCombine(
            notice,
            (change, warnings) -> {
              removalListener.accept(name);
              return new SavedChange(
                  change.version(),
                  change.dataVersion(),
                  Stream.concat(change.warnings().stream(), warnings.stream()).toList());
            });
  }

  private static CompletableFuture<SavedChange> saveMappings(Registry registry, ApiCall call) {
    Map<String, String> sqlByName = decodeMappings(call.getBodyJson());
    return "true".equals(call.getQueryParameter("first_load"))
        ? registry.putMappings(sqlByName, call.createChangeDeadline())
        : registry.applyMappings(
            sqlByName, Set.of(), OptionalLong.empty(), call.createChangeDeadline());
  }

  private static RemovalMode parseRemovalMode(ApiCall call) {
    String text = call.getQueryParameter("mappings");
    return switch (text) {
      case null -> RemovalMode.DELETE_UNLESS_NEEDED;
      case "keep" -> RemovalMode.KEEP;
      case "delete" -> RemovalMode.DELETE;
      default ->
          throw new PeerQueryException(
              ErrorCode.INVALID_REQUEST,
              "parameter 'mappings' is '" + text + "'; expected keep or delete");
    };
  }

  private static CompletableFuture<SavedChange> applyMappings(Registry registry, ApiCall call) {
    ObjectNode body = (ObjectNode) call.getBodyJson();
    Set<String> deletedNames =
        body.propertyStream()
            .filter(field -> field.getValue().isNull())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return registry.applyMappings(
        decodeMappings(body.remove(deletedNames)),
        deletedNames,
        call.getIfMatch(),
        call.createChangeDeadline());
  }

  private static CompletableFuture<SavedChange> suspendMapping(Registry registry, ApiCall call) {
    JsonNode reason = call.getBodyJson().path("reason");
    if (!reason.isTextual()) {
      throw new PeerQueryException(ErrorCode.INVALID_REQUEST, "the body needs the string 'reason'");
    }
    return registry.suspendMapping(
        call.getPathParameter("name"), reason.textValue(), call.createChangeDeadline());
  }

  static ApiResponse encodeChange(SavedChange change) {
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeNumberField("version", change.version());
          writeStrings(json, "warnings", change.warnings());
        });
  }

  private static Map<String, String> decodeMappings(JsonNode body) {
    Map<String, String> sqlByName = new TreeMap<>();
    for (var field : body.properties()) {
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
          writeLinks(json, "mappings", network.mappings());
          writeObjects(
              json,
              "departed_peers",
              network.departedPeers(),
              peer -> json.writeStringField("name", peer));
          writeLinks(json, "suspended_mappings", network.suspendedMappings());
          writeLinks(json, "deleted_mappings", network.deletedMappings());
          writeObjects(
              json,
              "members_without_layout",
              network.membersWithoutLayout(),
              peer -> json.writeStringField("name", peer));
        });
  }

  private static void writeLinks(
      JsonGenerator json, String field, List<NetworkListing.MappingLink> links) throws IOException {
    writeObjects(
        json,
        field,
        links,
        mapping -> {
          json.writeStringField("name", mapping.name());
          json.writeStringField("source", mapping.source());
          json.writeStringField("target", mapping.target());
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
                  json.writeStringField("suspension_reason", revision.suspensionReason());
                }));
  }
}
