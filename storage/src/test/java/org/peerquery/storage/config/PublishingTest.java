package org.peerquery.storage.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishingTest {
  private static final Publishing CLUSTER_DEFAULTS =
      Publishing.createClusterDefaults(Publishing.Mode.SNAPSHOT, 2);

  @TempDir Path directory;

  @Test
  void readsAllSettings() throws IOException {
    assertThat(
            parseSettings(
                "publish: Snapshot\nrefresh: 1.5h\nmirrors: [Jena, bonn]\nmirror_capacity: 50 GB",
                Publishing.DEFAULT))
        .isEqualTo(
            new Publishing(
                Publishing.Mode.SNAPSHOT,
                Duration.ofMinutes(90),
                new Publishing.Mirrors(List.of("jena", "bonn"), 2),
                50_000_000_000L));
    assertThat(parseSettings("mirrors: 3", Publishing.DEFAULT).mirrors())
        .isEqualTo(new Publishing.Mirrors(List.of(), 3));
  }

  @Test
  void refusesAFoldedViewWithALineComment() throws IOException {
    String view =
        "views:\n  letter: >-\n    SELECT title FROM item -- no drafts\n    WHERE is_public\n";
    assertThatThrownBy(() -> parseSettings(view, Publishing.DEFAULT))
        .hasMessageContaining("comment");
    for (String safe :
        List.of(
            view.replace(">-", "|"), view.replace("-- no drafts", "").replace("title", "'--'"))) {
      assertThat(parseSettings(safe, Publishing.DEFAULT)).isEqualTo(Publishing.DEFAULT);
    }
  }

  @Test
  void fileOverridesDefaults() throws IOException {
    assertThat(parseSettings("", CLUSTER_DEFAULTS)).isEqualTo(CLUSTER_DEFAULTS);
    assertThat(
            parseSettings(
                "publish: live\nrefresh: manual\nmirrors: none\nmirror_capacity: none",
                CLUSTER_DEFAULTS))
        .isEqualTo(new Publishing(Publishing.Mode.LIVE, null, Publishing.Mirrors.NONE, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "publish: yes",
        "refresh: 60",
        "refresh: 0s",
        "refresh: 400d",
        "mirrors: 9",
        "mirrors: -1",
        "mirrors: jena",
        "mirrors: [jena bonn]",
        "mirror_capacity: 50",
        "volunteer: [voters]",
        "volunteer: voter",
        "contact: \"two\\nlines\"",
        "full_name: \"two\\nlines\"",
        "full_name: [Stadtarchiv]",
        "mirror_capacity: 1.000GB"
      })
  void namesTheLineOfAnInvalidValue(String line) {
    assertThatThrownBy(() -> parseSettings(line, Publishing.DEFAULT))
        .hasMessageContaining("line 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# no drafts",
        "/* the donor's wish */ -- no drafts",
        "AS `donor's` -- no drafts",
        "JOIN kind ON name = 'donor\\'s' -- no drafts"
      })
  void refusesAFoldedMariaDbViewWithALineComment(String clause) {
    String settings =
        "database: jdbc:mariadb://localhost/catalog\nviews:\n  letter: >-\n    SELECT title FROM item "
            + clause
            + "\n    WHERE state = 'public'";
    assertThatThrownBy(() -> parseSettings(settings, Publishing.DEFAULT))
        .hasMessageContaining("YAML joins");
  }

  @Test
  void acceptsAFoldedPostgresViewWithAHashOperator() throws IOException {
    String settings =
        "database: jdbc:postgresql://localhost/catalog\nviews:\n  letter: >-\n    SELECT body #>> '{title}' AS title /* -- */\n    FROM item";
    assertThat(parseSettings(settings, Publishing.DEFAULT)).isEqualTo(Publishing.DEFAULT);
  }

  private Publishing parseSettings(String lines, Publishing defaults) throws IOException {
    Path file = Files.writeString(directory.resolve("peer.yaml"), "tables: all\n" + lines + "\n");
    return PeerConfig.loadFile(file, defaults).publishing();
  }
}
