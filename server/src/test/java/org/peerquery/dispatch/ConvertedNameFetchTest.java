package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.record.RecordBody;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.storage.SqliteFixture;

/** A filter on a converted name must become a value of the stored column {@code person.name}. */
class ConvertedNameFetchTest {
  private static final String STORED_NAME = "Kant, Immanuel";
  private static final String SURNAME = "PARSE_TEXT('{}, {}', p.name, 1)";
  private static final String FORENAME = "PARSE_TEXT('{}, {}', p.name, 2)";
  private static final OutputSources.SourceTest STORED_NAME_TEST =
      (_, _, domain) -> !domain.contains(STORED_NAME);

  @Test
  void concatenatedNameIsScreenedAndFetchedByItsStoredValue(@TempDir Path directory)
      throws Exception {
    PeerSubquery subquery =
        planSubquery(
            directory,
            "INSERT INTO asker.person (name) SELECT %s || ' ' || %s FROM holder.person p"
                .formatted(FORENAME, SURNAME),
            "SELECT name FROM person WHERE name = 'x'");
    long fingerprint =
        Objects.requireNonNull(RecordBody.findRecordPlan(subquery)).getLayoutFingerprint();
    List<Selection.Filter> matching = List.of(createFilter(0, "Immanuel Kant"));
    List<Selection.Filter> other = List.of(createFilter(0, "Anna Kant"));

    assertThat(subquery.excludesFilters(fingerprint, other, STORED_NAME_TEST)).isTrue();
    assertThat(subquery.excludesFilters(fingerprint, matching, STORED_NAME_TEST)).isFalse();
    assertFetchOfStoredName(subquery, matching);
  }

  @Test
  void surnameAndForenameOfOneColumnAreFetchedByItsValue(@TempDir Path directory) throws Exception {
    PeerSubquery subquery =
        planSubquery(
            directory,
            "INSERT INTO asker.person (name, forename) SELECT %s, %s FROM holder.person p"
                .formatted(SURNAME, FORENAME),
            "SELECT name, forename FROM person WHERE name = 'x' AND forename = 'y'");

    assertFetchOfStoredName(
        subquery, List.of(createFilter(0, "Kant"), createFilter(1, "Immanuel")));
  }

  @Test
  void wordOfATextFromTwoRowsIsFetchedFromEach(@TempDir Path directory) throws Exception {
    PeerSubquery subquery =
        planSubquery(
            directory,
            "INSERT INTO asker.person (name) SELECT p.name || ' ' || q.name"
                + " FROM holder.person p JOIN holder.person q ON q.forename = p.forename",
            "SELECT name FROM person WHERE MATCH(name, 'x')");
    List<Selection.Filter> filters =
        List.of(new Selection.Filter(0, Domain.ofPattern(WordPattern.parsePattern("kant", false))));

    assertThat(
            Objects.requireNonNull(RecordBody.findRecordPlan(subquery))
                .listFetches(filters, STORED_NAME_TEST))
        .extracting(fetch -> fetch.createRequest().getFilters())
        .containsExactly(filters, filters);
  }

  @ParameterizedTest
  @CsvSource({"JOIN, 0", "LEFT JOIN, 1"})
  void joinThroughAPrefixRunsOnRecordsOnlyIfNoStoredValueHasThatPrefix(
      String join, int expectedFetchCount, @TempDir Path directory) throws Exception {
    PeerSubquery subquery =
        planSubquery(
            directory,
            "INSERT INTO asker.person (name, forename) SELECT p.name, q.forename FROM holder.person p "
                + join
                + " holder.person q ON q.name = 'Dr. ' || p.name",
            "SELECT name, forename FROM person WHERE name = 'x'");
    RecordPlan plan = Objects.requireNonNull(RecordBody.findRecordPlan(subquery));
    List<Selection.Filter> filters = List.of(createFilter(0, STORED_NAME));

    assertThat(plan.listFetches(filters, STORED_NAME_TEST)).hasSize(expectedFetchCount);
    assertThat(
            plan.listFetches(
                filters,
                (_, _, domain) ->
                    !domain.contains(STORED_NAME) && !domain.contains("Dr. " + STORED_NAME)))
        .isNull();
  }

  private static void assertFetchOfStoredName(
      PeerSubquery subquery, List<Selection.Filter> filters) {
    List<RecordFetch> fetches =
        Objects.requireNonNull(RecordBody.findRecordPlan(subquery))
            .listFetches(filters, STORED_NAME_TEST);

    assertThat(fetches)
        .extracting(fetch -> fetch.createRequest().getFilters())
        .containsExactly(List.of(createFilter(0, STORED_NAME)));
  }

  private static Selection.Filter createFilter(int column, String value) {
    return new Selection.Filter(column, Domain.ofPoints(List.of(value)));
  }

  private static PeerSubquery planSubquery(Path directory, String mappingSql, String querySql)
      throws Exception {
    Layout layout =
        SqliteFixture.createCatalog(
                directory, "CREATE TABLE person (name TEXT, forename TEXT)", "tables: all")
            .getLayout();
    MappingGraph unmapped =
        new MappingGraph(
            1,
            new TreeMap<>(Map.of("asker", layout, "holder", layout)),
            new TreeMap<>(),
            new TreeMap<>());
    return new Planner()
            .planQuery(
                unmapped.replaceMapping(
                    MappingParser.parseMapping("names", mappingSql, unmapped::getLayout)),
                "asker",
                new QueryParser().parseQuery(querySql, List.of(), "asker", layout),
                Deadline.afterMillis(30_000))
            .goalPlans()
            .values()
            .stream()
            .flatMap(plan -> plan.subqueries().stream())
            .filter(subquery -> subquery.peer().equals("holder"))
            .findFirst()
            .orElseThrow();
  }
}
