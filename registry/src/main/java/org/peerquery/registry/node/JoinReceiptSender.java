package org.peerquery.registry.node;

import java.nio.file.Path;
import java.util.List;
import org.peerquery.model.Deadline;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Transport;

/** Shows this member's {@link JoinReceiptFile} to a peer that may run on a disk from before it. */
final class JoinReceiptSender {
  private static final long TIMEOUT_MILLIS = 5_000;

  private final Transport transport;
  private final List<byte[]> receipts;

  JoinReceiptSender(Transport transport, Path stateDirectory) {
    this.transport = transport;
    receipts = new JoinReceiptFile(stateDirectory).readReceipts();
  }

  /** Does not block, and ignores the outcome. */
  void sendReceipt(String peer) {
    receipts.forEach(receipt -> sendReceipt(peer, receipt));
  }

  /** Sends another encoded {@code receipt} in the same way. */
  void sendReceipt(String peer, byte[] receipt) {
    var _ =
        transport.sendRequest(
            peer, Protocol.JOIN_RECEIPT, receipt, Deadline.afterMillis(TIMEOUT_MILLIS));
  }
}
