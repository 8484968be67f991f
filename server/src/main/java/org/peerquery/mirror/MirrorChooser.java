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
import org.peerquery.transport.Transport;

/** Finds running members that have the capacity for a copy. Methods block. Thread-safe. */
final class MirrorChooser {
  private static final long PROBE_TIMEOUT_MILLIS = 3_000;

  /** Each probe opens a connection, so one choice asks only this many members. */
  private static final int MAX_PROBE_COUNT = 24;

  private static final int PROBES_PER_MIRROR = 2;

  private final Transport transport;
  private final AddressBook addressBook;

  MirrorChooser(Transport transport, AddressBook addressBook) {
    this.transport = transport;
    this.addressBook = addressBook;
  }

  /**
   * Returns up to {@code count} members outside {@code excluded}. It prefers those with the
   * capacity for an update. Of a random sample it takes those that mirror the fewest members, which
   * spreads the copies without a view of the whole network.
   */
  List<String> chooseMirrors(SnapshotFetcher.Target target, List<String> excluded, int count) {
    List<String> chosen = new ArrayList<>();
    List<String> fallbacks = new ArrayList<>();
    List<String> candidates = new ArrayList<>(listCandidates(target, excluded));
    Collections.shuffle(candidates);
    int end = Math.min(candidates.size(), MAX_PROBE_COUNT);
    for (int start = 0; start < end && chosen.size() < count; start += PROBES_PER_MIRROR * count) {
      probeMembers(
              target, candidates.subList(start, Math.min(end, start + PROBES_PER_MIRROR * count)))
          .entrySet()
          .stream()
          .filter(reply -> reply.getValue().getCanHold())
          .sorted(
              Comparator.comparingInt(
                      (Map.Entry<String, MirrorProto.ProbeReply> reply) ->
                          reply.getValue().getOwnerCount())
                  .thenComparingInt(reply -> candidates.indexOf(reply.getKey())))
          .forEach(
              reply ->
                  (reply.getValue().getLacksUpdateCapacity() ? fallbacks : chosen)
                      .add(reply.getKey()));
    }
    return Stream.concat(chosen.stream(), fallbacks.stream()).limit(Math.max(0, count)).toList();
  }

  boolean isOutdated(String member) {
    return addressBook.isOutdated(member);
  }

  /** Lists the current members outside {@code excluded} with a large enough offer, up or down. */
  List<String> listCandidates(SnapshotFetcher.Target target, List<String> excluded) {
    return Releases.listCurrentMembers(addressBook.listMembers()).stream()
        .filter(member -> member.mirrorCapacityBytes() > target.byteCount())
        .map(Member::name)
        .filter(name -> !name.equals(target.owner()) && !excluded.contains(name))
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
