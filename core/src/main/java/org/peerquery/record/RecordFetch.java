package org.peerquery.record;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Term;

/** The records that some goals of a {@link RecordPlan} need for one request. */
public final class RecordFetch {
  /** Tests the values of a column in the rows that a join reaches. */
  public interface SemiJoinTest {
    /** {@code semiJoin} is a serialized {@code SummaryProto.SemiJoin}. */
    boolean excludesDomain(int tableIndex, int column, ByteString semiJoin, Domain domain);
  }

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

  /**
   * Returns true only if {@code test} shows that the fetch is empty.
   *
   * @param inverter only memoizes the preimages of values
   */
  public boolean isExcludedBy(OutputSources.SourceTest inverter, SemiJoinTest test) {
    int domainIndex = 0;
    for (Locator.Branch branch : locator.structure().branches()) {
      JoinPath path = branch.path();
      int columnCount = schema.getColumnCount(path.getTableIndex());
      for (Term term : branch.terms()) {
        if (!path.getJoins().isEmpty()
            && inverter
                .findPreimages(term, columnCount, locator.domains().get(domainIndex))
                .isExcludedBy(
                    (column, domain) ->
                        test.excludesDomain(
                            path.getTableIndex(), column, path.getSemiJoin(column), domain))) {
          return true;
        }
        domainIndex++;
      }
    }
    return false;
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
