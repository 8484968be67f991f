package org.peerquery.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.RootGoal;

/**
 * Remembers the columns whose filters have matched many rows, since the form of a filter cannot
 * tell {@code name = ?} from {@code kind = ?}. The key is the filtered columns of a layout, so it
 * also serves new query shapes. Thread-safe.
 */
final class FilterStatistics {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Column(String peer, int tableIndex, int columnIndex) {}

  /** The share of the peers at which the last probe exceeded its row limit. */
  private final Cache<Set<Column>, Double> overflowShares =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_ENTRY_COUNT)
          .expireAfterWrite(Duration.ofHours(1))
          .build();

  /** Returns null for columns that have not been probed. */
  @Nullable Double findOverflowShare(RootGoal root, Filters filters) {
    return overflowShares.getIfPresent(findColumns(root, filters));
  }

  void recordOverflowShare(RootGoal root, Filters filters, double share) {
    overflowShares.put(findColumns(root, filters), share);
  }

  private static Set<Column> findColumns(RootGoal root, Filters filters) {
    Goal goal = root.goal();
    Set<Integer> variables = new HashSet<>();
    for (Output output : goal.required().outputs()) {
      if (filters.domains().containsKey(output.column())) {
        Terms.visitVariables(output.term(), variables::add);
      }
    }
    Set<Column> columns = new HashSet<>();
    for (Atom atom : goal.required().atoms()) {
      for (int column = 0; column < atom.getWidth(); column++) {
        if (variables.contains(atom.getVariable(column))) {
          columns.add(new Column(root.peer(), atom.getTableIndex(), column));
        }
      }
    }
    return columns;
  }
}
