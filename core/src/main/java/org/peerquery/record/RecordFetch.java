package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Selection;

/** The records that some goals of a {@link RecordPlan} need for one request. */
public final class RecordFetch {
  private final RecordSchema schema;
  private final Locator locator;
  private final BitSet neededShape = new BitSet();
  private final List<int[]> goals = new ArrayList<>();

  RecordFetch(RecordSchema schema, Locator locator) {
    this.schema = schema;
    this.locator = locator;
  }

  /** Only {@link FetchPlanner} calls it, before it returns this fetch. */
  void addGoal(int[] goal, List<RecordFeature> features) {
    goals.add(goal);
    for (int feature : goal) {
      neededShape.or(features.get(feature).factor().getShape());
    }
  }

  Locator getLocator() {
    return locator;
  }

  List<int[]> getGoals() {
    return goals;
  }

  /** Returns an object that is equal for fetches of the same anchor rows in one layout. */
  public Object getKey() {
    return locator;
  }

  /** Returns whether {@code records}, fetched for an equal key, have all that the goals read. */
  public boolean isServedBy(RecordSet records) {
    return records.includesShape(neededShape);
  }

  public RecordRequest createRequest() {
    List<Selection.Filter> filters = new ArrayList<>();
    for (Domain domain : locator.domains()) {
      filters.add(new Selection.Filter(filters.size(), domain));
    }
    return new RecordRequest(schema.createQuery(locator.structure(), neededShape), filters);
  }
}
