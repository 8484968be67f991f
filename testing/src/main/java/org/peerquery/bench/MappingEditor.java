package org.peerquery.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Saves the mapping edits of a run, records their versions, and restores the mappings afterwards.
 */
final class MappingEditor {
  private final ClusterUnderTest cluster;
  private final List<Topology.Link> mappings;
  private final VersionHistory history;
  private final Set<String> editedNames = new HashSet<>();
  private boolean restored;

  /**
   * Refuses a cluster whose mappings are not the generated ones, since no answer could be checked.
   */
  MappingEditor(ClusterUnderTest cluster) throws IOException {
    this.cluster = cluster;
    mappings = cluster.getTopology().mappings();
    PeerClient voter = cluster.getVoterClient();
    var listing = voter.getJson("/v1/network");
    long version = listing.path("version").asLong();
    if (listing.path("mappings").size() != mappings.size()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the cluster has "
              + listing.path("mappings").size()
              + " mappings, but the generated network has "
              + mappings.size()
              + "; start the cluster with a new --state directory");
    }
    mappings.parallelStream()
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
    history = new VersionHistory(version);
  }

  VersionHistory getHistory() {
    return history;
  }

  synchronized void saveEdit(Topology.Link mapping) {
    if (restored) {
      return;
    }
    editedNames.add(mapping.name());
    history.beginEdit();
    try {
      history.acknowledgeEdit(putMapping(mapping));
    } catch (RuntimeException exception) {
      history.failEdit(exception);
      throw exception;
    }
  }

  synchronized void restoreMappings() {
    restored = true;
    for (Topology.Link mapping : mappings) {
      if (editedNames.remove(mapping.name())) {
        putMapping(mapping);
      }
    }
  }

  /** Returns the first version that has {@code mapping}. */
  private long putMapping(Topology.Link mapping) {
    PeerClient target = cluster.getAdminClient(mapping.target());
    return ClusterUnderTest.retryChange(
        "save mapping '" + mapping.name() + "'",
        attempt -> {
          long version = target.putMapping(mapping.name(), mapping.sql()).path("version").asLong();
          // An attempt whose outcome was unknown may have saved the mapping in an earlier version.
          while (attempt > 0
              && version - 1 > history.getAcknowledgedVersion()
              && isSaved(target, mapping, version - 1)) {
            version--;
          }
          return version;
        });
  }

  private boolean isSaved(PeerClient client, Topology.Link mapping, long version) {
    try {
      return client
          .requestText("GET", "/v1/mappings/" + mapping.name() + "?version=" + version, "")
          .equals(mapping.sql());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
