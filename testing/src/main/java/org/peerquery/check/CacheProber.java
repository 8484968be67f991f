package org.peerquery.check;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.peerquery.cluster.ClusterFile;

/**
 * Repeats a query until its results can be cached, commits a write that changes its answer, and
 * sends it again at once. Confined to one thread.
 *
 * <p>The writes insert and delete both a reply and the letter that it replies to, so each round of
 * a join meets a stale cache entry.
 */
final class CacheProber {
  private static final int REPETITION_COUNT = 3;

  private record Write(Letter letter, boolean inserts) {}

  private final RecordingClient client;
  private final Queue<Write> pendingWrites = new ArrayDeque<>();

  CacheProber(RecordingClient client) {
    this.client = client;
  }

  void probeCaches(Random random) {
    if (pendingWrites.isEmpty()) {
      planWrites(random);
    }
    Write write = pendingWrites.remove();
    Letter letter = write.letter();
    ClusterFile.Peer asker = Recorder.pickElement(client.cluster.peers(), random);
    String sql = Recorder.pickElement(CheckNetwork.QUERIES, random);
    for (int index = 0; index < REPETITION_COUNT; index++) {
      if (client.recordQuery(asker, sql, letter.sender(), null).status() != 200) {
        asker = Recorder.pickElement(client.listLocalPeers(), random);
      }
    }
    LetterDatabase.Maintenance replacement = LetterDatabase.Maintenance.REPLACE_FILE;
    if (random.nextInt(4) == 0
        && client.getDatabase(letter.peer()).listMaintenanceKinds().contains(replacement)) {
      client.recordMaintenance(letter.peer(), replacement);
    }
    if (write.inserts()) {
      client.recordInsert(letter);
    } else {
      client.recordDelete(letter);
    }
    client.recordQuery(asker, sql, letter.sender(), null);
  }

  private void planWrites(Random random) {
    int senderIndex = random.nextInt(CheckNetwork.SENDER_COUNT);
    Letter first = createLetter(senderIndex, random);
    Letter reply = createLetter(senderIndex, random).withReplyTo(first.shelfmark());
    pendingWrites.addAll(
        List.of(
            new Write(reply, true),
            new Write(first, true),
            new Write(first, false),
            new Write(reply, false)));
  }

  private Letter createLetter(int senderIndex, Random random) {
    return CheckNetwork.createLetter(
        Recorder.pickElement(client.listLocalPeers(), random).name(),
        client.history.createUniqueText(),
        senderIndex,
        client.cluster.peers().size(),
        random);
  }
}
