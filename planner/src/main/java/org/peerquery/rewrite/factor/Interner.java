package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;

/**
 * Keeps one instance of each small part of the memos. Few factors of different peers are equal, but
 * most of their atoms, outputs and domains are. Thread-safe.
 */
final class Interner {
  private static final int ENTRY_BYTES = 130;

  /** Compares an array by its type and its elements. */
  private record Key(Object value) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && (!value.getClass().isArray() || value.getClass() == key.value.getClass())
          && Objects.deepEquals(value, key.value);
    }

    @Override
    public int hashCode() {
      return Arrays.deepHashCode(new Object[] {value});
    }
  }

  private final Map<Key, Object> values = new ConcurrentHashMap<>();
  private final IntConsumer growthListener;

  /** {@code growthListener} gets the estimated heap use of each new entry. */
  Interner(IntConsumer growthListener) {
    this.growthListener = growthListener;
  }

  /** Takes ownership of {@code value}, which nobody may modify afterwards. */
  @SuppressWarnings("unchecked") // Equal keys have values of one type.
  <T> T internValue(T value) {
    Key key = new Key(value);
    Object known = values.get(key);
    known = known != null ? known : values.putIfAbsent(key, value);
    if (known != null) {
      return (T) known;
    }
    growthListener.accept(ENTRY_BYTES);
    return value;
  }

  /** Returns an equal goal that is made of shared parts. */
  Goal shareParts(Goal goal) {
    Conjunction[][] groups = goal.getGroupArrays().clone();
    for (int index = 0; index < groups.length; index++) {
      Conjunction[] alternatives = groups[index];
      groups[index] = new Conjunction[alternatives.length];
      Arrays.setAll(groups[index], position -> shareParts(alternatives[position]));
    }
    return new Goal(
        goal.variableCount(),
        goal.columnCount(),
        shareParts(goal.required()),
        groups.length == 0 ? internValue(groups) : groups);
  }

  private Conjunction shareParts(Conjunction part) {
    Atom[] atoms = part.getAtomArray().clone();
    Arrays.setAll(atoms, index -> internValue(atoms[index]));
    return new Conjunction(
        atoms,
        internValue(part.getBoundedVariables()),
        internValue(part.getDomains()),
        internValue(part.getOtherConstraints()),
        internValue(part.getOutputArray()));
  }
}
