package org.peerquery.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Layout;
import org.peerquery.postgres.catalog.CatalogResult;
import org.peerquery.postgres.catalog.SystemCatalog;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.syntax.Lexer;
import org.peerquery.storage.DatabaseServer;

/** A random expression that PostgreSQL evaluates has the same value at a peer, or is refused. */
final class RandomCatalogExpressionTest {
  private static final int SEED_COUNT = Integer.getInteger("catalog.seeds", 2_000);

  /** Selects types that both catalogs have. */
  private static final String FROM_CLAUSE =
      " FROM pg_type t WHERE oid IN (16, 23, 25) ORDER BY t.oid";

  private static final Pattern PLACEHOLDER = Pattern.compile("#[ibta]");

  /** By placeholder: integer, boolean, text and array. */
  private static final Map<String, List<String>> LEAVES =
      Map.of(
          "#i",
          splitForms(
              "0; 1; 2; 7; -3; 25; typlen; oid; '5'; ' 4'; NULL; 2147483647; 9223372036854775807; 1.5; 2.0"),
          "#b",
          splitForms("true; false; typisdefined; typnotnull; 't'; 'no'; NULL"),
          "#t",
          splitForms("'a'; 'Bo'; ''; 'a b'; '1'; 'b%'; '_o%'; 'NULL'; typname; typcategory; NULL"),
          "#a",
          splitForms("'{1,25}'; '{}'; '{a,\"a b\",NULL}'; ARRAY[1, 4]; ARRAY['a', NULL]; NULL"));

  private static final Map<String, List<String>> FORMS =
      Map.of(
          "#i",
          splitForms(
              """
              #i + #i; #i - #i; #i * #i; #i / #i; #i % #i; - #i; abs(#i); length(#t); #b::int; #t::int8
              CAST(#i AS oid); #i::int; #i OPERATOR(pg_catalog.*) #i; array_length(#a, 1); (#a)[#i]
              coalesce(#i, #i); nullif(#i, #i); CASE WHEN #b THEN #i ELSE #i END
              (SELECT sum(x) FROM (VALUES (#i), (#i)) v(x)); (SELECT count(*) FROM unnest(#a) x WHERE x > #i)
              (SELECT #i UNION SELECT #i ORDER BY 1 DESC LIMIT 1)"""),
          "#b",
          splitForms(
              """
              #i = #i; #i < #i; #t = #t; #t >= #t; #b <> #b; #b AND #b; #b OR #b; NOT #b; #i::bool
              #i IS NULL; #b IS NOT TRUE; #i IS DISTINCT FROM #i; #t IS NOT DISTINCT FROM #t
              #i BETWEEN #i AND #i; #i IN (#i, #i); #t NOT IN (#t, #t); #i NOT IN (SELECT #i)
              #t LIKE #t; #t NOT ILIKE #t; #t ~ #t; #t !~* #t; #i = ANY (#a); #t <> ALL (#a); #a = #a
              coalesce(#b, #b); CASE #i WHEN #i THEN #b END; EXISTS (SELECT 1 WHERE #b)
              (SELECT typlen FROM (SELECT #b AS typlen) s)"""),
          "#t",
          splitForms(
              """
              #t || #t; #t || #i; #b || #t; #i::text; CAST(#b AS varchar); #a::text; #t::varchar(1)
              #t::"char"; oid::regtype; upper(#t); trim(#t); replace(#t, #t, #t); substr(#t, #i, #i)
              substring(#t, #i); array_to_string(#a, #t); CASE #t WHEN #t THEN #t ELSE #t END
              nullif(#t, #t); (SELECT min(x) FROM (SELECT #t AS x UNION ALL SELECT #t) s)
              (SELECT string_agg(x, ',' ORDER BY x) FROM unnest(#a) x)"""),
          "#a",
          splitForms(
              "ARRAY[#i, #i]; ARRAY[#t]; ARRAY[#b, #b]; #a || #a; #a::text[]; #a::int[]; ARRAY(SELECT #t)"));

  @Test
  void expressionEqualsThatOfPostgresOrIsRefused() throws Exception {
    List<String> mismatches = new ArrayList<>();
    int validCount = 0;
    int answeredCount = 0;
    try (DatabaseServer server = DatabaseServer.startServer(DatabaseServer.Engine.POSTGRESQL);
        Connection connection = server.openConnection(server.getSystemDatabase());
        Statement statement = connection.createStatement();
        SystemCatalog catalog = new SystemCatalog("bonn")) {
      statement.execute("CREATE DATABASE code_points TEMPLATE template0 LOCALE 'C'");
      try (Connection reference = server.openConnection("code_points")) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
          Random random = new Random(seed);
          String sql =
              "SELECT " + generateExpression(random, pickType(random), 1 + seed % 3) + FROM_CLAUSE;
          List<@Nullable String> expected = queryPostgres(reference, sql);
          List<@Nullable String> actual = queryCatalog(catalog, sql);
          validCount += expected.isEmpty() ? 0 : 1;
          if (!expected.isEmpty() && !actual.isEmpty()) {
            answeredCount++;
            if (!actual.equals(expected)) {
              mismatches.add("seed %d: %s gives %s, not %s".formatted(seed, sql, actual, expected));
            }
          }
        }
      }
    }
    System.out.printf("%d valid expressions, %d answered%n", validCount, answeredCount);
    assertThat(mismatches).isEmpty();
    assertThat(validCount).isGreaterThan(SEED_COUNT / 3);
    assertThat(answeredCount).isGreaterThan(validCount * 3 / 4);
  }

  /** Some operands have another type than their operator expects, and some lack parentheses. */
  private static String generateExpression(Random random, String type, int depth) {
    List<String> choices = (depth == 0 ? LEAVES : FORMS).getOrDefault(type, List.of());
    return PLACEHOLDER
        .matcher(choices.get(random.nextInt(choices.size())))
        .replaceAll(
            placeholder -> {
              String operandType = random.nextInt(10) == 0 ? pickType(random) : placeholder.group();
              String operand = generateExpression(random, operandType, random.nextInt(depth));
              return Matcher.quoteReplacement(
                  random.nextInt(3) == 0 ? operand : "(" + operand + ")");
            });
  }

  private static String pickType(Random random) {
    return "#" + "ibta".charAt(random.nextInt(4));
  }

  /** Returns the cells, or nothing for an error. */
  private static List<@Nullable String> queryPostgres(Connection connection, String sql) {
    List<@Nullable String> cells = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        cells.add(rows.getString(1));
      }
      return cells;
    } catch (SQLException _) {
      return List.of();
    }
  }

  /** Returns the cells, or nothing for a refusal. */
  private static List<@Nullable String> queryCatalog(SystemCatalog catalog, String sql) {
    try {
      CatalogResult result =
          catalog
              .submitQuery(
                  Lexer.splitStatements(sql).getFirst(),
                  List.of(),
                  new Layout(List.of()),
                  Map.of(),
                  1)
              .join();
      List<@Nullable String> cells = new ArrayList<>();
      result.rows().forEach(row -> cells.add(row.getFirst()));
      return cells;
    } catch (CompletionException failure) {
      assertThat(failure.getCause()).as(sql).isInstanceOf(PostgresException.class);
      return List.of();
    }
  }

  private static List<String> splitForms(String text) {
    return List.of(text.split("; |\n", -1));
  }
}
