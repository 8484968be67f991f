package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import org.peerquery.server.http.Routes;

/** Compares a running peer with the OpenAPI description that it serves. */
public final class OpenApiChecker {
  private final PeerClient client;
  private final JsonNode description;

  public OpenApiChecker(PeerClient client) throws IOException {
    this.client = client;
    description = new YAMLMapper().readTree(client.requestText("GET", "/openapi.yaml", ""));
  }

  /** Checks that the described operations are the other routes, with the same access. */
  void checkRoutes(List<Routes.Route> routes) {
    List<String> described = new ArrayList<>();
    description
        .path("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, operation) -> {
                      if (operation.isObject()) {
                        described.add(
                            method + " " + path + " " + operation.path("x-access").asText());
                      }
                    }));
    assertThat(described)
        .containsExactlyInAnyOrderElementsOf(
            routes.stream()
                .filter(route -> !route.pattern().equals("/openapi.yaml"))
                .map(
                    route ->
                        (route.method() + " " + route.pattern() + " " + route.access())
                            .toLowerCase(Locale.ROOT))
                .toList());
  }

  /** Sends a request, with {@code name} as its path parameter, and checks the JSON response. */
  public void checkCall(String method, String pattern, String name, String body, int expectedStatus)
      throws IOException {
    HttpResponse<String> response =
        client.sendRequest(method, pattern.replace("{name}", name), body);
    assertThat(response.statusCode())
        .as("%s %s: %s", method, pattern, response.body())
        .isEqualTo(expectedStatus);
    JsonNode described =
        description
            .path("paths")
            .path(pattern)
            .path(method.toLowerCase(Locale.ROOT))
            .path("responses")
            .path(expectedStatus == 200 ? "200" : "default");
    checkValue(
        pattern,
        Json.MAPPER.readTree(response.body()),
        resolveReference(described).path("content").path("application/json").required("schema"));
  }

  private void checkValue(String location, JsonNode value, JsonNode reference) {
    JsonNode schema = resolveReference(reference);
    String type =
        value.isIntegralNumber() ? "integer" : value.getNodeType().name().toLowerCase(Locale.ROOT);
    assertThat(schema.path("type").toString())
        .as("type of %s", location)
        .contains('"' + type + '"');
    if (schema.has("enum")) {
      assertThat(schema.get("enum")).as(location).contains(value);
    }
    schema
        .path("required")
        .forEach(
            field ->
                assertThat(value.has(field.asText())).as("%s has %s", location, field).isTrue());
    if (schema.has("properties")) {
      value.forEachEntry(
          (field, child) ->
              checkValue(location + "." + field, child, schema.get("properties").path(field)));
    }
    if (schema.has("items")) {
      value.forEach(element -> checkValue(location + "[]", element, schema.get("items")));
    }
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? description.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }
}
