package org.peerquery.model;

/**
 * Names one state of the registry. Each saved change raises one or both numbers.
 *
 * @param version the version of the members, layouts and mappings
 * @param dataVersion the version of the manifests
 */
public record Versions(long version, long dataVersion) implements Comparable<Versions> {
  public boolean isNewerThan(Versions other) {
    return compareTo(other) > 0;
  }

  /**
   * Returns whether either number is higher than in {@code other}. Unlike {@link #isNewerThan},
   * this also shows a lost change if {@code other} continues from a backup.
   */
  public boolean exceedsEither(Versions other) {
    return version > other.version || dataVersion > other.dataVersion;
  }

  @Override
  public int compareTo(Versions other) {
    int order = Long.compare(version, other.version);
    return order != 0 ? order : Long.compare(dataVersion, other.dataVersion);
  }
}
