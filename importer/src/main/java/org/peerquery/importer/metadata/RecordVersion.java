package org.peerquery.importer.metadata;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * Orders the entries that a source's files have for one id, such as a full export and its updates.
 *
 * @param origin distinguishes different records that have one id
 * @param timestamp sorts by the time of the change, or is empty
 * @param title distinguishes a suppressed record from those of other origins, or is empty
 */
record RecordVersion(String origin, String timestamp, Status status, String title) {
  enum Status {
    NEW,
    CORRECTED,
    DELETED
  }

  /** The version of a record whose format has none. */
  static final RecordVersion NONE = new RecordVersion("", "", Status.NEW, "");

  private static final Comparator<RecordVersion> ORDER =
      Comparator.comparing(RecordVersion::timestamp).thenComparing(RecordVersion::status);

  /** Sorts after each timestamp. */
  private static final String MAX_TIMESTAMP = "~";

  /**
   * Returns a test for the {@code versions} that no other has replaced or deleted. A deletion
   * without a timestamp is final, and one whose origin has no record applies to each record that it
   * may describe.
   */
  static Predicate<RecordVersion> createCurrentFilter(List<RecordVersion> versions) {
    Map<String, RecordVersion> latestByOrigin = new HashMap<>();
    for (RecordVersion version : versions) {
      if (version.status != Status.DELETED) {
        latestByOrigin.merge(version.origin, version, BinaryOperator.maxBy(ORDER));
      }
    }
    Set<String> deletedOrigins = new HashSet<>();
    for (RecordVersion deletion : versions) {
      if (deletion.status == Status.DELETED) {
        RecordVersion target = latestByOrigin.get(deletion.origin);
        String timestamp = deletion.timestamp.isEmpty() ? MAX_TIMESTAMP : deletion.timestamp;
        for (RecordVersion latest : target == null ? latestByOrigin.values() : List.of(target)) {
          if (latest.timestamp.compareTo(timestamp) <= 0 && !deletion.describesOtherItem(latest)) {
            deletedOrigins.add(latest.origin);
          }
        }
      }
    }
    return version -> {
      RecordVersion latest = latestByOrigin.get(version.origin);
      return latest != null
          && ORDER.compare(version, latest) == 0
          && !deletedOrigins.contains(version.origin);
    };
  }

  private boolean describesOtherItem(RecordVersion other) {
    return areKnownAndDifferent(origin, other.origin) && areKnownAndDifferent(title, other.title);
  }

  private static boolean areKnownAndDifferent(String first, String second) {
    return !first.isBlank() && !second.isBlank() && !first.equals(second);
  }
}
