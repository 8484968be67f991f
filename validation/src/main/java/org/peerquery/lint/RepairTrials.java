package org.peerquery.lint;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.peerquery.lint.FlowModel.Lane;

/**
 * Turns switches of a {@link FlowModel} on and off again, and counts the arrivals that each adds to
 * one group of lanes. It is valid until the model follows other lanes.
 */
final class RepairTrials {
  /** The changes that are propagated before the askers are counted again. */
  private static final int STEP_CHANGE_COUNT = 128;

  /**
   * @param arrivalCount extrapolated if the trial was truncated
   * @param lanes those with a gain
   * @param askers the members at which the trial found a gain
   */
  record Gain(long arrivalCount, long lanes, BitSet askers) {}

  private final FlowModel model;
  private final BitSet members;
  private final long[][] arrivals;

  /** For each plane and lane, the members that the column reaches, its owner included. */
  private final int[][] arrivalCounts = new int[MaskGraph.PLANE_COUNT][Long.SIZE];

  /** For each peer and plane, the lanes that the running trial adds. */
  private final long[][] gains;

  RepairTrials(FlowModel model, BitSet members, List<Lane> lanes) {
    this.model = model;
    this.members = members;
    model.followLanes(lanes);
    arrivals = model.collectArrivals();
    countColumns(arrivals, members, arrivalCounts);
    gains = new long[arrivals.length][MaskGraph.PLANE_COUNT];
  }

  /** Returns the arrivals at other members without any repair. */
  long countArrivals() {
    return Arrays.stream(arrivalCounts)
        .flatMapToInt(Arrays::stream)
        .mapToLong(count -> Math.max(0, count - 1))
        .sum();
  }

  /** Truncates the trial once {@code maxAskerCount} members gain. */
  Gain runTrial(int switchNode, int maxAskerCount) {
    MaskGraph masks = model.masks;
    int firstChange = masks.getChangeCount();
    masks.setCondition(switchNode, MaskGraph.ALL_LANES);
    BitSet askers = new BitSet();
    int visitedCount = firstChange;
    while (masks.hasPendingChanges() && askers.cardinality() < maxAskerCount) {
      masks.propagateChanges(STEP_CHANGE_COUNT);
      int stepStart = visitedCount;
      visitedCount = masks.getChangeCount();
      masks.visitValueChanges(
          stepStart, (node, plane, lanes) -> addGain(node, plane, lanes, askers));
    }
    boolean isTruncated = masks.hasPendingChanges();
    masks.rollBack(firstChange);
    long count = isTruncated ? extrapolateGains(askers) : 0;
    long gainingLanes = 0;
    for (int peer = askers.nextSetBit(0); peer >= 0; peer = askers.nextSetBit(peer + 1)) {
      for (long lanes : gains[peer]) {
        gainingLanes |= lanes;
        count += isTruncated ? 0 : Long.bitCount(lanes);
      }
      Arrays.fill(gains[peer], 0);
    }
    return new Gain(count, gainingLanes, askers);
  }

  private void addGain(int node, int plane, long addedLanes, BitSet askers) {
    int peer = model.getPeerIndex(node);
    long gained = addedLanes & ~arrivals[peer][plane];
    if (gained != 0) {
      // Only a peer with a gain opens further gates. Rows without a new value would otherwise
      // flood the network in each trial.
      model.masks.setCondition(model.getPeers().get(peer).activeNode(), gained);
      if (members.get(peer)) {
        gains[peer][plane] |= gained;
        askers.set(peer);
      }
    }
  }

  /**
   * Each column gains between the share of members that it has gained so far and all that it lacks.
   * The geometric mean of the two ranks better than either (journal/losses.md).
   */
  private long extrapolateGains(BitSet askers) {
    int[][] gainCounts = new int[MaskGraph.PLANE_COUNT][Long.SIZE];
    countColumns(gains, askers, gainCounts);
    int memberCount = members.cardinality();
    double askerCount = askers.cardinality();
    long count = 0;
    for (int plane = 0; plane < MaskGraph.PLANE_COUNT; plane++) {
      for (int lane = 0; lane < Long.SIZE; lane++) {
        double share = Math.sqrt(gainCounts[plane][lane] / askerCount);
        count += Math.round(share * (memberCount - arrivalCounts[plane][lane]));
      }
    }
    return count;
  }

  private static void countColumns(long[][] lanesByPeer, BitSet peers, int[][] counts) {
    for (int peer = peers.nextSetBit(0); peer >= 0; peer = peers.nextSetBit(peer + 1)) {
      for (int plane = 0; plane < MaskGraph.PLANE_COUNT; plane++) {
        for (long rest = lanesByPeer[peer][plane]; rest != 0; rest &= rest - 1) {
          counts[plane][Long.numberOfTrailingZeros(rest)]++;
        }
      }
    }
  }
}
