import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Distributes letters over nine members with different layouts.")
public final class BuildLettersNetwork extends BuildNetwork {
  /** The last member's layout has no holder column, so it gets no letter whose holder is known. */
  private static final List<String> PEERS =
      List.of(
          "portal",
          "spreadsheet",
          "cards",
          "agents",
          "library",
          "properties",
          "fonds",
          "register",
          "collector");

  @Option(
      names = "--postgresql",
      paramLabel = "JDBC_URL",
      description = "An empty database for the member 'agents'. The password is $PGPASSWORD.")
  Optional<String> postgresqlUrl = Optional.empty();

  @Option(names = "--postgresql-user", paramLabel = "USER", description = "Default: postgres.")
  String postgresqlUser = "postgres";

  @Option(
      names = "--mariadb",
      paramLabel = "JDBC_URL",
      description = "An empty database for the member 'properties'. The password is $MYSQL_PWD.")
  Optional<String> mariadbUrl = Optional.empty();

  @Option(names = "--mariadb-user", paramLabel = "USER", description = "Default: root.")
  String mariadbUser = "root";

  BuildLettersNetwork() {
    super("letters");
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BuildLettersNetwork()).execute(arguments));
  }

  @Override
  void buildNetwork(List<LetterRow> rows) throws IOException, SQLException {
    Map<String, List<LetterRow>> rowsByPeer = distributeLetters(rows, PEERS, PEERS.size() - 1);
    copyMappings();
    for (String peer : PEERS) {
      createPeer(peer, rowsByPeer.getOrDefault(peer, List.of()), "");
    }
    if (postgresqlUrl.isPresent()) {
      Catalogs.moveToServer(
          network.resolve("peers/agents"), postgresqlUrl.get(), postgresqlUser, "PGPASSWORD");
    }
    if (mariadbUrl.isPresent()) {
      Catalogs.moveToServer(
          network.resolve("peers/properties"), mariadbUrl.get(), mariadbUser, "MYSQL_PWD");
    }
  }
}
