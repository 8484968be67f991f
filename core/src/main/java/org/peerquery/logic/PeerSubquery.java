package org.peerquery.logic;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;

/**
 * A subquery and the peer that evaluates it.
 *
 * @param paths the path that led to each goal; the first read can take as long as finding the goals
 * @param witnessPath see {@link #getWitnessPath}
 */
public record PeerSubquery(
    String peer, Body body, List<MappingPath> paths, MappingPath witnessPath) {
  public PeerSubquery(String peer, Body body, List<MappingPath> paths) {
    this(peer, body, paths, paths.isEmpty() ? MappingPath.Empty.INSTANCE : paths.getFirst());
  }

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
    return witnessPath;
  }

  /** Finds and prunes the goals over the stored rows now. It assembles none. */
  public void findGoals() {
    var _ = paths.size();
  }

  /** Reads no path, since the body decides the rows. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PeerSubquery subquery
        && peer.equals(subquery.peer)
        && body.equals(subquery.body);
  }

  @Override
  public int hashCode() {
    return 31 * peer.hashCode() + body.hashCode();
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
