package org.peerquery.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.Accession;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;

class DataHistoryTest {
  private static final GeneratedNetwork NETWORK =
      new GeneratedNetwork(NetworkSpec.createDefault(1, 3));

  private final DataHistory history = new DataHistory();
  private final LetterQuery query = new Workload(NETWORK, 1).createFullQuery(0, 0);
  private final Accession first = new Accession(NETWORK, 1, 0, 0);
  private final Accession second = new Accession(NETWORK, 1, 0, 1);

  @Test
  void dataVersionSelectsTheAccessionOfTheLastPublish() {
    history.acknowledgePublish(10);
    publishAccession(1, first, 11);
    publishAccession(2, new Accession(NETWORK, 2, 4, 2), 12);
    publishAccession(1, second, 13);
    assertThat(findSets(10)).containsExactly(List.of());
    assertThat(findSets(11)).containsExactly(List.of(first));
    assertThat(findSets(12)).containsExactly(List.of(first));
    assertThat(findSets(13)).containsExactly(List.of(second));
  }

  @Test
  void answerWaitsForAPublishThatItsDataVersionMayInclude() {
    history.acknowledgePublish(10);
    DataHistory.Commit commit = history.beginCommit(1, first);
    assertThat(history.findAccessionSets(query, 10)).isCompletedWithValue(List.of(List.of()));
    CompletableFuture<List<List<Accession>>> between = history.findAccessionSets(query, 11);
    CompletableFuture<List<List<Accession>>> after = history.findAccessionSets(query, 12);
    assertThat(after).isNotDone();
    commit.publishedVersion().complete(12L);
    assertThat(between.join()).containsExactlyInAnyOrder(List.of(), List.of(first));
    assertThat(after.join()).containsExactly(List.of(first));
  }

  private void publishAccession(int peer, Accession accession, long dataVersion) {
    history.beginCommit(peer, accession).publishedVersion().complete(dataVersion);
    history.acknowledgePublish(dataVersion);
  }

  private List<List<Accession>> findSets(long dataVersion) {
    return history.findAccessionSets(query, dataVersion).join();
  }
}
