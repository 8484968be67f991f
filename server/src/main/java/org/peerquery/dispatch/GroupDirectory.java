package org.peerquery.dispatch;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.NettyTransport;
import org.peerquery.transport.Role;

/**
 * Keeps the groups current, and connects a relay to its peers and a coordinator to the relays ahead
 * of need. A peer with neither role computes no groups until it dispatches. Thread-safe.
 */
final class GroupDirectory {
  /** Lets a burst of joins settle before connections are made. */
  private static final long CONNECT_DELAY_MILLIS = 250;

  private final NettyTransport transport;
  private final AddressBook addressBook;
  private final AtomicBoolean isConnectScheduled = new AtomicBoolean();
  private volatile RelayGroups groups = RelayGroups.NONE;

  GroupDirectory(NettyTransport transport, AddressBook addressBook) {
    this.transport = transport;
    this.addressBook = addressBook;
  }

  void startConnecting() {
    addressBook.addChangeListener(this::scheduleConnect);
    scheduleConnect();
  }

  RelayGroups getGroups() {
    List<Member> members = addressBook.listMembers();
    RelayGroups current = groups;
    if (!current.isComputedFrom(members)) {
      current = new RelayGroups(members);
      groups = current;
    }
    return current;
  }

  private void scheduleConnect() {
    if (!transport.getEventLoop().isShuttingDown()
        && isConnectScheduled.compareAndSet(false, true)) {
      var _ =
          transport
              .getEventLoop()
              .schedule(this::connectPeers, CONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void connectPeers() {
    isConnectScheduled.set(false);
    Member localMember = addressBook.findMember(transport.getLocalName());
    Set<String> peers = new HashSet<>();
    if (localMember != null && localMember.hasRole(Role.RELAY)) {
      peers.addAll(getGroups().listServedPeers(localMember.name()));
    }
    if (localMember != null && localMember.hasRole(Role.COORDINATOR)) {
      peers.addAll(getGroups().getRelays());
    }
    transport.keepConnected(peers);
  }
}
