package org.peerquery.generate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What all paths to one asker do to the letters of each origin.
 *
 * <p>An effect says: a letter that knows these fields and satisfies these filters arrives without
 * those fields. It is one bit set, so an effect delivers all that another does if its bits are a
 * subset. A mapping is a union of effects, such as those of its full and its fallback rule. Effects
 * propagate from the asker against the mappings until each peer has its minimal ones. An effect
 * that loses a field does not compose with one further downstream that requires it.
 */
final class PathEffects {
  private static final int FIELD_COUNT = Field.LETTER_FIELDS.size();
  private static final int FIELD_MASK = (1 << FIELD_COUNT) - 1;
  private static final int FIRST_FILTER_BIT = 2 * FIELD_COUNT;

  /** Marks an effect that applies only to the stored letters of its origin. */
  private static final int STORED_ONLY = 1 << 30;

  private static final int[] NO_EFFECTS = {};

  private final int[][] effectsByOrigin;
  private final BitSet biographyOrigins = new BitSet();

  /** A mapping with its effects. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Edge(MappingSpec mapping, int[] effects) {}

  PathEffects(int asker, List<List<Edge>> edgesByTarget) {
    effectsByOrigin = new int[edgesByTarget.size()][];
    Arrays.fill(effectsByOrigin, NO_EFFECTS);
    // Composition only adds bits, so in this order no effect is replaced by a later one.
    List<Deque<Long>> queuesByBitCount =
        Stream.<Deque<Long>>generate(ArrayDeque::new).limit(Integer.SIZE).toList();
    queuesByBitCount.getFirst().add((long) asker << Integer.SIZE);
    for (Deque<Long> queue : queuesByBitCount) {
      while (!queue.isEmpty()) {
        long pending = queue.removeFirst();
        int peer = (int) (pending >>> Integer.SIZE);
        int effect = (int) pending;
        if (isDominated(peer, effect)) {
          continue;
        }
        int[] effects = Arrays.copyOf(effectsByOrigin[peer], effectsByOrigin[peer].length + 1);
        effects[effects.length - 1] = effect;
        effectsByOrigin[peer] = effects;
        if ((effect & STORED_ONLY) != 0) {
          continue;
        }
        for (Edge edge : edgesByTarget.get(peer)) {
          int source = edge.mapping().source();
          for (int upstream : edge.effects()) {
            int composed = effect | upstream;
            if ((getLostFields(upstream) & getRequiredFields(effect)) == 0
                && !isDominated(source, composed)) {
              queuesByBitCount
                  .get(Integer.bitCount(composed))
                  .add((long) source << Integer.SIZE | composed);
            }
          }
        }
      }
    }
    findBiographyOrigins(asker, edgesByTarget);
  }

  static Edge createEdge(MappingSpec mapping, PeerSchema source) {
    int base =
        (~mapping.carriedFields() & FIELD_MASK)
            | (mapping.requiredFields() << FIELD_COUNT)
            | (mapping.filter() == null ? 0 : encodeFilter(mapping.filter()))
            | (mapping.storedRowsOnly() ? STORED_ONLY : 0);
    int[] effects = {base};
    if (mapping.fallbackFields() != 0) {
      effects =
          addChoice(effects, mapping.fallbackFields() << FIELD_COUNT, mapping.getFallbackLoss());
    }
    if (mapping.losesDraftCode()) {
      effects = addChoice(effects, encodeFilter(MappingSpec.NO_DRAFTS), Field.KIND.getBit());
    }
    if (Field.INSTITUTION.isIn(mapping.carriedFields() & ~source.fieldMask())) {
      effects = addChoice(effects, STORED_ONLY, Field.INSTITUTION.getBit());
    }
    return new Edge(mapping, effects);
  }

  /** Returns the maximal sets of fields with which {@code letter} arrives. */
  List<Integer> listArrivingFields(Letter letter) {
    int knownFields = letter.getKnownFields();
    int failedBits = (~knownFields & FIELD_MASK) << FIELD_COUNT;
    for (int index = 0; index < MappingSpec.FILTERS.size(); index++) {
      FieldCondition filter = MappingSpec.FILTERS.get(index);
      if (!filter.testValue(letter.getValue(filter.field()))) {
        failedBits |= 1 << (FIRST_FILTER_BIT + index);
      }
    }
    List<Integer> masks = new ArrayList<>(2);
    for (int effect : effectsByOrigin[letter.getPeer()]) {
      int mask = knownFields & ~getLostFields(effect);
      if ((effect & failedBits) == 0 && masks.stream().noneMatch(other -> (mask & ~other) == 0)) {
        masks.removeIf(other -> (other & ~mask) == 0);
        masks.add(mask);
      }
    }
    return masks;
  }

  /**
   * Tests whether a path without a filter delivers {@code requiredFields} of the letters of {@code
   * origin} that know {@code knownFields}.
   */
  boolean hasUnfilteredPath(int origin, int knownFields, int requiredFields) {
    for (int effect : effectsByOrigin[origin]) {
      if ((effect & ~STORED_ONLY) >>> FIRST_FILTER_BIT == 0
          && ((getRequiredFields(effect) | requiredFields) & ~knownFields) == 0
          && (effect & requiredFields) == 0) {
        return true;
      }
    }
    return false;
  }

  boolean deliversBiographies(int origin) {
    return origin >= 0 && biographyOrigins.get(origin);
  }

  private void findBiographyOrigins(int asker, List<List<Edge>> edgesByTarget) {
    BitSet relays = new BitSet();
    relays.set(asker);
    Deque<Integer> queue = new ArrayDeque<>(List.of(asker));
    while (!queue.isEmpty()) {
      for (Edge edge : edgesByTarget.get(queue.removeFirst())) {
        MappingSpec mapping = edge.mapping();
        if (Field.BIOGRAPHY.isIn(mapping.carriedFields())) {
          biographyOrigins.set(mapping.source());
          if (!mapping.storedRowsOnly() && !relays.get(mapping.source())) {
            relays.set(mapping.source());
            queue.add(mapping.source());
          }
        }
      }
    }
    biographyOrigins.set(asker);
  }

  private boolean isDominated(int peer, int effect) {
    for (int known : effectsByOrigin[peer]) {
      if ((known & ~effect) == 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns each of {@code effects} twice: with {@code firstBits}, and with {@code secondBits}. */
  private static int[] addChoice(int[] effects, int firstBits, int secondBits) {
    return Arrays.stream(effects)
        .flatMap(effect -> IntStream.of(effect | firstBits, effect | secondBits))
        .toArray();
  }

  private static int encodeFilter(FieldCondition filter) {
    return (1 << (FIRST_FILTER_BIT + MappingSpec.FILTERS.indexOf(filter)))
        | (filter.field().getBit() << FIELD_COUNT);
  }

  private static int getLostFields(int effect) {
    return effect & FIELD_MASK;
  }

  private static int getRequiredFields(int effect) {
    return (effect >>> FIELD_COUNT) & FIELD_MASK;
  }
}
