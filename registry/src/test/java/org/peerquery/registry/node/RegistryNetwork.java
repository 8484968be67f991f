package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.wire.Messages.parseMessage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.peerquery.TestPorts;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.RegistryStatus;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.FileStamp;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.security.Identity;
import org.peerquery.transport.Address;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Egress;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/** Registry nodes in this process, with real TLS sockets and state directories. */
public final class RegistryNetwork implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final OptionalLong NO_VERSION = OptionalLong.empty();
  static final Layout LAYOUT = createLayout("title");

  private final Path directory;
  private final Set<List<String>> cutLinks = ConcurrentHashMap.newKeySet();
  private final Map<String, RunningNode> nodes = new ConcurrentHashMap<>();
  private final List<String> initialVoters;
  private final List<SeenVersions> senderVersions = new ArrayList<>();
  private boolean hasStarted;

  /** Founds a network of {@code voters} and {@code others}, which are names separated by spaces. */
  RegistryNetwork(Path directory, String voters, String others) throws IOException {
    this.directory = directory;
    initialVoters = List.of(voters.split(" ", -1));
    List<Member> members = new ArrayList<>();
    Map<String, Layout> layouts = new HashMap<>();
    for (String name : (voters + " " + others).strip().split(" ", -1)) {
      Set<Role> roles = initialVoters.contains(name) ? Set.of(Role.VOTER) : Set.of();
      members.add(
          new Member(
              name,
              HOST,
              findFreePort(),
              roles,
              Identity.loadOrGenerate(resolveKeyFile(name), name).getFingerprint()));
      layouts.put(name, LAYOUT);
    }
    NetworkBootstrap bootstrap =
        NetworkBootstrap.createNetwork(new LintGraphValidator(), members, layouts, Map.of());
    for (Member member : members) {
      bootstrap.writeState(member.name(), resolveState(member.name()));
    }
  }

  static Layout createLayout(String columnName) {
    return new Layout(
        List.of(
            new Table(
                "letter",
                List.of(new Column(columnName, ValueType.TEXT, false, false, false, null)))));
  }

  static String createSql(String source, String target, String expression) {
    return "INSERT INTO %s.letter (title) SELECT %s FROM %s.letter l"
        .formatted(target, expression, source);
  }

  static Deadline createDeadline() {
    return Deadline.afterMillis(40_000);
  }

  static void assertFails(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThatThrownBy(() -> Tasks.awaitResult(future))
        .isInstanceOfSatisfying(
            PeerQueryException.class,
            error -> assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode));
  }

  public static int findFreePort() {
    return TestPorts.allocatePorts(1);
  }

  Path resolveState(String name) {
    return directory.resolve(name);
  }

  Path resolveKeyFile(String name) {
    return directory.resolve(name + ".pem");
  }

  Path resolveLog(String name) {
    return resolveState(name).resolve("registry/raft.log");
  }

  /**
   * If the first call starts all voters, it waits until each has recovered its log. A voter that
   * has not counts as down, so stopping another could end the majority.
   */
  RegistryNetwork startNodes(String names) throws IOException {
    for (String name : names.split(" ", -1)) {
      nodes.put(name, RunningNode.startNode(resolveKeyFile(name), resolveState(name), cutLinks));
    }
    if (!hasStarted && nodes.keySet().containsAll(initialVoters)) {
      initialVoters.forEach(voter -> awaitVersion(voter, 0));
    }
    hasStarted = true;
    return this;
  }

  /** Returns the pending change of the address, which adds a version. */
  CompletableFuture<?> startAtNewAddress(String name) throws IOException {
    int port = findFreePort();
    nodes.put(
        name,
        RunningNode.startNode(
            resolveKeyFile(name), resolveState(name), cutLinks, OptionalInt.of(port)));
    return getNode(name).publishAddress(new Address(HOST, port), null, createDeadline());
  }

  /** Publishes the unchanged address, as a peer does at each start. */
  void publishAddress(String name) {
    var _ =
        getNode(name)
            .publishAddress(
                getNode(name).getAddressBook().findMember(name).address(), null, createDeadline());
  }

  long recoverNetwork(String voter, boolean requiresFence) throws IOException {
    return NetworkRecovery.recoverNetwork(
        Identity.loadFile(resolveKeyFile(voter)),
        Egress.DIRECT,
        resolveState(voter),
        requiresFence,
        3_000);
  }

  void backUpState(String name) throws IOException {
    copyTree(resolveState(name), directory.resolve(name + ".backup"));
  }

  void restoreState(String name) throws IOException {
    Files.move(resolveState(name), Files.createTempDirectory(directory, "replaced").resolve(name));
    copyTree(directory.resolve(name + ".backup"), resolveState(name));
  }

  /** Restores as the revert of a whole file system does, which the files' stamps do not show. */
  void revertFileSystem(String name) throws IOException {
    restoreState(name);
    new FileStamp(resolveLog(name).resolveSibling("witnesses")).saveStamp();
    new FileStamp(resolveLog(name).resolveSibling("members")).saveStamp();
  }

  /** Makes a stopped member forget the versions that it has seen, as the loss of its disk does. */
  void deleteSeenVersions(String name) throws IOException {
    SeenVersions.deleteFile(resolveState(name));
  }

  /** {@code interceptor} returns the reply to a payload, or null to send it to the voter. */
  ChangeSender createSender(String member, Function<byte[], CompletableFuture<byte[]>> interceptor)
      throws IOException {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object reply =
              method.getName().equals("sendRequest")
                  ? interceptor.apply((byte[]) arguments[2])
                  : null;
          return reply != null ? reply : method.invoke(getTransport(member), arguments);
        };
    MemberDirectory members =
        new MemberDirectory(
            Files.createTempDirectory(directory, "sender"),
            MemberDirectory.loadDirectory(resolveState(member)).getDirectory());
    senderVersions.add(new SeenVersions(members));
    return new ChangeSender(
        (Transport)
            Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, handler),
        members,
        senderVersions.getLast(),
        _ -> CompletableFuture.completedFuture(true));
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Returns the witnesses that {@code voter} has saved. */
  List<String> listWitnesses(String voter) {
    return readGroups(voter).stream().flatMap(group -> group.getWitnessesList().stream()).toList();
  }

  void awaitReserves(String voter, int count) {
    waitUntil(
        voter + " has its reserves",
        () -> readGroups(voter).stream().anyMatch(group -> group.getReservesCount() == count));
  }

  private List<WitnessProto.WitnessGroup> readGroups(String voter) {
    try {
      return RecordFile.readRecords(resolveLog(voter).resolveSibling("witnesses")).stream()
          .map(record -> parseMessage(WitnessProto.SignedMark.parser(), record).getMark())
          .flatMap(mark -> parseMessage(WitnessProto.Mark.parser(), mark).getGroupsList().stream())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void awaitWitnesses(String voter) {
    waitUntil(voter + " has nine witnesses", () -> listWitnesses(voter).size() == 9);
  }

  /**
   * Returns the first version that {@code name} confirms. During an outage, attempts fail at once.
   */
  long awaitConfirmation(String name) {
    AtomicReference<Long> version = new AtomicReference<>();
    waitUntil(
        name + " confirms a version",
        () -> {
          version.set(Tasks.awaitResultOrNull(getNode(name).confirmVersion(createDeadline())));
          return version.get() != null;
        });
    return version.get();
  }

  /** Waits for a refusal that names {@code cause}, and fails if a version is confirmed before. */
  void awaitOutage(String name, String cause) {
    waitUntil(
        name + " reports: " + cause,
        () -> {
          PeerQueryException error =
              catchThrowableOfType(
                  PeerQueryException.class,
                  () -> Tasks.awaitResult(getNode(name).confirmVersion(createDeadline())));
          assertThat(error).as("the refusal at " + name).isNotNull();
          assertThat(error.getCode()).isEqualTo(ErrorCode.VERSION_UNCONFIRMED);
          return error.getMessage().contains(cause);
        });
  }

  void stopNodes(String names) throws IOException {
    for (String name : names.split(" ", -1)) {
      nodes.remove(name).close();
    }
  }

  Set<List<String>> getCutLinks() {
    return cutLinks;
  }

  RegistryNode getNode(String name) {
    return nodes.get(name).registry();
  }

  Transport getTransport(String name) {
    return nodes.get(name).transport();
  }

  /** Saves the mapping {@code source_to_target}, whose text is unique to {@code editIndex}. */
  long putEdit(String source, String target, int editIndex) {
    return getNode(target)
        .putMapping(
            source + "_to_" + target,
            createSql(source, target, "l.title") + " -- " + editIndex,
            NO_VERSION,
            createDeadline())
        .join()
        .version();
  }

  /** Saves {@code editCount} changes of 1.8 MB each, and returns the last version. */
  long putLargeEdits(String source, String target, int editCount) {
    long version = confirmVersion(target);
    for (int editIndex = 0; editIndex < editCount; editIndex++) {
      String sql = createSql(source, target, "l.title") + " -- " + version + "x".repeat(260_000);
      Map<String, String> sqlByName = new HashMap<>();
      for (int index = 0; index < 7; index++) {
        sqlByName.put("large_" + index, sql);
      }
      version = getNode(target).putMappings(sqlByName, createDeadline()).join().version();
    }
    return version;
  }

  long confirmVersion(String name) {
    return getNode(name).confirmVersion(createDeadline()).join();
  }

  long joinPeer(String invitation, Identity identity) throws IOException {
    long version =
        NetworkJoiner.joinNetwork(
            invitation,
            identity,
            new Address(HOST, findFreePort()),
            null,
            resolveState(identity.getName()));
    identity.saveFile(resolveKeyFile(identity.getName()));
    return version;
  }

  CompletableFuture<NodeStatus> readStatus(String asker, String voter) {
    return getTransport(asker)
        .sendRequest(voter, Protocol.STATUS, Protocol.encodeEmptyRequest(), createDeadline())
        .thenApply(NodeStatus::decodeStatus);
  }

  String awaitLeader() {
    AtomicReference<String> leader = new AtomicReference<>();
    waitUntil(
        "a leader is elected",
        () -> {
          nodes.keySet().stream()
              .filter(
                  name ->
                      getNode(name).getStatus().voterState() == RegistryStatus.VoterState.LEADER)
              .forEach(leader::set);
          return leader.get() != null;
        });
    return leader.get();
  }

  void awaitVersion(String voter, long version) {
    awaitVersion(voter, voter, version);
  }

  void awaitVersion(String asker, String voter, long version) {
    waitUntil(
        voter + " has applied version " + version,
        () -> {
          NodeStatus status = Tasks.awaitResultOrNull(readStatus(asker, voter));
          return status != null && status.canConfirm() && status.version() >= version;
        });
  }

  List<String> listVoters(String name) {
    AddressBook addressBook = getNode(name).getAddressBook();
    addressBook.refreshMembers().join();
    return addressBook.listMembers().stream()
        .filter(member -> member.hasRole(Role.VOTER))
        .map(Member::name)
        .toList();
  }

  @Override
  public void close() throws IOException {
    for (String name : List.copyOf(nodes.keySet())) {
      stopNodes(name);
    }
    senderVersions.forEach(SeenVersions::close);
  }
}
