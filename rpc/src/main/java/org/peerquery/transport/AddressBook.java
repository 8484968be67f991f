package org.peerquery.transport;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This process's copy of the member directory. Thread-safe; no method blocks. */
public interface AddressBook {
  @Nullable Member findMember(String name);

  /** Returns all members, sorted by name. The instance changes only when the members do. */
  List<Member> listMembers();

  /** Returns the network's minimum release. See {@link Releases#getMinimum}. */
  default int getMinimumRelease() {
    return Releases.getMinimum(listMembers());
  }

  /** Returns whether {@code name} is a member below the network's minimum release. */
  default boolean isOutdated(String name) {
    Member member = findMember(name);
    return member != null && member.releaseNumber() < getMinimumRelease();
  }

  /** Runs {@code listener} after each change of the members, on any thread. */
  void addChangeListener(Runnable listener);

  /**
   * Brings this copy up to date with every change acknowledged before the call. The transport calls
   * it before it rejects an unknown sender or destination, so concurrent calls should share work.
   *
   * @return a future that completes within a few seconds, exceptionally if the refresh failed
   */
  CompletableFuture<?> refreshMembers();
}
