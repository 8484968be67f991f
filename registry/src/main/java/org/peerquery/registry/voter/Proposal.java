package org.peerquery.registry.voter;

import java.util.List;
import org.peerquery.model.Manifest;
import org.peerquery.registry.state.Change;

/** The changes that a valid request makes, which are none if the registry already agrees. */
record Proposal(List<Change> changes, List<Manifest> manifests, List<String> warnings) {
  static final Proposal NO_CHANGE = new Proposal(List.of(), List.of());

  Proposal(List<Change> changes, List<String> warnings) {
    this(changes, List.of(), warnings);
  }

  static Proposal createWithoutWarnings(List<Change> changes) {
    return new Proposal(changes, List.of());
  }
}
