package org.peerquery.rewrite.factor;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cache of what searches read about the factors of one {@link FactorTable}, in primitive arrays
 * by factor id. A read costs one or two cache misses, where the factor's own objects cost five or
 * more. It decides nothing: each entry is a copy of a result of those objects.
 *
 * <p>Thread-safe. A read takes no lock, and may miss a concurrent write.
 */
public final class PackedFactors {
  // The attributes of a factor.
  public static final int GUARANTEES = 0;
  public static final int CONDITIONS = 1;
  public static final int SUMMARY = 2;
  public static final int ATTRIBUTE_COUNT = 3;

  /** The {@link #CONDITIONS} that the filters on the anchor can satisfy. */
  public static final long FILTER_CONDITIONS = Signatures.FILTER_BITS;

  // The fields of SUMMARY, from the lowest to the highest. The two bit sets are folded.
  public static final int MAX_FILTER_COUNT = 255;
  private static final int TABLE_SHIFT = 8;
  private static final int FILTER_SHIFT = 28;
  private static final int ANCHOR_SHIFT = 44;
  public static final long REQUIRED_TABLES = (1L << FILTER_SHIFT) - (1L << TABLE_SHIFT);
  public static final long FILTER_SIGNATURE = (1L << ANCHOR_SHIFT) - (1L << FILTER_SHIFT);

  /** The bits of the first key of a verdict. */
  public static final int KEY_BITS = 61;

  private static final int VERDICT_BITS = 2;
  private static final int FACTOR_BYTES = 2 * Integer.BYTES + ATTRIBUTE_COUNT * Long.BYTES;
  private static final int LIST_BYTES = 120;
  private static final int ARRAY_BYTES = 16;
  private static final Cover[] COVERS = Cover.values();
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle FACTOR = MethodHandles.arrayElementVarHandle(Factor[].class);

  private final FactorTable table;
  private volatile long[] attributes = {};

  /** By factor id and rule index, a {@link PackedTransfer}. */
  private volatile long[] @Nullable [] transfers = {};

  /** An open hash table. An entry has the first key with the verdict, and then the second key. */
  private volatile long[] verdicts = new long[2];

  private volatile int[] lists = {};
  private volatile long[] branchSets = {};
  private volatile @Nullable Factor[] factors = {};
  private final Map<IntBuffer, Integer> listPositions = new HashMap<>(0);
  private int verdictCount;

  PackedFactors(FactorTable table) {
    this.table = table;
  }

  public FactorTable getTable() {
    return table;
  }

  /** Returns the id of {@code factor}, which the other methods then accept. */
  public int addFactor(Factor factor) {
    @Nullable Factor[] known = factors;
    int id = factor.getId();
    if (id >= known.length || FACTOR.getAcquire(known, id) == null) {
      writeFactor(factor);
    }
    return id;
  }

  private synchronized void writeFactor(Factor factor) {
    int id = factor.getId();
    if (id >= factors.length) {
      int capacity = id + id / 2 + 8;
      table.addBytes(FACTOR_BYTES * (capacity - factors.length));
      attributes = Arrays.copyOf(attributes, capacity * ATTRIBUTE_COUNT);
      transfers = Arrays.copyOf(transfers, capacity);
      factors = Arrays.copyOf(factors, capacity);
    }
    long[] words = attributes;
    words[id * ATTRIBUTE_COUNT + GUARANTEES] = factor.getGuarantees();
    words[id * ATTRIBUTE_COUNT + CONDITIONS] = factor.getConditions();
    words[id * ATTRIBUTE_COUNT + SUMMARY] =
        Math.min(factor.getFilterCount(), MAX_FILTER_COUNT)
            | foldBits(factor.getRequiredTables(), FILTER_SHIFT - TABLE_SHIFT) << TABLE_SHIFT
            | foldBits(factor.getFilterSignature(), ANCHOR_SHIFT - FILTER_SHIFT) << FILTER_SHIFT
            | (long) factor.getAnchorTable() << ANCHOR_SHIFT;
    FACTOR.setRelease(factors, id, factor);
  }

  /** Returns {@code bits} with bit i moved to i modulo {@code width}. */
  public static long foldBits(long bits, int width) {
    long folded = 0;
    for (long rest = bits; rest != 0; rest >>>= width) {
      folded |= rest;
    }
    return folded & ((1L << width) - 1);
  }

  public static int getAnchorTable(long summary) {
    return (int) (summary >> ANCHOR_SHIFT);
  }

  public Factor getFactor(int id) {
    return Objects.requireNonNull(factors[id]);
  }

  /** Returns the attributes of each factor in turn, in an array that the caller must not modify. */
  public long[] getAttributes() {
    return attributes;
  }

  /** Returns a {@link PackedTransfer}. */
  public long findTransfer(int factorId, int ruleIndex) {
    long[] row = transfers[factorId];
    return row == null || ruleIndex >= row.length ? 0 : (long) WORD.getAcquire(row, ruleIndex);
  }

  /** Copies what {@code factor} has memoized about a rule whose results are in {@code source}. */
  public void updateTransfer(Factor factor, int ruleIndex, PackedFactors source) {
    int id = addFactor(factor);
    // Another thread can have evicted it.
    Transfer transfer = factor.findTransfer(ruleIndex);
    long packed = transfer == null ? 0 : PackedTransfer.packTransfer(transfer, this, source);
    if (packed != 0 && packed != findTransfer(id, ruleIndex)) {
      writeTransfer(factor, ruleIndex, packed);
    }
  }

  private synchronized void writeTransfer(Factor factor, int ruleIndex, long packed) {
    long[] row = transfers[factor.getId()];
    if (row == null || ruleIndex >= row.length) {
      int length = table.countRuleIndexes(factor.getAnchorTable());
      table.addBytes(
          row == null ? ARRAY_BYTES + Long.BYTES * length : Long.BYTES * (length - row.length));
      row = row == null ? new long[length] : Arrays.copyOf(row, length);
      VarHandle.releaseFence();
      transfers[factor.getId()] = row;
    }
    WORD.setRelease(row, ruleIndex, packed);
  }

  /**
   * Returns the position of {@code factorIds}, or -1 if a {@link PackedTransfer} cannot hold it.
   */
  synchronized int internList(int[] factorIds) {
    Integer known = listPositions.get(IntBuffer.wrap(factorIds));
    int position = lists.length;
    if (known != null || position >> PackedTransfer.LIST_BITS != 0) {
      return known != null ? known : -1;
    }
    int[] extended = Arrays.copyOf(lists, position + factorIds.length);
    System.arraycopy(factorIds, 0, extended, position, factorIds.length);
    lists = extended;
    listPositions.put(IntBuffer.wrap(factorIds), position);
    table.addBytes(LIST_BYTES);
    return position;
  }

  /** Returns the index of {@code branches}, or -1 if a {@link PackedTransfer} cannot hold it. */
  synchronized int internBranches(long branches) {
    int count = branchSets.length;
    for (int index = 0; index < count; index++) {
      if (branchSets[index] == branches) {
        return index;
      }
    }
    if (count == PackedTransfer.MAX_INTERNED_BRANCH_COUNT) {
      return -1;
    }
    long[] extended = Arrays.copyOf(branchSets, count + 1);
    extended[count] = branches;
    branchSets = extended;
    return count;
  }

  long getBranches(int index) {
    return branchSets[index];
  }

  int getListElement(int position) {
    return lists[position];
  }

  /** {@code firstKey} must be positive, and have at most {@link #KEY_BITS} bits. */
  public @Nullable Cover findVerdict(long firstKey, long secondKey) {
    long[] entries = verdicts;
    for (int index = hashKeys(firstKey, secondKey); ; index += 2) {
      index &= entries.length - 2;
      long entry = (long) WORD.getAcquire(entries, index);
      if (entry == 0) {
        return null;
      } else if (entry >>> VERDICT_BITS == firstKey && entries[index + 1] == secondKey) {
        return COVERS[(int) entry & ((1 << VERDICT_BITS) - 1)];
      }
    }
  }

  @SuppressWarnings("EnumOrdinal") // The entries live only in this process.
  public synchronized void addVerdict(long firstKey, long secondKey, Cover verdict) {
    long[] entries = verdicts;
    if (3 * ++verdictCount > entries.length) {
      entries = new long[Math.max(16, 2 * verdicts.length)];
      table.addEvictableBytes(Long.BYTES * (entries.length - verdicts.length));
      for (int index = 0; index < verdicts.length; index += 2) {
        if (verdicts[index] != 0) {
          insertVerdict(entries, verdicts[index], verdicts[index + 1]);
        }
      }
    }
    insertVerdict(entries, firstKey << VERDICT_BITS | verdict.ordinal(), secondKey);
    verdicts = entries;
  }

  synchronized void evictVerdicts() {
    verdicts = new long[2];
    verdictCount = 0;
  }

  private static void insertVerdict(long[] entries, long entry, long secondKey) {
    int index = hashKeys(entry >>> VERDICT_BITS, secondKey) & (entries.length - 2);
    while (entries[index] != 0) {
      index = (index + 2) & (entries.length - 2);
    }
    entries[index + 1] = secondKey;
    WORD.setRelease(entries, index, entry);
  }

  private static int hashKeys(long firstKey, long secondKey) {
    return MemoTable.hashKey(firstKey + secondKey * 0xC2B2AE3D27D4EB4FL);
  }
}
