package org.peerquery.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.peerquery.cluster.Cluster;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.ClusterInitializer;
import org.peerquery.cluster.HostsFile;
import org.peerquery.cluster.PublishDefaults;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.config.Publishing;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that run a whole network from a NETWORK directory. */
@Command(
    name = "cluster",
    description = "Runs every peer of a network, on one host or several.",
    subcommands = {
      ClusterCommand.Up.class,
      ClusterCommand.Start.class,
      ClusterCommand.Down.class,
      ClusterCommand.Init.class
    })
final class ClusterCommand {
  private ClusterCommand() {}

  abstract static class StateCommand extends ReportingCommand {
    @Option(
        names = "--state",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's directory, which holds cluster.json and each peer's state.")
    Path stateDirectory = Path.of("");

    Cluster openCluster() {
      return new Cluster(stateDirectory, getErr()::println);
    }
  }

  abstract static class BootstrapCommand extends StateCommand {
    @Parameters(paramLabel = "NETWORK", description = "The directory with peers/ and mappings/.")
    Path networkDirectory = Path.of("");

    @Option(
        names = "--base-port",
        paramLabel = "N",
        description =
            "A new cluster of n peers uses the ports N to N+2n-1. Default: a free range, or 7400 with --hosts.")
    @Nullable Integer basePort;

    @Option(
        names = "--voters",
        paramLabel = "N",
        description = "The voters of a new cluster. Default: 5, or fewer in a small network.")
    @Nullable Integer voterCount;

    @Option(
        names = "--relays",
        paramLabel = "N",
        description = "The relays of a new cluster. Default: sqrt(n) from 24 peers up, else 0.")
    @Nullable Integer relayCount;

    @Option(
        names = "--coordinators",
        paramLabel = "N",
        description =
            "The coordinators of a new cluster. Default: sqrt(n) from 24 peers up, 2 from 4 peers up, else 0.")
    @Nullable Integer coordinatorCount;

    @Option(
        names = "--publish",
        paramLabel = "MODE",
        description =
            "live or snapshot, for peers whose peer.yaml names none. DIR keeps it for later starts. Default: live.")
    Publishing.@Nullable Mode publishMode;

    @Option(
        names = "--mirrors",
        paramLabel = "N",
        description =
            "With --publish snapshot, the mirrors of each peer whose peer.yaml names none. Default: 0.")
    @Nullable Integer mirrorCount;

    @Nullable PublishDefaults findPublishDefaults() {
      if (mirrorCount != null && publishMode != Publishing.Mode.SNAPSHOT) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION, "--mirrors needs --publish snapshot");
      }
      return publishMode == null
          ? null
          : new PublishDefaults(publishMode, mirrorCount == null ? 0 : mirrorCount);
    }

    ClusterInitializer createInitializer(NetworkDirectory network) {
      return new ClusterInitializer(
          network,
          stateDirectory,
          new RoleCounts(voterCount, relayCount, coordinatorCount),
          findPublishDefaults());
    }
  }

  @Command(
      name = "up",
      description =
          "Starts one process for each peer. On an existing DIR, restarts the members and keeps the saved graph.")
  static final class Up extends BootstrapCommand {
    @Option(
        names = "--host",
        paramLabel = "NAME",
        description = "Starts only this host's peers, in a copy of the DIR of 'cluster init'.")
    @Nullable String host;

    @Mixin JvmOptions jvmOptions = new JvmOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      NetworkDirectory network = NetworkDirectory.scanDirectory(networkDirectory);
      List<String> options = jvmOptions.listEntries();
      Path clusterFile = stateDirectory.resolve(ClusterFile.FILE_NAME);
      PublishDefaults defaults = findPublishDefaults();
      if (host == null && !Files.exists(clusterFile)) {
        createInitializer(network).initializeLoopback(basePort);
      } else if (defaults != null) {
        ClusterFile.savePublishDefaults(stateDirectory, defaults);
      }
      try (Cluster cluster = openCluster()) {
        ClusterFile running =
            cluster.startAll(network, host == null ? null : host.toLowerCase(Locale.ROOT), options);
        getOut()
            .println(
                "the cluster of "
                    + running.peers().size()
                    + " peers is up"
                    + (host == null ? "" : " on " + host)
                    + "; "
                    + clusterFile
                    + " lists their URLs and tokens");
      }
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "start",
      description =
          "Starts a stopped peer again, or joins a new one from NETWORK, without mappings.")
  static final class Start extends StateCommand {
    @Parameters(paramLabel = "PEER", description = "The peer's name.")
    String name = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (Cluster cluster = openCluster()) {
        ClusterFile.Peer peer = cluster.startPeer(name);
        getOut().println(peer + " runs as process " + peer.pid());
      }
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "down",
      description = "Stops the peers that run on this host. Their state is kept.")
  static final class Down extends StateCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      try (Cluster cluster = openCluster()) {
        getOut().println("stopped " + cluster.stopAll() + " peers");
      }
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "init",
      description =
          "Spreads the peers over several hosts and writes DIR. Copy DIR to each host and run 'cluster up --host NAME' there.")
  static final class Init extends BootstrapCommand {
    @Option(
        names = "--hosts",
        required = true,
        paramLabel = "FILE",
        description = "A file with one host name on each line.")
    Path hostsFile = Path.of("");

    @Override
    public Integer call() throws IOException {
      ClusterFile cluster =
          createInitializer(NetworkDirectory.scanDirectory(networkDirectory))
              .initializeHosts(HostsFile.readHosts(hostsFile), basePort, getErr()::println);
      getOut().println("wrote " + stateDirectory + " for " + cluster.peers().size() + " peers");
      return Main.EXIT_SUCCESS;
    }
  }
}
