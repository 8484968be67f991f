package org.peerquery.registry.node;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.RequestHandler;
import org.peerquery.transport.Transport;
import org.peerquery.transport.TransportCounters;

/** Drops the messages on {@code cutLinks}, each of which is a sender and a receiver. */
record PartitionedTransport(Transport delegate, Set<List<String>> cutLinks) implements Transport {
  private static final long SILENCE_MILLIS = 200;

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String peer, MessageType type, byte[] payload, Deadline deadline) {
    return filterRequest(peer, () -> delegate.sendRequest(peer, type, payload, deadline));
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      Member peer, MessageType type, byte[] payload, Deadline deadline) {
    return filterRequest(peer.name(), () -> delegate.sendRequest(peer, type, payload, deadline));
  }

  @Override
  public void sendMessage(String peer, MessageType type, byte[] payload) {
    if (!isCut(getLocalName(), peer)) {
      delegate.sendMessage(peer, type, payload);
    }
  }

  @Override
  public String getLocalName() {
    return delegate.getLocalName();
  }

  @Override
  public void registerRequestHandler(MessageType type, RequestHandler handler) {
    delegate.registerRequestHandler(type, handler);
  }

  @Override
  public void registerJoinHandler(MessageType type, RequestHandler handler) {
    delegate.registerJoinHandler(type, handler);
  }

  @Override
  public void registerMessageHandler(MessageType type, Consumer<Message> handler) {
    delegate.registerMessageHandler(type, handler);
  }

  @Override
  public boolean isSuspected(String peer) {
    return delegate.isSuspected(peer);
  }

  @Override
  public CompletableFuture<Long> measureRoundTripNanos(String peer) {
    return delegate.measureRoundTripNanos(peer);
  }

  @Override
  public void connectPeer(String peer) {
    delegate.connectPeer(peer);
  }

  @Override
  public TransportCounters getCounters() {
    return delegate.getCounters();
  }

  private CompletableFuture<byte[]> filterRequest(
      String peer, Supplier<CompletableFuture<byte[]>> request) {
    return isCut(getLocalName(), peer)
        ? failAfterSilence()
        : request
            .get()
            .thenCompose(
                reply ->
                    isCut(peer, getLocalName())
                        ? failAfterSilence()
                        : CompletableFuture.completedFuture(reply));
  }

  private boolean isCut(String sender, String receiver) {
    return cutLinks.contains(List.of(sender, receiver));
  }

  private static CompletableFuture<byte[]> failAfterSilence() {
    return CompletableFuture.supplyAsync(
        () -> {
          throw new PeerQueryException(ErrorCode.OUTCOME_UNKNOWN, "the link is cut");
        },
        CompletableFuture.delayedExecutor(SILENCE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));
  }
}
