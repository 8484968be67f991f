package org.peerquery.searchbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.Layout;
import org.peerquery.sql.QueryParser;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;

class SearchBoxTest {
  private static final SearchBox.Request REQUEST =
      new SearchBox.Request("it's", Map.of(), List.of(), List.of());
  private static final SearchBox.Request NARROWED_REQUEST =
      new SearchBox.Request(
          "a", Map.of("year", "1793", "archive", "b", "kind", "c"), List.of("d"), List.of("e"));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          demo/peers/jena          | brief.betreff, brief.absender | year person_1
          demo/peers/prague        | rukopis.nazev, rukopis.autor | year kind person_1
          demo/peers/leipzig       | item.title, agent.name | year person_1
          demo/peers/weimar        | letter.subject, sender.name | year person_1
          demo/peers/dresden       | correspondence.title, correspondence.last_name, correspondence.first_name | year person_1
          letters/peers/portal     | sender.name, addressee.name | year person_1 person_2
          letters/peers/library    | name_field.heading | year person_1
          letters/peers/properties | property_value.label |
          letters/peers/spreadsheet| correspondence.author, correspondence.recipient | year person_1 person_2
          catalogs/peers/aspace    | archival_object.title, name_person.sort_name | year kind person_1
          catalogs/peers/atom      | information_object_i18n.title, actor_i18n.authorized_form_of_name | year person_1
          catalogs/peers/koha      | biblio.title, biblio.author, marc_name.name | year person_1 person_2
          catalogs/peers/omeka     | resource.title, value.value |
          """)
  void guessesTheFieldsOfAnExample(String member, String expectedColumns, String expectedQueries)
      throws Exception {
    String schema =
        String.join(
            "\n",
            Pattern.compile("CREATE TABLE[^;]*;")
                .matcher(Files.readString(Path.of("examples", member, "catalog.sql")))
                .results()
                .map(MatchResult::group)
                .toList());
    Map<String, SearchBox.Statement> queries =
        createQueries(schema, Files.readString(Path.of("examples", member, "peer.yaml")));
    assertThat(queries.get("rows").sql()).contains("SEARCH((" + expectedColumns + "), ?, ");
    assertThat(String.join(" ", queries.keySet()))
        .isEqualTo("rows archive" + (expectedQueries == null ? "" : " " + expectedQueries));
  }

  @Test
  void searchesAllTextsOfATableWithUnknownNames() throws Exception {
    assertThat(
            createQueries(
                    "CREATE TABLE \"Order\" (\"from\" TEXT, \"a \"\"b\"\"\" TEXT, n INTEGER)",
                    "tables: all")
                .get("rows"))
        .satisfies(
            rows -> {
              assertThat(rows.sql())
                  .contains(
                      "SEARCH((\"Order\".\"from\", \"Order\".\"a \"\"b\"\"\"), ?, \"Order\")");
              assertThat(rows.params()).containsExactly("it's");
            });
  }

  @Test
  void followsForeignKeysThatAreNotDeclared() throws Exception {
    String schema =
        """
        CREATE TABLE letters (id INTEGER PRIMARY KEY, title TEXT, sender_id INTEGER);
        CREATE TABLE people_notes (id INTEGER PRIMARY KEY, note TEXT);
        CREATE TABLE actors (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE mentions (letter_id INTEGER, surname TEXT, forename TEXT);
        """;
    assertThat(createQueries(schema, "tables: all").get("rows").sql())
        .contains("(letters.title, sender.name, mentions.surname, mentions.forename)");
  }

  @Test
  void settingsOverrideTheGuessAndRestrictEveryQuery() throws Exception {
    String schema =
        """
        CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, sender TEXT);
        CREATE TABLE photo (id INTEGER PRIMARY KEY, motif TEXT, is_public BOOLEAN);
        CREATE TABLE tag (photo_id INTEGER REFERENCES photo (id), word TEXT);
        """;
    String settings = "table: photo, columns: [motif, tag.word], where: photo.is_public OR FALSE";
    assertThat(createQueries(schema, "tables: all\nsearch_box: {" + settings + "}").values())
        .allSatisfy(
            query ->
                assertThat(query.sql())
                    .contains(
                        "SEARCH((photo.motif, tag.word), ?, photo) AND (photo.is_public OR FALSE\n)"));
  }

  @Test
  void findsTheAddresseeBehindTheOtherColumnsOfTheSender() throws Exception {
    String schema =
        "CREATE TABLE letters (sender TEXT, senderid TEXT, senderplace TEXT, senderplaceid TEXT, addressee TEXT, addresseeid TEXT)";
    Map<String, SearchBox.Statement> queries = createQueries(schema, "tables: all");
    assertThat(queries.get("rows").sql()).contains("SEARCH((letters.sender, letters.addressee),");
    assertThat(queries.get("person_2").sql()).contains("letters.addresseeid AS id");
  }

  @Test
  void conditionOnAJoinedTableFitsEveryQuery() throws Exception {
    String schema =
        """
        CREATE TABLE unit (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE unit_agent (unit_id INTEGER REFERENCES unit (id), name TEXT);
        CREATE TABLE unit_place (unit_id INTEGER REFERENCES unit (id), name TEXT);
        """;
    String settings =
        "table: unit, columns: [title, unit_agent.name, unit_place.name], where: unit_place.name <> 'Paris'";
    assertThat(createQueries(schema, "tables: all\nsearch_box: {" + settings + "}").values())
        .allSatisfy(
            query ->
                assertThat(query.sql())
                    .contains("unit_place.unit_id = unit.id AND (unit_place.name <> 'Paris'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "unit_agent.role <> 'donor' AND unit_place.name <> 'Paris' | ?)",
        "unit_agent.role <> 'donor' | ?, unit)",
        "unit.title <> 'name' | ?, unit)"
      })
  void searchesRecordsOnlyIfThatFindsNoHiddenRow(String where, String expectedArguments)
      throws Exception {
    String schema =
        """
        CREATE TABLE unit (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE unit_agent (unit_id INTEGER REFERENCES unit (id), role TEXT, name TEXT);
        CREATE TABLE unit_place (unit_id INTEGER REFERENCES unit (id), name TEXT);
        """;
    String settings =
        "table: unit, columns: [title, unit_agent.name, unit_place.name], where: " + where;
    assertThat(
            createQueries(schema, "tables: all\nsearch_box: {" + settings + "}").get("rows").sql())
        .contains("SEARCH((unit.title, unit_agent.name, unit_place.name), " + expectedArguments);
  }

  @Test
  void refusesAnUnknownColumn() {
    assertThatThrownBy(
            () ->
                createQueries("CREATE TABLE t (a TEXT)", "tables: all\nsearch_box: {columns: [b]}"))
        .hasMessageContaining("'b' is no shared text column of [t]");
  }

  /** Also requires that all queries compile, with and without filters. */
  private Map<String, SearchBox.Statement> createQueries(String schema, String peerYaml)
      throws Exception {
    Catalog catalog = SqliteFixture.createCatalog(directory, schema, peerYaml);
    Layout layout = catalog.getLayout();
    SearchBox box =
        new SearchBox(layout, catalog.getConfig().searchBox(), /* allowsRecordSearch= */ true);
    for (SearchBox.Request request : List.of(REQUEST, NARROWED_REQUEST)) {
      for (SearchBox.Statement query : box.createQueries(request).values()) {
        new QueryParser().parseQuery(query.sql(), new ArrayList<>(query.params()), "peer", layout);
      }
    }
    return box.createQueries(REQUEST);
  }
}
