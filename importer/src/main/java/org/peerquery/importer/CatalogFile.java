package org.peerquery.importer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.peerquery.importer.spreadsheet.KeptTable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.connector.Jdbc;
import org.sqlite.SQLiteConfig;

/**
 * Replaces an imported catalog atomically, under a lock against other imports.
 *
 * <p>The state file beside the catalog says what was last read. It counts only if it has the
 * catalog's random revision, so after a crash or a restore the source is read in full.
 */
final class CatalogFile implements AutoCloseable {
  /** Marks a catalog that an import wrote. It spells PQIM. */
  private static final int APPLICATION_ID = 0x5051_494D;

  private static final int CACHE_KIBIBYTES = 32 * 1024;
  private static final String REVISION_KEY = "revision";

  private final Path path;
  private final Path partialPath;
  private final Path statePath;
  private final FileChannel stateFile;
  private final Properties state = new Properties();
  private final Map<String, KeptTable> tables = new LinkedHashMap<>();
  private final Thread exitHook = new Thread(this::discardPartial);

  /** Once set, the partial file may be another import's. Guarded by {@code this}. */
  private boolean isDiscarded;

  /** Waits for a running import. */
  CatalogFile(Path path) throws IOException {
    this.path = path;
    partialPath = getSibling(".partial");
    statePath = getSibling(".import");
    Files.createDirectories(getDirectory());
    stateFile = FileChannel.open(statePath, CREATE, READ, WRITE);
    var _ = stateFile.lock();
    Files.deleteIfExists(partialPath);
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  private synchronized void discardPartial() {
    if (!isDiscarded) {
      isDiscarded = true;
      var _ = partialPath.toFile().delete();
    }
  }

  Path getDirectory() {
    return path.toAbsolutePath().resolveSibling("");
  }

  Path getSibling(String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  /** Reads the tables and the state of an existing catalog, or refuses to replace it. */
  void readCatalog() throws IOException, SQLException {
    if (Files.exists(getSibling("-wal")) || Files.exists(getSibling("-journal"))) {
      throw new PeerQueryException(
          ErrorCode.DATABASE_ERROR,
          path + " is being written by another program, so `source` does not replace it.");
    }
    try (Connection connection = openCurrent();
        Statement statement = connection.createStatement()) {
      if (readPragma(statement, "application_id") != APPLICATION_ID) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            path
                + " was not written by this release's `peer import`, so `source` does not replace it. Move it away, or remove `source` from peer.yaml.");
      }
      try {
        state.load(Channels.newInputStream(stateFile));
      } catch (IllegalArgumentException e) {
        state.clear();
      }
      if (!String.valueOf(readPragma(statement, "user_version"))
          .equals(state.getProperty(REVISION_KEY))) {
        state.clear();
      }
      for (String name :
          Jdbc.queryColumn(
              connection,
              "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*' ORDER BY rowid")) {
        tables.put(name, KeptTable.readTable(connection, name));
      }
    }
  }

  /** Opens the existing catalog for reading. */
  Connection openCurrent() throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setReadOnly(true);
    return openConnection(config, path);
  }

  /** Returns the tables by name. There are none before the first import. */
  Map<String, KeptTable> getTables() {
    return tables;
  }

  /** Returns the state, which {@link #replaceCatalog} saves. */
  Properties getState() {
    return state;
  }

  /** Opens the next catalog, which is empty or a copy of the current one. */
  Connection openPartial(boolean copiesRows) throws IOException, SQLException {
    Files.deleteIfExists(partialPath);
    if (copiesRows) {
      Files.copy(path, partialPath);
    }
    SQLiteConfig config = new SQLiteConfig();
    config.setJournalMode(SQLiteConfig.JournalMode.OFF);
    config.setGetGeneratedKeys(false);
    config.setCacheSize(-CACHE_KIBIBYTES);
    config.setPragma(SQLiteConfig.Pragma.SECURE_DELETE, "true");
    Connection connection = openConnection(config, partialPath);
    connection.setAutoCommit(false);
    return connection;
  }

  /** Commits and closes {@code partial}, and makes it the catalog. */
  synchronized void replaceCatalog(Connection partial) throws IOException, SQLException {
    if (isDiscarded) {
      throw new IOException("the process is exiting");
    }
    int revision = ThreadLocalRandom.current().nextInt();
    try (Statement statement = partial.createStatement()) {
      statement.execute("PRAGMA application_id = " + APPLICATION_ID);
      statement.execute("PRAGMA user_version = " + revision);
    }
    partial.commit();
    partial.close();
    if (Files.exists(path)) {
      Files.setPosixFilePermissions(partialPath, Files.getPosixFilePermissions(path));
    }
    Files.move(partialPath, path, StandardCopyOption.ATOMIC_MOVE);
    // A lost rename would let a later publish restore withdrawn rows.
    try (FileChannel directory = FileChannel.open(getDirectory())) {
      directory.force(true);
    }
    state.setProperty(REVISION_KEY, String.valueOf(revision));
    stateFile.truncate(0);
    state.store(Channels.newOutputStream(stateFile), "What peer import last read");
  }

  @Override
  public void close() throws IOException {
    try (stateFile) {
      discardPartial();
      if (!Files.exists(path)) {
        Files.deleteIfExists(statePath);
      }
      Runtime.getRuntime().removeShutdownHook(exitHook);
    } catch (IllegalStateException e) {
      // The process is exiting already.
    }
  }

  private static int readPragma(Statement statement, String name) throws SQLException {
    try (ResultSet result = statement.executeQuery("PRAGMA " + name)) {
      result.next();
      return result.getInt(1);
    }
  }

  private static Connection openConnection(SQLiteConfig config, Path file) throws SQLException {
    return config.createConnection("jdbc:sqlite:file:" + file.toUri().getRawPath());
  }
}
