package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.coverage.CoverageForm;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.Message;

final class QueryBodyTest {
  private static final String BODY =
      "{\"sql\": \"SELECT 1\", \"params\": [\"ä\", 1.50, 2e1, true, null], \"timeout_ms\": 2000.0, \"version\": null}";

  @Test
  void numbersAreExactAndAByteOrderMarkIsIgnored() {
    assertThat(parseText("\uFEFF" + BODY + "\r\n"))
        .isEqualTo(
            new QueryBody(
                "SELECT 1",
                Arrays.<@Nullable Object>asList(
                    "ä", new BigDecimal("1.5"), BigDecimal.valueOf(20), true, null),
                2_000,
                OptionalLong.empty(),
                CoverageForm.FULL));
  }

  @Test
  void removingTheCoverageFieldKeepsAllOtherValues() {
    String fields = "\"sql\": \"coverage 😀\", \"params\": [\"\\ud800\", 1e0, 1, 0.10, null, true]";
    byte[] body =
        ("{\"coverage\": \"reference\", " + fields + "}").getBytes(StandardCharsets.UTF_8);
    assertThat(QueryBody.parseBody(QueryBody.removeCoverageField(body)))
        .isEqualTo(parseText("{" + fields + "}"));
  }

  @Test
  void errorsNameTheFault() {
    Map.of(
            "", "one JSON object",
            "{\"sql\": \"\", \"coverage\": [1]}", "coverage must be",
            "{\"sql\": \"a\"} {}", "one JSON object",
            "{\"sql\": 1}", "sql must be a string",
            "{\"sql\": \"a\", \"sql\": \"b\"}", "Duplicate field",
            "{\"sql\": \"a\", \"timeout\": 1}", "unknown field 'timeout'",
            "{\"sql\": \"a\", \"timeout_ms\": 0}", "timeout_ms must be an integer",
            "{\"sql\": \"a\", \"params\": [1, []]}", "parameter 2",
            "{\"sql\": \"a\", \"params\": [1e999999]}", "parameter 1",
            "{\"sql\": \"a\", \"params\": [", "not valid JSON")
        .forEach(
            (body, expected) ->
                assertThatThrownBy(() -> parseText(body))
                    .isInstanceOf(PeerQueryException.class)
                    .hasMessageContaining(expected));
  }

  @Test
  void moreParametersThanAnySqlTextCanUseAreRefused() {
    String params = "1,".repeat(QueryBody.MAX_PARAMETER_COUNT) + "1";
    assertThatThrownBy(() -> parseText("{\"sql\": \"a\", \"params\": [" + params + "]}"))
        .hasMessageContaining("params exceeds the limit of 131072");
  }

  @Test
  void damagedMessagesAreDecodedOrRefused() {
    QueryRequest request =
        new QueryRequest(
            QueryRequest.Kind.QUERY, "bonn", BODY.getBytes(StandardCharsets.UTF_8), 0, true);
    byte[] payload =
        new ForwardedQuery(new QueryCall(7, request, parseText(BODY)), true, ByteString.EMPTY)
            .encodePayload();
    assertThat(decodePayload(payload).call().body()).isEqualTo(parseText(BODY));
    Random random = new Random(1);
    for (int round = 0; round < 30_000; round++) {
      byte[] damaged =
          Arrays.copyOf(
              payload,
              random.nextInt(10) == 0 ? 1 + random.nextInt(payload.length) : payload.length);
      random
          .ints(1 + random.nextInt(3), 0, damaged.length)
          .forEach(
              index ->
                  damaged[index] =
                      random.nextBoolean()
                          ? (byte) random.nextInt()
                          : payload[random.nextInt(payload.length)]);
      try {
        decodePayload(damaged);
      } catch (PeerQueryException e) {
        assertThat(e.getCode().getHttpStatus()).isEqualTo(400);
      }
    }
  }

  private static ForwardedQuery decodePayload(byte[] payload) {
    return ForwardedQuery.decodeMessage(new Message("bonn", "", payload, Deadline.afterMillis(1)));
  }

  private static QueryBody parseText(String body) {
    return QueryBody.parseBody(body.getBytes(StandardCharsets.UTF_8));
  }
}
