package org.peerquery.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;

final class ReferenceCommandTest {
  private static final String TABLE =
      "CREATE TABLE letter (title TEXT, sent DATE, price DECIMAL(8, 2));";

  @TempDir Path network;

  @BeforeEach
  void writeNetwork() {
    new CaseFile(
            "chain",
            null,
            new TreeMap<>(
                Map.of(
                    "a",
                        new CaseFile.Peer(
                            TABLE + "INSERT INTO letter VALUES ('A', '1793-07-23', 1.5)",
                            "tables: all"),
                    "b",
                        new CaseFile.Peer(
                            TABLE + "INSERT INTO letter VALUES ('Bä', NULL, 200)", "tables: all"),
                    "c", new CaseFile.Peer(TABLE, "tables: all"))),
            new TreeMap<>(
                Map.of(
                    "b_to_a",
                    "INSERT INTO a.letter (title, price) SELECT title, price FROM b.letter")),
            List.of())
        .writeNetwork(network);
  }

  @Test
  void printsColumnsAndRowsAsJson() {
    CommandResult result =
        runReference(
            "a",
            "--params",
            "[1.25]",
            "SELECT title, sent, price FROM letter WHERE price > ? ORDER BY sent DESC");
    assertThat(result.exitStatus()).isZero();
    assertThat(result.out())
        .isEqualToIgnoringNewLines(
            "{\"columns\":[\"title\",\"sent\",\"price\"],\"rows\":[[\"A\",\"1793-07-23\",1.5],[\"Bä\",null,200]]}");
  }

  @Test
  void unboundedCycleGivesStatusFourOnlyAtThePeersThatItReaches() throws IOException {
    for (String growingTitle : List.of("title || 'x'", "title || title")) {
      for (String scope : List.of("", "SET JOIN SCOPE NETWORK;")) {
        Files.writeString(
            network.resolve("mappings/a_to_b.sql"),
            scope + "INSERT INTO b.letter (title) SELECT " + growingTitle + " FROM a.letter");
        CommandResult result = runReference("a", "SELECT title FROM letter ORDER BY title LIMIT 1");
        assertThat(result.exitStatus())
            .as("%s %s: %s", scope, growingTitle, result.err())
            .isEqualTo(4);
        assertThat(result.out()).contains("[[\"A\"]]");
        assertThat(result.err()).contains("more may exist");
      }
    }
    assertThat(runReference("c", "SELECT title FROM letter").exitStatus()).isZero();
  }

  @Test
  void ignoresUnrelatedFilesAndNamesInvalidOnes() throws IOException {
    Files.createDirectory(network.resolve("peers/Old copies"));
    Files.writeString(network.resolve("mappings/README.md"), "notes");
    Files.writeString(network.resolve("mappings/._b_to_a.sql"), "resource fork");
    assertThat(runReference("a", "SELECT title FROM letter").exitStatus()).isZero();
    assertThat(runReference("d", "SELECT title FROM letter").err())
        .contains("peer 'd' is not in the network");

    Files.write(
        network.resolve("mappings/b_to_c.sql"), "-- Bä".getBytes(StandardCharsets.ISO_8859_1));
    assertThat(runReference("a", "SELECT title FROM letter").err())
        .contains("b_to_c.sql is not valid UTF-8");
    Files.move(network.resolve("mappings/b_to_c.sql"), network.resolve("mappings/B-to-C.sql"));
    assertThat(runReference("a", "SELECT title FROM letter").err())
        .contains("'B-to-C' does not match");
  }

  private CommandResult runReference(String peer, String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of("reference", network, "--peer", peer), Stream.of(arguments))
            .toArray());
  }
}
