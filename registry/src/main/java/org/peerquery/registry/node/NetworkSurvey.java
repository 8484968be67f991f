package org.peerquery.registry.node;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.NetworkStatus;
import org.peerquery.registry.RegistryStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Asks all voters for what they know of the members, and merges that. Each voter repeats this, so
 * that a member's last contact outlives the voter that it polled. Methods block. Thread-safe.
 */
final class NetworkSurvey {
  private static final long ANNOUNCEMENT_TIMEOUT_MILLIS = 5_000;
  private static final long SILENT_AFTER_MILLIS = Protocol.WATCH_MILLIS + 5_000;
  private static final long REPLY_TIMEOUT_MILLIS = 2_000;
  private static final long REFRESH_INTERVAL_MILLIS = 10_000;

  /** Covers a poll that its voter never passed on, and the next one, which then times out. */
  private static final long DOWN_AFTER_MILLIS = 2 * Protocol.WATCH_MILLIS + 10_000;

  private final Transport transport;
  private final MemberDirectory directory;
  private final ContactLog contacts;
  private final JoinReceiptSender receiptSender;
  private final VoterReceipts voterReceipts;
  private final MemberRotation announcementRotation = new MemberRotation();
  private final MemberRotation receiptRotation = new MemberRotation();
  private final AtomicReference<Map<String, Integer>> releaseNumbersByMember =
      new AtomicReference<>(Map.of());
  private @Nullable CompletableFuture<NetworkStatus> runningRead;
  private volatile @Nullable NetworkStatus lastStatus;
  private volatile Deadline nextRefresh = Deadline.afterMillis(0);

  NetworkSurvey(
      Transport transport,
      MemberDirectory directory,
      ContactLog contacts,
      VoterReceipts voterReceipts) {
    this.voterReceipts = voterReceipts;
    this.transport = transport;
    this.directory = directory;
    this.contacts = contacts;
    receiptSender = new JoinReceiptSender(transport, directory.getStateDirectory());
  }

  @Nullable NetworkStatus findLastStatus() {
    return lastStatus;
  }

  void refreshIfDue() {
    if (nextRefresh.isExpired()) {
      sendReceipt(readStatus());
      announceAddress();
    }
  }

  /** Returns the last survey's release numbers by member, or none if a call has returned them. */
  Map<String, Integer> takeReleaseNumbers() {
    return releaseNumbersByMember.getAndSet(Map.of());
  }

  /** A voter's number counts only from its own reply. */
  private Map<String, Integer> listReleaseNumbers(Map<String, RegistryProto.SurveyReply> replies) {
    Map<String, Integer> numbersByMember = new HashMap<>();
    for (Member member : directory.listMembers()) {
      ContactLog.Contact contact = contacts.findContact(member.name());
      if (contact != null && !member.hasRole(Role.VOTER)) {
        contact.releaseNumber().ifPresent(number -> numbersByMember.put(member.name(), number));
      }
    }
    replies.forEach((voter, reply) -> numbersByMember.put(voter, reply.getReleaseNumber()));
    return numbersByMember;
  }

  /**
   * A member on a disk from before this voter's move polls its former address. One member without a
   * recent poll at a time gets the saved address, which bounds the connection attempts.
   */
  private void announceAddress() {
    List<Member> silentMembers =
        directory.listMembers().stream().filter(member -> isSilent(member.name())).toList();
    long version = directory.getVersion();
    Member saved = directory.findSavedMember(transport.getLocalName());
    if (saved != null && !silentMembers.isEmpty()) {
      var _ =
          transport.sendRequest(
              announcementRotation.selectMember(silentMembers).name(),
              Protocol.ANNOUNCE,
              Announcer.createAnnouncement(saved.address(), saved, version).toByteArray(),
              Deadline.afterMillis(ANNOUNCEMENT_TIMEOUT_MILLIS));
    }
  }

  private boolean isSilent(String member) {
    ContactLog.Contact contact = contacts.findContact(member);
    return !member.equals(transport.getLocalName())
        && (contact == null || contact.getAge().toMillis() > SILENT_AFTER_MILLIS);
  }

  /**
   * A founder on a disk from before all joins refuses every member and polls none, so it seems to
   * be down. One such member at a time gets the receipt, which bounds the connection attempts.
   */
  private void sendReceipt(NetworkStatus status) {
    List<Member> downMembers =
        status.members().stream()
            .filter(member -> member.liveness() == NetworkStatus.Liveness.DOWN)
            .map(NetworkStatus.MemberStatus::member)
            .toList();
    if (!downMembers.isEmpty()) {
      Member member = receiptRotation.selectMember(downMembers);
      receiptSender.sendReceipt(member.name());
      RegistryProto.JoinReceipt receipt = voterReceipts.findReceipt(member);
      if (receipt != null) {
        receiptSender.sendReceipt(member.name(), receipt.toByteArray());
      }
    }
  }

  /** Does not block. Concurrent calls share one read, so clients cannot fill {@code pool}. */
  synchronized CompletableFuture<NetworkStatus> startRead(ExecutorService pool) {
    if (runningRead == null || runningRead.isDone()) {
      runningRead = Tasks.submitTask(pool, this::readStatus);
    }
    return runningRead.copy();
  }

  private NetworkStatus readStatus() {
    long requestNanos = System.nanoTime();
    Map<String, RegistryProto.SurveyReply> replies =
        Tasks.collectReplies(
            directory.listVoterNames(),
            voter ->
                transport
                    .sendRequest(
                        voter,
                        Protocol.SURVEY,
                        Protocol.encodeEmptyRequest(),
                        Deadline.afterMillis(REPLY_TIMEOUT_MILLIS))
                    .thenApply(
                        reply -> Messages.parseMessage(RegistryProto.SurveyReply.parser(), reply)));
    replies
        .values()
        .forEach(reply -> contacts.mergeContacts(reply.getContactsList(), requestNanos));
    contacts.removeMembers(name -> directory.findSavedMember(name) == null);
    RegistryProto.SurveyReply newest =
        replies.values().stream()
            .max(
                Comparator.comparingLong(
                        (RegistryProto.SurveyReply reply) -> reply.getStatus().getVersion())
                    .thenComparingLong(reply -> reply.getStatus().getConfiguration().getLogIndex()))
            .orElse(RegistryProto.SurveyReply.getDefaultInstance());
    NetworkStatus status =
        new NetworkStatus(
            directory.listMembers().stream()
                .map(member -> describeMember(member, replies, newest))
                .toList());
    lastStatus = status;
    releaseNumbersByMember.set(listReleaseNumbers(replies));
    nextRefresh = Deadline.afterMillis(REFRESH_INTERVAL_MILLIS);
    return status;
  }

  private NetworkStatus.MemberStatus describeMember(
      Member member,
      Map<String, RegistryProto.SurveyReply> replies,
      RegistryProto.SurveyReply newest) {
    ContactLog.Contact contact = contacts.findContact(member.name());
    RegistryProto.SurveyReply reply = replies.get(member.name());
    boolean isVoter = member.hasRole(Role.VOTER);
    boolean isUp =
        isVoter
            ? reply != null
            : contact != null && contact.getAge().toMillis() < DOWN_AFTER_MILLIS;
    NetworkStatus.Liveness liveness =
        isUp ? NetworkStatus.Liveness.UP : NetworkStatus.Liveness.DOWN;
    return new NetworkStatus.MemberStatus(
        member,
        !isVoter && replies.isEmpty() ? NetworkStatus.Liveness.UNKNOWN : liveness,
        reply == null
            ? RegistryStatus.VoterState.NONE
            : getVoterState(
                reply,
                newest.getStatus().getConfiguration().getVotersList().contains(member.name())),
        contact == null ? null : contact.getAge(),
        contact == null ? "" : contact.release(),
        isUp && contact != null && contact.lacksSnapshot(),
        ProblemIndex.decodeProblems(
            newest.getProblemsByTargetOrDefault(
                member.name(), RegistryProto.MappingProblems.getDefaultInstance())));
  }

  private static RegistryStatus.VoterState getVoterState(
      RegistryProto.SurveyReply reply, boolean isVoting) {
    if (!isVoting
        || !reply.getStatus().getCanConfirm()
        || !reply.getStatus().getProblem().isEmpty()) {
      return RegistryStatus.VoterState.RECOVERING;
    }
    return reply.getIsLeader()
        ? RegistryStatus.VoterState.LEADER
        : RegistryStatus.VoterState.FOLLOWER;
  }
}
