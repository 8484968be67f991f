package org.peerquery.rewrite.factor;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.model.Layout;
import org.peerquery.record.RecordFactor;
import org.peerquery.record.RecordSchema;
import org.peerquery.rewrite.term.Goals;

/**
 * The factors of one member, compiled to run on its records. They depend on the member's layout
 * alone, so all plans share them, and no edit of a mapping discards one. Thread-safe; a read takes
 * no lock, and may miss a concurrent write.
 */
public final class RecordFactors {
  /** Twice the most members of a network. */
  private static final int MAX_SCHEMA_COUNT = 8_192;

  private static final int FACTOR_BYTES = 600;

  /** By the fingerprint of a layout, so that cached records outlast the planner's memos. */
  private static final Cache<Long, RecordSchema> SCHEMAS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .softValues()
          .maximumSize(MAX_SCHEMA_COUNT)
          .build();

  /** The entry of a factor that has no compiled form. */
  private static final Object ABSENT = new Object();

  private final RecordSchema schema;
  private final FactorTable storedFactors;
  private final Map<Goal, Optional<PlainFactor>> factorsByGoal = new HashMap<>();

  // By factor id. The fields of an entry are final, so a racing reader sees it whole.
  private volatile @Nullable Object[] plainEntries = {};
  private volatile @Nullable Object[] storedEntries = {};

  /** A bit for each factor id. Bits are only set. */
  private volatile long[] matchableFactors = {};

  public RecordFactors(Layout publishedLayout, long layoutFingerprint, FactorTable storedFactors) {
    this.storedFactors = storedFactors;
    schema =
        SCHEMAS.get(layoutFingerprint, _ -> new RecordSchema(publishedLayout, layoutFingerprint));
  }

  public RecordSchema getSchema() {
    return schema;
  }

  /** Returns true only if stored rows can match the factor. A new plan asks this of each member. */
  public boolean isKnownMatchable(int factorId) {
    long[] words = matchableFactors;
    return factorId / Long.SIZE < words.length
        && (words[factorId / Long.SIZE] >> factorId & 1) != 0;
  }

  public synchronized void addMatchableFactor(int factorId) {
    long[] words = matchableFactors;
    if (factorId / Long.SIZE >= words.length) {
      words = Arrays.copyOf(words, factorId / Long.SIZE + 4);
    }
    words[factorId / Long.SIZE] |= 1L << factorId;
    matchableFactors = words;
  }

  /** Returns whether {@link #findPlainFactor} has its result for {@code factorId}. */
  public boolean hasUnfolding(int factorId) {
    return getEntry(plainEntries, factorId) != null;
  }

  /** Returns null unless the factor is plain. Requires {@link #hasUnfolding}. */
  public @Nullable PlainFactor findPlainFactor(int factorId) {
    Object entry = getEntry(plainEntries, factorId);
    return entry instanceof PlainFactor plain ? plain : null;
  }

  /**
   * Compiles {@code factor} if it is plain.
   *
   * @param transfer that of {@code factor} to the stored rows, or null if the factor does not
   *     unfold by itself
   */
  public synchronized void addUnfolding(Factor factor, @Nullable Transfer transfer) {
    plainEntries =
        setEntry(
            plainEntries,
            factor.getId(),
            transfer == null ? null : compileUnfolding(factor, transfer));
  }

  /** Returns null unless equijoins connect all atoms of a factor over the stored rows. */
  public @Nullable PlainFactor findStoredFactor(int factorId) {
    Object entry = getEntry(storedEntries, factorId);
    return (entry != null ? entry : addStoredFactor(factorId)) instanceof PlainFactor compiled
        ? compiled
        : null;
  }

  private synchronized @Nullable PlainFactor addStoredFactor(int factorId) {
    Factor factor = storedFactors.getPackedFactors().getFactor(factorId);
    PlainFactor compiled = internGoal(factor.getGoal(), factor.hasRequirement());
    storedEntries = setEntry(storedEntries, factorId, compiled);
    return compiled;
  }

  private @Nullable PlainFactor compileUnfolding(Factor factor, Transfer transfer) {
    if (!transfer.isComplete() || transfer.isEmpty() || transfer.getNext() != null) {
      return null;
    }
    int partCount = transfer.getSlotMap().getShapes().size();
    int[] firstSlots = new int[partCount + 1];
    List<Goal> goals = new ArrayList<>(partCount);
    boolean canRemoveRows = false;
    for (int index = 0; index < partCount; index++) {
      Factor part = transfer.getFactor(index);
      goals.add(part.getGoal());
      canRemoveRows |= part.hasRequirement();
      firstSlots[index + 1] = firstSlots[index] + part.getSlotCount();
    }
    Goal join = Anchors.joinGoals(goals);
    ColumnMap slots = transfer.getSlotMap().getColumns().joinFactors(firstSlots);
    int[] columns = listCopiedColumns(factor, slots);
    if (columns != null) {
      return internGoal(Goals.selectColumns(join, columns), canRemoveRows);
    }
    PlainFactor unconverted = internGoal(join, canRemoveRows);
    return unconverted == null ? null : new PlainFactor(unconverted.getCompiled(), slots);
  }

  /**
   * Returns for each column of the goal of {@code factor} the column that it copies, or -1 for one
   * that no projection reads. Returns null if {@code slots} convert or lose another.
   */
  private static int @Nullable [] listCopiedColumns(Factor factor, ColumnMap slots) {
    int[] columns = new int[1 + factor.getSlotCount()];
    for (int slot = 0; slot < factor.getSlotCount(); slot++) {
      Conversion conversion = slots.getConversion(slot);
      if (conversion == null
          ? (factor.getShape().knownSlots() >> slot & 1) != 0
          : !conversion.isIdentity()) {
        return null;
      }
      columns[1 + slot] = conversion == null ? -1 : 1 + slots.getCell(slot, 0);
    }
    return columns;
  }

  private @Nullable PlainFactor internGoal(Goal goal, boolean canRemoveRows) {
    return factorsByGoal
        .computeIfAbsent(
            goal,
            _ -> {
              storedFactors.addBytes(FACTOR_BYTES);
              return Optional.ofNullable(Anchors.findAnchor(goal))
                  .map(anchor -> RecordFactor.compileFactor(goal, anchor, canRemoveRows, schema))
                  .map(compiled -> new PlainFactor(compiled, null));
            })
        .orElse(null);
  }

  private static @Nullable Object getEntry(@Nullable Object[] entries, int factorId) {
    return factorId < entries.length ? entries[factorId] : null;
  }

  private @Nullable Object[] setEntry(
      @Nullable Object[] entries, int factorId, @Nullable PlainFactor compiled) {
    @Nullable Object[] updated =
        factorId < entries.length ? entries : Arrays.copyOf(entries, factorId + factorId / 2 + 8);
    storedFactors.addBytes(Integer.BYTES * (updated.length - entries.length));
    updated[factorId] = compiled == null ? ABSENT : compiled;
    return updated;
  }
}
