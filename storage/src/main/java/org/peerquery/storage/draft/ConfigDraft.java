package org.peerquery.storage.draft;

import static org.peerquery.storage.draft.DraftSettings.escapeControls;
import static org.peerquery.storage.draft.DraftSettings.quoteText;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.ColumnClassifier;
import org.peerquery.storage.catalog.ColumnPublisher;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.catalog.Settings;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.StoredTables;
import org.peerquery.storage.catalog.TableColumn;
import org.peerquery.storage.config.PeerConfig;

/** Drafts a {@code peer.yaml} from a database's schema and rows. It publishes nothing. */
public final class ConfigDraft {
  public static final int DEFAULT_SCAN_SECONDS = 300;

  /**
   * What a draft contains.
   *
   * @param notes what to know before publishing, each beginning with its table's name
   */
  public record Summary(
      List<String> tableNames, long settingCount, long proposalCount, List<String> notes) {}

  private final PeerConfig config;
  private final List<TableProfile> profiles = new ArrayList<>();
  private final Map<String, String> descriptions = new LinkedHashMap<>();
  private final List<String> notes = new ArrayList<>();
  private final DraftSettings settings = new DraftSettings();

  private ConfigDraft(PeerConfig config) {
    this.config = config;
  }

  /** Creates {@code file}, which must not exist. Each table is scanned for {@code scanTimeout}. */
  public static Summary writeDraft(Path file, PeerConfig.Database database, Duration scanTimeout)
      throws IOException {
    try {
      if (Files.exists(file)) {
        throw new FileAlreadyExistsException(file.toString());
      }
      ConfigDraft draft = new ConfigDraft(PeerConfig.ofDatabase(file, database));
      List<String> tableNames =
          Catalog.readDatabase(
              draft.config, (session, _) -> draft.describeTables(session.createSchemaReader()));
      draft.analyzeRows(scanTimeout);
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.writeString(file, draft.formatYaml(tableNames), StandardOpenOption.CREATE_NEW);
      return new Summary(
          tableNames,
          draft.settings.countLines(false),
          draft.settings.countLines(true),
          draft.notes);
    } catch (FileAlreadyExistsException e) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          e.getFile() + " already exists. Move it away to draft a new one.",
          e);
    }
  }

  private List<String> describeTables(SchemaReader reader) throws SQLException {
    // A conflict with a writer's lock repeats this method.
    profiles.clear();
    notes.clear();
    StoredTables tables = new StoredTables(reader);
    Settings declared = new Settings(tables);
    ColumnPublisher publisher = new ColumnPublisher(reader, declared, List.of());
    for (String name : tables.getNames()) {
      StoredTable table;
      try {
        table = tables.getTable(name);
      } catch (SQLException e) {
        if (!reader.isInvalidSql(e)) {
          throw e;
        }
        notes.add(name + ": cannot be read: " + e.getMessage());
        continue;
      }
      descriptions.put(name, describeColumns(table, new ColumnClassifier(declared)));
      TableProfile profile =
          new TableProfile(table, publisher.publishTable(0, table, table.listColumns()), declared);
      if (reader.hasRowSecurity(name)) {
        profile.notes.add(
            "row-level security applies to this database user. Members get only the rows that its policies allow, in answers that count as complete");
      }
      profiles.add(profile);
    }
    return tables.getNames();
  }

  /** Uses no more connections than a peer does by default. */
  private void analyzeRows(Duration scanTimeout) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(PeerConfig.LoadLimit.DEFAULT.connections())) {
      profiles.stream()
          .map(
              profile ->
                  CompletableFuture.runAsync(
                      () -> profile.scanRows(config, scanTimeout.toMillis()), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    new ValueAdvisor(settings).addSettings(profiles);
    new KeyAdvisor(settings, profiles).addSettings();
    for (TableProfile profile : profiles) {
      profile.notes.forEach(note -> notes.add(profile.getName() + ": " + note));
    }
  }

  private String formatYaml(List<String> tableNames) {
    StringBuilder draft = new StringBuilder();
    draft.append(
        """
        # Every member can read all rows and columns of the tables listed here, and nothing else.
        # The database has: [%s]
        tables: []

        """
            .formatted(
                tableNames.stream()
                    .map(DraftSettings::quoteText)
                    .collect(Collectors.joining(", "))));
    appendSetting(draft, "database", config.database().location());
    appendSetting(draft, "database_user", config.database().user());
    appendSetting(draft, "database_password_env", config.database().passwordVariable());
    appendSetting(draft, "database_password_file", config.database().passwordFile());
    draft.append(
        """

        %s
        # The name that answers show for your records:
        # full_name: Stadtarchiv Beispielstadt

        # The data center or campus of this machine. Roles and mirrors are spread over the sites:
        # site: beispielstadt

        # The roles that this machine can take for the network once a voter approves, and whom to tell if it is down:
        # volunteer: [voter, relay, coordinator]
        # contact: it@archive.example.org
        """
            .formatted(formatPublishing(Catalog.isEmbedded(config) ? "# " : "", "# ", "1h")));
    notes.forEach(note -> draft.append("\n# NOTE ").append(escapeControls(note)).append('\n'));
    draft.append(
        """

        # To publish only some rows or columns of a table, publish a view in its place:
        # views:
        #   public_note: SELECT id, letter_id, body FROM note WHERE is_public
        """);
    settings.appendYaml(draft);
    draft.append(
        """

        # The columns as the database declares them. A local column holds keys that mean nothing outside
        # this database. A shared column holds values that other members can join on. Correct a choice by
        # listing `table.column` under `local` or `shared`. docs/databases.md describes all settings.
        """);
    descriptions.forEach(
        (name, columns) ->
            draft.append("\n# ").append(quoteText(name)).append('\n').append(columns));
    return draft.toString();
  }

  /** Returns the snapshot settings. The prefix {@code "# "} makes a setting a proposal. */
  public static String formatPublishing(String modePrefix, String mirrorPrefix, String refresh) {
    return """
        # Recommended: snapshots with two mirrors. The peer copies the listed tables into its state directory, every
        # `refresh` and on `peerquery peer publish`, and queries read that indexed copy. Mirrors answer while you are
        # down. With `live`, each query reads the database, and each outage of yours makes others' answers partial.
        %1$spublish: snapshot
        %2$srefresh: %3$s
        #
        # A mirror is a member that keeps a copy of all that you publish on its disk. It erases the rows that you
        # withdraw; you trust it to do so, and to answer truthfully. Give a count to let the network choose, list the
        # members that you allow, or write `none`.
        %2$smirrors: 2
        # The disk space that you offer for other members' copies in return:
        %2$smirror_capacity: 10GB
        """
        .formatted(modePrefix, mirrorPrefix, refresh);
  }

  private static void appendSetting(StringBuilder draft, String key, @Nullable String value) {
    if (value != null) {
      draft.append(key).append(": ").append(quoteText(value)).append('\n');
    }
  }

  private static String describeColumns(StoredTable table, ColumnClassifier classifier)
      throws SQLException {
    StringBuilder lines = new StringBuilder();
    int width =
        table.columns().stream()
            .mapToInt(column -> quoteText(column.name()).length())
            .max()
            .orElse(1);
    for (StoredColumn column : table.columns()) {
      ColumnClassifier.Classification classification =
          classifier.classifyColumn(new TableColumn(table, column));
      lines.append(
          ("#   %-" + width + "s  %-7s  %-7s  %-6s  %s\n")
              .formatted(
                  quoteText(column.name()),
                  column.type() == null ? "NO TYPE" : column.type().getWireName(),
                  column.indexed() ? "indexed" : "",
                  classification.local() ? "local" : "shared",
                  escapeControls(classification.reason())));
    }
    return lines.toString();
  }
}
