package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RingCacheTest {
  private static final int CHUNK_COUNT = 3;

  @Test
  void returnsOnlyAKeysOwnValueDespiteCollisionsAndOverwrites() {
    RingCache cache = new RingCache(CHUNK_COUNT);
    Random random = new Random(1);
    int hitCount = 0;
    for (int round = 0; round < 20_000; round++) {
      int number = random.nextInt(3_000);
      byte[] value = cache.findValue(number / 3, createKey(number));
      if (value == null) {
        cache.offerValue(number / 3, createKey(number), createValue(number));
      } else {
        hitCount++;
        assertThat(Arrays.equals(value, createValue(number))).as("key %d", number).isTrue();
      }
    }
    // The log holds about half of the values.
    assertThat(hitCount).isBetween(5_000, 12_000);
  }

  @Test
  void keepsAnEntryThatIsReadAndDropsOneThatIsNot() {
    RingCache cache = new RingCache(CHUNK_COUNT);
    for (int number = 0; number < 10_000; number++) {
      cache.offerValue(number, createKey(number), createValue(number));
      assertThat(cache.findValue(0, createKey(0))).isNotNull();
    }
    assertThat(cache.findValue(1, createKey(1))).isNull();
  }

  @Test
  void ignoresAnEntryLargerThanAChunk() {
    RingCache cache = new RingCache(CHUNK_COUNT);
    cache.offerValue(1, createKey(1), new byte[RingCache.CHUNK_BYTES]);
    assertThat(cache.findValue(1, createKey(1))).isNull();
  }

  private static byte[] createKey(int number) {
    return Integer.toString(number).getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] createValue(int number) {
    byte[] value = new byte[number * 37 % 4_000];
    new Random(number).nextBytes(value);
    return value;
  }
}
