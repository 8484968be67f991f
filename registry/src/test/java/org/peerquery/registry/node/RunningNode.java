package org.peerquery.registry.node;

import io.netty.channel.EventLoopGroup;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.Deadline;
import org.peerquery.security.Identity;
import org.peerquery.transport.EventLoops;
import org.peerquery.transport.NettyTransport;

/**
 * One member's registry with its transport, in this process or, through {@link #main}, in its own.
 */
public record RunningNode(
    RegistryNode registry, NettyTransport transport, EventLoopGroup eventLoops)
    implements AutoCloseable {
  public static RunningNode startNode(Path keyFile, Path stateDirectory, Set<List<String>> cutLinks)
      throws IOException {
    return startNode(keyFile, stateDirectory, cutLinks, OptionalInt.empty());
  }

  /** Listens on {@code port}, or else on the port in the member directory. */
  static RunningNode startNode(
      Path keyFile, Path stateDirectory, Set<List<String>> cutLinks, OptionalInt port)
      throws IOException {
    Identity identity = Identity.loadFile(keyFile);
    MemberDirectory directory = MemberDirectory.loadDirectory(stateDirectory);
    EventLoopGroup eventLoops = EventLoops.createGroup(1);
    NettyTransport transport = new NettyTransport(identity, directory, eventLoops);
    RegistryNode registry =
        new RegistryNode(
            directory,
            identity,
            new LintGraphValidator(),
            new PartitionedTransport(transport, cutLinks),
            eventLoops);
    transport.bindPort(
        RegistryNetwork.HOST,
        port.orElse(directory.findMember(identity.getName()).address().port()));
    registry.startRoles();
    return new RunningNode(registry, transport, eventLoops);
  }

  /** Answers each line of standard input with the version that this process confirms, or -1. */
  public static void main(String[] arguments) throws IOException {
    try (RunningNode node = startNode(Path.of(arguments[0]), Path.of(arguments[1]), Set.of())) {
      BufferedReader input =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      while (input.readLine() != null) {
        System.out.println(
            node.registry
                .confirmVersion(Deadline.afterMillis(40_000))
                .exceptionally(failure -> -1L)
                .join());
      }
    }
  }

  @Override
  public void close() throws IOException {
    transport.close();
    registry.close();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
