package org.peerquery.logic;

import java.util.List;
import org.peerquery.model.MappingPath;

/** A subquery, the peer that evaluates it, and the path that led to each of its goals. */
public record PeerSubquery(String peer, Body body, List<MappingPath> paths) {
  /** The goals of a subquery, which need not be assembled yet. Thread-safe. */
  public interface Body {
    EncodedSubquery getEncoding();

    /** Returns whether {@link #getEncoding} has no work left. */
    default boolean isAssembled() {
      return true;
    }

    boolean excludesFilters(
        long layoutFingerprint, List<Selection.Filter> filters, OutputSources.SourceTest test);
  }

  /** Returns one shortest path that leads to a goal. It is cheaper than {@link #paths}. */
  public MappingPath getWitnessPath() {
    return paths.getFirst();
  }

  /** The first call can assemble and encode the goals, which takes far longer than screening. */
  public EncodedSubquery subquery() {
    return body.getEncoding();
  }

  /**
   * Returns true only if this subquery is for the layout with {@code layoutFingerprint}, and {@code
   * test} shows that none of its rows passes {@code filters}. It assembles no goal.
   */
  public boolean excludesFilters(
      long layoutFingerprint, List<Selection.Filter> filters, OutputSources.SourceTest test) {
    return body.excludesFilters(layoutFingerprint, filters, test);
  }
}
