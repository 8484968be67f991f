package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.config.PeerConfig.SavedSearch;

/**
 * Serves the web console's files, the saved searches and openapi.yaml. Each request reads its file
 * from the class path and retains nothing, because most peers of a large network never serve the
 * console.
 */
final class ConsoleRoutes {
  /** Trusted Types without a policy make every assignment of a string as markup throw. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final String CHARSET_SUFFIX = "; charset=utf-8";

  private ConsoleRoutes() {}

  static void addRoutes(Routes routes, List<SavedSearch> searches, SearchBoxRequests searchBox) {
    routes.addBlockingRoute("GET", "/v1/search-box", Access.QUERY, searchBox::encodeQueries);
    routes.addRoute(
        "GET",
        "/v1/searches",
        Access.QUERY,
        call ->
            CompletableFuture.completedFuture(
                encodeSearches(SavedSearch.disambiguateTitles(searches))));
    routes.addRoute(
        "GET",
        "/openapi.yaml",
        Access.PUBLIC,
        call -> serveFile("openapi.yaml", "application/yaml"));
    routes.addRoute(
        "GET",
        "/",
        Access.PUBLIC,
        call -> serveFile("console/index.html", "text/html" + CHARSET_SUFFIX));
    routes.addRoute(
        "GET",
        "/public",
        Access.PUBLIC,
        call -> serveFile("console/public.html", "text/html" + CHARSET_SUFFIX));
    routes.addRoute(
        "GET", "/console/{file}", Access.PUBLIC, call -> serveAsset(call.getPathParameter("file")));
  }

  private static CompletableFuture<ApiResponse> serveAsset(String fileName) {
    // The pattern admits no separator, so the name cannot leave the resource directory.
    if (!fileName.matches("[a-z-]+\\.[a-z]+")) {
      throw createNotFound(fileName);
    }
    return serveFile(
        "console/" + fileName,
        switch (fileName.substring(fileName.indexOf('.'))) {
              case ".js" -> "text/javascript";
              case ".css" -> "text/css";
              case ".svg" -> "image/svg+xml";
              default -> throw createNotFound(fileName);
            }
            + CHARSET_SUFFIX);
  }

  private static CompletableFuture<ApiResponse> serveFile(String fileName, String contentType) {
    try (InputStream input = ConsoleRoutes.class.getResourceAsStream("/" + fileName)) {
      if (input == null) {
        throw createNotFound(fileName);
      }
      return CompletableFuture.completedFuture(
          new ApiResponse(
              200,
              contentType,
              input.readAllBytes(),
              Map.of(
                  "Content-Security-Policy",
                  CONTENT_SECURITY_POLICY,
                  "Referrer-Policy",
                  "no-referrer",
                  "Cross-Origin-Opener-Policy",
                  "same-origin")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static PeerQueryException createNotFound(String fileName) {
    return new PeerQueryException(
        ErrorCode.NOT_FOUND, "the console has no file '" + fileName + "'; its page is at /");
  }

  private static ApiResponse encodeSearches(List<SavedSearch> searches) {
    return ApiResponse.ofFields(
        200,
        json ->
            writeObjects(
                json,
                "searches",
                searches,
                search -> {
                  json.writeStringField("title", search.title());
                  json.writeStringField("sql", search.sql());
                  writeStrings(json, "parameters", search.parameterLabels());
                  json.writeBooleanField("public", search.isPublic());
                  if (search.counts() != null) {
                    json.writeObjectFieldStart("counts");
                    json.writeStringField("table", search.counts().table());
                    json.writeStringField("year", search.counts().year());
                    json.writeStringField("noun", search.counts().noun());
                    json.writeEndObject();
                  }
                }));
  }
}
