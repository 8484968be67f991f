package org.peerquery.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.peerquery.reference.NetworkDirectory;

/** Creates the example network of {@code examples/demo}, whose catalogs are SQL scripts. */
public final class DemoNetwork {
  public static final String ASKING_PEER = "bonn";
  public static final String QUERY =
      "SELECT d.year, d.title, d.institution FROM document d JOIN creator c ON c.document_id = d.id WHERE c.name = ? ORDER BY d.year";
  public static final String PERSON = "Goethe, Johann Wolfgang von";

  private DemoNetwork() {}

  /** Writes the network into {@code destination}, which must not hold one. */
  public static NetworkDirectory createNetwork(Path destination) throws IOException {
    Path source = Path.of(System.getProperty("peerquery.home", "."), "examples", "demo");
    copyWithCatalogs(source, destination);
    return NetworkDirectory.scanDirectory(destination);
  }

  /** Copies the tree {@code source}, with a catalog.db in place of each catalog.sql. */
  static void copyWithCatalogs(Path source, Path destination) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Path copy = destination.resolve(source.relativize(file));
        if (Files.isDirectory(file)) {
          Files.createDirectories(copy);
        } else if (file.endsWith("catalog.sql")) {
          runScript(copy.resolveSibling("catalog.db"), Files.readString(file));
        } else {
          Files.copy(file, copy);
        }
      }
    }
  }

  /** Deletes {@code directory} with its contents, without following links. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.toList().reversed()) {
          Files.delete(file);
        }
      }
    }
  }

  /** Runs {@code script} on the SQLite database {@code file}, which it creates if necessary. */
  static void runScript(Path file, String script) throws IOException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("BEGIN;" + script + "COMMIT;");
    } catch (SQLException exception) {
      throw new IOException("cannot write " + file + ": " + exception.getMessage(), exception);
    }
  }
}
