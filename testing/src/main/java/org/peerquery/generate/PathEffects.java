package org.peerquery.generate;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * What all paths to one asker do to the letters of each origin.
 *
 * <p>A path applies a set of filters and loses a set of fields. An effect holds both as one bit
 * set, so a path delivers all that another does if its bits are a subset. Effects propagate from
 * the asker against the mappings until each peer has its minimal ones. A mapping that loses a field
 * ends the paths that filter on that field further downstream, because NULL satisfies no filter.
 */
final class PathEffects {
  private static final int FIRST_FILTER_BIT = 16;
  private static final int[] NO_EFFECTS = {};

  private final int[][] effectsByOrigin;

  private record PendingEffect(int peer, int effect) {}

  PathEffects(int asker, List<List<MappingSpec>> mappingsByTarget) {
    effectsByOrigin = new int[mappingsByTarget.size()][];
    Arrays.fill(effectsByOrigin, NO_EFFECTS);
    Deque<PendingEffect> queue = new ArrayDeque<>(List.of(new PendingEffect(asker, 0)));
    while (!queue.isEmpty()) {
      PendingEffect pending = queue.removeFirst();
      if (!addIfMinimal(pending.peer(), pending.effect())) {
        continue;
      }
      for (MappingSpec mapping : mappingsByTarget.get(pending.peer())) {
        Field lostField = mapping.lostField();
        if (lostField != null
            && anyFilter(pending.effect(), filter -> filter.field() == lostField)) {
          continue;
        }
        int addedBits =
            (lostField == null ? 0 : lostField.getBit())
                | (mapping.filter() == null
                    ? 0
                    : 1 << (FIRST_FILTER_BIT + MappingSpec.FILTERS.indexOf(mapping.filter())));
        PendingEffect next = new PendingEffect(mapping.source(), pending.effect() | addedBits);
        // Expanding the smaller effects first avoids most that would be replaced later.
        if (addedBits == 0) {
          queue.addFirst(next);
        } else {
          queue.addLast(next);
        }
      }
    }
  }

  /**
   * Returns, for each path that delivers {@code letter}, a bit set that includes its lost fields.
   */
  int[] listLostFields(Letter letter) {
    return Arrays.stream(effectsByOrigin[letter.getPeer()])
        .filter(effect -> !anyFilter(effect, filter -> !filter.testLetter(letter)))
        .toArray();
  }

  /** Tests whether a path from {@code origin} has no filter and keeps {@code requiredFields}. */
  boolean hasUnfilteredPath(int origin, int requiredFields) {
    for (int effect : effectsByOrigin[origin]) {
      if (effect >>> FIRST_FILTER_BIT == 0 && (effect & requiredFields) == 0) {
        return true;
      }
    }
    return false;
  }

  private boolean addIfMinimal(int peer, int effect) {
    int[] effects = effectsByOrigin[peer];
    for (int known : effects) {
      if ((known & ~effect) == 0) {
        return false;
      }
    }
    int[] minimal = new int[effects.length + 1];
    int count = 0;
    for (int known : effects) {
      if ((effect & ~known) != 0) {
        minimal[count++] = known;
      }
    }
    minimal[count++] = effect;
    effectsByOrigin[peer] = Arrays.copyOf(minimal, count);
    return true;
  }

  private static boolean anyFilter(int effect, Predicate<FieldCondition> predicate) {
    for (int bits = effect >>> FIRST_FILTER_BIT; bits != 0; bits &= bits - 1) {
      if (predicate.test(MappingSpec.FILTERS.get(Integer.numberOfTrailingZeros(bits)))) {
        return true;
      }
    }
    return false;
  }
}
