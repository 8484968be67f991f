package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.RuleSet;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/** Interns the {@link Factor}s over one layout. Thread-safe. */
public final class FactorTable {
  private static final int FACTOR_BYTES = 400;
  private static final int PART_BYTES = 110;

  private record Key(Goal goal, BitSet strictSlots) {}

  private final Layout layout;

  private final @Nullable RuleSet storedRules;
  private final ConversionTable conversions;
  private final Map<Key, Factor> factors = new ConcurrentHashMap<>();
  private final Map<List<Integer>, Integer> imageIds = new ConcurrentHashMap<>(0);
  private final AtomicInteger nextImageId = new AtomicInteger();
  private final AtomicLong byteCount = new AtomicLong();

  /**
   * @param storedRules the layout's identity rules if the factors run on stored rows, and otherwise
   *     null
   */
  public FactorTable(Layout layout, @Nullable RuleSet storedRules, ConversionTable conversions) {
    this.layout = layout;

    this.storedRules = storedRules;
    this.conversions = conversions;
  }

  public Layout getLayout() {
    return layout;
  }

  ConversionTable getConversions() {
    return conversions;
  }

  /** Returns the estimated heap use of the factors and their memos. */
  public long getByteCount() {
    return byteCount.get();
  }

  void addBytes(int count) {
    byteCount.addAndGet(count);
  }

  Factor internFactor(Goal goal, BitSet strictSlots) {
    return factors.computeIfAbsent(
        new Key(goal, strictSlots),
        _ -> {
          byteCount.addAndGet(FACTOR_BYTES + (long) PART_BYTES * Goals.countParts(goal));
          return new Factor(this, goal, strictSlots);
        });
  }

  /** Numbers a map of slots that is too long for a memo key. */
  int internImages(int[] images) {
    return imageIds.computeIfAbsent(
        Arrays.stream(images).boxed().toList(), _ -> nextImageId.getAndIncrement());
  }

  /** On stored rows, {@code goal} can be a join of factors whose atoms are the same row. */
  boolean containsGoal(Goal container, Goal goal, Workspace workspace) {
    byteCount.addAndGet(MemoTable.ENTRY_BYTES);
    if (workspace.containsGoal(container, goal)) {
      return true;
    }
    if (storedRules == null || !repeatsTable(goal)) {
      return false;
    }
    Unfolder.Unfolding merged = workspace.unfoldGoal(goal, storedRules);
    return merged.complete()
        && merged.goals().stream().allMatch(each -> workspace.containsGoal(container, each));
  }

  private static boolean repeatsTable(Goal goal) {
    BitSet tables = new BitSet();
    int atomCount = 0;
    for (Conjunction part : Goals.listParts(goal)) {
      part.atoms().forEach(atom -> tables.set(atom.getTableIndex()));
      atomCount += part.getAtomArray().length;
    }
    return tables.cardinality() < atomCount;
  }
}
