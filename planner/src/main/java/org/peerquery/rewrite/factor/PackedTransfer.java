package org.peerquery.rewrite.factor;

/**
 * Encodes in one {@code long} what a {@link Transfer} has memoized so far. The value 0 says
 * nothing, and so does a missing flag: a reader then asks the transfer.
 */
public final class PackedTransfer {
  private static final int HAS_BRANCHES = 1;
  private static final int IS_INDEPENDENT = 2;
  private static final int IS_DEPENDENT = 4;
  private static final int IS_EMPTY = 8;
  private static final int HAS_ONE_UNFOLDING = 16;
  private static final int IS_REDUNDANT = 32;

  // The fields above the flags, from the lowest to the highest.
  private static final int BRANCH_SHIFT = 6;
  private static final int BRANCH_BITS = 9;
  private static final int LIST_SHIFT = BRANCH_SHIFT + BRANCH_BITS;
  static final int LIST_BITS = 13;
  private static final int FACTOR_SHIFT = LIST_SHIFT + LIST_BITS;
  private static final int FACTOR_BITS = 16;
  private static final int SLOT_MAP_SHIFT = FACTOR_SHIFT + FACTOR_BITS;
  private static final int SLOT_MAP_BITS = Long.SIZE - SLOT_MAP_SHIFT;

  /** A branch field from this value on is the index of a bit set at the target, plus this value. */
  static final int MAX_INTERNED_BRANCH_COUNT = 1 << (BRANCH_BITS - 1);

  private PackedTransfer() {}

  /** Adds the factors of the unfolding to {@code source}. */
  static long packTransfer(Transfer transfer, PackedFactors target, PackedFactors source) {
    long packed =
        packBranches(transfer.getBranches(), target) | (transfer.isRedundant() ? IS_REDUNDANT : 0);
    Boolean independence = transfer.getIndependence();
    if (independence != null) {
      packed |= independence ? IS_INDEPENDENT : IS_DEPENDENT;
    }
    if (transfer.isUnfolded() && transfer.isComplete() && transfer.getNext() == null) {
      packed |= transfer.isEmpty() ? IS_EMPTY : packUnfolding(transfer, source);
    }
    return packed;
  }

  private static long packBranches(long branches, PackedFactors target) {
    if (branches >= 0 && branches < MAX_INTERNED_BRANCH_COUNT) {
      return HAS_BRANCHES | branches << BRANCH_SHIFT;
    }
    long index = target.internBranches(branches);
    return index < 0 ? 0 : HAS_BRANCHES | (MAX_INTERNED_BRANCH_COUNT + index) << BRANCH_SHIFT;
  }

  private static long packUnfolding(Transfer transfer, PackedFactors source) {
    long firstId = source.addFactor(transfer.getFactor(0));
    int[] otherIds = new int[transfer.getSlotMap().getShapes().size() - 1];
    for (int index = 0; index < otherIds.length; index++) {
      otherIds[index] = source.addFactor(transfer.getFactor(index + 1));
    }
    long list = otherIds.length == 0 ? 0 : source.internList(otherIds);
    long slotMapId = transfer.getSlotMapId();
    return list < 0 || firstId >> FACTOR_BITS != 0 || slotMapId >> SLOT_MAP_BITS != 0
        ? 0
        : HAS_ONE_UNFOLDING
            | list << LIST_SHIFT
            | firstId << FACTOR_SHIFT
            | slotMapId << SLOT_MAP_SHIFT;
  }

  public static boolean hasBranches(long packed) {
    return (packed & HAS_BRANCHES) != 0;
  }

  /** See {@link Transfer#getBranches}. */
  public static long getBranches(long packed, PackedFactors target) {
    int field = (int) (packed >> BRANCH_SHIFT) & ((1 << BRANCH_BITS) - 1);
    return field < MAX_INTERNED_BRANCH_COUNT
        ? field
        : target.getBranches(field - MAX_INTERNED_BRANCH_COUNT);
  }

  /** Returns true only if {@link Transfer#isRedundant}. */
  public static boolean isRedundant(long packed) {
    return (packed & IS_REDUNDANT) != 0;
  }

  public static boolean hasIndependence(long packed) {
    return (packed & (IS_INDEPENDENT | IS_DEPENDENT)) != 0;
  }

  public static boolean isIndependent(long packed) {
    return (packed & IS_INDEPENDENT) != 0;
  }

  /** Returns true only if the transfer is complete and has no unfolding. */
  public static boolean isEmpty(long packed) {
    return (packed & IS_EMPTY) != 0;
  }

  /** Returns true only if the transfer is complete, and the methods below describe all of it. */
  public static boolean hasOneUnfolding(long packed) {
    return (packed & HAS_ONE_UNFOLDING) != 0;
  }

  public static int getSlotMapId(long packed) {
    return (int) (packed >>> SLOT_MAP_SHIFT);
  }

  /** Returns the id of {@link Transfer#getFactor}, which is a factor of {@code source}. */
  public static int getFactorId(long packed, int index, PackedFactors source) {
    return index == 0
        ? (int) (packed >> FACTOR_SHIFT) & ((1 << FACTOR_BITS) - 1)
        : source.getListElement(
            ((int) (packed >> LIST_SHIFT) & ((1 << LIST_BITS) - 1)) + index - 1);
  }
}
