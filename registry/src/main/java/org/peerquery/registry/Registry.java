package org.peerquery.registry;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.transport.Address;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

/**
 * This member's access to the replicated log of members, layouts and mappings. Thread-safe. No
 * method blocks. Futures may complete on an event loop and fail with a {@link PeerQueryException}.
 *
 * <p>A read with an empty {@code version} confirms the current version first. Reads are answered by
 * a voter and do not load the graph into this process.
 *
 * <p>A change is retried across elections until its deadline, and is applied at most once. Its
 * author is this member. It fails with {@link ErrorCode#OUTCOME_UNKNOWN} if it may have been saved;
 * every other failure means that it was not.
 */
public interface Registry extends GraphSource, ManifestRegistry {
  AddressBook getAddressBook();

  /** Lists the members that have published a layout, and all mappings. */
  CompletableFuture<NetworkListing> listNetwork(OptionalLong version, Deadline deadline);

  /**
   * Lists the retained layouts of {@code peer} since the last deletion of its layout, newest first.
   */
  CompletableFuture<List<Layout>> listLayouts(String peer, Deadline deadline);

  /** Returns the revision in force at {@code version}. Its {@code sql} is never null. */
  CompletableFuture<MappingRevision> getMapping(
      String name, OptionalLong version, Deadline deadline);

  /**
   * Returns the last version up to {@code version} in which no rule of the mapping {@code name} was
   * broken. It may no longer be retained.
   */
  CompletableFuture<Long> findIntactVersion(String name, long version, Deadline deadline);

  /** Returns the retained revisions of a mapping, oldest first. */
  CompletableFuture<List<MappingRevision>> getMappingHistory(String name, Deadline deadline);

  /**
   * Validates and saves a mapping whose target is this member.
   *
   * @param ifMatch refuses the change if the mapping changed after this version
   */
  CompletableFuture<SavedChange> putMapping(
      String name, String sql, OptionalLong ifMatch, Deadline deadline);

  /** Saves all of {@code sqlByName} in one version, or none. It reports no warnings. */
  CompletableFuture<SavedChange> putMappings(Map<String, String> sqlByName, Deadline deadline);

  CompletableFuture<SavedChange> deleteMapping(
      String name, OptionalLong ifMatch, Deadline deadline);

  /**
   * Saves {@code sqlByName} and deletes {@code deletedNames} in one version, or changes nothing. It
   * checks each text as {@link #putMapping} does, in the graph that has all of these changes.
   */
  CompletableFuture<SavedChange> applyMappings(
      Map<String, String> sqlByName,
      Set<String> deletedNames,
      OptionalLong ifMatch,
      Deadline deadline);

  /**
   * Takes a mapping out of the graph until it is saved again. Its source, its target and a voter
   * may.
   */
  CompletableFuture<SavedChange> suspendMapping(String name, String reason, Deadline deadline);

  /**
   * Returns what the voters last reported about the mappings into this member, without any message.
   */
  List<MappingProblem> listMappingProblems();

  /**
   * Saves this member's layout, unless it is already the saved one. The warnings name the mappings
   * that no longer fit. Calls must not overlap, since retries could reorder them. A snapshot member
   * changes its layout only with {@link #commitManifest}.
   */
  CompletableFuture<SavedChange> publishLayout(Layout layout, Deadline deadline);

  /**
   * Saves the address of this member's transport, unless it is already the saved one. Until then it
   * announces the address directly, so that moved voters can form a majority.
   *
   * @param replaced the only address that it may replace, or null for any
   */
  CompletableFuture<SavedChange> publishAddress(
      Address address, @Nullable Address replaced, Deadline deadline);

  /**
   * Creates a one-time invitation for the member {@code name}.
   *
   * @param replacesKey whether {@code name} is a member that lost its key; only a voter may ask
   * @param gateways the members besides the voters through which {@code name} can join
   * @return the secret text that {@code peer join} takes
   */
  CompletableFuture<String> invitePeer(
      String name, boolean replacesKey, List<String> gateways, Deadline deadline);

  /** Lists this member's open invitations, or those of all members if it is a voter. */
  CompletableFuture<List<OpenInvitation>> listInvitations(Deadline deadline);

  /** Deletes one of the invitations that {@link #listInvitations} returns. */
  CompletableFuture<SavedChange> revokeInvitation(String id, Deadline deadline);

  /**
   * Removes a member, or the link that one has left. A member may remove itself, and a voter may
   * expel any member. A voter is first replaced by another member, if one is up.
   */
  CompletableFuture<SavedChange> removePeer(String name, RemovalMode mode, Deadline deadline);

  default CompletableFuture<SavedChange> removePeer(String name, Deadline deadline) {
    return removePeer(name, RemovalMode.DELETE_UNLESS_NEEDED, deadline);
  }

  /**
   * Grants or revokes a role. A voter may change any role, and a member may revoke its own. For
   * {@link Role#VOTER}, the future completes once the Raft group has changed.
   */
  CompletableFuture<SavedChange> setRole(
      String name, Role role, boolean granted, Deadline deadline);

  /** Lets the network give {@code role} to the volunteer {@code name}. Only a voter may. */
  CompletableFuture<SavedChange> approveRole(String name, Role role, Deadline deadline);

  /** Saves the roles that this member volunteers for, and its contact address. */
  CompletableFuture<SavedChange> publishOffer(Offer offer, Deadline deadline);

  /**
   * Lets a running majority of the voters go on without the members that are down, on the
   * assumption that none has an old disk. Only a voter may. Returns the voters that go on.
   */
  CompletableFuture<List<String>> resumeVoters(Deadline deadline);

  /** Asks all voters for the members' health. It succeeds even if none answers. */
  CompletableFuture<NetworkStatus> readNetworkStatus();

  /** Returns the status that this voter has recently read, or null at another member. */
  @Nullable NetworkStatus findNetworkStatus();

  /** Returns this process's own view, without any message. */
  RegistryStatus getStatus();
}
