package org.peerquery.storage.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostingSorterTest {
  private static final byte[] ALPHABET = {0, 1, 'a', (byte) 0x80, (byte) 0xFF};

  @TempDir Path directory;

  /** The keys are often prefixes of each other, and end in the zeros that also pad them. */
  @ParameterizedTest
  @ValueSource(longs = {1, 20_000, 1_000_000, 100_000_000})
  void postingsAreThoseOfASortedMapAtAnyRunSize(long maxBytes) throws IOException {
    SplittableRandom random = new SplittableRandom(maxBytes);
    Map<String, Set<Long>> expected = new TreeMap<>();
    List<String> actual = new ArrayList<>();
    try (PostingSorter sorter = new PostingSorter(directory, maxBytes)) {
      for (long rowId = 1; rowId <= Math.clamp(maxBytes, 500, 20_000); rowId++) {
        for (int count = random.nextInt(5); count > 0; count--) {
          byte[] key = new byte[random.nextInt(24)];
          for (int index = random.nextInt(3) * 7; index < key.length; index++) {
            key[index] = ALPHABET[random.nextInt(ALPHABET.length)];
          }
          byte[] padded = Arrays.copyOf(key, key.length + random.nextInt(10));
          Arrays.fill(padded, key.length, padded.length, (byte) rowId);
          sorter.addKey(padded, 0, key.length);
          expected.computeIfAbsent(HexFormat.of().formatHex(key), _ -> new TreeSet<>()).add(rowId);
        }
        sorter.finishRow();
      }
      for (PostingCursor cursor = sorter.openCursor(); cursor.advanceKey(); ) {
        List<Long> rowIds = new ArrayList<>();
        for (long rowId = cursor.readRowId(); rowId != 0; rowId = cursor.readRowId()) {
          rowIds.add(rowId);
        }
        actual.add(
            HexFormat.of().formatHex(cursor.getKey(), 0, cursor.getKeyLength()) + "=" + rowIds);
      }
    }

    assertThat(actual).isEqualTo(expected.entrySet().stream().map(Object::toString).toList());
    assertThat(directory).isEmptyDirectory();
  }
}
