package org.peerquery.model;

import java.util.List;

/**
 * The mirrors of one member's snapshot.
 *
 * @param assigned the members that may fetch the snapshot, and must keep a copy
 * @param holders those of {@code assigned} that have stored this very snapshot
 * @param targetCount how many mirrors the network chooses; 0 if the owner names them
 */
public record MirrorSet(List<String> assigned, List<String> holders, int targetCount) {
  public static final int MAX_COUNT = 8;
  public static final MirrorSet NONE = new MirrorSet(List.of(), List.of(), 0);

  public MirrorSet {
    assigned = List.copyOf(assigned);
    holders = assigned.stream().filter(holders::contains).toList();
  }

  /** Keeps those holders that remain assigned. */
  public MirrorSet replaceAssigned(List<String> otherAssigned) {
    return new MirrorSet(otherAssigned, holders, targetCount);
  }

  public MirrorSet setHolder(String mirror, boolean holdsCopy) {
    return new MirrorSet(
        assigned,
        assigned.stream()
            .filter(name -> name.equals(mirror) ? holdsCopy : holders.contains(name))
            .toList(),
        targetCount);
  }
}
