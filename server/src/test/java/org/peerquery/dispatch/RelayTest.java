package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.transport.NettyTransport;

@Timeout(60)
class RelayTest {
  @Test
  void evictsTheChannelOfAStoppedPeerAndReachesItAfterARestart() throws Exception {
    try (TestNetwork network = new TestNetwork(DispatchMode.DIRECT, 0)) {
      NettyTransport transport = network.getPeer(0).getTransport();
      Relay relay = new Relay(transport);
      Dispatcher dispatcher =
          TestNetwork.createDirectDispatcher(transport, relay, new MemoryPool(0));
      assertThat(askAllPeers(dispatcher)).allMatch(result -> result.failure() == null);
      assertThat(countChannels(transport, relay)).isEqualTo(TestNetwork.PEER_COUNT);

      network.getPeer(5).close();
      waitUntil(
          "one channel is evicted",
          () -> countChannels(transport, relay) == TestNetwork.PEER_COUNT - 1);

      network.restartPeer(5);
      waitUntil("the peer answers again", () -> askAllPeers(dispatcher).get(5).failure() == null);
      assertThat(countChannels(transport, relay)).isEqualTo(TestNetwork.PEER_COUNT);
    }
  }

  private static List<SubqueryResult> askAllPeers(Dispatcher dispatcher) {
    return TestNetwork.dispatchCommands(dispatcher, _ -> "rows 1", 10, Deadline.afterMillis(20_000))
        .join();
  }

  private static int countChannels(NettyTransport transport, Relay relay) throws Exception {
    return transport.getEventLoop().submit(relay::getChannelCount).get();
  }
}
