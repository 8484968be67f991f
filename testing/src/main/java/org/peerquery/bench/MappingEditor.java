package org.peerquery.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.peerquery.client.PeerClient;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.MappingSpec;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Saves the mapping edits of a run, records their versions, and restores the mappings afterwards.
 */
final class MappingEditor {
  private final ClusterUnderTest cluster;
  private final GeneratedNetwork network;
  private final VersionHistory history;
  private final Set<String> editedNames = new HashSet<>();
  private boolean restored;

  /**
   * Refuses a cluster whose mappings are not the generated ones, since no answer could be checked.
   */
  MappingEditor(ClusterUnderTest cluster) throws IOException {
    this.cluster = cluster;
    network = cluster.getNetwork();
    PeerClient voter = cluster.getVoterClient();
    var listing = voter.getJson("/v1/network");
    long version = listing.path("version").asLong();
    if (listing.path("mappings").size() != network.getMappings().size()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the cluster has "
              + listing.path("mappings").size()
              + " mappings, but the generated network has "
              + network.getMappings().size()
              + "; start the cluster with a new --state directory");
    }
    network.getMappings().parallelStream()
        .filter(mapping -> !isSaved(voter, mapping, version))
        .findAny()
        .ifPresent(
            mapping -> {
              throw new PeerQueryException(
                  ErrorCode.INVALID_CONFIGURATION,
                  "mapping '"
                      + mapping.name()
                      + "' differs from the generated one; restore it with 'peerquery mapping put', or start the cluster with a new --state directory");
            });
    history = new VersionHistory(version, new AnswerOracle(network));
  }

  VersionHistory getHistory() {
    return history;
  }

  /**
   * Draws {@code count} edits ahead of the run, because the search costs CPU. None has its target
   * among {@code downPeers}.
   */
  List<AnswerOracle.Edit> drawEdits(long count, List<Integer> downPeers, Random random) {
    List<AnswerOracle.Edit> edits = new ArrayList<>();
    AnswerOracle oracle = new AnswerOracle(network);
    while (edits.size() < count) {
      edits.add(oracle.drawEdit(random, target -> !downPeers.contains(target)));
      oracle = oracle.applyEdit(edits.getLast().mapping());
    }
    return edits;
  }

  synchronized void saveEdit(MappingSpec mapping) {
    if (restored) {
      return;
    }
    editedNames.add(mapping.name());
    history.beginEdit();
    try {
      history.acknowledgeEdit(putMapping(mapping), mapping);
    } catch (RuntimeException exception) {
      history.failEdit(exception);
      throw exception;
    }
  }

  synchronized void restoreMappings() {
    restored = true;
    for (MappingSpec mapping : network.getMappings()) {
      if (editedNames.remove(mapping.name())) {
        putMapping(mapping);
      }
    }
  }

  /** Returns the first version that has {@code mapping}. */
  private long putMapping(MappingSpec mapping) {
    PeerClient target = cluster.getAdminClient(mapping.target());
    return ClusterUnderTest.retryChange(
        "save mapping '" + mapping.name() + "'",
        attempt -> {
          long version =
              target
                  .putMapping(mapping.name(), network.formatMapping(mapping))
                  .path("version")
                  .asLong();
          // An attempt whose outcome was unknown may have saved the mapping in an earlier version.
          while (attempt > 0
              && version - 1 > history.getAcknowledgedVersion()
              && isSaved(target, mapping, version - 1)) {
            version--;
          }
          return version;
        });
  }

  private boolean isSaved(PeerClient client, MappingSpec mapping, long version) {
    try {
      return client
          .requestText("GET", "/v1/mappings/" + mapping.name() + "?version=" + version, "")
          .equals(network.formatMapping(mapping));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
