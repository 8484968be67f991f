import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Creates an example's network directory, with letters from CSV files in its members' catalogs. */
@Command(name = "build-network", mixinStandardHelpOptions = true)
abstract class BuildNetwork implements Callable<Integer> {
  private static final Path EXAMPLES_DIRECTORY =
      Path.of(System.getProperty("examples.directory", "examples"));

  @Parameters(index = "0", paramLabel = "CSV_DIRECTORY", description = "The letter CSV files.")
  Path csvDirectory = Path.of("");

  @Parameters(index = "1", paramLabel = "NETWORK", description = "The directory to create.")
  Path network = Path.of("");

  private final Path exampleDirectory;

  BuildNetwork(String exampleName) {
    exampleDirectory = EXAMPLES_DIRECTORY.resolve(exampleName);
  }

  abstract void buildNetwork(List<LetterRow> rows) throws IOException, SQLException;

  @Override
  public Integer call() {
    try {
      if (Files.exists(network)) {
        throw new IllegalArgumentException(network + " exists; delete it or name a new directory");
      }
      buildNetwork(LetterRow.readDirectory(csvDirectory));
      return 0;
    } catch (IOException | UncheckedIOException | SQLException | IllegalArgumentException e) {
      System.err.println("build-network: " + e.getMessage());
      return 1;
    }
  }

  void copyMappings() throws IOException {
    Path mappingDirectory = Files.createDirectories(network.resolve("mappings"));
    try (Stream<Path> mappings = Files.list(exampleDirectory.resolve("mappings"))) {
      for (Path mapping : mappings.toList()) {
        Files.copy(mapping, mappingDirectory.resolve(mapping.getFileName()));
      }
    }
  }

  /** Copies the peer.yaml of {@code peer}, and runs its catalog.sql after {@code preamble}. */
  void createPeer(String peer, List<LetterRow> rows, String preamble)
      throws IOException, SQLException {
    Path template = exampleDirectory.resolve("peers").resolve(peer);
    Path directory = Files.createDirectories(network.resolve("peers").resolve(peer));
    Files.copy(template.resolve("peer.yaml"), directory.resolve("peer.yaml"));
    runScript(
        directory.resolve(Catalogs.CATALOG_FILE),
        peer,
        rows,
        preamble + Files.readString(template.resolve("catalog.sql")));
    System.out.println(
        peer + ": " + rows.stream().map(LetterRow::reference).distinct().count() + " letters");
  }

  String readExampleFile(String name) throws IOException {
    return Files.readString(exampleDirectory.resolve(name));
  }

  /** Runs {@code script} on {@code database}, with {@code rows} in the tables of input.sql. */
  static void runScript(Path database, String peer, List<LetterRow> rows, String script)
      throws IOException, SQLException {
    Catalogs.loadRows(
        database,
        rows,
        "Example member " + peer,
        Files.readString(EXAMPLES_DIRECTORY.resolve("loader/input.sql")) + script);
  }

  /**
   * Assigns letters round-robin, so that every member has some of each frequent sender. Letters
   * with a holder go only to the first {@code peerCountWithHolder} of {@code peers}.
   */
  static Map<String, List<LetterRow>> distributeLetters(
      List<LetterRow> rows, List<String> peers, int peerCountWithHolder) {
    Map<String, String> peersByReference = new HashMap<>();
    Map<String, List<LetterRow>> rowsByPeer = new HashMap<>();
    for (LetterRow row : rows) {
      int peerCount = row.holder() == null ? peers.size() : peerCountWithHolder;
      String nextPeer = peers.get(peersByReference.size() % peerCount);
      rowsByPeer
          .computeIfAbsent(
              peersByReference.computeIfAbsent(row.reference(), _ -> nextPeer),
              _ -> new ArrayList<>())
          .add(row);
    }
    return rowsByPeer;
  }
}
