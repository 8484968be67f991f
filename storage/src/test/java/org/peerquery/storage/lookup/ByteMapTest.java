package org.peerquery.storage.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteMapTest {
  @Test
  void equalsAHashMapOnRandomEntries() {
    Random random = new Random(1);
    ByteMap map = new ByteMap();
    Map<ByteString, ByteMap.Value> expected = new HashMap<>();
    long valueBytes = 0;
    for (int tag = 0; tag < 20_000; tag++) {
      ByteString key = createBytes(random, random.nextInt(3));
      assertThat(map.findValue(key.toByteArray())).isEqualTo(expected.get(key));
      ByteString value = createBytes(random, random.nextInt(tag % 500 == 0 ? 100_000 : 40));
      map.putValue(key.toByteArray(), tag, value);
      expected.put(key, new ByteMap.Value(tag, value));
      valueBytes += value.size();
    }
    expected.forEach((key, value) -> assertThat(map.findValue(key.toByteArray())).isEqualTo(value));
    assertThat(map.getByteCount()).isBetween(valueBytes, 3 * valueBytes);
  }

  private static ByteString createBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
