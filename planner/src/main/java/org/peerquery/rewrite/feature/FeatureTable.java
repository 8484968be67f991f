package org.peerquery.rewrite.feature;

import java.util.Arrays;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.Verdicts;

/**
 * Numbers the <i>features</i> that one search has met over one layout. A feature is a {@link
 * Factor} with the result columns that read it, and a <i>goal</i> is an array of their numbers.
 *
 * <p>The goals at a peer are many combinations of few features. The memos of all queries take
 * hundreds of megabytes, so each read of one is a cache miss. A search therefore reads them once
 * for a feature, and then works on the small arrays of this table.
 *
 * <p>Threads that share it hold its lock, except to read the factors and projections of a goal.
 */
public final class FeatureTable {
  // The fields of a feature's record.
  private static final int COLUMNS = 0;
  private static final int GUARANTEES = 1;
  private static final int CONDITIONS = 2;
  private static final int PACKED = 3;

  /**
   * Two bit sets follow, word by word: the features that always cover a goal with this one, and
   * those that never do.
   */
  private static final int SETS = 4;

  // The low half of PACKED is the hash.
  private static final int RESTRICTION_SHIFT = 32;
  private static final int MAX_RESTRICTION_COUNT = 255;
  private static final int FILTER_SHIFT = 40;
  private static final int FILTER_BIT_COUNT = Long.SIZE - FILTER_SHIFT;

  private static final int INITIAL_CAPACITY = 16;

  /** Bounds the quadratic size of the sets. Later features are in none. */
  static final int MAX_WORD_COUNT = 16;

  private final int columnCount;
  private volatile Factor[] factors = new Factor[INITIAL_CAPACITY];
  private volatile Projection[] projections = new Projection[INITIAL_CAPACITY];
  private int wordCount = 1;
  private int recordLength = SETS + 2;
  private long[] records = new long[INITIAL_CAPACITY * recordLength];
  private int size;

  /** The first 64 features whose transfers were prefetched. A lost update is harmless. */
  private long prefetchedFeatures;

  private int firstAnchorTable;
  private boolean hasSeveralAnchors;

  /** The memo of {@link GoalContainment}. */
  private long[] verdicts = new long[INITIAL_CAPACITY];

  private int verdictCount;

  public FeatureTable(int columnCount) {
    this.columnCount = columnCount;
  }

  @SuppressWarnings("ReferenceEquality") // Factors and projections are interned.
  int internFeature(Factor factor, Projection projection) {
    Factor[] known = factors;
    for (int feature = 0; feature < size; feature++) {
      if (known[feature] == factor && projections[feature] == projection) {
        return feature;
      }
    }
    if (size == factors.length) {
      doubleCapacity();
    }
    factors[size] = factor;
    projections[size] = projection;
    firstAnchorTable = size == 0 ? factor.getAnchorTable() : firstAnchorTable;
    hasSeveralAnchors |= factor.getAnchorTable() != firstAnchorTable;
    int record = size * recordLength;
    records[record + COLUMNS] = projection.getColumns();
    records[record + GUARANTEES] = factor.getGuarantees();
    records[record + CONDITIONS] = factor.getConditions();
    records[record + PACKED] = packFields(factor, projection);
    return size++;
  }

  private void doubleCapacity() {
    factors = Arrays.copyOf(factors, 2 * size);
    projections = Arrays.copyOf(projections, 2 * size);
    int newWordCount = Math.min(Math.ceilDiv(2 * size, Long.SIZE), MAX_WORD_COUNT);
    int newLength = SETS + 2 * newWordCount;
    long[] newRecords = new long[2 * size * newLength];
    for (int feature = 0; feature < size; feature++) {
      System.arraycopy(
          records, feature * recordLength, newRecords, feature * newLength, recordLength);
    }
    records = newRecords;
    wordCount = newWordCount;
    recordLength = newLength;
  }

  private static long packFields(Factor factor, Projection projection) {
    long filters = 0;
    for (long rest = factor.getFilterSignature(); rest != 0; rest >>>= FILTER_BIT_COUNT) {
      filters |= rest << FILTER_SHIFT;
    }
    long restrictionCount =
        Math.min(factor.getFilterCount() + projection.getGuardCount(), MAX_RESTRICTION_COUNT);
    int hash =
        Projection.mixHash(Projection.mixHash(0, factor.getId()), projection.getContentHash());
    return filters | restrictionCount << RESTRICTION_SHIFT | Integer.toUnsignedLong(hash);
  }

  /** See {@link Factor#prefetchTransfers}. Needs no lock. */
  public int prefetchTransfers(int[] goal) {
    Factor[] known = factors;
    long newFeatures = 0;
    for (int feature : goal) {
      newFeatures |= feature < Long.SIZE ? 1L << feature : 0;
    }
    newFeatures &= ~prefetchedFeatures;
    prefetchedFeatures |= newFeatures;
    int sum = 0;
    for (long rest = newFeatures; rest != 0; rest &= rest - 1) {
      sum += known[Long.numberOfTrailingZeros(rest)].getId();
    }
    for (long rest = newFeatures; rest != 0; rest &= rest - 1) {
      sum += known[Long.numberOfTrailingZeros(rest)].prefetchTransfers();
    }
    return sum;
  }

  /** See {@link StepTable#prefetchArrays}. */
  int prefetchArrays() {
    return records.length + factors.length + projections.length + verdicts.length;
  }

  int getSize() {
    return size;
  }

  int getCapacity() {
    return factors.length;
  }

  int getColumnCount() {
    return columnCount;
  }

  Factor getFactor(int feature) {
    return factors[feature];
  }

  Projection getProjection(int feature) {
    return projections[feature];
  }

  /** See {@link Projection#getColumns}. */
  long getColumns(int feature) {
    return records[feature * recordLength + COLUMNS];
  }

  /** See {@link Factor#getGuarantees}. */
  long getGuarantees(int feature) {
    return records[feature * recordLength + GUARANTEES];
  }

  /** See {@link Factor#getConditions}. */
  long getConditions(int feature) {
    return records[feature * recordLength + CONDITIONS];
  }

  /** Returns {@link Factor#getFilterSignature} in fewer bits. */
  long getFilterSignature(int feature) {
    return records[feature * recordLength + PACKED] >>> FILTER_SHIFT;
  }

  /** Returns the length of a bit set of features. */
  int getWordCount() {
    return wordCount;
  }

  /**
   * Returns one word of the features that are known to cover, or not to cover, each goal with
   * {@code holder}.
   */
  long getDecidedFeatures(int holder, int word, boolean covers) {
    return records[holder * recordLength + SETS + 2 * word + (covers ? 0 : 1)];
  }

  void decideFeature(int holder, int feature, boolean covers) {
    if (feature < wordCount * Long.SIZE) {
      records[holder * recordLength + SETS + 2 * (feature / Long.SIZE) + (covers ? 0 : 1)] |=
          1L << feature;
    }
  }

  boolean hasSeveralAnchors() {
    return hasSeveralAnchors;
  }

  int getAnchorTable(int[] goal) {
    return hasSeveralAnchors ? factors[goal[0]].getAnchorTable() : firstAnchorTable;
  }

  int findVerdict(long key) {
    return Verdicts.findVerdict(verdicts, key);
  }

  void addVerdict(long key, boolean verdict) {
    verdicts = Verdicts.addVerdict(verdicts, verdictCount++, key, verdict);
  }

  /** Returns a bit for each column that can have a value. Past 64 columns the bits repeat. */
  public long getKnownColumns(int[] goal) {
    long columns = 0;
    for (int feature : goal) {
      columns |= getColumns(feature);
    }
    return columns;
  }

  /** Counts the filters and guards, each of which can cost rows or cells. */
  public int countRestrictions(int[] goal) {
    int count = 0;
    for (int feature : goal) {
      count +=
          (int) (records[feature * recordLength + PACKED] >>> RESTRICTION_SHIFT)
              & MAX_RESTRICTION_COUNT;
    }
    return count;
  }

  /** Returns a hash that tells apart the goals over one layout, and is the same in each search. */
  public int computeHash(int[] goal) {
    int hash = 0;
    for (int feature : goal) {
      hash = Projection.mixHash(hash, (int) records[feature * recordLength + PACKED]);
    }
    return hash;
  }

  /** Returns the size of the largest factor plus the depth of the deepest conversion. */
  public int measureSize(int[] goal) {
    int largestSize = 0;
    int depth = 0;
    for (int feature : goal) {
      largestSize = Math.max(largestSize, factors[feature].getSize());
      for (Projection.Cell cell : projections[feature].getCells()) {
        depth = Math.max(depth, cell.conversion().getDepth());
      }
    }
    return largestSize + depth;
  }

  /** Returns about the number of parts of the assembled goal. */
  public int countParts(int[] goal) {
    int count = 0;
    for (int feature : goal) {
      count += factors[feature].getPartCount();
    }
    return count;
  }

  public FactoredGoal toFactoredGoal(int[] goal) {
    return GoalList.joinFeatures(goal, factors, projections, columnCount);
  }
}
