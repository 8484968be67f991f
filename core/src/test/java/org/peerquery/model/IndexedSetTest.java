package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class IndexedSetTest {
  @Test
  void agreesWithALinkedHashMapWhileHashesCollide() {
    Random random = new Random(1);
    IndexedSet<Long> set = new IndexedSet<>();
    Map<Long, Integer> expectedIndexes = new LinkedHashMap<>();
    for (int step = 0; step < 5_000; step++) {
      // The hash of a Long is the XOR of its halves: here from -32 to 31, for 64 values each.
      long element = (long) random.nextInt(-32, 32) << Integer.SIZE ^ random.nextInt(-32, 32);
      assertThat(set.findIndex(element)).isEqualTo(expectedIndexes.getOrDefault(element, -1));
      expectedIndexes.putIfAbsent(element, expectedIndexes.size());
      int index = set.addElement(element);
      assertThat(index).isEqualTo(expectedIndexes.get(element));
      assertThat(set.getElement(index)).isEqualTo(element);
    }
    assertThat(set.toArray()).isEqualTo(expectedIndexes.keySet().toArray());
  }
}
