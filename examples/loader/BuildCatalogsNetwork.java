import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Distributes letters over four catalog systems in a two-way ring.")
public final class BuildCatalogsNetwork extends BuildNetwork {
  /** In the order of the ring. */
  private static final List<String> PEERS = List.of("aspace", "atom", "omeka", "koha");

  @Option(
      names = "--filler-copies",
      paramLabel = "N",
      description = "Adds N copies of each letter, with other shelfmarks and persons. Default: 0.")
  int fillerCopyCount;

  @Option(
      names = "--acyclic-to",
      paramLabel = "PEER",
      description = "Omits the mappings that lead away from PEER, so that no cycle remains.")
  Optional<String> sinkPeer = Optional.empty();

  BuildCatalogsNetwork() {
    super("catalogs");
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BuildCatalogsNetwork()).execute(arguments));
  }

  @Override
  void buildNetwork(List<LetterRow> rows) throws IOException, SQLException {
    if (sinkPeer.isPresent() && !PEERS.contains(sinkPeer.get())) {
      throw new IllegalArgumentException(
          "--acyclic-to is '" + sinkPeer.get() + "'; it must be one of " + PEERS);
    }
    if (fillerCopyCount < 0) {
      throw new IllegalArgumentException(
          "--filler-copies is " + fillerCopyCount + "; it must not be negative");
    }
    List<LetterRow> allRows = new ArrayList<>(rows);
    for (int copyNumber = 1; copyNumber <= fillerCopyCount; copyNumber++) {
      for (LetterRow row : rows) {
        allRows.add(row.createFillerCopy("X" + copyNumber));
      }
    }
    Map<String, List<LetterRow>> rowsByPeer = distributeLetters(allRows, PEERS, PEERS.size());
    copyMappings();
    if (sinkPeer.isPresent()) {
      deleteBackEdges(PEERS.indexOf(sinkPeer.get()));
    }
    String preamble = readExampleFile("input.sql");
    for (String peer : PEERS) {
      List<LetterRow> peerRows = rowsByPeer.getOrDefault(peer, List.of());
      createPeer(peer, peerRows, preamble);
      runScript(
          network.resolve("oracle.db"), peer, peerRows, preamble + readExampleFile("oracle.sql"));
    }
  }

  /** Walks from the sink to the opposite peer in both directions, deleting each mapping used. */
  private void deleteBackEdges(int sinkIndex) throws IOException {
    for (int direction : List.of(1, -1)) {
      for (int distance = 0; distance < PEERS.size() / 2; distance++) {
        int sourceIndex = sinkIndex + direction * distance;
        Files.delete(
            network.resolve(
                "mappings/%s_to_%s.sql"
                    .formatted(getRingPeer(sourceIndex), getRingPeer(sourceIndex + direction))));
      }
    }
  }

  private static String getRingPeer(int index) {
    return PEERS.get(Math.floorMod(index, PEERS.size()));
  }
}
