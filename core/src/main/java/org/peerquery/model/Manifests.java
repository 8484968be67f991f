package org.peerquery.model;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last manifest of each member at one data version, or a selection of them. Immutable. */
public record Manifests(long dataVersion, Map<String, Manifest> byMember) {
  /** {@code peer recover} raises the data version by this number, or by a multiple of it. */
  public static final int RECOVERY_GAP = 1 << 20;

  public static final Manifests EMPTY = new Manifests(0, Map.of());

  public Manifests {
    // Each query looks up hundreds of members. Interned names are equal without reading them.
    Map<String, Manifest> interned = HashMap.newHashMap(byMember.size());
    byMember.forEach((member, manifest) -> interned.put(member.intern(), manifest));
    byMember = Collections.unmodifiableMap(interned);
  }

  /** Returns null unless {@code member} is a snapshot member. */
  public @Nullable Manifest findSnapshotManifest(String member) {
    Manifest manifest = byMember.get(member);
    return manifest != null && manifest.hasSnapshot() ? manifest : null;
  }

  /** Returns the base version for the next publish of {@code member}, which is 0 at first. */
  public long getManifestVersion(String member) {
    Manifest manifest = byMember.get(member);
    return manifest == null ? 0 : manifest.version();
  }

  /** Lists the manifests that name a snapshot, sorted by member. */
  public List<Manifest> listSnapshotManifests() {
    return byMember.values().stream()
        .filter(Manifest::hasSnapshot)
        .sorted(Comparator.comparing(Manifest::member))
        .toList();
  }

  /**
   * Returns these manifests at {@code nextDataVersion}, at which {@code changed} replace theirs.
   */
  public Manifests replaceManifests(long nextDataVersion, Collection<Manifest> changed) {
    Map<String, Manifest> next = new HashMap<>(byMember);
    changed.forEach(manifest -> next.put(manifest.member(), manifest));
    return new Manifests(nextDataVersion, next);
  }
}
