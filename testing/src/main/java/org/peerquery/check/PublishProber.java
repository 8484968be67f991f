package org.peerquery.check;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.peerquery.cluster.ClusterFile;

/**
 * Inserts or withdraws a letter at a snapshot member, and queries for it before the commit, before
 * the publish and after it. Thread-safe.
 */
final class PublishProber {
  /** Ends each shelfmark, so that none is a prefix of another in a search of a mirror's files. */
  static final String SHELFMARK_SUFFIX = ".";

  private record Change(Letter letter, boolean inserts) {}

  private final RecordingClient client;
  private final Map<String, Letter> lettersByPeer = new ConcurrentHashMap<>();

  PublishProber(RecordingClient client) {
    this.client = client;
  }

  void probePublish(ClusterFile.Peer member, Random random) {
    Change change = planChange(member, random);
    Letter letter = change.letter();
    ClusterFile.Peer asker = Recorder.pickElement(client.cluster.peers(), random);
    String sql =
        random.nextBoolean()
            ? CheckNetwork.QUERIES.getFirst()
            : Recorder.pickElement(CheckNetwork.QUERIES, random);
    Response first = client.recordQuery(asker, sql, letter.sender(), null);
    commitChange(change);
    client.recordQuery(asker, sql, letter.sender(), null);
    client.recordPublish(member);
    boolean namesVersion = first.status() == 200 && random.nextInt(3) == 0;
    client.recordQuery(
        asker, sql, letter.sender(), namesVersion ? Long.valueOf(first.parseVersion()) : null);
  }

  /** Commits a change at each of {@code members}, and returns the sender of each letter. */
  List<String> commitChanges(List<ClusterFile.Peer> members, Random random) {
    List<Change> changes = members.stream().map(member -> planChange(member, random)).toList();
    changes.forEach(this::commitChange);
    return changes.stream().map(change -> change.letter().sender()).toList();
  }

  private Change planChange(ClusterFile.Peer member, Random random) {
    Letter stored = lettersByPeer.remove(member.name());
    return stored != null
        ? new Change(stored, false)
        : new Change(
            CheckNetwork.createLetter(
                member.name(),
                client.history.createUniqueText() + SHELFMARK_SUFFIX,
                random.nextInt(CheckNetwork.SENDER_COUNT),
                client.cluster.peers().size(),
                random),
            true);
  }

  private void commitChange(Change change) {
    if (change.inserts()) {
      client.recordInsert(change.letter());
      lettersByPeer.putIfAbsent(change.letter().peer(), change.letter());
    } else {
      client.recordDelete(change.letter());
    }
  }
}
