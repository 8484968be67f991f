package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Row;
import org.peerquery.model.Values;
import org.peerquery.reference.CaseFile;

/** Aggregates over quotients equal those over the stored integers, whatever an answer rounds. */
final class RandomCountTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("count.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aggregatesEqualTheExactOnes(int seed, @TempDir Path directory) {
    Random random = new Random(seed);
    long base = Math.powExact(10L, random.nextInt(14, 19)) * random.nextInt(1, 10);
    int divisor = List.of(3, 7, 13, 254).get(random.nextInt(4));
    List<Long> amounts = new ArrayList<>();
    TreeMap<String, CaseFile.Peer> peers = new TreeMap<>();
    for (String name : List.of("a", "b", "c")) {
      List<Long> stored = random.longs(random.nextInt(1, 15), base, base + 20).boxed().toList();
      amounts.addAll(stored);
      peers.put(name, createPeer(stored));
    }
    TreeMap<String, String> mappings = new TreeMap<>();
    for (String link : List.of("ba", "ca", "cb")) {
      mappings.put(
          link,
          "INSERT INTO %2$s.item (id, amount, flag) SELECT MAKE_KEY('item', id), amount, flag FROM %1$s.item"
              .formatted(link.charAt(0), link.charAt(1)));
    }
    Map<Long, Long> countsByAmount =
        amounts.stream().collect(Collectors.groupingBy(amount -> amount, Collectors.counting()));
    String quotient = "amount / " + divisor + ".0";
    try (LocalNetwork network =
        new LocalNetwork(
            new CaseFile("counts", null, peers, mappings, List.of()).writeNetwork(directory))) {
      // The peers aggregate the first form, and the coordinator the one with OR across columns.
      for (String source : List.of("item", "item WHERE amount > 0 OR flag = 1")) {
        String sql = "SELECT COUNT(DISTINCT %1$s), MAX(%1$s) FROM %2$s".formatted(quotient, source);
        assertThat(listRows(network, sql))
            .extracting(Row::toList)
            .containsExactly(
                List.of(
                    (long) countsByAmount.size(),
                    roundQuotient(Collections.max(amounts), divisor)));
        sql = "SELECT %s, COUNT(*) FROM %s GROUP BY 1".formatted(quotient, source);
        assertThat(listRows(network, sql))
            .extracting(row -> row.get(1))
            .containsExactlyInAnyOrderElementsOf(countsByAmount.values());
      }
    }
  }

  private static CaseFile.Peer createPeer(List<Long> amounts) {
    return new CaseFile.Peer(
        amounts.stream()
            .map(amount -> "INSERT INTO item (amount) VALUES (" + amount + ");")
            .collect(
                Collectors.joining(
                    "",
                    "CREATE TABLE item (id INTEGER PRIMARY KEY, amount INTEGER, flag INTEGER);",
                    "")),
        "tables: all\n");
  }

  /** Only a quotient whose digits repeat is rounded. */
  private static Object roundQuotient(long dividend, int divisor) {
    BigDecimal quotient;
    try {
      quotient = BigDecimal.valueOf(dividend).divide(BigDecimal.valueOf(divisor));
    } catch (ArithmeticException _) {
      quotient =
          BigDecimal.valueOf(dividend).divide(BigDecimal.valueOf(divisor), MathContext.DECIMAL64);
    }
    return Objects.requireNonNull(Values.normalizeNumber(quotient));
  }

  private static List<Row> listRows(LocalNetwork network, String sql) {
    Answer answer =
        network.executeQuery(
            "a", network.parseQuery("a", sql, List.of()), Map.of(), ExecutionLimits.DEFAULT);
    assertThat(answer.unreached()).isEmpty();
    return answer.rows();
  }
}
