package org.peerquery.check;

import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.model.Deadline;

/** Repeats one kind of maintenance on one database, while a client queries that peer's rows. */
final class DatabaseMaintainer {
  private static final long BURST_MILLIS = 400;
  private static final int MAX_PAUSE_MILLIS = 20;

  private final RecordingClient client;
  private final ExecutorService executor;

  DatabaseMaintainer(RecordingClient client, ExecutorService executor) {
    this.client = client;
    this.executor = executor;
  }

  void maintainDatabase(Random random) throws InterruptedException, ExecutionException {
    String peer = Recorder.pickElement(client.listLocalPeers(), random).name();
    LetterDatabase.Maintenance kind =
        Recorder.pickElement(client.getDatabase(peer).listMaintenanceKinds(), random);
    ClusterFile.Peer asker = Recorder.pickElement(client.listLocalPeers(), random);
    String sql = random.nextBoolean() ? CheckNetwork.BUNDLE_QUERY : CheckNetwork.QUERIES.getFirst();
    String sender = CheckNetwork.getStoredSender(peer);
    Deadline deadline = Deadline.afterMillis(BURST_MILLIS);
    Future<?> queries =
        executor.submit(
            () -> {
              int status = 200;
              while (status == 200 && !deadline.isExpired()) {
                status = client.recordQuery(asker, sql, sender, null).status();
              }
            });
    while (!deadline.isExpired()) {
      client.recordMaintenance(peer, kind);
      Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
    }
    queries.get();
  }
}
