package org.peerquery.mirror;

import static org.peerquery.Polling.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.Registry;
import org.peerquery.registry.node.NetworkBootstrap;
import org.peerquery.registry.node.RegistryNetwork;
import org.peerquery.registry.node.RegistryNode;
import org.peerquery.registry.node.RunningNode;
import org.peerquery.security.Identity;
import org.peerquery.storage.config.Publishing;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/**
 * Members with a registry, a store and a mirror service in this process. The first is the voter.
 */
public final class MirrorNetwork implements AutoCloseable {
  private static final long LOSS_MILLIS = 1_000;
  static final long IDLE_MILLIS = 200;
  private static final String HOST = "127.0.0.1";

  private final Path directory;
  private final String voterName;
  private final Map<String, Node> nodes = new HashMap<>();

  /** A mirror's report of a copy waits for this, as it does for paused voters. */
  volatile CompletableFuture<Boolean> reportPermission = CompletableFuture.completedFuture(true);

  final CompletableFuture<Boolean> delayedReport = new CompletableFuture<>();

  /** The local manifests of the members that are partitioned from the voters. */
  final Map<String, Manifests> staleManifests = new ConcurrentHashMap<>();

  /** If it is set, each read of the voters' manifests returns this. */
  volatile Manifests recoveredManifests;

  public record Node(RunningNode running, SnapshotStore store, MirrorService service) {
    public RegistryNode getRegistry() {
      return running.registry();
    }
  }

  public MirrorNetwork(Path directory, List<String> names) throws IOException {
    this.directory = directory;
    voterName = names.getFirst();
    List<Member> members = new ArrayList<>();
    for (String name : names) {
      members.add(
          new Member(
              name,
              HOST,
              RegistryNetwork.findFreePort(),
              members.isEmpty() ? Set.of(Role.VOTER) : Set.of(),
              Identity.loadOrGenerate(directory.resolve(name + ".pem"), name).getFingerprint()));
    }
    NetworkBootstrap bootstrap =
        NetworkBootstrap.createNetwork(new LintGraphValidator(), members, Map.of(), Map.of());
    for (String name : names) {
      bootstrap.writeState(name, directory.resolve(name));
    }
  }

  static Deadline createDeadline() {
    return Deadline.afterMillis(40_000);
  }

  /** Returns once the directory has the member's capacity. */
  public Node startNode(String name, Publishing.Mirrors mirrors, long capacityBytes)
      throws IOException {
    RunningNode running =
        RunningNode.startNode(directory.resolve(name + ".pem"), directory.resolve(name), Set.of());
    SnapshotStore store =
        new SnapshotStore(directory.resolve(name).resolve("snapshots"), new EvaluatorCounters());
    MirrorService service =
        new MirrorService(
            new MirrorSettings(
                resolveMirrors(name),
                new Publishing(Publishing.Mode.SNAPSHOT, null, mirrors, capacityBytes),
                LOSS_MILLIS,
                IDLE_MILLIS),
            store,
            new EvaluatorCounters(),
            running.transport(),
            injectFaults(name, running.registry()),
            running.registry()::isLockedOut,
            running.eventLoops());
    service.startFollowing();
    nodes.put(name, new Node(running, store, service));
    if (nodes.size() > 1 && nodes.containsKey(voterName)) {
      // A sole voter opens its log only after another member has answered.
      waitUntil(
          "the voter answers " + name,
          () ->
              running
                  .registry()
                  .readManifests(null, createDeadline())
                  .handle((_, failure) -> failure == null)
                  .join());
    }
    waitUntil(
        "all know the capacity of " + name,
        () ->
            nodes.values().stream()
                .allMatch(
                    node ->
                        node.getRegistry().getAddressBook().findMember(name).mirrorCapacityBytes()
                            == capacityBytes));
    return getNode(name);
  }

  private Registry injectFaults(String name, Registry registry) {
    return (Registry)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Registry.class},
            (_, method, arguments) -> {
              if (method.getName().equals("reportCopy") && !reportPermission.isDone()) {
                delayedReport.complete(true);
                reportPermission.get();
              }
              if (method.getName().equals("getLocalManifests")
                  && staleManifests.containsKey(name)) {
                return staleManifests.get(name);
              }
              if (method.getName().equals("readManifests") && recoveredManifests != null) {
                return CompletableFuture.completedFuture(recoveredManifests);
              }
              if (method.getName().equals("readManifests") && staleManifests.containsKey(name)) {
                return CompletableFuture.failedFuture(
                    new PeerQueryException(ErrorCode.UNAVAILABLE, "no voter answers"));
              }
              return method.invoke(registry, arguments);
            });
  }

  Node getNode(String name) {
    return nodes.get(name);
  }

  void stopNode(String name) throws IOException {
    Node node = nodes.remove(name);
    node.running.close();
    node.service.close();
    node.store.close();
  }

  Path resolveMirrors(String name) {
    return directory.resolve(name).resolve("mirrors");
  }

  boolean storesText(String name, String text) {
    return storesText(resolveMirrors(name), text);
  }

  /** Returns whether a file under {@code directory} contains {@code text}. */
  public static boolean storesText(Path directory, String text) {
    if (!Files.exists(directory)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException deletedMeanwhile) {
      return storesText(directory, text);
    }
  }

  void eraseCopies(String name) throws IOException {
    Files.move(resolveMirrors(name), Files.createTempDirectory(directory, "erased").resolve(name));
  }

  @Override
  public void close() throws IOException {
    for (String name : List.copyOf(nodes.keySet())) {
      stopNode(name);
    }
  }
}
