package org.peerquery.registry.voter;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.RegistryState;

/**
 * What this process has applied of the log. It never moves back, and it outlives a Raft node that
 * fails, so a voter with a full disk keeps confirming versions. One thread writes at a time.
 */
final class AppliedState {
  private final Consumer<RegistryState> stateListener;
  private final BiConsumer<Delta, RegistryState> entryListener;
  private volatile RegistryState state = RegistryState.EMPTY;
  private volatile Configuration configuration = Configuration.UNKNOWN;
  private volatile boolean caughtUp;

  /** {@code entryListener} receives each applied entry with its result, also in a replay. */
  AppliedState(
      Consumer<RegistryState> stateListener, BiConsumer<Delta, RegistryState> entryListener) {
    this.entryListener = entryListener;
    this.stateListener = stateListener;
  }

  RegistryState getState() {
    return state;
  }

  Configuration getConfiguration() {
    return configuration;
  }

  /** Returns whether this process has applied all that was committed before it started. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Takes {@code committedState} if it is newer. */
  void offerState(RegistryState committedState) {
    if (committedState.getVersions().isNewerThan(state.getVersions())) {
      state = committedState;
      stateListener.accept(committedState);
    }
  }

  void reportEntry(Delta entry, RegistryState result) {
    entryListener.accept(entry, result);
  }

  void offerConfiguration(Configuration committedConfiguration) {
    if (committedConfiguration.logIndex() > configuration.logIndex()) {
      configuration = committedConfiguration;
    }
  }

  void markBehind() {
    caughtUp = false;
  }

  void markCaughtUp() {
    caughtUp = true;
  }
}
