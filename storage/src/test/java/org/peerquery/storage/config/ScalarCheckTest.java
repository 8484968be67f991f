package org.peerquery.storage.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScalarCheckTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null_values: {person.name: [“unknown”]}",
        "null_values: {person.name: [„unknown, lost“]}",
        "null_values:\n  person.name:\n  - ‘unknown’",
        "defaults: {letter.state: «open»}",
        "peer_scoped: [“unit.code”]",
        "database_user: “reader”"
      })
  void refusesTypographicQuotes(String settings) {
    assertThatThrownBy(() -> parseConfig(settings)).hasMessageContaining("typographic quote");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "views:\n  open: SELECT title FROM letter WHERE box <> 'Box #2'",
        "# \uD840\uDC00\r\nviews:\r\n  open: SELECT \"Box # 2\" FROM letter",
        "views:\n  open: SELECT body #>> '{title}' AS title FROM letter",
        "views:\n  open: SELECT title FROM letter WHERE box <> 'Box #2'\n    AND is_public",
        "searches:\n- title: Box\n  sql: SELECT title FROM letter WHERE box = 'Box #2'",
        "null_values:\n  letter.box:\n  - Box #0",
        "null_values: {letter.box: [Box #0]}",
        "defaults:\n  letter.box: Box #1"
      })
  void namesTheCommentThatCutsAValue(String settings) {
    assertThatThrownBy(() -> parseConfig(settings)).hasMessageContaining("as a comment");
  }

  @Test
  void keepsQuotedValuesAndOrdinaryComments() throws IOException {
    PeerConfig config =
        parseConfig(
            """
            full_name: „Anna Amalia“ Library
            null_values: {letter.box: ["“none”", 'Box #0']} #1 of 2
            defaults:
              letter.box: Box # 1 is the default
            views:
              open: SELECT title FROM letter WHERE box <> 'a' #the donor's wish
              boxed: |
                SELECT title FROM letter WHERE box <> 'Box #2'
            searches:
            - {title: “Faust” letters, sql: SELECT title FROM open}
            """);

    assertThat(config.declarations().nullValues().values())
        .containsExactly(List.of("“none”", "Box #0"));
    assertThat(config.views().values())
        .containsExactly(
            "SELECT title FROM letter WHERE box <> 'a'",
            "SELECT title FROM letter WHERE box <> 'Box #2'\n");
  }

  private PeerConfig parseConfig(String settings) throws IOException {
    return PeerConfig.loadFile(
        Files.writeString(directory.resolve("peer.yaml"), "\uFEFFtables: all\n" + settings + "\n"));
  }
}
