package org.peerquery.rewrite.feature;

import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Cover;
import org.peerquery.rewrite.factor.PackedFactors;

/**
 * Caches the results of {@link FeatureCover} for all queries, by factor ids. They depend on the
 * projections only through the slot of the holder that each slot stands for. Used by one thread,
 * for the tables of one {@link ProjectionTable}.
 */
final class PackedCover {
  static final int NO_HOLDER = -1;

  /** For the feature's factor and for the holder's, in the first key. */
  private static final int ID_BITS = (PackedFactors.KEY_BITS - FeatureCover.IMAGES_BITS) / 2;

  /** For each other premise, in the second key. */
  private static final int SUPPORTER_BITS = 16;

  private final FeatureCover cover;
  private final SmallMap imagesByProjections = new SmallMap();
  private final int[] soleHolder = new int[1];
  private final int[] supporterIds = new int[Long.SIZE / SUPPORTER_BITS];

  PackedCover(FeatureCover cover) {
    this.cover = cover;
  }

  /**
   * As {@link FeatureCover#testFeature}, if at most the premise {@code holder} has a column of
   * {@code feature}. Returns null if the test has no key.
   */
  @Nullable Cover testFeature(
      FeatureTable table, int feature, int holder, int[] premises, int count) {
    PackedFactors factors = table.getFactors();
    long factorId = table.getFactorId(feature);
    long holderId = holder == NO_HOLDER ? 0 : table.getFactorId(holder);
    if ((factorId | holderId) >> ID_BITS != 0) {
      return null;
    }
    long firstKey = (factorId << ID_BITS | holderId) << FeatureCover.IMAGES_BITS;
    if (holder != NO_HOLDER) {
      int images = findImages(table, feature, holder);
      if (images == FeatureCover.NO_COVER || images == FeatureCover.NOT_PACKED) {
        return images == FeatureCover.NO_COVER ? Cover.NEVER : null;
      }
      firstKey |= images & ((1 << FeatureCover.IMAGES_BITS) - 1);
      Cover alone = factors.findVerdict(firstKey, 0);
      if (alone == null) {
        soleHolder[0] = holder;
        alone = cover.testFeature(table, feature, soleHolder, 1);
        factors.addVerdict(firstKey, 0, alone);
      }
      if (count == 1 || alone == Cover.ALWAYS || alone == Cover.NEVER) {
        return alone;
      }
    }
    long secondKey = packSupporters(table, holder, premises, count);
    if (secondKey == 0) {
      return null;
    }
    Cover result = factors.findVerdict(firstKey, secondKey);
    if (result == null) {
      result = cover.testFeature(table, feature, premises, count);
      factors.addVerdict(firstKey, secondKey, result);
    }
    return result;
  }

  private int findImages(FeatureTable table, int feature, int holder) {
    int featureProjection = table.getProjectionId(feature);
    int holderProjection = table.getProjectionId(holder);
    int images = imagesByProjections.get(featureProjection, holderProjection);
    return images != SmallMap.ABSENT
        ? images
        : imagesByProjections.put(
            featureProjection,
            holderProjection,
            cover.packImages(table.getProjection(feature), table.getProjection(holder)));
  }

  /**
   * Returns the sorted factor ids of the premises beside {@code holder}, or 0 if they do not fit.
   */
  private long packSupporters(FeatureTable table, int holder, int[] premises, int count) {
    int idCount = 0;
    for (int index = 0; index < count; index++) {
      if (premises[index] != holder) {
        int id = table.getFactorId(premises[index]);
        if (idCount == supporterIds.length || id >> SUPPORTER_BITS != 0) {
          return 0;
        }
        int position = idCount++;
        for (; position > 0 && supporterIds[position - 1] > id; position--) {
          supporterIds[position] = supporterIds[position - 1];
        }
        supporterIds[position] = id;
      }
    }
    long key = 0;
    for (int index = 0; index < idCount; index++) {
      key = key << SUPPORTER_BITS | supporterIds[index];
    }
    return key;
  }
}
