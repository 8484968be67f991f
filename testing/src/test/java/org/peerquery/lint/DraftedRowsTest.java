package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;

/** Drafts a mapping between each two layouts of the same letters, and evaluates it unedited. */
final class DraftedRowsTest {
  /** Each {@code querySql} selects the title, the sender and the addressee. */
  enum Catalog {
    FLAT(
        "",
        """
        CREATE TABLE brief (id INTEGER PRIMARY KEY, titel TEXT, absender TEXT, adressat TEXT);
        INSERT INTO brief VALUES (1, 'Ode', 'Forster, Georg', 'Heyne, Therese'), (2, 'Essay', 'Heyne, Therese', 'Huber, Ludwig');
        """,
        "SELECT titel, absender, adressat FROM brief"),
    FOREIGN_KEYS(
        "",
        """
        CREATE TABLE person (id INTEGER PRIMARY KEY, surname TEXT, forename TEXT);
        CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, sender_id INTEGER REFERENCES person, recipient_id INTEGER REFERENCES person);
        INSERT INTO person VALUES (1, 'Forster', 'Georg'), (2, 'Heyne', 'Therese'), (3, 'Huber', 'Ludwig');
        INSERT INTO letter VALUES (1, 'Ode', 1, 2), (2, 'Essay', 2, 3);
        """,
        """
        SELECT l.title, FORMAT_TEXT('{}, {}', s.surname, s.forename), FORMAT_TEXT('{}, {}', r.surname, r.forename)
        FROM letter l JOIN person s ON s.id = l.sender_id JOIN person r ON r.id = l.recipient_id"""),
    LINK_TABLE(
        "",
        """
        CREATE TABLE item (id INTEGER PRIMARY KEY, heading TEXT);
        CREATE TABLE agent (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE participation (agent_id INTEGER REFERENCES agent, item_id INTEGER REFERENCES item, relator TEXT);
        INSERT INTO item VALUES (1, 'Ode'), (2, 'Essay');
        INSERT INTO agent VALUES (1, 'Forster, Georg'), (2, 'Heyne, Therese'), (3, 'Huber, Ludwig');
        INSERT INTO participation VALUES (1, 1, 'aut'), (2, 1, 'rcp'), (2, 2, 'aut'), (3, 2, 'rcp');
        """,
        """
        SELECT i.heading, s.name, r.name FROM item i
        JOIN participation a ON a.item_id = i.id AND a.relator = 'aut' JOIN agent s ON s.id = a.agent_id
        JOIN participation b ON b.item_id = i.id AND b.relator = 'rcp' JOIN agent r ON r.id = b.agent_id"""),
    CODED_ROLES(
        "code_tables: [terme]",
        """
        CREATE TABLE notice (id INTEGER PRIMARY KEY, titre TEXT);
        CREATE TABLE terme (id INTEGER PRIMARY KEY, label TEXT);
        CREATE TABLE notice_personne (notice_id INTEGER REFERENCES notice, role_id INTEGER REFERENCES terme, nom TEXT);
        INSERT INTO notice VALUES (1, 'Ode'), (2, 'Essay');
        INSERT INTO terme VALUES (1, 'parchemin'), (2, 'destinataire'), (3, 'auteur');
        INSERT INTO notice_personne VALUES (1, 3, 'Forster, Georg'), (1, 2, 'Heyne, Therese'), (2, 3, 'Heyne, Therese'), (2, 2, 'Huber, Ludwig');
        """,
        """
        SELECT n.titre, s.nom, r.nom FROM notice n
        JOIN notice_personne s ON s.notice_id = n.id AND s.role_id = 3
        JOIN notice_personne r ON r.notice_id = n.id AND r.role_id = 2"""),
    ATTRIBUTES(
        "",
        """
        CREATE TABLE resource (id INTEGER PRIMARY KEY);
        CREATE TABLE statement (resource_id INTEGER REFERENCES resource, property TEXT, lang TEXT, content TEXT);
        INSERT INTO resource VALUES (1), (2);
        INSERT INTO statement VALUES (1, 'dc:title', 'en', 'Ode'), (1, 'dc:creator', NULL, 'Forster, Georg'), (1, 'bibo:recipient', NULL, 'Heyne, Therese'),
          (2, 'dc:title', 'en', 'Essay'), (2, 'dc:creator', NULL, 'Heyne, Therese'), (2, 'bibo:recipient', NULL, 'Huber, Ludwig');
        """,
        """
        SELECT t.content, s.content, r.content FROM statement t
        JOIN statement s ON s.resource_id = t.resource_id AND s.property = 'dc:creator'
        JOIN statement r ON r.resource_id = t.resource_id AND r.property = 'bibo:recipient'
        WHERE t.property = 'dc:title'""");

    private final String settings;
    private final String createSql;
    private final String querySql;

    Catalog(String settings, String createSql, String querySql) {
      this.settings = settings;
      this.createSql = createSql;
      this.querySql = querySql;
    }
  }

  @TempDir Path directory;

  static Stream<Arguments> listPairs() {
    return Arrays.stream(Catalog.values())
        .flatMap(
            source -> Arrays.stream(Catalog.values()).map(target -> Arguments.of(source, target)));
  }

  @ParameterizedTest
  @MethodSource("listPairs")
  void eachLetterKeepsItsSenderAndItsAddressee(Catalog source, Catalog target) throws Exception {
    String draft = draftMapping(source, target);
    Files.writeString(directory.resolve("mappings/a_to_b.sql"), draft);
    NetworkData network = loadNetwork();
    assertThat(RefusalCasesTest.findFirstErrors(network)).as(draft).isEmpty();
    assertThat(
            network
                .chaseStoredRows()
                .restrictToOrigins(Set.of("a"))
                .evaluateQuery("b", network.parseQuery("b", target.querySql, List.of()))
                .rows())
        .as(draft)
        .extracting(row -> List.of(row.get(0), row.get(1), row.get(2)))
        .containsExactlyInAnyOrder(
            List.of("Ode", "Forster, Georg", "Heyne, Therese"),
            List.of("Essay", "Heyne, Therese", "Huber, Ludwig"));
  }

  @Test
  void marksEachRoleAsAGuessAndDraftsNoneForAnUnusedCode() throws Exception {
    assertThat(draftMapping(Catalog.CODED_ROLES, Catalog.LINK_TABLE))
        .contains("'aut', -- relator" + MappingDrafter.GUESS_MARK)
        .doesNotContain("parchemin");
  }

  private String draftMapping(Catalog source, Catalog target) throws IOException, SQLException {
    createPeer("a", source);
    createPeer("b", target);
    Files.createDirectory(directory.resolve("mappings"));
    NetworkData network = loadNetwork();
    return MappingDrafter.draftMapping(
        "a",
        network.graph().getLayout("a"),
        "b",
        network.graph().getLayout("b"),
        RowSource.ofRows(network.readStoredRows()));
  }

  private NetworkData loadNetwork() {
    return NetworkData.loadNetwork(NetworkDirectory.scanDirectory(directory));
  }

  private void createPeer(String peer, Catalog catalog) throws IOException, SQLException {
    Path peerDirectory = Files.createDirectories(directory.resolve("peers").resolve(peer));
    Files.writeString(peerDirectory.resolve("peer.yaml"), "tables: all\n" + catalog.settings);
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + peerDirectory.resolve("catalog.db"));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(catalog.createSql);
    }
  }
}
