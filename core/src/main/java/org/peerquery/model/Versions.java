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

  @Override
  public int compareTo(Versions other) {
    int order = Long.compare(version, other.version);
    return order != 0 ? order : Long.compare(dataVersion, other.dataVersion);
  }
}
