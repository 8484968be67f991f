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
 * Keeps the groups current. Ahead of need, it connects a relay to its peers and a coordinator to
 * the relays and the owners of snapshots, and has a coordinator fetch summaries. A peer with
 * neither role computes no groups until it dispatches. Thread-safe.
 */
final class GroupDirectory {
  /** Lets a burst of joins settle before connections are made. */
  private static final long CONNECT_DELAY_MILLIS = 250;

  private final NettyTransport transport;
  private final AddressBook addressBook;
  private final DispatchMode mode;
  private final AtomicBoolean isUpdateScheduled = new AtomicBoolean();
  private volatile RelayGroups groups = RelayGroups.NONE;

  GroupDirectory(NettyTransport transport, AddressBook addressBook, DispatchMode mode) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.mode = mode;
  }

  void startWatching(SummaryStore summaries) {
    addressBook.addChangeListener(() -> scheduleUpdate(summaries));
    summaries.setManifestListener(() -> scheduleUpdate(summaries));
    scheduleUpdate(summaries);
  }

  RelayGroups getGroups() {
    if (mode == DispatchMode.DIRECT) {
      return RelayGroups.NONE;
    }
    List<Member> members = addressBook.listMembers();
    RelayGroups current = groups;
    if (!current.isComputedFrom(members)) {
      current = new RelayGroups(members);
      groups = current;
    }
    return current;
  }

  private void scheduleUpdate(SummaryStore summaries) {
    if (!transport.getEventLoop().isShuttingDown()
        && isUpdateScheduled.compareAndSet(false, true)) {
      var _ =
          transport
              .getEventLoop()
              .schedule(() -> applyUpdate(summaries), CONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void applyUpdate(SummaryStore summaries) {
    isUpdateScheduled.set(false);
    Member localMember = addressBook.findMember(transport.getLocalName());
    Set<String> peers = new HashSet<>();
    if (localMember != null && localMember.hasRole(Role.RELAY)) {
      peers.addAll(getGroups().listServedPeers(localMember.name()));
    }
    boolean isCoordinator = localMember != null && localMember.hasRole(Role.COORDINATOR);
    if (isCoordinator) {
      peers.addAll(getGroups().getRelays());
      for (Member member : addressBook.listMembers()) {
        if (summaries.getManifests().findSnapshotManifest(member.name()) != null) {
          peers.add(member.name());
        }
      }
    }
    transport.keepConnected(peers);
    summaries.updateMembers(addressBook, isCoordinator);
  }
}
