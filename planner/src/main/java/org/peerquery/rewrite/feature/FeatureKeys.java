package org.peerquery.rewrite.feature;

/** Packs a short list of feature numbers into a positive memo key. */
final class FeatureKeys {
  /** The key of a list that does not fit, which stays so. */
  static final long NO_KEY = 0;

  // The keys of the empty lists, by the purpose of the list.
  static final long COVER = 2;
  static final long CONTRADICTION = 3;
  static final long JOIN = 1;

  private static final int FEATURE_BITS = 10;

  private FeatureKeys() {}

  static long appendFeature(long key, int feature) {
    boolean fits =
        key != NO_KEY
            && Long.numberOfLeadingZeros(key) > FEATURE_BITS + 1
            && feature >> FEATURE_BITS == 0;
    return fits ? key << FEATURE_BITS | feature : NO_KEY;
  }
}
