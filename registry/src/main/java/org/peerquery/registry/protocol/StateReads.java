package org.peerquery.registry.protocol;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.wire.ByteReader;

/** The reads that a voter answers from its applied state: request, answer and reply of each. */
public final class StateReads {
  private StateReads() {}

  /**
   * A part of the delta from some version. While {@code oldestVersion} stays the same, the delta
   * only grows at its end, so an offset into it remains valid.
   */
  public record DeltaPage(Delta delta, boolean isLast) {}

  public static byte[] encodeDeltaRequest(long baseVersion, int offset) {
    return Protocol.encodeRequest(
        writer -> {
          writer.writeVarint(baseVersion);
          writer.writeVarint(offset);
        });
  }

  public static byte[] answerDelta(RegistryState state, byte[] request) {
    ByteReader reader = Protocol.openRequest(request);
    Delta delta = state.createDelta(reader.readVarint());
    List<Revision> revisions = delta.revisions();
    List<Revision> remaining =
        revisions.subList(
            Math.min(reader.readIndex(Integer.MAX_VALUE), revisions.size()), revisions.size());
    List<Revision> page = takePage(remaining);
    return Protocol.encodeBytes(
        writer -> {
          StateCodec.writeDelta(writer, delta.replaceRevisions(page));
          writer.writeBoolean(page.size() == remaining.size());
        });
  }

  public static DeltaPage decodeDeltaPage(byte[] reply) {
    ByteReader reader = new ByteReader(reply);
    return new DeltaPage(StateCodec.readDelta(reader), reader.readBoolean());
  }

  public static byte[] encodeHistoryRequest(Change.Key key, long version, int maxRevisionCount) {
    return Protocol.encodeRequest(
        writer -> {
          StateCodec.writeKey(writer, key);
          writer.writeVarint(version);
          writer.writeVarint(maxRevisionCount);
        });
  }

  /** Answers with the newest revisions of a key that fit one page, oldest first. */
  public static byte[] answerHistory(RegistryState state, byte[] request) {
    ByteReader reader = Protocol.openRequest(request);
    List<Revision> newestFirst =
        state.listHistory(StateCodec.readKey(reader), reader.readVarint()).reversed();
    List<Revision> page =
        takePage(newestFirst.stream().limit(reader.readIndex(Integer.MAX_VALUE)).toList());
    return Protocol.encodeBytes(writer -> StateCodec.writeRevisions(writer, page.reversed()));
  }

  public static List<Revision> decodeHistory(byte[] reply) {
    return StateCodec.readRevisions(new ByteReader(reply));
  }

  public static byte[] encodeListingRequest(long version) {
    return Protocol.encodeRequest(writer -> writer.writeVarint(version));
  }

  public static byte[] answerListing(RegistryState state, byte[] request) {
    long version = Protocol.openRequest(request).readVarint();
    Set<String> peers = new TreeSet<>();
    SortedMap<String, Change.MappingChange> mappings = new TreeMap<>();
    for (Revision revision : state.listRevisionsInForce(version)) {
      if (revision.change() instanceof Change.LayoutChange layout) {
        peers.add(layout.peer());
      } else if (revision.change() instanceof Change.MappingChange mapping) {
        mappings.put(mapping.name(), mapping);
      }
    }
    return Protocol.encodeBytes(
        writer -> {
          writer.writeVarint(version);
          writer.writeList(peers, writer::writeString);
          writer.writeList(
              mappings.values(),
              mapping ->
                  List.of(mapping.name(), mapping.source(), mapping.target())
                      .forEach(writer::writeString));
        });
  }

  public static NetworkListing decodeListing(byte[] reply) {
    ByteReader reader = new ByteReader(reply);
    return new NetworkListing(
        reader.readVarint(),
        reader.readList(reader::readString),
        reader.readList(
            () ->
                new NetworkListing.MappingLink(
                    reader.readString(), reader.readString(), reader.readString())));
  }

  private static List<Revision> takePage(List<Revision> revisions) {
    int count = 0;
    for (long byteCount = 0; count < revisions.size() && byteCount < Protocol.PAGE_BYTES; count++) {
      byteCount += revisions.get(count).estimateByteCount();
    }
    return revisions.subList(0, count);
  }
}
