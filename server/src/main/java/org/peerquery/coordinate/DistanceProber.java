package org.peerquery.coordinate;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.peerquery.model.Deadline;
import org.peerquery.transport.Transport;

/**
 * Measures an asking peer's round trips to the coordinators, and connects to its first two choices.
 * It has no timer, so a peer that is not asked sends nothing. Thread-safe.
 */
final class DistanceProber {
  private static final long REFRESH_MILLIS = 300_000;
  private static final long RETRY_MILLIS = 10_000;

  private final Transport transport;
  private final CoordinatorRanking ranking;
  private List<String> probedCoordinators = List.of();
  private volatile Deadline nextProbe = Deadline.afterMillis(0);

  DistanceProber(Transport transport, CoordinatorRanking ranking) {
    this.transport = transport;
    this.ranking = ranking;
  }

  /**
   * Starts the probes if the coordinators have changed, or the last results are old or incomplete.
   */
  synchronized void refreshDistances() {
    List<String> coordinators = ranking.getCoordinators();
    if (coordinators.equals(probedCoordinators) && !nextProbe.isExpired()) {
      return;
    }
    probedCoordinators = coordinators;
    nextProbe = Deadline.afterMillis(RETRY_MILLIS);
    var _ =
        CompletableFuture.allOf(
                coordinators.stream()
                    .map(this::probeCoordinator)
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    nextProbe = Deadline.afterMillis(REFRESH_MILLIS);
                  }
                  connectFirstChoices();
                });
  }

  private CompletableFuture<?> probeCoordinator(String name) {
    CompletableFuture<Long> roundTrip =
        name.equals(transport.getLocalName())
            ? CompletableFuture.completedFuture(0L)
            : transport.measureRoundTripNanos(name);
    return roundTrip.thenAccept(nanos -> ranking.recordRoundTrip(name, nanos));
  }

  /**
   * A peer that is seldom asked must not pay for a TLS handshake when it is. Nor must a coordinator
   * shake hands with all askers of another just as it takes over their queries.
   */
  private void connectFirstChoices() {
    String first = ranking.chooseCoordinator("", _ -> true);
    Stream.of(first, ranking.chooseCoordinator("", name -> !name.equals(first)))
        .filter(Objects::nonNull)
        .filter(choice -> !choice.equals(transport.getLocalName()))
        .forEach(transport::connectPeer);
  }
}
