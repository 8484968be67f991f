package org.peerquery.rewrite.feature;

import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.MemoTable;

import org.jspecify.annotations.Nullable;

/** Interns the {@link Feature}s of one search over one {@link FactorTable}. Used by one thread. */
public final class FeatureTable {
  private @Nullable Feature[] features = new Feature[16];
  private int size;
  private int numberCount;

  @SuppressWarnings("ReferenceEquality") // Factors and bindings are interned.
  Feature internFeature(Factor factor, Binding binding) {
    int index = findIndex(factor, binding);
    Feature feature = features[index];
    if (feature == null) {
      feature = new Feature(this, factor, binding);
      features[index] = feature;
      if (2 * ++size > features.length) {
        @Nullable Feature[] previous = features;
        features = new Feature[4 * previous.length];
        for (Feature each : previous) {
          if (each != null) {
            features[findIndex(each.getFactor(), each.getBinding())] = each;
          }
        }
      }
    }
    return feature;
  }

  @SuppressWarnings("ReferenceEquality") // Factors and bindings are interned.
  private int findIndex(Factor factor, Binding binding) {
    int mask = features.length - 1;
    int index = MemoTable.hashKey((long) factor.getId() << Short.SIZE ^ binding.getId()) & mask;
    for (Feature feature = features[index];
        feature != null && (feature.getFactor() != factor || feature.getBinding() != binding);
        feature = features[index]) {
      index = (index + 1) & mask;
    }
    return index;
  }

  int takeNumber() {
    return numberCount++;
  }
}
