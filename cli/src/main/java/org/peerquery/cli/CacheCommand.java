package org.peerquery.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.peerquery.cluster.CacheTrainer;
import org.peerquery.cluster.RuntimeCache;
import picocli.CommandLine.Command;

@Command(
    name = "cache",
    description =
        "Creates the JVM caches that make peers and commands start faster and share memory. 'cluster up' does this by itself for 24 peers or more.")
final class CacheCommand extends ReportingCommand {
  @Override
  public Integer call() throws IOException, InterruptedException {
    CacheTrainer.createCaches(new RuntimeCache(Path.of("target", "cache")), getErr()::println);
    getOut().println("the start-up caches are current");
    return Main.EXIT_SUCCESS;
  }
}
