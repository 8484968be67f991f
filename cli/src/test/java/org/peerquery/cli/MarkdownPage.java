package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A page of the manual or the journal. {@code text} lacks its code blocks. */
record MarkdownPage(Path file, String text) {
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("(?:]\\(|(?:src|href)=\")(?!http)(?<path>[^)#\"]*)#?(?<anchor>[^)\"]*)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
  private static final Pattern TABLE = Pattern.compile("(?m)(^\\|.*\n)+");
  private static final Pattern CELL_DELIMITER = Pattern.compile("(?<!\\\\)\\|");

  /** {@code root} is a checkout or an unpacked release archive. */
  static List<MarkdownPage> readPages(Path root) throws IOException {
    List<MarkdownPage> pages = new ArrayList<>();
    for (String name :
        List.of("README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs", "examples", "journal")) {
      try (Stream<Path> files = Files.walk(root.resolve(name))) {
        files
            .filter(file -> file.toString().endsWith(".md"))
            .map(MarkdownPage::readPage)
            .forEach(pages::add);
      }
    }
    return pages;
  }

  private static MarkdownPage readPage(Path file) {
    try {
      return new MarkdownPage(file, Files.readString(file).replaceAll("(?ms)^```.*?^```", ""));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void assertLinksResolve() {
    for (MatchResult link : RELATIVE_LINK.matcher(text).results().toList()) {
      Path target = link.group("path").isEmpty() ? file : file.resolveSibling(link.group("path"));
      assertThat(target).as("link in %s", file).exists();
      if (!link.group("anchor").isEmpty()) {
        assertThat(readPage(target).listAnchors())
            .as("link from %s to %s", file, target)
            .contains(link.group("anchor"));
      }
    }
  }

  void assertTableRowsMatchTheirHeader() {
    for (MatchResult table : TABLE.matcher(text).results().toList()) {
      List<String> rows = table.group().lines().toList();
      for (String row : rows) {
        assertThat(countCells(row))
            .as("cell count in %s of %s", file, row)
            .isEqualTo(countCells(rows.getFirst()));
      }
    }
  }

  private List<String> listAnchors() {
    return HEADING
        .matcher(text)
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("(?U)[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static long countCells(String row) {
    return CELL_DELIMITER.matcher(row).results().count() - 1;
  }
}
