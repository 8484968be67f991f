package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.ReferenceEvaluator;

/**
 * Splits letters and books of one box by random rules under {@code SET KEYS BY ROW}. A join of the
 * rows of two rules must pair the fields of each source row, and those of different rows only if
 * the key is listed {@code BY VALUE}. Each value names its field and row, so the expected rows
 * depend on no key compiler.
 */
final class KeysByRowTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 100);
  private static final List<String> SOURCE_TABLES = List.of("letter", "book");
  private static final List<String> FIELDS = List.of("title", "place", "sender", "addressee");
  private static final List<Integer> ROW_IDS = List.of(1, 2);

  /**
   * A rule that writes {@code fields} to {@code first} and {@code second}, and its index to {@code
   * rule}. It reads only the row {@code onlyRowId}, or all if that is 0.
   */
  private record Rule(String source, String target, List<String> fields, int onlyRowId) {
    List<String> listValues() {
      return ROW_IDS.stream()
          .filter(id -> onlyRowId == 0 || id == onlyRowId)
          .map(id -> fields.getFirst() + " " + source + id)
          .toList();
    }

    /** Returns whether this rule only repeats cells of {@code other}, as a fallback for it does. */
    boolean repeatsRule(Rule other) {
      return source.equals(other.source)
          && target.equals(other.target)
          && Collections.indexOfSubList(other.fields, fields) == 0;
    }
  }

  @TempDir Path scratchDirectory;

  @TestFactory
  Stream<DynamicTest> twoRulesPairDifferentRowsOnlyThroughAListedKey() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .mapToObj(seed -> dynamicTest("seed " + seed, () -> checkSeed(seed)));
  }

  @Test
  void prefixedCopyOfANaturalKeyInAnUndeclaredColumnPairsNoRows() {
    String sql =
        """
        SET KEYS BY ROW;
        INSERT INTO b.unit (code, first) SELECT box, title FROM a.letter;
        INSERT INTO b.party (code, first) SELECT box, place FROM a.letter;
        INSERT INTO b.note (first) SELECT box FROM a.letter;
        INSERT INTO b.note (first) SELECT 'A ' || box FROM ONLY a.letter""";
    CaseFile caseFile =
        new CaseFile(
            "prefixed_copy",
            null,
            new TreeMap<>(Map.of("a", createSource(), "b", createTarget(true))),
            new TreeMap<>(Map.of("a_to_b", sql)),
            List.of());
    try (LocalNetwork network = new LocalNetwork(caseFile.writeNetwork(scratchDirectory))) {
      Query query =
          network.parseQuery(
              "b",
              "SELECT u.first, p.first FROM unit u JOIN party p ON p.code = u.code",
              List.of());
      Answer answer = network.executeQuery("b", query, Map.of(), ExecutionLimits.DEFAULT);
      assertThat(answer.rows().stream().map(Row::toList))
          .containsExactlyInAnyOrder(
              List.of("title letter1", "place letter1"), List.of("title letter2", "place letter2"));
    }
  }

  private void checkSeed(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean hasNaturalKey = random.nextBoolean();
    boolean isListed = random.nextInt(4) == 0;
    List<Rule> rules = drawRules(random);
    StringJoiner sql = new StringJoiner(";\n").add("SET KEYS BY ROW");
    if (isListed) {
      sql.add(
          "SET KEYS BY VALUE FOR "
              + (hasNaturalKey ? rules.getLast().target() + ".code" : "'record'"));
    }
    for (int index = 0; index < rules.size(); index++) {
      sql.add(formatRule(rules.get(index), index, hasNaturalKey));
    }
    CaseFile caseFile =
        new CaseFile(
            "seed" + seed,
            null,
            new TreeMap<>(Map.of("a", createSource(), "b", createTarget(hasNaturalKey))),
            new TreeMap<>(Map.of("a_to_b", sql.toString())),
            List.of());
    try (LocalNetwork network =
        new LocalNetwork(caseFile.writeNetwork(scratchDirectory.resolve(caseFile.name())))) {
      ReferenceEvaluator reference = network.getData().chaseStoredRows();
      for (int left = 0; left < rules.size(); left++) {
        for (int right = 0; right < left; right++) {
          if (rules.get(left).repeatsRule(rules.get(right))
              || rules.get(right).repeatsRule(rules.get(left))) {
            continue;
          }
          Query query = network.parseQuery("b", formatJoin(rules, left, right), List.of());
          Answer answer = network.executeQuery("b", query, Map.of(), ExecutionLimits.DEFAULT);
          assertThat(answer.unreached()).isEmpty();
          for (List<Row> rows :
              List.of(answer.rows(), reference.evaluateQuery("b", query).rows())) {
            assertThat(rows.stream().map(Row::toList))
                .as("rules %d and %d of %s", left, right, sql)
                .containsExactlyInAnyOrderElementsOf(
                    listExpectedRows(rules.get(left), rules.get(right), isListed));
          }
        }
      }
    }
  }

  /** With two source tables each fills {@code unit}, since one would else refer to the other. */
  private static List<Rule> drawRules(Random random) {
    List<String> sources = SOURCE_TABLES.subList(0, 1 + random.nextInt(2));
    List<Rule> rules = new ArrayList<>();
    for (String source : sources) {
      int ruleCount = (sources.size() == 1 ? 2 : 1) + random.nextInt(2);
      for (int index = 0; index < ruleCount; index++) {
        List<String> fields = new ArrayList<>(FIELDS);
        Collections.shuffle(fields, random);
        String target =
            sources.size() > 1 && index == 0
                ? "unit"
                : List.of("unit", "party", "party", "note").get(random.nextInt(4));
        int onlyRowId = random.nextInt(3) == 0 ? ROW_IDS.get(random.nextInt(2)) : 0;
        rules.add(new Rule(source, target, fields.subList(0, 1 + random.nextInt(2)), onlyRowId));
      }
    }
    return rules;
  }

  private static List<List<Object>> listExpectedRows(Rule left, Rule right, boolean isListed) {
    List<List<Object>> rows = new ArrayList<>();
    for (String first : left.listValues()) {
      for (String second : right.listValues()) {
        if (isListed || second.endsWith(first.substring(first.indexOf(' ')))) {
          rows.add(List.of(first, second));
        }
      }
    }
    return rows;
  }

  private static String formatJoin(List<Rule> rules, int left, int right) {
    return """
        SELECT x.first, y.first FROM %s x JOIN %s y ON y.code = x.code
        WHERE x.rule = %d AND y.rule = %d AND x.first IS NOT NULL AND y.first IS NOT NULL"""
        .formatted(rules.get(left).target(), rules.get(right).target(), left, right);
  }

  /** The sender and the addressee are one column of a joined table, in two roles. */
  private static String formatRule(Rule rule, int index, boolean hasNaturalKey) {
    List<String> outputs = new ArrayList<>(List.of("NULL", "NULL"));
    StringBuilder clauses = new StringBuilder("a." + rule.source() + " s");
    for (String field : rule.fields()) {
      boolean isJoined = field.equals("sender") || field.equals("addressee");
      outputs.set(rule.fields().indexOf(field), isJoined ? field + ".name" : "s." + field);
      if (isJoined) {
        clauses.append(
            " JOIN a.%1$s_name %2$s ON %2$s.record_id = s.id AND %2$s.role = '%2$s'"
                .formatted(rule.source(), field));
      }
    }
    if (rule.onlyRowId() > 0) {
      clauses.append(" WHERE s.kind = 'kind ").append(rule.onlyRowId()).append("'");
    }
    return "INSERT INTO b.%s SELECT %s, %d, %s FROM %s"
        .formatted(
            rule.target(),
            hasNaturalKey ? "s.box" : "MAKE_KEY('record', s.box)",
            index,
            String.join(", ", outputs),
            clauses);
  }

  private static CaseFile.Peer createSource() {
    StringJoiner sql = new StringJoiner(";\n");
    for (String table : SOURCE_TABLES) {
      sql.add(
          """
          CREATE TABLE %1$s (id INTEGER PRIMARY KEY, box TEXT, kind TEXT, title TEXT, place TEXT);
          CREATE TABLE %1$s_name (record_id INTEGER REFERENCES %1$s, role TEXT, name TEXT)"""
              .formatted(table));
      for (int id : ROW_IDS) {
        sql.add(
            """
            INSERT INTO %1$s VALUES (%2$d, 'Box 7', 'kind %2$d', 'title %1$s%2$d', 'place %1$s%2$d');
            INSERT INTO %1$s_name
            VALUES (%2$d, 'sender', 'sender %1$s%2$d'), (%2$d, 'addressee', 'addressee %1$s%2$d')"""
                .formatted(table, id));
      }
    }
    return new CaseFile.Peer(sql.toString(), "tables: all\n");
  }

  private static CaseFile.Peer createTarget(boolean hasNaturalKey) {
    String sql =
        Stream.of("unit", "party", "note")
            .map(
                table ->
                    "CREATE TABLE %s (code %s %s, rule INTEGER, first TEXT, second TEXT)"
                        .formatted(
                            table,
                            hasNaturalKey ? "TEXT" : "INTEGER",
                            table.equals("unit") ? "PRIMARY KEY" : "REFERENCES unit"))
            .collect(Collectors.joining(";\n"));
    return new CaseFile.Peer(
        sql, hasNaturalKey ? "tables: all\npeer_scoped: [unit.code]\n" : "tables: all\n");
  }
}
