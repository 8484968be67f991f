package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Json;

class ClientCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:7400", "http://127.0.0.1:99999", "http://a_b", "http://a b"})
  void malformedUrlGetsTheExpectedForm(String url) {
    CommandResult result = runCommand("status", "--url", url, "--token", "token");
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.err()).startsWith("peerquery: url '" + url + "' must have the form");
  }

  @Test
  void truncatedJsonIsAnError() throws IOException {
    HttpHandler handler =
        HttpHandlers.of(200, new Headers(), "{\"status\":\"complete\",\"rows\":[[1],");
    assertThat(callMockPeer(handler, "query", "--format=json", "SELECT").exitStatus())
        .isEqualTo(Main.EXIT_ERROR);
  }

  @Test
  void sqlCanStartWithAComment() throws IOException {
    HttpHandler handler = HttpHandlers.of(200, new Headers(), "{\"status\":\"complete\"}");
    assertThat(callMockPeer(handler, "query", "--format=json", "-- letters\nSELECT").exitStatus())
        .isEqualTo(Main.EXIT_SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e1", "1.0E7", "1.5e1", "-7e0", "2.0", "7", "0.25"})
  void numberParameterKeepsItsType(String number) throws IOException {
    AtomicReference<JsonNode> request = new AtomicReference<>();
    HttpHandler handler =
        exchange -> {
          request.set(Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes()));
          HttpHandlers.of(200, new Headers(), "{\"status\":\"complete\"}").handle(exchange);
        };
    callMockPeer(handler, "query", "--format=json", "--params=[" + number + "]", "SELECT");
    JsonNode expected = Json.MAPPER.readTree(number);
    JsonNode actual = Objects.requireNonNull(request.get()).at("/params/0");
    assertThat(actual.isIntegralNumber()).isEqualTo(expected.isIntegralNumber());
    assertThat(actual.decimalValue()).isEqualByComparingTo(expected.decimalValue());
  }

  @Test
  void unmatchedArgumentsGetAHint() {
    assertThat(
            runCommand("query", "--url=http://127.0.0.1:1", "--token=token", "SELECT", "title")
                .err())
        .contains("Put the SQL in quotes");
    assertThat(runCommand("import", "letters.csv").err())
        .contains("Did you mean: peerquery peer import?");
  }

  @Test
  void closedConnectionNamesTheUrl() throws IOException {
    assertThat(callMockPeer(HttpExchange::close, "status").err())
        .containsPattern("^peerquery: no valid response from http://127.0.0.1:\\d+");
  }

  @Test
  void jsonIsPrintedUnchangedWithTheExitStatusOfItsAnswer() throws IOException {
    String json =
        "{\"rows\":[[0.12345678901234567891]],\"covered\":[{\"status\":\"complete\"}],\"status\":\"partial\"}";
    CommandResult result =
        callMockPeer(HttpHandlers.of(200, new Headers(), json), "query", "--format=json", "SELECT");
    assertThat(result).isEqualTo(new CommandResult(Main.EXIT_PARTIAL, json + "\n", ""));
  }

  @Test
  @Timeout(60)
  void queryKeepsItsTimeoutWhenTheBodyStalls() throws IOException {
    HttpHandler stalledBody =
        exchange -> {
          exchange.sendResponseHeaders(200, 5000);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        };
    CommandResult result = callMockPeer(stalledBody, "query", "--timeout-ms=1", "SELECT");
    assertThat(result.exitStatus()).isEqualTo(Main.EXIT_ERROR);
    assertThat(result.err()).contains("it sent nothing for 5001 ms");
  }

  @Test
  void excludedPeersAreCountedAndListedWithCoverage() throws IOException {
    String answer =
        """
        {"status": "complete", "version": 3, "columns": [], "rows": [], "covered": [], "unreached": [], "excluded": [%s]}
        """;
    HttpHandler withGroups =
        HttpHandlers.of(
            200,
            new Headers(),
            answer.formatted(
                """
            {"reason": "unmapped", "mapping": "a_to_b", "detail": "no rule fills b.t.c", "peers": ["a", "c"]},
            {"reason": "no_path", "mapping": null, "detail": "no path", "peers": ["d"]}
            """));
    assertThat(callMockPeer(withGroups, "query", "SELECT").out())
        .endsWith("unreached: 0, excluded: 3\n")
        .doesNotContain("a_to_b");
    assertThat(callMockPeer(withGroups, "query", "--coverage", "SELECT").out())
        .contains(
            "excluded: a, c\n  unmapped at a_to_b: no rule fills b.t.c\n",
            "excluded: d\n  no_path: no path\n");
    assertThat(
            callMockPeer(
                    HttpHandlers.of(200, new Headers(), answer.formatted("")), "query", "SELECT")
                .out())
        .endsWith("unreached: 0\n");
  }

  private static CommandResult callMockPeer(HttpHandler handler, String... arguments)
      throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", handler);
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      return runCommand(
          Stream.concat(Stream.of(arguments), Stream.of("--url", url, "--token", "token"))
              .toArray());
    } finally {
      server.stop(0);
    }
  }
}
