package org.peerquery.tools;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.QueryLine;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.NetworkWriter;
import org.peerquery.generate.Profile;
import org.peerquery.generate.Workload;
import org.peerquery.model.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "generate",
    description = "Writes a seeded network of synthetic archives whose answers 'bench' can check.")
@SuppressWarnings("NullAway.Init")
final class GenerateCommand extends ReportingCommand {
  private static final Pattern SIZE_PATTERN =
      Pattern.compile("(\\d{1,12}(?:\\.\\d+)?) ?([KMG]?)B?", Pattern.CASE_INSENSITIVE);
  private static final long MAX_DATABASE_BYTES = 40_000_000_000L;

  @Parameters(
      paramLabel = "NETWORK",
      description = "The directory to write: a new one, or one generated with the same options.")
  private Path networkDirectory;

  @Option(
      names = "--peers",
      paramLabel = "N",
      description = "Number of peers, from 3 to 1000. Default: ${DEFAULT-VALUE}.")
  private int peerCount = 10;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--size",
      paramLabel = "BYTES",
      description =
          "Least size of each database, such as 500KB or 2GB, up to 40GB. From 1MB on it does not change the expected answers. Default: ${DEFAULT-VALUE}.")
  private String size = "10MB";

  @Option(
      names = "--function-share",
      paramLabel = "SHARE",
      description =
          "Share of mappings that convert names or identifiers, up to 0.9, which is the default. With --profile simple: up to 0.5, default 0.")
  private @Nullable Double functionShare;

  @Option(
      names = "--profile",
      paramLabel = "hard|extreme|simple",
      description =
          "'extreme' has the features of 'hard' at higher rates. 'simple' has only surrogate keys and one way to write each mapping. Default: hard.")
  private Profile profile = Profile.HARD;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "PEER",
      description = "Write only these peers' databases.")
  private @Nullable List<String> onlyPeers;

  @Option(
      names = "--state",
      paramLabel = "DIR",
      description = "With --host: the directory that 'cluster init' wrote.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "Write only the databases of the peers that --state assigns to this host.")
  private @Nullable String host;

  @Option(
      names = "--no-data",
      description = "Write the peer.yaml files and the mappings, but no database.")
  private boolean noData;

  @Option(
      names = "--queries",
      paramLabel = "N",
      description = "Also write N queries of the mix to NETWORK/queries.jsonl.")
  private int queryCount;

  @Override
  public Integer call() throws IOException {
    long databaseBytes = parseSize();
    GeneratedNetwork network =
        new GeneratedNetwork(
            NetworkSpec.createForSize(
                seed,
                peerCount,
                profile,
                databaseBytes,
                Objects.requireNonNullElse(functionShare, profile.getDefaultFunctionShare())));
    List<Integer> peers = selectPeers(network.getPeerNames());
    NetworkWriter writer = new NetworkWriter(network, networkDirectory);
    writer.writeDefinitions();
    if (queryCount > 0) {
      QueryLine.writeFile(network, queryCount, networkDirectory.resolve(QueryLine.FILE_NAME));
    }
    AtomicInteger writtenCount = new AtomicInteger();
    writer.writeDatabases(
        peers,
        databaseBytes,
        () -> {
          int count = writtenCount.incrementAndGet();
          if (count * 10 / peers.size() > (count - 1) * 10 / peers.size()) {
            getErr().println(count + " of " + peers.size() + " databases");
          }
        });
    PrintWriter out = getOut();
    out.println(
        "Wrote "
            + peerCount
            + " peers, "
            + network.getMappings().size()
            + " mappings and "
            + peers.size()
            + " databases to "
            + networkDirectory);
    LetterQuery.Statement example =
        new Workload(network, seed).createFullQuery(0, 0).formatStatement(network);
    out.println(
        "A query for peer "
            + network.getPeerNames().getFirst()
            + ", with the parameters "
            + Json.MAPPER.writeValueAsString(example.params())
            + ":");
    out.println(example.sql());
    return Main.EXIT_SUCCESS;
  }

  private List<Integer> selectPeers(List<String> peerNames) throws IOException {
    if ((host == null) != (stateDirectory == null)) {
      throw createUsageError("--host and --state must be given together");
    }
    List<String> selected =
        new ArrayList<>(new LinkedHashSet<>(onlyPeers == null ? peerNames : onlyPeers));
    for (String peer : selected) {
      if (!peerNames.contains(peer)) {
        throw createUsageError(
            "--only names '"
                + peer
                + "', which is no peer of this network; --no-data writes all peers' directories");
      }
    }
    if (stateDirectory != null) {
      ClusterFile cluster = ClusterFile.readFile(stateDirectory);
      selected.removeIf(peer -> !cluster.getPeer(peer).host().equals(host));
      if (selected.isEmpty()) {
        throw createUsageError(
            stateDirectory + " assigns no selected peer to --host '" + host + "'");
      }
    }
    return noData ? List.of() : selected.stream().map(peerNames::indexOf).toList();
  }

  private long parseSize() {
    Matcher matcher = SIZE_PATTERN.matcher(size);
    long bytes =
        matcher.matches()
            ? (long)
                (Double.parseDouble(matcher.group(1))
                    * Math.pow(
                        1000,
                        List.of("", "K", "M", "G")
                            .indexOf(matcher.group(2).toUpperCase(Locale.ROOT))))
            : 0;
    if (bytes < 10_000 || bytes > MAX_DATABASE_BYTES) {
      throw createUsageError(
          "--size must be from 10KB to 40GB, such as 10MB, but is '" + size + "'");
    }
    return bytes;
  }
}
