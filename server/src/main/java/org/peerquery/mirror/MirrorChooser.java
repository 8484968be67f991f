package org.peerquery.mirror;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.peerquery.model.Deadline;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Sites;
import org.peerquery.transport.Transport;

/** Finds running members that have the capacity for a copy. Methods block. Thread-safe. */
final class MirrorChooser {
  private static final long PROBE_TIMEOUT_MILLIS = 3_000;

  /** Each probe opens a connection, so one choice asks only this many members. */
  private static final int MAX_PROBE_COUNT = 24;

  private static final int PROBES_PER_MIRROR = 2;

  private record Reply(Member member, boolean lacksUpdateCapacity, int ownerCount) {}

  private final Transport transport;
  private final AddressBook addressBook;

  MirrorChooser(Transport transport, AddressBook addressBook) {
    this.transport = transport;
    this.addressBook = addressBook;
  }

  /**
   * Returns up to {@code count} members outside {@code assigned}. It prefers the sites that have
   * the fewest copies apart from those at {@code replaced}, and then members with the capacity for
   * an update. Of a random sample it takes those that mirror the fewest members, which spreads the
   * copies without a view of the whole network.
   */
  List<String> chooseMirrors(
      SnapshotFetcher.Target target, List<String> assigned, List<String> replaced, int count) {
    if (count <= 0) {
      return List.of();
    }
    List<Member> holders =
        listHolders(target, assigned.stream().filter(name -> !replaced.contains(name)).toList());
    List<Member> shuffled = new ArrayList<>(listCandidates(target, assigned));
    Collections.shuffle(shuffled);
    List<Member> candidates =
        Sites.spreadMembers(shuffled, holders).stream().limit(MAX_PROBE_COUNT).toList();
    long maxSiteCount = countSites(holders, candidates.stream().limit(count).toList());
    List<Reply> replies = new ArrayList<>();
    List<Member> chosen = List.of();
    for (int start = 0; start < candidates.size(); start += PROBES_PER_MIRROR * count) {
      List<Member> batch =
          candidates.subList(start, Math.min(candidates.size(), start + PROBES_PER_MIRROR * count));
      Map<String, MirrorProto.ProbeReply> probes =
          probeMembers(target, batch.stream().map(Member::name).toList());
      for (Member member : batch) {
        MirrorProto.ProbeReply probe = probes.get(member.name());
        if (probe != null && probe.getCanHold()) {
          replies.add(new Reply(member, probe.getLacksUpdateCapacity(), probe.getOwnerCount()));
        }
      }
      replies.sort(
          Comparator.comparing(Reply::lacksUpdateCapacity).thenComparingInt(Reply::ownerCount));
      chosen =
          Sites.spreadMembers(replies.stream().map(Reply::member).toList(), holders).stream()
              .limit(count)
              .toList();
      if (replies.stream().filter(reply -> !reply.lacksUpdateCapacity()).count() >= count
          && countSites(holders, chosen) >= maxSiteCount) {
        break;
      }
    }
    return chosen.stream().map(Member::name).toList();
  }

  /** Returns whether the owner and all {@code mirrors} fail with one site. */
  boolean sharesOneSite(SnapshotFetcher.Target target, List<String> mirrors) {
    return !mirrors.isEmpty() && Sites.countSites(listHolders(target, mirrors)) == 1;
  }

  /** Returns whether a candidate is at another site than the owner. */
  boolean hasRemoteCandidate(SnapshotFetcher.Target target, List<String> assigned) {
    return countSites(listHolders(target, List.of()), listCandidates(target, assigned)) > 1;
  }

  private List<Member> listHolders(SnapshotFetcher.Target target, List<String> mirrors) {
    return Stream.concat(Stream.of(target.owner()), mirrors.stream())
        .flatMap(name -> Stream.ofNullable(addressBook.findMember(name)))
        .toList();
  }

  private static long countSites(List<Member> holders, List<Member> added) {
    return Sites.countSites(Stream.concat(holders.stream(), added.stream()).toList());
  }

  boolean isOutdated(String member) {
    return addressBook.isOutdated(member);
  }

  /** Lists the current members outside {@code excluded} with a large enough offer, up or down. */
  List<Member> listCandidates(SnapshotFetcher.Target target, List<String> excluded) {
    return Releases.listCurrentMembers(addressBook.listMembers()).stream()
        .filter(member -> member.mirrorCapacityBytes() > target.byteCount())
        .filter(
            member -> !member.name().equals(target.owner()) && !excluded.contains(member.name()))
        .toList();
  }

  /** Returns the replies of those {@code members} that answer. */
  Map<String, MirrorProto.ProbeReply> probeMembers(
      SnapshotFetcher.Target target, List<String> members) {
    return Tasks.collectReplies(members, member -> sendProbe(transport, member, target));
  }

  static CompletableFuture<MirrorProto.ProbeReply> sendProbe(
      Transport transport, String member, SnapshotFetcher.Target target) {
    byte[] request =
        MirrorProto.ProbeRequest.newBuilder()
            .setOwner(target.owner())
            .setByteCount(target.byteCount())
            .build()
            .toByteArray();
    return transport
        .sendRequest(
            member, MirrorProtocol.PROBE, request, Deadline.afterMillis(PROBE_TIMEOUT_MILLIS))
        .thenApply(reply -> parseMessage(MirrorProto.ProbeReply.parser(), reply));
  }
}
