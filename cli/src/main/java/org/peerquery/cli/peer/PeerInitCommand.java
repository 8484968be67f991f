package org.peerquery.cli.peer;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.cli.TextTable;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.draft.ConfigDraft;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description =
        "Reads a database and drafts peer.yaml, which publishes nothing until you list tables.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class PeerInitCommand extends ReportingCommand {

  @Parameters(paramLabel = "DIRECTORY", description = "The directory to write peer.yaml in.")
  private Path directory;

  @Option(
      names = "--database",
      paramLabel = "URL_OR_FILE",
      description =
          "A JDBC URL of PostgreSQL, MariaDB or MySQL, or an SQLite file (default: DIRECTORY/catalog.db).")
  private @Nullable String database;

  @Option(names = "--user", paramLabel = "NAME", description = "The database user.")
  private @Nullable String user;

  @Option(
      names = "--password-env",
      paramLabel = "VARIABLE",
      description = "The environment variable that holds the password.")
  private @Nullable String passwordVariable;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "The file that holds the password.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--scan-seconds",
      paramLabel = "N",
      description =
          "How long each table's rows may be scanned (default: "
              + ConfigDraft.DEFAULT_SCAN_SECONDS
              + ").")
  private int scanSeconds = ConfigDraft.DEFAULT_SCAN_SECONDS;

  @Override
  public Integer call() throws IOException {
    if (passwordVariable != null && passwordFile != null) {
      throw createUsageError("Use only one of --password-env and --password-file.");
    }
    if (scanSeconds < 1) {
      throw createUsageError("--scan-seconds must be at least 1, but is " + scanSeconds + ".");
    }
    String location =
        database == null
            ? PeerConfig.DEFAULT_DATABASE
            : database.startsWith("jdbc:") || database.contains("://")
                ? database
                : resolvePath(directory, Path.of(database));
    writeDraft(
        getOut(),
        directory,
        new PeerConfig.Database(
            location,
            user,
            passwordVariable,
            passwordFile == null ? null : resolvePath(directory, passwordFile)),
        scanSeconds);
    return Main.EXIT_SUCCESS;
  }

  static void writeDraft(
      PrintWriter out, Path directory, PeerConfig.Database database, int scanSeconds)
      throws IOException {
    Path file = directory.resolve(PeerConfig.FILE_NAME);
    ConfigDraft.Summary summary;
    try {
      summary = ConfigDraft.writeDraft(file, database, Duration.ofSeconds(scanSeconds));
    } catch (PeerQueryException exception) {
      throw Files.exists(file)
          ? exception
          : new PeerQueryException(
              exception.getCode(),
              exception.getMessage()
                  + " That file was not written. Its keys come from --database, --user, --password-env and --password-file.",
              exception);
    }
    out.println(
        "Wrote "
            + file
            + ". Nothing is published until you list tables in it. The database has: "
            + String.join(", ", summary.tableNames()));
    if (summary.settingCount() + summary.proposalCount() > 0) {
      out.printf(
          "Review its %d drafted settings, and the %d proposals in comments.%n",
          summary.settingCount(), summary.proposalCount());
    }
    out.println(
        PeerConfig.loadFile(file).publishesSnapshots()
            ? "It has `publish: snapshot`, so queries read an hourly copy and not the database. It proposes `mirrors: 2`, so that your rows are found while you are down."
            : "It proposes `publish: snapshot` with `mirrors: 2`, so that your rows are found while you are down.");
    summary.notes().forEach(note -> out.println("note: " + TextTable.escapeControls(note)));
  }

  /** Paths in peer.yaml are relative to its directory. */
  static String resolvePath(Path directory, Path path) {
    Path absolute = path.toAbsolutePath().normalize();
    Path base = directory.toAbsolutePath().normalize();
    return (absolute.startsWith(base) && !absolute.equals(base)
            ? base.relativize(absolute)
            : absolute)
        .toString();
  }
}
