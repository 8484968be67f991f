package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Deadline;
import org.peerquery.security.Identity;
import org.peerquery.transport.Member;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.StaticAddressBook;
import org.peerquery.transport.TestPeer;

/** Requests a large reply over a fast link while others take a minute over slow links. */
final class SlowReplyTest {
  private static final MessageType READ = new MessageType(1, "read", false);
  private static final int SLOW_REPLY_BYTES = 56 << 20;
  private static final int FAST_REPLY_BYTES = 1 << 20;

  private final StaticAddressBook addressBook = new StaticAddressBook();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final TestPeer receiver = startPeer("bonn", new byte[0]);

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void slowReplyBlocksNoOther() throws IOException {
    startSlowReply("kiel");
    assertThat(requestFastReply(30_000).length).isEqualTo(FAST_REPLY_BYTES);
  }

  @Test
  @ExpectedToFail("a reply reserves its whole length, and is not cancelled once it has begun")
  void severalSlowRepliesBlockNoOther() throws IOException {
    startSlowReply("kiel");
    startSlowReply("ulm");
    assertThat(requestFastReply(3_000).length).isEqualTo(FAST_REPLY_BYTES);
  }

  private void startSlowReply(String name) throws IOException {
    TestPeer peer = startPeer(name, new byte[SLOW_REPLY_BYTES]);
    SlowLink link = new SlowLink(peer.getPort());
    resources.add(link);
    addressBook.putMember(
        new Member(
            name, "127.0.0.1", link.getPort(), Set.of(), peer.getIdentity().getFingerprint()));
    var _ = sendRequest(name, 120_000);
    waitUntil("the reply has begun", () -> link.getReplyByteCount() > 64 << 10);
  }

  private byte[] requestFastReply(long timeoutMillis) {
    startPeer("jena", new byte[FAST_REPLY_BYTES]);
    return sendRequest("jena", timeoutMillis).join();
  }

  private CompletableFuture<byte[]> sendRequest(String name, long timeoutMillis) {
    return receiver
        .getTransport()
        .sendRequest(name, READ, new byte[0], Deadline.afterMillis(timeoutMillis));
  }

  private TestPeer startPeer(String name, byte[] reply) {
    TestPeer peer = new TestPeer(Identity.generateIdentity(name), addressBook);
    resources.add(peer);
    peer.getTransport().registerRequestHandler(READ, _ -> CompletableFuture.completedFuture(reply));
    addressBook.putMember(peer.bindPort(0));
    return peer;
  }
}
