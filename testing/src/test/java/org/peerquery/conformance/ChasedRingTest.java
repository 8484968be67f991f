package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.UnreachedReason;
import org.peerquery.reference.CaseFile;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/**
 * Compares chased answers with rows that follow from the stored data, without the reference
 * evaluator, whose code the chase shares.
 *
 * <p>Each ring member stores letters that reply to its earlier ones, and counts years from its own
 * offset. One mapping also lets a letter reply to what its predecessor replies to, so rewriting
 * does not close. A portal splits each letter over two tables. The members use the same codes,
 * titles and senders, so a join across members or records adds a row.
 */
final class ChasedRingTest {
  private static final String PORTAL = "portal";
  private static final String PORTAL_SQL =
      """
      CREATE TABLE document (id INTEGER PRIMARY KEY, title TEXT, year INTEGER);
      CREATE TABLE reply (document_id INTEGER REFERENCES document (id), sender TEXT, reply_to INTEGER);
      """;
  private static final String QUERY =
      "SELECT d.title, d.year, r.sender, r.reply_to FROM document d JOIN reply r ON r.document_id = d.id";

  /** {@code code} is the index in the member's list. A {@code replyTo} of -1 names no letter. */
  private record Letter(int code, int replyTo, String title, String sender, long year) {}

  @TempDir Path directory;

  private final Map<String, List<Letter>> lettersByPeer = new TreeMap<>();
  private final Planner planner = new Planner();
  private QueryPlan lastPlan;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("networkCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void chasedAnswerHasEachStoredLetterWithItsOwnValues(int seed) {
    CaseFile ring = generateRing(new Random(seed));
    try (LocalNetwork network = new LocalNetwork(ring.writeNetwork(directory), this::planQuery)) {
      checkAnswer(network, "", _ -> true);
      checkAnswer(network, " WHERE r.sender = 's0'", letter -> letter.sender().equals("s0"));
      checkAnswer(network, " WHERE d.year > 1801", letter -> letter.year() > 1801);
    }
  }

  private void checkAnswer(LocalNetwork network, String condition, Predicate<Letter> filter) {
    Query query = network.parseQuery(PORTAL, QUERY + condition, List.of());
    Answer answer = network.executeQuery(PORTAL, query, Map.of(), ExecutionLimits.DEFAULT);

    assertThat(lastPlan.goalPlans().values())
        .flatExtracting(GoalPlan::unplanned)
        .filteredOn(peer -> peer.reason() == UnreachedReason.REWRITING_LIMIT)
        .extracting(GoalPlan.UnplannedPeer::peer)
        .as("the chased peers")
        .containsAll(lettersByPeer.keySet());
    assertThat(answer.unreached()).isEmpty();
    Map<List<Object>, Set<String>> sourcesByRow = new HashMap<>();
    for (int index = 0; index < answer.rows().size(); index++) {
      sourcesByRow.put(answer.rows().get(index).toList(), Set.copyOf(answer.sources().get(index)));
    }
    assertThat(sourcesByRow)
        .as(condition)
        .hasSameSizeAs(answer.rows())
        .containsExactlyInAnyOrderEntriesOf(computeExpectedSources(filter));
  }

  /** A letter has one row for each of its direct and indirect predecessors at its own member. */
  private Map<List<Object>, Set<String>> computeExpectedSources(Predicate<Letter> filter) {
    Map<List<Object>, Set<String>> sourcesByRow = new HashMap<>();
    lettersByPeer.forEach(
        (peer, letters) -> {
          for (Letter letter : letters.stream().filter(filter).toList()) {
            int code = letter.code();
            while (code >= 0) {
              code = letters.get(code).replyTo();
              sourcesByRow
                  .computeIfAbsent(
                      List.of(letter.title(), letter.year(), letter.sender(), (long) code),
                      _ -> new TreeSet<>())
                  .add(peer);
            }
          }
        });
    return sourcesByRow;
  }

  private CaseFile generateRing(Random random) {
    int peerCount = random.nextInt(2, 5);
    int[] offsets = random.ints(peerCount, 0, 1000).toArray();
    int recursiveIndex = random.nextInt(peerCount);
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    peers.put(PORTAL, new CaseFile.Peer(PORTAL_SQL, "tables: all\n"));
    mappings.put(
        "p0_to_portal",
        """
      INSERT INTO portal.document (id, title, year) SELECT MAKE_KEY('letter', code), title, year - %d FROM p0.letter;
      INSERT INTO portal.reply (document_id, sender, reply_to) SELECT MAKE_KEY('letter', code), sender, reply_to FROM p0.letter
      """
            .formatted(offsets[0]));
    for (int index = 0; index < peerCount; index++) {
      int nextIndex = (index + 1) % peerCount;
      List<Letter> letters = generateLetters(random);
      lettersByPeer.put("p" + index, letters);
      peers.put("p" + index, createPeer(letters, offsets[index]));
      String rule =
          "INSERT INTO p%d.letter SELECT l.code, %%s.reply_to, l.title, l.sender, l.year + %d - %d FROM p%d.letter l%%s;"
              .formatted(nextIndex, offsets[nextIndex], offsets[index], index);
      String join = " JOIN p%d.letter r ON r.code = l.reply_to".formatted(index);
      mappings.put(
          "p%d_to_p%d".formatted(index, nextIndex),
          rule.formatted("l", "") + (index == recursiveIndex ? rule.formatted("r", join) : ""));
    }
    return new CaseFile("ring", null, peers, mappings, List.of());
  }

  private static List<Letter> generateLetters(Random random) {
    List<Letter> letters = new ArrayList<>();
    for (int code = 0, count = random.nextInt(20, 40); code < count; code++) {
      letters.add(
          new Letter(
              code,
              Math.max(-1, code - random.nextInt(1, 3)),
              "t" + random.nextInt(8),
              "s" + random.nextInt(8),
              1800 + random.nextInt(4)));
    }
    return letters;
  }

  private static CaseFile.Peer createPeer(List<Letter> letters, int yearOffset) {
    StringBuilder sql =
        new StringBuilder(
            "CREATE TABLE letter (code INTEGER, reply_to INTEGER, title TEXT, sender TEXT, year INTEGER);");
    for (Letter letter : letters) {
      sql.append(
          "INSERT INTO letter VALUES (%d, %d, '%s', '%s', %d);"
              .formatted(
                  letter.code(),
                  letter.replyTo(),
                  letter.title(),
                  letter.sender(),
                  letter.year() + yearOffset));
    }
    return new CaseFile.Peer(sql.toString(), "tables: all\n");
  }

  private QueryPlan planQuery(MappingGraph graph, String peer, Query query, Deadline deadline) {
    lastPlan = planner.planQuery(graph, peer, query, deadline);
    return lastPlan;
  }
}
