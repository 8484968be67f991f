package org.peerquery.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.Values;

/**
 * A test scenario in JSON: peers with their data, mappings, and queries with their expected rows.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record CaseFile(
    String name,
    @Nullable String comment,
    SortedMap<String, Peer> peers,
    SortedMap<String, String> mappings,
    List<CaseQuery> queries,
    @Nullable Refusal refusal) {
  /**
   * The first refusal when the mappings are saved in order. Without {@code mapping}, of any one.
   */
  public record Refusal(@Nullable String mapping, String kind) {}

  public CaseFile(
      String name,
      @Nullable String comment,
      SortedMap<String, Peer> peers,
      SortedMap<String, String> mappings,
      List<CaseQuery> queries) {
    this(name, comment, peers, mappings, queries, null);
  }

  private static final Path CASE_DIRECTORY = Path.of(System.getProperty("cases", "testing/cases"));
  private static final Pattern ORDER_BY = Pattern.compile("(?i)\\bORDER\\s+BY\\b");

  /** Reads numbers exactly: integers as {@code Long}, and others as {@code BigDecimal}. */
  public static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.USE_LONG_FOR_INTS)
          .enable(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN);

  /** A peer, whose catalog.db is the result of the script {@code sql}. */
  public record Peer(String sql, @JsonProperty("peer_yaml") String peerYaml) {}

  /** One group of an answer's {@code excluded}, without its detail. */
  public record Exclusion(String reason, @Nullable String mapping, List<String> peers) {}

  /**
   * A query and its expected rows, whose order matters only with {@code ORDER BY}.
   *
   * @param edits mappings to save before this query, and with empty text to delete; they stay in
   *     force
   * @param failures for each failing peer, how many requests of this query it answers first
   * @param sources the expected sources of each row
   * @param excluded the expected groups of excluded peers; all other peers are covered
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record CaseQuery(
      String peer,
      String sql,
      List<@Nullable Object> params,
      List<List<@Nullable Object>> rows,
      @Nullable SortedMap<String, String> edits,
      @Nullable SortedMap<String, Integer> failures,
      @Nullable List<List<String>> sources,
      @Nullable List<Exclusion> excluded) {
    /** Creates a query that expects neither sources nor exclusions. */
    public CaseQuery(
        String peer,
        String sql,
        List<@Nullable Object> params,
        List<List<@Nullable Object>> rows,
        @Nullable SortedMap<String, String> edits,
        @Nullable SortedMap<String, Integer> failures) {
      this(peer, sql, params, rows, edits, failures, null, null);
    }

    /**
     * Asserts that {@code actualRows}, the {@code rows} field of an answer, are the expected rows.
     */
    public void assertJsonRows(JsonNode actualRows) {
      assertCells(JSON.convertValue(actualRows, new TypeReference<List<List<Object>>>() {}));
    }

    public void assertRows(List<Row> actualRows) {
      assertCells(actualRows.stream().map(Row::toList).toList());
    }

    private void assertCells(List<List<Object>> actualRows) {
      var assertion =
          assertThat(toJsonCells(actualRows)).as("at %s: %s with %s", peer, sql, params);
      if (ORDER_BY.matcher(sql).find()) {
        assertion.containsExactlyElementsOf(toJsonCells(rows));
      } else {
        assertion.containsExactlyInAnyOrderElementsOf(toJsonCells(rows));
      }
    }
  }

  /** Spells dates as text and numbers canonically, so that rows compare as their JSON forms do. */
  public static List<List<Object>> toJsonCells(List<List<Object>> rows) {
    return rows.stream().map(row -> row.stream().map(CaseFile::toJsonCell).toList()).toList();
  }

  private static @Nullable Object toJsonCell(@Nullable Object cell) {
    return switch (cell) {
      case LocalDate date -> date.toString();
      case Number number -> Values.normalizeNumber(new BigDecimal(number.toString()));
      case null, default -> cell;
    };
  }

  /**
   * Returns the cases in {@code testing/cases} or the directory {@code -Dcases}, and fails if there
   * are none.
   */
  public static List<CaseFile> readAllCases() {
    List<CaseFile> cases = readDirectory(CASE_DIRECTORY);
    assertThat(cases).as("case files in %s", CASE_DIRECTORY.toAbsolutePath()).isNotEmpty();
    return cases;
  }

  /** Returns the cases in {@code directory} by file name, or none if it is absent. */
  public static List<CaseFile> readDirectory(Path directory) {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith(".json"))
          .sorted()
          .map(CaseFile::readCase)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static CaseFile readCase(Path file) {
    try {
      return JSON.readValue(file.toFile(), CaseFile.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Writes the peers and mappings under {@code root} and lists all that is there. Cases with
   * disjoint peer and mapping names can share one {@code root}.
   */
  public NetworkDirectory writeNetwork(Path root) {
    try {
      for (Map.Entry<String, Peer> peer : peers.entrySet()) {
        Path directory = Files.createDirectories(root.resolve("peers").resolve(peer.getKey()));
        Files.writeString(directory.resolve("peer.yaml"), peer.getValue().peerYaml());
        createDatabase(directory.resolve("catalog.db"), peer.getValue().sql());
      }
      Path mappingDirectory = Files.createDirectories(root.resolve("mappings"));
      for (Map.Entry<String, String> mapping : mappings.entrySet()) {
        Files.writeString(mappingDirectory.resolve(mapping.getKey() + ".sql"), mapping.getValue());
      }
    } catch (IOException | SQLException e) {
      throw new IllegalStateException("cannot write case " + name + " to " + root, e);
    }
    return NetworkDirectory.scanDirectory(root);
  }

  private static void createDatabase(Path file, String script) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF;" + script);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
