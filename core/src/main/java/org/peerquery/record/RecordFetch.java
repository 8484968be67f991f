package org.peerquery.record;

import java.util.BitSet;
import java.util.List;

/** The records that some goals of a {@link RecordPlan} need for one request. */
public final class RecordFetch {
  private final RecordSchema schema;
  private final Locator locator;
  private final BitSet neededShape = new BitSet();
  private final BitSet goalFeatures = new BitSet();
  private final BitSet goalIndexes = new BitSet();

  RecordFetch(RecordSchema schema, Locator locator) {
    this.schema = schema;
    this.locator = locator;
  }

  /** Only {@link FetchPlanner} calls it, before it returns this fetch. */
  void addGoal(int goalIndex, int[] goal, List<RecordFeature> features) {
    goalIndexes.set(goalIndex);
    for (int feature : goal) {
      if (!goalFeatures.get(feature)) {
        goalFeatures.set(feature);
        neededShape.or(features.get(feature).factor().getShape());
      }
    }
  }

  RecordSchema getSchema() {
    return schema;
  }

  /** Returns the paths and columns that the goals read, in a set not to be modified. */
  BitSet getShape() {
    return neededShape;
  }

  Locator getLocator() {
    return locator;
  }

  /** Returns the features of all goals, in a set not to be modified. */
  BitSet getFeatures() {
    return goalFeatures;
  }

  /** Returns a set not to be modified. */
  BitSet getGoalIndexes() {
    return goalIndexes;
  }

  public FetchKey createKey(KeyEncoder encoder) {
    return encoder.encodeLocator(locator);
  }

  /** Returns whether {@code records}, fetched for an equal key, have all that the goals read. */
  public boolean isServedBy(RecordSet records) {
    return records.includesShape(neededShape);
  }

  public RecordRequest createRequest() {
    return new RecordRequest(
        schema.createQuery(locator.structure(), neededShape), locator.listFilters());
  }
}
