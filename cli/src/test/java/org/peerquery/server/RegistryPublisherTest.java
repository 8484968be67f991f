package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import io.netty.channel.EventLoopGroup;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.registry.Registry;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.security.Identity;
import org.peerquery.storage.config.Publishing;
import org.peerquery.transport.EventLoops;
import org.peerquery.transport.NettyTransport;

class RegistryPublisherTest {
  private static final SavedChange CHANGE = new SavedChange(1, 0, List.of());
  private static final long TIMEOUT_SECONDS = 60;

  @Test
  void noticeDuringAPublicationStartsAnother(@TempDir Path directory) throws Exception {
    Path configFile =
        DemoNetwork.createNetwork(directory.resolve("network")).getPeerConfigFile("jena");
    StateDirectory state = new StateDirectory(directory.resolve("state"));
    assertThat(
            runCommand("peer", "create", "jena", "--state", state.path(), "--host", "127.0.0.1")
                .exitStatus())
        .isZero();
    MemberDirectory members = MemberDirectory.loadDirectory(state.path());
    BlockingQueue<CompletableFuture<SavedChange>> layoutReplies = new LinkedBlockingQueue<>();
    InvocationHandler handler =
        (_, method, _) ->
            switch (method.getName()) {
              case "getAddressBook" -> members;
              case "listLayouts" -> CompletableFuture.completedFuture(List.of());
              case "publishLayout" -> {
                CompletableFuture<SavedChange> reply = new CompletableFuture<>();
                layoutReplies.add(reply);
                yield reply;
              }
              default -> CompletableFuture.completedFuture(CHANGE);
            };
    Registry registry =
        (Registry)
            Proxy.newProxyInstance(
                Registry.class.getClassLoader(), new Class<?>[] {Registry.class}, handler);
    EventLoopGroup eventLoops = EventLoops.createGroup(1);
    try (NettyTransport transport =
        new NettyTransport(Identity.loadFile(state.getIdentityFile()), members, eventLoops)) {
      PeerSettings settings = state.readSettings();
      RegistryPublisher publisher =
          new RegistryPublisher(
              registry,
              settings,
              new AddressKeeper(settings.address(), registry, members, transport),
              new LayoutSource(state, configFile, Publishing.DEFAULT),
              eventLoops.next());
      publisher.publishChanges();
      CompletableFuture<SavedChange> firstReply =
          layoutReplies.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      // Another layout has replaced the saved one before the reply arrives.
      publisher.publishChanges();
      firstReply.complete(CHANGE);
      assertThat(layoutReplies.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isNotNull();
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
