package org.peerquery.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.peerquery.Polling.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.TestPorts;
import org.peerquery.model.Deadline;
import org.peerquery.proto.TransportProto;
import org.peerquery.security.Identity;
import org.peerquery.transport.Reachability.State;

@Timeout(120)
class GatewayTest {
  private static final MessageType ECHO = new MessageType(1, "echo", false);
  private static final MessageType JOIN = new MessageType(2, "join", false);
  private static final MessageType WATCHED_ECHO = new MessageType(1, "echo", true);
  private static final byte[] PAYLOAD = {1, 2, 3};
  private static final int PREAMBLE_BYTES = 20;

  private final StaticAddressBook addressBook = new StaticAddressBook();
  private final List<TestPeer> peers = new ArrayList<>();
  private final TestPeer bonn = startPublicMember("bonn");
  private final TestPeer jena = startPublicMember("jena");
  private final TestPeer voter = startPublicMember("voter", Role.VOTER);

  @AfterEach
  void stopPeers() {
    peers.forEach(TestPeer::close);
  }

  @Test
  void attemptThroughTheSecondGatewayToAPausedMemberEndsEarly() {
    TestPeer gotha = startPrivateMember("gotha", null, "bonn", "jena");
    sendRequest(voter, "gotha", ECHO, PAYLOAD).join();
    gotha.pauseEventLoop();
    sendRequest(voter, "gotha", WATCHED_ECHO, PAYLOAD).exceptionally(_ -> PAYLOAD).join();
    String message =
        catchThrowable(sendRequest(voter, "gotha", WATCHED_ECHO, PAYLOAD)::join).getMessage();
    // The attempt can have ended before this request, which then fails at once.
    if (!message.endsWith("it is silent")) {
      // The silence counts the failure detector's checks, so a slow machine does not raise it.
      // Without epoll, it does raise the measured round trip, of which a tunnel may take 12.
      Matcher matcher =
          Pattern.compile("silent for (\\d+) ms.* round trip of (\\d+) ms").matcher(message);
      assertThat(matcher.find()).as(message).isTrue();
      assertThat(Long.parseLong(matcher.group(1)) - 12 * Long.parseLong(matcher.group(2)))
          .as(message)
          .isLessThan(1_000);
    }
  }

  @Test
  void everyPairExchangesPayloadsWhileTheProxyAllowsOnlyOneGateway() throws IOException {
    try (TestProxy proxy = new TestProxy(Set.of(bonn.getPort()))) {
      startPrivateMember("gotha", HttpProxy.parseUrl(proxy.getUrl()), "bonn");
      startPrivateMember("ulm", null, "bonn");
      startPrivateMember("kiel", null, "jena");
      byte[] payload = new byte[3 << 20];
      new Random(1).nextBytes(payload);
      for (TestPeer sender : peers) {
        for (Member receiver : addressBook.listMembers()) {
          byte[] reply = sendRequest(sender, receiver.name(), ECHO, payload).join();
          assertThat(Arrays.equals(reply, payload)).isTrue();
        }
      }
      assertThat(proxy.getRequestedPorts()).containsExactly(bonn.getPort());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondGatewayTakesOverAfterOneFailedRequest(boolean isPaused) {
    TestPeer gotha = startPrivateMember("gotha", null, "bonn", "jena");
    sendRequest(voter, "gotha", ECHO, PAYLOAD).join();
    sendRequest(gotha, "voter", ECHO, PAYLOAD).join();
    if (isPaused) {
      bonn.pauseEventLoop();
    } else {
      bonn.close();
    }
    sendRequest(voter, "gotha", WATCHED_ECHO, PAYLOAD).exceptionally(_ -> PAYLOAD).join();
    sendRequest(gotha, "voter", WATCHED_ECHO, PAYLOAD).exceptionally(_ -> PAYLOAD).join();
    assertThat(sendRequest(voter, "gotha", ECHO, PAYLOAD).join()).isEqualTo(PAYLOAD);
    assertThat(sendRequest(gotha, "voter", ECHO, PAYLOAD).join()).isEqualTo(PAYLOAD);
    waitUntil(
        "the loss is noticed",
        () -> gotha.getTransport().listConnectedGateways().equals(List.of("jena")));
  }

  @Test
  void tunnelThroughAFormerMemberIsClosed() {
    startPrivateMember("gotha", null, "bonn");
    sendRequest(voter, "gotha", ECHO, PAYLOAD).join();
    addressBook.removeMember("bonn");
    waitUntil(
        "gotha is unreachable",
        () ->
            sendRequest(voter, "gotha", ECHO, PAYLOAD)
                .handle((_, failure) -> failure != null)
                .join());
  }

  @Test
  void memberAttachesToARestartedGateway() {
    TestPeer gotha = startPrivateMember("gotha", null, "bonn");
    bonn.close();
    waitUntil("the loss is noticed", () -> gotha.getTransport().listConnectedGateways().isEmpty());
    createPeer(bonn.getIdentity(), Egress.DIRECT).bindPort(bonn.getPort());
    waitUntilAttached(gotha, List.of("bonn"));
    assertThat(sendRequest(voter, "gotha", ECHO, PAYLOAD).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void gatewayWithAnUnconfirmedKeyCarriesOnlyTunnelsToVoters() {
    TestPeer gotha = startPrivateMember("gotha", null, "bonn");
    bonn.close();
    createPeer(Identity.generateIdentity("bonn"), Egress.DIRECT).bindPort(bonn.getPort());
    waitUntil(
        "the voter is reachable",
        () ->
            sendRequest(gotha, "voter", ECHO, PAYLOAD)
                .handle((_, failure) -> failure == null)
                .join());
    for (String receiver : List.of("bonn", "jena")) {
      assertThatThrownBy(sendRequest(gotha, receiver, ECHO, PAYLOAD)::join)
          .hasMessageContaining("holds another key");
    }
    assertThat(gotha.getTransport().listConnectedGateways()).isEmpty();
  }

  @Test
  void nonMemberReachesOnlyTheJoinHandlersOfVoters() {
    TestPeer guest =
        createPeer(Identity.generateIdentity("guest"), new Egress(List.of("bonn"), null));
    assertThat(sendRequest(guest, "voter", JOIN, PAYLOAD).join()).isEqualTo(PAYLOAD);
    assertThatThrownBy(sendRequest(guest, "voter", ECHO, PAYLOAD)::join)
        .hasMessageContaining("peer voter does not know the key of guest");
    assertThatThrownBy(sendRequest(guest, "jena", JOIN, PAYLOAD)::join)
        .hasMessageContaining("gateway bonn: it does not know the key of guest");
  }

  @Test
  void ticketIsAcceptedOnce() throws IOException {
    var ticket = TransportProto.Ticket.parseFrom(requestTunnel("voter").join());
    byte[] preamble =
        ByteBuffer.allocate(PREAMBLE_BYTES)
            .putInt(Preamble.REQUEST_MAGIC)
            .putLong(ticket.getHigh())
            .putLong(ticket.getLow())
            .array();
    for (int expectedLength : new int[] {PREAMBLE_BYTES, 0}) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), bonn.getPort())) {
        socket.getOutputStream().write(preamble);
        assertThat(socket.getInputStream().readNBytes(PREAMBLE_BYTES)).hasSize(expectedLength);
      }
    }
  }

  @Test
  void tunnelToAStoppedMemberNamesTheCause() {
    voter.close();
    assertThatThrownBy(requestTunnel("voter")::join).hasMessageContaining("Connection refused");
  }

  @Test
  void tunnelIsRefusedIfTheListedAddressIsAnotherService() throws IOException {
    try (ServerSocket echoServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      addressBook.putMember(
          new Member("ulm", "127.0.0.1", echoServer.getLocalPort(), Set.of(), ""));
      CompletableFuture<byte[]> ticket = requestTunnel("ulm");
      try (Socket socket = echoServer.accept()) {
        socket.getOutputStream().write(socket.getInputStream().readNBytes(PREAMBLE_BYTES));
        assertThatThrownBy(ticket::join).hasMessageContaining("did not accept the tunnel");
      }
    }
  }

  @Test
  void proxyRefusalNamesItsStatusButNotThePassword() throws IOException {
    try (TestProxy proxy = new TestProxy(Set.of())) {
      for (String status : List.of("403", "407")) {
        String url = status.equals("403") ? proxy.getUrl() : proxy.getUrl().replace("archive", "x");
        TestPeer peer =
            createPeer(jena.getIdentity(), new Egress(List.of(), HttpProxy.parseUrl(url)));
        assertThatThrownBy(sendRequest(peer, "bonn", ECHO, PAYLOAD)::join)
            .hasMessageContainingAll(
                "through the proxy http://127.0.0.1:", "failed: status: " + status)
            .hasMessageNotContaining("word");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"proxy:3128", "https://proxy:3128", "http://proxy", "http://a:se cret@proxy:1"})
  void invalidProxyUrlIsRefused(String url) {
    assertThatThrownBy(() -> HttpProxy.parseUrl(url))
        .hasMessageContaining("http://HOST:PORT")
        .hasMessageNotContaining("cret");
  }

  @Test
  void firstProcessKeepsItsGatewayUntilItStops() {
    TestPeer original = startPrivateMember("gotha", null, "bonn");
    TestPeer copy = createPeer(original.getIdentity(), new Egress(List.of("bonn"), null));
    copy.bindPort(0);
    waitUntilAttached(copy, List.of("bonn"));
    assertThat(requestProbe(original).state()).isEqualTo(State.REACHABLE);
    assertThat(requestProbe(copy).state()).isEqualTo(State.DUPLICATE);
    original.close();
    waitUntil("the copy answers", () -> requestProbe(copy).state() == State.REACHABLE);
  }

  @Test
  void probeNamesAnAddressThatRefusesConnections() {
    assertThat(requestProbe(jena).state()).isEqualTo(State.REACHABLE);
    Address closed = new Address("127.0.0.1", TestPorts.allocatePorts(1));
    addressBook.putMember(addressBook.findMember("jena").replaceAddress(closed));
    Reachability result = requestProbe(jena);
    assertThat(result.state()).isEqualTo(State.UNREACHABLE);
    assertThat(result.problem()).contains(closed.toString(), "Connection refused");
  }

  private Reachability requestProbe(TestPeer peer) {
    return peer.getTransport()
        .getAddressProber()
        .requestProbe(addressBook.findMember(peer.getIdentity().getName()))
        .join();
  }

  private CompletableFuture<byte[]> requestTunnel(String destination) {
    var request = TransportProto.TunnelRequest.newBuilder().setDestination(destination).build();
    return sendRequest(jena, "bonn", TransportProtocol.TUNNEL, request.toByteArray());
  }

  private static CompletableFuture<byte[]> sendRequest(
      TestPeer sender, String receiver, MessageType type, byte[] payload) {
    return sender.getTransport().sendRequest(receiver, type, payload, Deadline.afterMillis(30_000));
  }

  private TestPeer createPeer(Identity identity, Egress egress) {
    TestPeer peer = new TestPeer(identity, addressBook, egress);
    peers.add(peer);
    RequestHandler echo = request -> CompletableFuture.completedFuture(request.payload());
    peer.getTransport().registerRequestHandler(ECHO, echo);
    peer.getTransport().registerJoinHandler(JOIN, echo);
    return peer;
  }

  private TestPeer startPublicMember(String name, Role... roles) {
    TestPeer peer = createPeer(Identity.generateIdentity(name), Egress.DIRECT);
    addressBook.putMember(peer.bindPort(TestPorts.allocatePorts(1), roles));
    return peer;
  }

  private TestPeer startPrivateMember(String name, @Nullable HttpProxy proxy, String... gateways) {
    TestPeer peer =
        createPeer(Identity.generateIdentity(name), new Egress(List.of(gateways), proxy));
    addressBook.putMember(peer.bindPort(0).replaceAddress(Address.ofGateways(List.of(gateways))));
    waitUntilAttached(peer, List.of(gateways));
    return peer;
  }

  private static void waitUntilAttached(TestPeer peer, List<String> gateways) {
    waitUntil(
        "the gateways are connected",
        () -> peer.getTransport().listConnectedGateways().equals(gateways));
  }
}
