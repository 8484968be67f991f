package org.peerquery.storage.connector;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells whether a database has had a commit, without reading its rows. Thread-safe. */
public interface StateWatch {
  /** One committed state. It is never current again after another was seen. */
  interface Version {
    /** Returns the {@link Session#getStateId state id} of the snapshots of this state. */
    long stateId();

    /** Returns text that is equal, in any process, only for the same state, or null if none is. */
    @Nullable String findPersistentKey();
  }

  /** The state of the database relative to a version. */
  enum Status {
    CURRENT,
    /** Not known to have changed, but a writer's lock or a slow server prevents the check. */
    UNKNOWN,
    /** Written, replaced, missing or unreadable. */
    CHANGED
  }

  /**
   * Passes {@code listener} the status at some time after this call began. Does not block; {@code
   * listener} runs in this call or on another thread, which it must not block.
   */
  void checkVersion(Version version, Consumer<Status> listener);
}
