package org.peerquery.dispatch;

import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.NettyTransport;

/** Assembles the dispatch layer of one peer. */
public final class Dispatchers {
  // A new format takes a new code, so that the registry keeps working while releases are mixed.
  // Codes 1 to 5 are retired.
  static final MessageType EVALUATE = new MessageType(6, "evaluate", true);
  static final MessageType RELAY = new MessageType(7, "relay", true);
  static final MessageType FORWARD = new MessageType(8, "forward", true);

  private Dispatchers() {}

  /**
   * Lets this peer evaluate, relay and forward subqueries for others, whatever their mode, and
   * returns the dispatcher for its own queries. Call it once, before the transport listens.
   */
  public static Dispatcher startDispatcher(
      DispatchMode mode,
      NettyTransport transport,
      AddressBook addressBook,
      SubqueryEvaluator evaluator) {
    Relay relay = new Relay(transport);
    PathDispatcher pathDispatcher = new PathDispatcher(transport, evaluator);
    transport.registerStreamHandler(
        EVALUATE, stream -> new EvaluationSession(stream, transport.getEventLoop(), evaluator));
    transport.registerStreamHandler(
        RELAY, stream -> new RelaySession(stream, transport.getEventLoop(), relay));
    transport.registerRequestHandler(FORWARD, pathDispatcher::handleRequest);
    return switch (mode) {
      case AUTO -> {
        GroupDirectory groups = new GroupDirectory(transport, addressBook);
        groups.startConnecting();
        yield new RelayDispatcher(transport, relay, groups::getGroups);
      }
      case DIRECT -> new RelayDispatcher(transport, relay, () -> RelayGroups.NONE);
      case PATH -> pathDispatcher;
    };
  }
}
