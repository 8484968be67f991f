package org.peerquery.importer;

import static org.peerquery.storage.draft.DraftSettings.quoteText;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.peerquery.importer.metadata.RecordTable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.config.Source;
import org.peerquery.storage.draft.ConfigDraft;

/** Writes the {@code peer.yaml} that publishes the fixed layouts of XML formats. */
public final class ReadyConfig {
  /** More paths are written as patterns, where that names the same files. */
  private static final int MAX_LISTED_FILES = 1000;

  /** Leaves room within the size limit of {@code peer.yaml}. */
  private static final int MAX_SOURCE_BYTES = 900_000;

  private ReadyConfig() {}

  /** Returns {@code source} in a form that fits into the {@code peer.yaml} of {@code directory}. */
  public static Source shortenSource(Source source, Path directory) {
    if (!(source instanceof Source.Files files) || files.patterns().size() <= MAX_LISTED_FILES) {
      return source;
    }
    Source shortened =
        new Source.Files(SourceFiles.mergePaths(directory, files.patterns()), files.options());
    if (formatSource(shortened, "# ").getBytes(StandardCharsets.UTF_8).length > MAX_SOURCE_BYTES) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "The %d paths do not fit into peer.yaml. Name their directories, or a quoted pattern such as 'ead/*.xml'."
              .formatted(files.patterns().size()));
    }
    return shortened;
  }

  /**
   * Refuses to import {@code source} into a catalog that the next publish would replace from other
   * files or with other options. The paths of {@code source} are valid from {@code config}.
   */
  public static void checkSource(PeerConfig config, Source source) {
    Path directory = config.file().resolveSibling("");
    Source configured = config.source();
    boolean isSame =
        (source instanceof Source.Files files && configured instanceof Source.Files other)
            ? files.options().listSettings().equals(other.options().listSettings())
                && SourceFiles.haveSameFiles(
                    directory, files.patterns(), directory, other.patterns())
            : source.equals(configured);
    if (configured != null && !isSame) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "The next publish would undo this import, since %s has another `source`. Replace it with these lines, import again, and restart the peer:\n%s"
              .formatted(config.file(), formatSource(source, "").stripTrailing()));
    }
  }

  /** The paths of {@code source} must be valid from the file's directory. */
  public static String formatYaml(ImportReport report, Source source) {
    Collection<RecordTable> tables = report.recordTables();
    return """
        # Every member can read all rows and columns of the tables listed here, and nothing else.
        # Elements with audience="internal" were not imported.
        %stables: [%s]

        # The name that answers show for your records:
        # full_name: Stadtarchiv Beispielstadt

        %s
        %s
        # Each row of a main table is a record, even if two have the same cells. Its headings belong to it.
        records:
        %s
        # WITHIN finds all that lies below a row.
        hierarchies:
        %s
        links:
        %s
        # The forms of the web console.
        searches:
        %s"""
        .formatted(
            report.spreadsheetTables().stream()
                .map(table -> "# Not listed, and so not published: " + table.name() + "\n")
                .collect(Collectors.joining()),
            tables.stream()
                .flatMap(table -> table.listTables().stream())
                .collect(Collectors.joining(", ")),
            formatSource(source, ""),
            ConfigDraft.formatPublishing("", "", source instanceof Source.Endpoint ? "1d" : "1h"),
            formatEach(
                tables,
                table ->
                    "  %s: id\n".formatted(table.getName())
                        + formatEach(
                            table.listHeadingTables(),
                            name -> "  %s: %s\n".formatted(name, table.getReferenceName()))),
            formatEach(tables, table -> "  %s: parent_id\n".formatted(table.getName())),
            formatEach(tables, table -> "  %s: \"{url}\"\n".formatted(table.getName())),
            formatEach(tables, ReadyConfig::formatSearches));
  }

  private static String formatSearches(RecordTable table) {
    return """
          - title: %2$ss by words
            sql: >-
              SELECT r.date, r.title, r.identifier, r.kind AS level, r.collection, r.description FROM %1$s r
              WHERE SEARCH((r.title, r.identifier, r.description), ?) ORDER BY RELEVANCE LIMIT 1000
            parameters: [Words]
            counts: {table: r, year: YEAR(r.date)}
          - title: %2$ss by person or body
            sql: >-
              SELECT r.date, r.title, a.role, a.name, r.identifier, r.collection
              FROM %1$s r JOIN %1$s_agent a ON a.%1$s_id = r.id
              WHERE SEARCH(a.name, ?) ORDER BY r.date LIMIT 1000
            parameters: [Name]
            counts: {table: r, year: YEAR(r.date)}
        """
        .formatted(table.getName(), table.name().charAt(0) + table.getName().substring(1));
  }

  /** Returns the setting {@code source}, with {@code prefix} before each of its lines. */
  public static String formatSource(Source source, String prefix) {
    StringBuilder yaml = new StringBuilder("source:\n");
    switch (source) {
      case Source.Files files -> {
        yaml.append("  files:\n");
        files.patterns().forEach(path -> yaml.append("    - " + quoteText(path) + "\n"));
        files
            .options()
            .listSettings()
            .forEach((key, value) -> yaml.append("  " + key + ": " + formatValue(value) + "\n"));
      }
      case Source.Endpoint endpoint -> {
        yaml.append("  oai_pmh: " + quoteText(endpoint.url().toString()) + "\n");
        yaml.append("  metadata_prefix: " + quoteText(endpoint.metadataPrefix()) + "\n");
        if (endpoint.set() != null) {
          yaml.append("  set: " + quoteText(endpoint.set()) + "\n");
        }
      }
    }
    return "# Each publish of a snapshot first reads this again, and replaces the catalog.\n"
        + formatEach(yaml.toString().lines().toList(), line -> prefix + line + "\n");
  }

  private static String formatValue(Object value) {
    return value instanceof List<?> items
        ? items.stream().map(ReadyConfig::formatValue).collect(Collectors.joining(", ", "[", "]"))
        : quoteText(value.toString());
  }

  private static <T> String formatEach(Collection<T> items, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(Collectors.joining());
  }
}
