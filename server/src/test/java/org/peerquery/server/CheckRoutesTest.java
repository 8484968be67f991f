package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.Registry;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.Client;
import org.peerquery.sql.TestLayouts;

class CheckRoutesTest {
  /** A draft compares more pairs of these columns than may pass an expired deadline. */
  private static final Layout WIDE_LAYOUT =
      TestLayouts.parseLayout(
          IntStream.range(0, 1_500)
              .mapToObj(index -> "field" + index)
              .collect(Collectors.joining(", ", "letter: ", "")));

  @Test
  void draftEndsAfterItsTimeout() {
    checkDraftIsStopped(1, new CompletableFuture<>());
  }

  @Test
  void draftEndsAfterADisconnection() {
    checkDraftIsStopped(600_000, CompletableFuture.completedFuture(true));
  }

  private static void checkDraftIsStopped(
      long timeoutMillis, CompletableFuture<Boolean> disconnection) {
    Registry registry =
        (Registry)
            Proxy.newProxyInstance(
                Registry.class.getClassLoader(),
                new Class<?>[] {Registry.class},
                (_, _, _) -> CompletableFuture.completedFuture(WIDE_LAYOUT));
    ApiCall call =
        new ApiCall(
            Client.ANONYMOUS,
            Map.of("source", "bonn", "target", "jena"),
            new QueryStringDecoder("/v1/drafts/bonn/jena"),
            new DefaultHttpHeaders(),
            new byte[0],
            System.nanoTime(),
            0,
            disconnection,
            CompletableFuture::new);
    assertThatThrownBy(
            () ->
                CheckRoutes.draftMapping(call, registry, RowSource.ofRows(Map.of()), timeoutMillis))
        .isInstanceOf(PeerQueryException.class)
        .hasFieldOrPropertyWithValue("code", ErrorCode.DEADLINE_EXCEEDED)
        .hasMessageContaining("the draft did not finish within " + timeoutMillis + " ms");
  }
}
