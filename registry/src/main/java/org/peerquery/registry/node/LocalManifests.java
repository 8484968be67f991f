package org.peerquery.registry.node;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.peerquery.model.Manifests;

/** The manifests that name this member as owner or mirror. They never move back. Thread-safe. */
final class LocalManifests {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Manifests manifests = Manifests.EMPTY;

  Manifests getManifests() {
    return manifests;
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Takes {@code offered} if it is newer. */
  void offerManifests(Manifests offered) {
    synchronized (this) {
      if (offered.dataVersion() <= manifests.dataVersion()) {
        return;
      }
      manifests = offered;
    }
    listeners.forEach(Runnable::run);
  }
}
