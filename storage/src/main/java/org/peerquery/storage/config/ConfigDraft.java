package org.peerquery.storage.config;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.ColumnClassifier;
import org.peerquery.storage.catalog.Settings;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.StoredTables;
import org.peerquery.storage.catalog.TableColumn;

/** Drafts a {@code peer.yaml} that describes a database in comments and publishes nothing. */
public final class ConfigDraft {
  private ConfigDraft() {}

  /** Creates {@code file}, which must not exist, and returns the names of the database's tables. */
  public static List<String> writeDraft(Path file, PeerConfig.Database database)
      throws IOException {
    PeerConfig config = PeerConfig.ofDatabase(file, database);
    StringBuilder draft = new StringBuilder();
    List<String> tableNames =
        Catalog.readDatabase(
            config,
            (session, _) -> {
              StoredTables tables = new StoredTables(session.createSchemaReader());
              appendSettings(draft, database, tables.getNames());
              for (String name : tables.getNames()) {
                appendTable(draft, tables, name);
              }
              return tables.getNames();
            });
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.writeString(file, draft, StandardOpenOption.CREATE_NEW);
    } catch (FileAlreadyExistsException e) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          e.getFile() + " already exists. Move it away to draft a new one.",
          e);
    }
    return tableNames;
  }

  private static void appendSettings(
      StringBuilder draft, PeerConfig.Database database, List<String> tableNames) {
    draft.append(
        "# Every member can read all rows and columns of the tables listed here, and nothing else.\n");
    draft
        .append("# The database has: [")
        .append(tableNames.stream().map(ConfigDraft::quoteText).collect(Collectors.joining(", ")))
        .append("]\ntables: []\n\n");
    appendSetting(draft, "database", database.location());
    appendSetting(draft, "database_user", database.user());
    appendSetting(draft, "database_password_env", database.passwordVariable());
    appendSetting(draft, "database_password_file", database.passwordFile());
    draft.append(
        """

        # To publish only some rows or columns of a table, publish a view in its place:
        # views:
        #   public_note: SELECT id, letter_id, body FROM note WHERE is_public
        #
        # A local column holds keys that mean nothing outside this database. A shared column holds
        # values that other members can join on. Correct the choices listed below with:
        # local: [letter.sender_ref]
        # shared: [person.gnd]
        #
        # types: {letter.written: date}
        # null_values: {person.name: ["unknown"]}
        """);
  }

  private static void appendSetting(StringBuilder draft, String key, @Nullable String value) {
    if (value != null) {
      draft.append(key).append(": ").append(quoteText(value)).append('\n');
    }
  }

  private static void appendTable(StringBuilder draft, StoredTables tables, String name)
      throws SQLException {
    draft.append("\n# ").append(quoteText(name)).append('\n');
    StoredTable table;
    try {
      table = tables.getTable(name);
    } catch (SQLException e) {
      draft
          .append("#   cannot be read: ")
          .append(quoteText(String.valueOf(e.getMessage())))
          .append('\n');
      return;
    }
    int width =
        table.columns().stream()
            .mapToInt(column -> quoteText(column.name()).length())
            .max()
            .orElse(1);
    for (StoredColumn column : table.columns()) {
      ColumnClassifier.Classification classification =
          new ColumnClassifier(new Settings(tables)).classifyColumn(new TableColumn(table, column));
      String type = column.type() == null ? "NO TYPE" : column.type().getWireName();
      draft.append(
          ("#   %-" + width + "s  %-7s  %-7s  %-6s  %s\n")
              .formatted(
                  quoteText(column.name()),
                  type,
                  column.indexed() ? "indexed" : "",
                  classification.local() ? "local" : "shared",
                  escapeControls(classification.reason())));
    }
  }

  /** Returns a YAML scalar on one line, so that a name cannot end a comment. */
  private static String quoteText(String text) {
    boolean plain = text.matches("[\\p{L}_][\\p{L}\\p{N}_./-]*") && !text.equalsIgnoreCase("null");
    return plain
        ? text
        : '"' + escapeControls(text.replace("\\", "\\\\").replace("\"", "\\\"")) + '"';
  }

  private static String escapeControls(String text) {
    return Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]")
        .matcher(text)
        .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
  }
}
