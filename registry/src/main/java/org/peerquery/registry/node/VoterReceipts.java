package org.peerquery.registry.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One receipt from each member that has been a voter beside another. Each voter copies them from
 * the others, so a founder's receipt outlasts the voters whose joins it signed. Thread-safe.
 */
final class VoterReceipts {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterReceipts.class);
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long FETCH_INTERVAL_MILLIS = 10_000;

  private final Transport transport;
  private final MemberDirectory directory;
  private final Path file;
  private volatile Map<String, RegistryProto.JoinReceipt> receiptsByFingerprint = Map.of();
  private volatile List<String> askedVoters = List.of();
  private volatile Deadline nextFetch = Deadline.afterMillis(0);

  VoterReceipts(Transport transport, MemberDirectory directory) {
    this.transport = transport;
    this.directory = directory;
    file =
        DurableFiles.resolveRegistryDirectory(directory.getStateDirectory())
            .resolve("voter-receipts");
    try {
      for (byte[] record : RecordFile.readRecords(file)) {
        receiptsByFingerprint = decodeReceipts(record);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  RegistryProto.@Nullable JoinReceipt findReceipt(Member signer) {
    return receiptsByFingerprint.get(signer.fingerprint());
  }

  /**
   * Encodes the reply to {@link Protocol#RECEIPTS}. A first map field loads protobuf's descriptors,
   * so neither this nor the decoding may run on an event loop.
   */
  byte[] encodeReply(RegistryProto.@Nullable JoinReceipt ownReceipt) {
    Map<String, RegistryProto.JoinReceipt> receipts = new HashMap<>(receiptsByFingerprint);
    Member local = directory.findSavedMember(transport.getLocalName());
    if (ownReceipt != null && local != null) {
      receipts.put(local.fingerprint(), ownReceipt);
    }
    return encodeReceipts(receipts);
  }

  /** Returns whether the voters have changed since the last fetch, or its interval has passed. */
  boolean isFetchDue() {
    return nextFetch.isExpired() || !askedVoters.equals(directory.listVoterNames());
  }

  /** Adds the receipts that the other voters have. It blocks, and returns whether any changed. */
  synchronized boolean fetchReceipts(List<String> voters) {
    askedVoters = voters;
    nextFetch = Deadline.afterMillis(FETCH_INTERVAL_MILLIS);
    Map<String, RegistryProto.JoinReceipt> merged = new HashMap<>(receiptsByFingerprint);
    Tasks.collectReplies(
            voters.stream().filter(voter -> !voter.equals(transport.getLocalName())).toList(),
            voter ->
                transport
                    .sendRequest(
                        voter,
                        Protocol.RECEIPTS,
                        Protocol.encodeEmptyRequest(),
                        Deadline.afterMillis(TIMEOUT_MILLIS))
                    .thenApplyAsync(VoterReceipts::decodeReceipts, Thread::startVirtualThread))
        .values()
        .forEach(receipts -> receipts.forEach(merged::putIfAbsent));
    merged
        .keySet()
        .retainAll(
            directory.listMembers().stream().map(Member::fingerprint).collect(Collectors.toSet()));
    if (merged.equals(receiptsByFingerprint)) {
      return false;
    }
    receiptsByFingerprint = merged;
    try {
      DurableFiles.replaceFile(file, RecordFile.encodeFile(List.of(encodeReceipts(merged))));
    } catch (IOException e) {
      LOGGER.warn("cannot write {}: {}", file, e.toString());
    }
    return true;
  }

  private static byte[] encodeReceipts(Map<String, RegistryProto.JoinReceipt> receipts) {
    return RegistryProto.VoterReceipts.newBuilder()
        .putAllReceiptsByFingerprint(receipts)
        .build()
        .toByteArray();
  }

  private static Map<String, RegistryProto.JoinReceipt> decodeReceipts(byte[] payload) {
    return Messages.parseMessage(RegistryProto.VoterReceipts.parser(), payload)
        .getReceiptsByFingerprintMap();
  }
}
