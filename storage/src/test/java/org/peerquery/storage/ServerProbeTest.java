package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectValue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Term;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** An index probe returns every row that a scan finds. */
class ServerProbeTest extends ServerEngineFixture {
  private static final int VALUE_COUNT = Integer.getInteger("probeValueCount", 80);

  private final Random random = new Random(Long.getLong("probeSeed", 1));

  private void checkProbes(String database) throws IOException {
    Catalog catalog =
        SqliteFixture.openCatalog(directory, server.formatSettings(database) + "tables: all");
    assertThat(ProbeChecker.findMisses(catalog, random)).isEmpty();
  }

  /** The rows without a value make the server prefer the index. */
  private void createTable(Connection connection, String name, String type, List<String> valueSqls)
      throws SQLException {
    createTable(connection, name, type, "v", valueSqls);
  }

  private void createTable(
      Connection connection, String name, String type, String indexKeySql, List<String> valueSqls)
      throws SQLException {
    Jdbc.executeSql(
        connection,
        """
        CREATE TABLE %1$s (v %2$s, padding INTEGER); CREATE INDEX %1$s_v ON %1$s (%6$s);
        INSERT INTO %1$s (v) VALUES (%3$s)%4$s; ANALYZE %5$s %1$s
        """
            .formatted(
                name,
                type,
                String.join("), (", valueSqls),
                ", (NULL)".repeat(4 * valueSqls.size() + 300),
                isPostgres() ? "" : "TABLE",
                indexKeySql));
  }

  private List<String> createValueSqls() {
    return ProbeChecker.createValues(random, VALUE_COUNT).stream()
        .map(value -> HexFormat.of().formatHex(value.getBytes(StandardCharsets.UTF_8)))
        .map((isPostgres() ? "convert_from('\\x%s', 'UTF8')" : "_utf8mb4 x'%s'")::formatted)
        .toList();
  }

  /** Returns {@code format} filled with the hex digits of each byte that is not ASCII. */
  private static List<String> formatHighBytes(String format) {
    return IntStream.range(0x80, 0x100).mapToObj(format::formatted).toList();
  }

  @Test
  void ofPeriodsInEachStoredType() throws Exception {
    List<String> dates = new ArrayList<>(PeriodSamples.DATES);
    server.createDatabase("periods", "SELECT 1");
    try (Connection connection = server.openConnection("periods")) {
      if (!isPostgres()) {
        Jdbc.executeSql(connection, "SET sql_mode = ''");
        dates.addAll(PeriodSamples.ZERO_DATES);
      }
      List<String> texts = PeriodSamples.quoteTexts(PeriodSamples.listTexts());
      createTable(connection, "a", "VARCHAR(40)", texts);
      createTable(connection, "b", "DATE", PeriodSamples.quoteTexts(dates));
      createTable(
          connection,
          "c",
          isPostgres() ? "TIMESTAMP" : "DATETIME",
          PeriodSamples.quoteTexts(dates));
      createTable(connection, "d", "INTEGER", PeriodSamples.YEARS);
      createTable(connection, "e", "VARCHAR(40)", texts);
    }
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory,
            server.formatSettings("periods")
                + "tables: all\ntypes: {a.v: period, b.v: period, c.v: period, d.v: period}");
    assertThat(ProbeChecker.findMisses(catalog, _ -> PeriodSamples.listDomains())).isEmpty();
    for (int tableIndex : List.of(1, 2)) {
      assertThat(SqliteFixture.scanRows(catalog, tableIndex))
          .containsAll(
              dates.stream()
                  .map(date -> "[" + DatePeriod.normalizeSpelling(date) + ", null]")
                  .toList());
    }
  }

  @Test
  void underEachMariaDbCollation() throws Exception {
    assumeFalse(isPostgres());
    server.createDatabase("collated", "DO 0");
    String collations =
        "utf8mb4_bin utf8mb4_general_ci utf8mb4_unicode_ci utf8mb4_unicode_520_ci utf8mb4_czech_ci"
            + " utf8mb3_general_ci utf8mb3_unicode_ci utf16_general_ci utf32_unicode_ci ucs2_bin"
            + " latin1_swedish_ci latin1_german2_ci "
            + (engine == Engine.MYSQL
                ? "utf8mb4_0900_bin utf8mb4_0900_ai_ci utf8mb4_0900_as_cs utf8mb4_ja_0900_as_cs"
                : "utf8mb4_nopad_bin utf8mb4_uca1400_ai_ci utf8mb4_uca1400_as_cs"
                    + " utf8mb4_uca1400_ai_cs utf8mb4_uca1400_nopad_ai_ci utf8mb4_thai_520_w2"
                    + " utf8mb4_uca1400_nopad_ai_cs");
    try (Connection connection = server.openConnection("collated")) {
      Jdbc.executeSql(connection, "SET sql_mode = ''");
      for (String collation : collations.split(" ", -1)) {
        createTable(connection, collation, "VARCHAR(40) COLLATE " + collation, createValueSqls());
        createTable(
            connection,
            collation + "_prefix",
            "VARCHAR(40) COLLATE " + collation,
            "v(2)",
            createValueSqls());
        createTable(
            connection, collation + "_filled", "CHAR(2) COLLATE " + collation, createValueSqls());
      }
      createTable(connection, "padded", "CHAR(40)", createValueSqls());
    }
    checkProbes("collated");
  }

  @Test
  void inEachMariaDbCharacterSetAndType() throws Exception {
    assumeFalse(isPostgres());
    server.createDatabase("encoded", "DO 0");
    try (Connection connection = server.openConnection("encoded")) {
      Jdbc.executeSql(connection, "SET sql_mode = ''");
      for (String name :
          "ascii latin1 latin2 latin5 cp1250 cp1251 cp850 greek koi8r".split(" ", -1)) {
        createTable(
            connection, name, "VARCHAR(8) CHARACTER SET " + name, formatHighBytes("x'61%x62'"));
      }
      for (String name : List.of("cp932", "sjis")) {
        createTable(
            connection,
            name,
            "VARCHAR(8) CHARACTER SET " + name,
            List.of("x'61eee0'", "x'62fbfc'", "x'638790'", "x'615c62'", "x'61815f'", "x'617e'"));
      }
      List<String> members = List.of("'3'", "'1'", "'0'", "'letter'", "'Müll'", "''", "'invalid'");
      createTable(connection, "digits", "ENUM('3', '1', '0', 'letter', 'Müll', '')", members);
      createTable(connection, "words", "ENUM('letter', 'Müll')", members);
      createTable(connection, "flags", "SET('3', '1', 'letter')", members);
      if (engine == Engine.MARIADB) {
        createTable(connection, "addresses", "INET6", List.of("'2001:db8::1'", "'2001:db8:1::1'"));
      }
    }
    checkProbes("encoded");
  }

  @Test
  void underEachPostgresCollation() throws Exception {
    assumeTrue(isPostgres());
    server.executeSql(
        "postgres",
        "CREATE DATABASE icu TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'und' LOCALE 'C.UTF-8'");
    try (Connection connection = server.openConnection("icu")) {
      Jdbc.executeSql(connection, "CREATE EXTENSION citext");
      List<String> types =
          List.of("TEXT", "TEXT COLLATE \"C\"", "TEXT COLLATE \"cs-x-icu\"", "CHAR(40)", "CITEXT");
      for (int index = 0; index < types.size(); index++) {
        createTable(connection, "t" + index, types.get(index), createValueSqls());
      }
      for (String name : List.of("patterned", "collated")) {
        createTable(connection, name, "VARCHAR(40)", createValueSqls());
      }
      Jdbc.executeSql(
          connection,
          "CREATE INDEX ON patterned (v text_pattern_ops); CREATE INDEX ON collated (v COLLATE \"C\")");
      Jdbc.executeSql(
          connection,
          "INSERT INTO t4 SELECT 'ΚΩΝΣ' || n || 'Τ' FROM unnest('{Α,Β,Γ,Δ,Ε,Ζ,Η,Θ,Ι,Κ,Λ,Μ}'::text[]) n");
    }
    checkProbes("icu");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EUC_JP", "LATIN1", "LATIN2", "LATIN5", "LATIN9", "WIN1250", "WIN1251", "WIN1252",
        "WIN1253", "WIN1254", "WIN1257"
      })
  void inEachPostgresEncoding(String encoding) throws Exception {
    assumeTrue(isPostgres());
    String database = encoding.toLowerCase(Locale.ROOT);
    server.executeSql(
        "postgres",
        "CREATE DATABASE %s ENCODING '%s' TEMPLATE template0".formatted(database, encoding));
    server.executeSql(
        database,
        """
        CREATE TABLE person (name TEXT); CREATE INDEX ON person (name);
        DO $$ DECLARE code_point int; BEGIN
          FOR code_point IN SELECT generate_series(128, 1200) UNION SELECT generate_series(8208, 8500) UNION VALUES (39641), (65374) LOOP
            BEGIN INSERT INTO person VALUES ('x' || unistr('\\' || lpad(to_hex(code_point), 4, '0')));
            EXCEPTION WHEN untranslatable_character THEN NULL; END;
          END LOOP; END $$
        """);
    checkProbes(database);
  }

  @Test
  void ofAccentedKeysThatFillTheIndex() throws Exception {
    assumeFalse(isPostgres());
    server.createDatabase("accented", "ALTER DATABASE accented COLLATE utf8mb4_unicode_ci");
    List<String> values =
        PeriodSamples.quoteTexts(List.of("Göt", "Sömmerring", "So\u0308mmerring", "Ko\u0308"));
    try (Connection connection = server.openConnection("accented")) {
      Jdbc.executeSql(connection, "SET sql_mode = ''");
      createTable(connection, "filled", "CHAR(3)", values);
      createTable(connection, "prefixed", "VARCHAR(40)", "v(5)", values);
    }
    checkProbes("accented");
  }

  @Test
  void ofViewsThatMergeSpellings() throws Exception {
    server.createDatabase("merged", isPostgres() ? "CREATE EXTENSION citext" : "DO 0");
    try (Connection connection = server.openConnection("merged")) {
      createTable(
          connection,
          "t",
          isPostgres() ? "CITEXT" : "VARCHAR(40) COLLATE utf8mb4_unicode_ci",
          "padding",
          createValueSqls());
      Jdbc.executeSql(
          connection,
          """
          INSERT INTO t (v) SELECT upper(v) FROM t; CREATE VIEW grouped AS SELECT v FROM t GROUP BY v;
          CREATE VIEW deduplicated AS SELECT DISTINCT v FROM t; CREATE VIEW united AS SELECT v FROM t UNION SELECT v FROM t
          """);
    }
    checkProbes("merged");
  }

  @Test
  void ofAViewThatGroupsEqualTextSeparately() throws Exception {
    assumeFalse(isPostgres());
    server.createDatabase(
        "ignorable",
        """
        CREATE TABLE t (v VARCHAR(40) COLLATE utf8mb4_unicode_ci); INSERT INTO t VALUES ('a'), ('a \u0653');
        CREATE VIEW grouped AS SELECT v FROM t GROUP BY v
        """);
    checkPointProbes("ignorable", "tables: all");
  }

  @Test
  void ofComputedDecimals() throws Exception {
    server.createDatabase("computed", "SELECT 1");
    try (Connection connection = server.openConnection("computed")) {
      createTable(
          connection,
          "t",
          "INTEGER",
          random.ints(40, -999, 999).mapToObj(String::valueOf).toList());
    }
    checkPointProbes(
        "computed",
        """
        tables: []
        views:
          quotient: SELECT v / 25.4 AS q FROM t
          average: SELECT avg(v) AS a FROM t GROUP BY v % 3
        """);
  }

  @Test
  void ofDatesOfZonedTimestamps() throws Exception {
    server.createDatabase(
        "zoned", isPostgres() ? "ALTER DATABASE zoned SET timezone = 'America/Denver'" : "DO 0");
    try (Connection connection = server.openConnection("zoned")) {
      createTable(
          connection,
          "t",
          isPostgres() ? "TIMESTAMPTZ" : "TIMESTAMP NULL",
          IntStream.range(0, 24)
              .mapToObj(hour -> "'2001-03-%02d %02d:30:00'".formatted(hour + 1, hour))
              .toList());
    }
    checkPointProbes("zoned", "tables: all\ntypes: {t.v: date}");
  }

  /** Checks each value alone, in a list with another, and as either bound of a range. */
  private void checkPointProbes(String database, String peerYaml) throws IOException {
    Catalog catalog =
        SqliteFixture.openCatalog(directory, server.formatSettings(database) + peerYaml);
    assertThat(
            ProbeChecker.findMisses(
                catalog,
                scanned -> {
                  List<Object> values = scanned.stream().filter(Objects::nonNull).toList();
                  List<Domain> domains = new ArrayList<>();
                  for (Object value : values) {
                    domains.add(Domain.ofPoints(List.of(value)));
                    domains.add(
                        Domain.ofPoints(List.of(value, values.get(random.nextInt(values.size())))));
                    domains.add(
                        Domain.ofIntervals(List.of(new Interval(value, true, null, false))));
                    domains.add(
                        Domain.ofIntervals(List.of(new Interval(null, false, value, true))));
                  }
                  return domains;
                }))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"NO_ZERO_IN_DATE", "TRADITIONAL"})
  void ofPartialDatesInEachSqlMode(String mode) throws Exception {
    assumeFalse(isPostgres());
    String settings =
        server.createDatabase(
            mode,
            """
            SET sql_mode = 'ALLOW_INVALID_DATES'; CREATE TABLE t (v DATE); INSERT INTO t VALUES ('1790-00-00'), ('1793-06-00');
            CREATE TABLE u (v DATE); INSERT INTO u VALUES ('1793-02-30'), ('1793-02-31'); SET GLOBAL sql_mode = '%s'
            """
                .formatted(mode));
    try {
      Catalog catalog =
          SqliteFixture.openCatalog(
              directory,
              settings
                  + "tables: all\nviews: {w: SELECT v FROM t UNION SELECT v FROM t}\ntypes: {t.v: period, u.v: text, w.v: period}");
      assertThat(ProbeChecker.findMisses(catalog, _ -> PeriodSamples.listDomains())).isEmpty();
      assertThat(SqliteFixture.scanRows(catalog, 2)).containsExactly("[1790]", "[1793-06]");
    } finally {
      server.executeSql(mode, "SET GLOBAL sql_mode = DEFAULT");
    }
  }

  /** Together the keys need more than the 65 digits of a MariaDB decimal. */
  @Test
  void ofABatchOfDecimalKeysWithDifferentScales() throws Exception {
    List<BigDecimal> keys = new ArrayList<>(List.of(new BigDecimal("1".repeat(30) + ".5")));
    IntStream.range(0, 1010).forEach(index -> keys.add(new BigDecimal(index + ".5")));
    server.createDatabase("decimal_batch", "SELECT 1");
    try (Connection connection = server.openConnection("decimal_batch")) {
      createTable(
          connection, "t", "DECIMAL(38, 2)", keys.stream().map(BigDecimal::toString).toList());
    }
    keys.add(new BigDecimal("0." + "1".repeat(37)));
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory, server.formatSettings("decimal_batch") + "tables: all");
    assertThat(
            ProbeChecker.findMisses(
                catalog, _ -> keys.stream().map(key -> Domain.ofPoints(List.of(key))).toList()))
        .isEmpty();
  }

  @Test
  void ofTheTextOfUnsignedKeys() throws Exception {
    assumeFalse(isPostgres());
    String key = "9223372036854775818";
    Catalog catalog =
        createCatalog(
            "unsigned_keys",
            "CREATE TABLE t (id BIGINT UNSIGNED PRIMARY KEY); INSERT INTO t VALUES (1), ("
                + key
                + ")",
            "tables: all");
    Term text =
        new Term.Call(
            new ValueFunction.Cast(ValueType.INTEGER, ValueType.TEXT),
            List.of(new Term.Variable(0)));
    Task task =
        createTask(
            catalog.getLayout(),
            selectValue(0, key),
            createGoal(List.of(createAtom(0, 0)), List.of(), List.of(text)));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[" + key + "]");
    }
  }
}
