package org.peerquery.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.keys.KeyLinks;
import org.peerquery.model.Row;

final class HomomorphismTest {
  private static final List<Object> VALUES = List.of("a", "b");

  @Test
  void searchAgreesWithTryingEveryImageOfEveryKey() {
    int foundCount = 0;
    for (int seed = 0; seed < 3_000; seed++) {
      Random random = new Random(seed);
      List<Object> sourceKeys = List.of(new Key(), new Key(), new Key(), new Key());
      List<Object> images = List.of(new Key(), new Key(), new Key(), "a", "b");
      List<Row> source =
          generateRows(
              random, Stream.of(sourceKeys, sourceKeys, VALUES).flatMap(List::stream).toList(), 4);
      List<Row> target = generateRows(random, images, 8);
      boolean expected = tryAllImages(source, target, sourceKeys, images);
      assertThat(
              Homomorphism.canMapInto(
                  new Instance(List.of(source), KeyLinks.NONE),
                  new Instance(List.of(target), KeyLinks.NONE),
                  ChaseBudget.UNLIMITED))
          .as("seed %d", seed)
          .isEqualTo(expected);
      foundCount += expected ? 1 : 0;
    }
    assertThat(foundCount).isBetween(500, 2_500);
  }

  private static boolean tryAllImages(
      List<Row> source, List<Row> target, List<Object> keys, List<Object> images) {
    if (keys.isEmpty()) {
      return source.stream()
          .allMatch(
              row ->
                  target.stream()
                      .anyMatch(
                          other ->
                              IntStream.range(0, row.size())
                                  .allMatch(
                                      column ->
                                          row.get(column) == null
                                              || row.get(column).equals(other.get(column)))));
    }
    return images.stream()
        .anyMatch(
            image ->
                tryAllImages(
                    source.stream()
                        .map(
                            row ->
                                Rows.replaceKeys(
                                    row, key -> key.equals(keys.getFirst()) ? image : key))
                        .toList(),
                    target,
                    keys.subList(1, keys.size()),
                    images));
  }

  private static List<Row> generateRows(Random random, List<Object> cells, int rowCount) {
    return Stream.generate(
            () ->
                new Row(
                    Stream.generate(
                            () ->
                                random.nextInt(8) == 0
                                    ? null
                                    : cells.get(random.nextInt(cells.size())))
                        .limit(2)
                        .toArray()))
        .limit(rowCount)
        .toList();
  }
}
