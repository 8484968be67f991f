package org.peerquery.reference;

/**
 * The limits at which a chase stops. Its answers are then sound but not provably final.
 *
 * @param instanceCount the most instances that one start of a path may yield at one peer
 * @param rowCount the most rows, duplicates included, of one application of a mapping
 * @param roundCount the most times that each network-scoped mapping is applied
 * @param textLength the longest text that a value function may yield in a mapping
 */
public record ChaseLimits(int instanceCount, int rowCount, int roundCount, int textLength) {
  public static final ChaseLimits DEFAULT = new ChaseLimits(100, 5_000_000, 100, 1 << 22);
}
