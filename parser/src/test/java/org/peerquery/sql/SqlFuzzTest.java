package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.model.PeerQueryException;

class SqlFuzzTest {
  private static final QueryParser PARSER = new QueryParser();
  private static final List<String> QUERIES =
      List.of(
          "SELECT l.title AS t , CAST ( l.year AS TEXT ) AS y FROM letter AS l LEFT JOIN person AS p ON p.id = l.sender_id WHERE l.year IN ( 1 , 2 ) AND l.title LIKE 'a' ORDER BY t DESC LIMIT 3 OFFSET 1",
          "SELECT LOWER ( l.title ) AS t FROM letter AS l WHERE l.year BETWEEN 1 AND 2 UNION SELECT TRIM ( p.name ) AS t FROM person AS p WHERE p.name IS NOT NULL");
  private static final String MAPPING =
      "INSERT INTO b.document ( id , title ) SELECT MAKE_KEY ( 'k' , l.* ) AS k , CASE l.year WHEN 1 THEN 'a' || 'b' END AS t FROM ONLY w.letter AS l JOIN w.person AS p ON p.id = l.sender_id WHERE l.year = 2 + 1";

  /** Every keyword and operator that JSqlParser knows. */
  private static final List<String> TOKENS =
      Arrays.stream(CCJSqlParserConstants.tokenImage)
          .map(
              image ->
                  image.startsWith("\"")
                      ? image.substring(1, image.length() - 1)
                      : image.replaceFirst("^<K_(\\w+)>$", "$1"))
          .filter(image -> !image.matches("<\\w+>"))
          .toList();

  private static @Nullable Object compileText(String sql) {
    try {
      return sql.startsWith("INSERT")
          ? MappingParserTest.parseMapping(sql)
          : PARSER.parseQuery(sql, List.of(), "bonn", QueryParserTest.LAYOUT);
    } catch (PeerQueryException refusal) {
      assertThat(refusal.getMessage()).as(sql).containsPattern("line [1-9]|parameters");
      return null;
    } catch (RuntimeException crash) {
      throw new AssertionError(sql, crash);
    }
  }

  @Test
  void ignoresNoInsertedToken() {
    assertThat(TOKENS).hasSizeGreaterThan(400).contains("LATERAL");
    Random random = new Random(1);
    Set<String> neutral = new TreeSet<>();
    for (String sql : Stream.concat(QUERIES.stream(), Stream.of(MAPPING)).toList()) {
      Object original = Objects.requireNonNull(compileText(sql));
      List<String> words = List.of(sql.split(" ", -1));
      for (int index = 1; index <= words.size(); index++) {
        for (String token :
            TOKENS.stream()
                .filter(_ -> random.nextInt(Integer.getInteger("fuzz.stride", 10)) == 0)
                .toList()) {
          List<String> changed = new ArrayList<>(words);
          changed.add(index, token);
          if (original.equals(compileText(String.join(" ", changed)))) {
            neutral.add(token.matches("\\w+") ? words.get(index - 1) + " " + token : token);
          }
        }
      }
    }
    assertThat(neutral)
        .isNotEmpty()
        .isSubsetOf(
            "SELECT DISTINCT",
            "SELECT ALL",
            "UNION DISTINCT",
            "l INNER",
            "LEFT OUTER",
            "JOIN ONLY",
            "1 ROW",
            "1 ROWS",
            "+");
  }

  /** A repeated clause must not replace or drop its first occurrence. */
  @Test
  void ignoresNoRepeatedRunOfTokens() {
    Set<String> neutral = new TreeSet<>();
    for (String sql : Stream.concat(QUERIES.stream(), Stream.of(MAPPING)).toList()) {
      Object original = Objects.requireNonNull(compileText(sql));
      List<String> words = List.of(sql.split(" ", -1));
      for (int start = 0; start < words.size(); start++) {
        for (int end = start + 1; end <= Math.min(words.size(), start + 12); end++) {
          if (original.equals(
              compileText(
                  String.join(" ", words.subList(0, end))
                      + " "
                      + String.join(" ", words.subList(start, words.size()))))) {
            neutral.add(String.join(" ", words.subList(start, end)));
          }
        }
      }
    }
    assertThat(neutral).containsExactlyInAnyOrder("+", "1 ,", ", 2", "WHEN 1 THEN 'a' || 'b'");
  }

  @Test
  void refusesMutatedTextWithoutCrashing() {
    Random random = new Random(Long.getLong("fuzz.seed", 1));
    int acceptedCount = 0;
    for (int round = 0; round < Integer.getInteger("fuzz.rounds", 5_000); round++) {
      List<String> words =
          new ArrayList<>(
              List.of((round % 3 == 2 ? MAPPING : QUERIES.get(round % 3)).split(" ", -1)));
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        int index = random.nextInt(words.size());
        String word =
            switch (random.nextInt(4)) {
              case 0 -> "";
              case 1 -> TOKENS.get(random.nextInt(TOKENS.size()));
              case 2 -> words.get(random.nextInt(words.size()));
              default ->
                  words.get(index).substring(random.nextInt(words.get(index).length() + 1))
                      + (char) random.nextInt(256);
            };
        words.set(index, random.nextInt(4) == 0 ? word + " " + words.get(index) : word);
      }
      acceptedCount += compileText(String.join(" ", words)) == null ? 0 : 1;
    }
    assertThat(acceptedCount).isPositive();
  }
}
