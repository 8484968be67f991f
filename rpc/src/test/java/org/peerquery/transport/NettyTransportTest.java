package org.peerquery.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.Identity;
import org.peerquery.security.TlsContexts;

@Timeout(60)
class NettyTransportTest {
  private static final MessageType ECHO = new MessageType(1, "echo", true);
  private static final MessageType HOLD = new MessageType(2, "hold", true);
  private static final MessageType JOIN = new MessageType(3, "join", false);
  private static final MessageType NOTICE = new MessageType(4, "notice", false);
  private static final MessageType FAIL = new MessageType(5, "fail", false);
  private static final byte[] PAYLOAD = {1, 2, 3};

  private final StaticAddressBook addressBook = new StaticAddressBook();
  private final List<TestPeer> peers = new ArrayList<>();
  private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
  private final CompletableFuture<byte[]> heldResponse = new CompletableFuture<>();
  private final TestPeer bonn = startMember(Identity.generateIdentity("bonn"), 0);
  private final TestPeer jena = startMember(Identity.generateIdentity("jena"), 0);

  @AfterEach
  void stopPeers() {
    peers.forEach(TestPeer::close);
  }

  /** The profile transport-fallbacks in pom.xml relies on these properties. */
  @Test
  void disabledNativeLibraryIsNotLoaded() {
    assertThat(Boolean.getBoolean("io.netty.transport.noNative") && Epoll.isAvailable()).isFalse();
    assertThat(Boolean.getBoolean("io.netty.handler.ssl.noOpenSsl") && OpenSsl.isAvailable())
        .isFalse();
  }

  @Test
  void carriesPayloadsOfAnySizeToOthersAndToItself() {
    for (int size : new int[] {0, 1, 16_384, 70_000, 20 << 20}) {
      byte[] payload = new byte[size];
      new Random(size).nextBytes(payload);
      for (String peer : List.of("jena", "bonn")) {
        assertThat(
                Arrays.equals(
                    bonn.getTransport().sendRequest(peer, ECHO, payload, createDeadline()).join(),
                    payload))
            .isTrue();
      }
    }
    assertThat(
            getErrorCode(
                bonn.getTransport()
                    .sendRequest(
                        "jena", ECHO, new byte[Transport.MAX_PAYLOAD_BYTES + 1], createDeadline())))
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void largeRepliesFromManyPeersAllArrive() {
    byte[] payload = new byte[20 << 20];
    List<String> names = List.of("kiel", "ulm", "trier");
    names.forEach(name -> startMember(Identity.generateIdentity(name), 0));
    var responses = names.stream().map(name -> sendRequest(bonn, name, HOLD)).toList();
    waitUntil("all requests have arrived", () -> received.size() == names.size());
    heldResponse.complete(payload);
    assertThat(responses).allMatch(response -> response.join().length == payload.length);
  }

  @Test
  void smallRequestOvertakesALargeOne() throws Exception {
    sendRequest(bonn, "jena", ECHO).join();
    jena.pauseEventLoop();
    var _ = bonn.getTransport().sendRequest("jena", HOLD, new byte[20 << 20], createDeadline());
    var _ = sendRequest(bonn, "jena", HOLD);
    bonn.getTransport().getEventLoop().submit(jena::resumeEventLoop).sync();
    assertThat(received.take().payload().length).isEqualTo(PAYLOAD.length);
    assertThat(received.take().payload().length).isEqualTo(20 << 20);
  }

  @Test
  void flappingPeerIsNotWaitedForLonger() throws Exception {
    for (int round = 0; round < 3; round++) {
      sendRequest(bonn, "jena", ECHO).join();
      jena.pauseEventLoop();
      var response = sendRequest(bonn, "jena", ECHO);
      // The first pause exceeds the limit of a new connection, and the others are within it.
      long pauseMillis = round < 1 ? 2_000 : 1_400;
      Thread.sleep(pauseMillis);
      // A stall of this JVM delays the detector's checks, which the message counts.
      assertThat(getErrorCode(response)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      String message = catchThrowable(response::join).getMessage();
      assertThat(Long.parseLong(message.replaceAll(".* silent for (\\d+) ms", "$1")))
          .isLessThan(pauseMillis);
      jena.resumeEventLoop();
      waitUntil("jena is trusted", () -> !bonn.getTransport().isSuspected("jena"));
    }
  }

  @Test
  void coordinatorsThatStallTogetherKeepTheirConnectionsAndGetMoreTime() {
    assumeTrue(Epoll.isAvailable());
    List<String> names = List.of("kiel", "ulm");
    List<TestPeer> coordinators =
        names.stream().map(name -> createPeer(Identity.generateIdentity(name))).toList();
    coordinators.forEach(peer -> addressBook.putMember(peer.bindPort(0, Role.COORDINATOR)));
    names.forEach(name -> sendRequest(bonn, name, ECHO).join());
    waitUntil("the connections are no longer new", Deadline.afterMillis(2_200)::isExpired);
    long handshakeCount = bonn.getTransport().getCounters().handshakes();

    coordinators.forEach(TestPeer::pauseEventLoop);
    var responses = names.stream().map(name -> sendRequest(bonn, name, ECHO)).toList();
    assertThat(responses).allMatch(response -> getErrorCode(response) == ErrorCode.OUTCOME_UNKNOWN);
    waitUntil("a cut link would be replaced", Deadline.afterMillis(1_500)::isExpired);
    coordinators.forEach(TestPeer::resumeEventLoop);
    waitUntil("both are trusted", () -> names.stream().noneMatch(bonn.getTransport()::isSuspected));
    names.forEach(name -> sendRequest(bonn, name, ECHO).join());
    assertThat(bonn.getTransport().getCounters().handshakes()).isEqualTo(handshakeCount);

    coordinators.getFirst().pauseEventLoop();
    String message = catchThrowable(sendRequest(bonn, "kiel", ECHO)::join).getMessage();
    assertThat(Long.parseLong(message.replaceAll(".* silent for (\\d+) ms", "$1")))
        .isGreaterThan(600);
    coordinators.getFirst().resumeEventLoop();
  }

  @Test
  void replacesTheSilentConnectionToAVoterAlthoughItsHostAcknowledges() {
    TestPeer voter = createPeer(Identity.generateIdentity("kiel"));
    addressBook.putMember(voter.bindPort(0, Role.VOTER));
    sendRequest(bonn, "kiel", ECHO).join();
    long handshakeCount = bonn.getTransport().getCounters().handshakes();

    voter.pauseEventLoop();
    assertThat(getErrorCode(sendRequest(bonn, "kiel", ECHO))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    waitUntil(
        "half of the busy recovery period has passed", Deadline.afterMillis(5_000)::isExpired);
    voter.resumeEventLoop();
    waitUntil("the voter is trusted", () -> !bonn.getTransport().isSuspected("kiel"));
    sendRequest(bonn, "kiel", ECHO).join();
    assertThat(bonn.getTransport().getCounters().handshakes()).isGreaterThan(handshakeCount);
  }

  @Test
  void measuresTheRoundTripWithoutATlsHandshake() {
    assertThat(bonn.getTransport().measureRoundTripNanos("jena").join()).isNotNegative();
    assertThat(bonn.getTransport().getCounters().handshakes()).isZero();
    assertThat(bonn.getTransport().measureRoundTripNanos("ulm")).isCompletedExceptionally();
  }

  @Test
  void senderOfAnUnknownStreamTypeLearnsTheCause() {
    CompletableFuture<byte[]> response = sendRequest(bonn, "jena", HOLD);
    MessageStream.Listener listener =
        new MessageStream.Listener() {
          @Override
          public void handleData(byte[] payload) {}

          @Override
          public void handleClose(MessageStream.CloseReason reason) {}
        };
    NettyTransport transport = bonn.getTransport();
    MessageType unknownType = new MessageType(9, "unknown", true);
    transport
        .getEventLoop()
        .execute(() -> transport.openStream("jena", unknownType, listener).sendData(PAYLOAD));
    assertThat(catchThrowable(response::join))
        .hasMessageContainingAll("jena does not know the stream type 9", "run the same release");
  }

  @Test
  void malformedInputClosesOnlyItsOwnConnection() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), jena.getPort())) {
        byte[] bytes = new byte[100];
        random.nextBytes(bytes);
        socket.getOutputStream().write(bytes);
        socket.shutdownOutput();
        assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(Frame.HEADER_BYTES);
      }
    }
    assertThat(sendRequest(bonn, "jena", ECHO).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void deliversMessagesInOrderWithTheAuthenticatedSender() throws Exception {
    for (byte index = 0; index < 100; index++) {
      bonn.getTransport().sendMessage("jena", NOTICE, new byte[] {index});
    }
    for (byte index = 0; index < 100; index++) {
      Message message = received.take();
      assertThat(message.payload()).containsExactly(index);
      assertThat(message.sender()).isEqualTo("bonn");
    }
  }

  @Test
  void resolvesHostNames() {
    addressBook.putMember(
        new Member(
            "jena", "localhost", jena.getPort(), Set.of(), jena.getIdentity().getFingerprint()));
    assertThat(sendRequest(bonn, "jena", ECHO).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void passesOnTheErrorOfAHandler() {
    assertThat(catchThrowable(sendRequest(bonn, "jena", FAIL)::join).getCause())
        .hasMessage("name is taken");
    assertThat(getErrorCode(sendRequest(bonn, "jena", FAIL))).isEqualTo(ErrorCode.NAME_TAKEN);
  }

  @Test
  void cancellationReachesTheHandler() throws Exception {
    Deadline deadline = createDeadline();
    var response = bonn.getTransport().sendRequest("jena", HOLD, PAYLOAD, deadline);
    Message request = received.take();
    deadline.cancel();
    assertThat(getErrorCode(response)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    waitUntil("the handler is cancelled", request.deadline()::isCancelled);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitInTheSocketOrForTheHandshakeCountsTowardsTheTimeout(boolean isConnected)
      throws Exception {
    if (isConnected) {
      sendRequest(bonn, "jena", JOIN).join();
    }
    checkTimeoutAfterPause(() -> {});
  }

  @Test
  void waitInTheSocketCountsAlthoughALaterFrameHasArrived() throws Exception {
    sendRequest(bonn, "jena", JOIN).join();
    checkTimeoutAfterPause(() -> bonn.getTransport().sendMessage("jena", NOTICE, PAYLOAD));
  }

  /** Pauses jena while a request arrives, and runs {@code lastAction} before it resumes. */
  private void checkTimeoutAfterPause(Runnable lastAction) throws Exception {
    assumeTrue(Epoll.isAvailable());
    jena.pauseEventLoop();
    var _ = sendRequest(bonn, "jena", new MessageType(HOLD.code(), "unwatched hold", false));
    bonn.getTransport().getEventLoop().submit(() -> {}).sync();
    Thread.sleep(3_000);
    lastAction.run();
    bonn.getTransport().getEventLoop().submit(jena::resumeEventLoop).sync();
    assertThat(received.take().deadline().getRemainingMillis()).isLessThan(27_200);
  }

  @Test
  void requestAtTheEndOfAStallLongerThanItsTimeoutKeepsHalfOfIt() throws Exception {
    sendRequest(bonn, "jena", JOIN).join();
    jena.pauseEventLoop();
    Thread.sleep(7_000);
    MessageType type = new MessageType(HOLD.code(), "unwatched hold", false);
    var _ = bonn.getTransport().sendRequest("jena", type, PAYLOAD, Deadline.afterMillis(6_000));
    bonn.getTransport().getEventLoop().submit(jena::resumeEventLoop).sync();
    assertThat(received.take().deadline().getRemainingMillis()).isGreaterThan(1_000);
  }

  @Test
  void requestIdSkipsThatOfAConnectionErrorWhenItWraps() {
    assertThat(OutboundConnection.computeNextRequestId(Frame.CONNECTION_ERROR_ID - 1))
        .isEqualTo(Frame.CONNECTION_ERROR_ID + 1);
  }

  @Test
  void slowHandlerIsNotSuspected() {
    assertThat(
            getErrorCode(
                bonn.getTransport()
                    .sendRequest("jena", HOLD, PAYLOAD, Deadline.afterMillis(3_000))))
        .isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    assertThat(bonn.getTransport().getCounters().suspicions()).isZero();
  }

  @Test
  void pauseOfTheObserverAccusesNobody() throws Exception {
    var response = sendRequest(bonn, "jena", HOLD);
    received.take();
    bonn.pauseEventLoop();
    waitUntil("the pause exceeds the silence limit", Deadline.afterMillis(2_000)::isExpired);
    bonn.resumeEventLoop();
    waitUntil("the detector has run", Deadline.afterMillis(200)::isExpired);
    heldResponse.complete(PAYLOAD);
    assertThat(response.join()).isEqualTo(PAYLOAD);
  }

  @Test
  void pausedPeerIsSuspectedUntilItResumes() {
    sendRequest(bonn, "jena", ECHO).join();
    jena.pauseEventLoop();
    assertThat(getErrorCode(sendRequest(bonn, "jena", ECHO))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getErrorCode(sendRequest(bonn, "jena", ECHO))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(bonn.getTransport().isSuspected("jena")).isTrue();
    jena.resumeEventLoop();
    waitUntil("jena is trusted", () -> !bonn.getTransport().isSuspected("jena"));
    assertThat(sendRequest(bonn, "jena", ECHO).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void suspectedTimeOutlastsAnExpiredSuspicionAndEndsWithAConnection() throws Exception {
    NettyTransport transport = bonn.getTransport();
    LongSupplier suspectedMillis =
        () ->
            CompletableFuture.supplyAsync(
                    () -> transport.getSuspectedMillis("jena"), transport.getEventLoop())
                .join();
    jena.close();
    // This is no use of the link, so its suspicion expires at the first probe, after 2 s.
    transport.connectPeer("jena");
    waitUntil("jena has been unreachable for 4 s", () -> suspectedMillis.getAsLong() > 4_000);
    startMember(jena.getIdentity(), jena.getPort());
    sendRequest(bonn, "jena", ECHO).join();
    assertThat(suspectedMillis.getAsLong()).isZero();
  }

  @Test
  void handshakeWithAnOverloadedPeerIsNotRepeated() {
    jena.pauseEventLoop();
    var queuedResponse = sendRequest(bonn, "jena", JOIN);
    assertThat(getErrorCode(sendRequest(bonn, "jena", HOLD))).isEqualTo(ErrorCode.UNAVAILABLE);
    jena.resumeEventLoop();
    assertThat(queuedResponse.join()).isNotEmpty();
    assertThat(sendRequest(bonn, "jena", ECHO).join()).isEqualTo(PAYLOAD);
    assertThat(received).as("the request that was reported as not sent").isEmpty();
  }

  @Test
  void connectionWithoutAFirstPongIsReplaced() throws Exception {
    SslContext tlsContext = TlsContexts.createPeerServerContext(jena.getIdentity());
    Set<Channel> pingedChannels = ConcurrentHashMap.newKeySet();
    Channel listener =
        new ServerBootstrap()
            .group(bonn.getTransport().getEventLoop())
            .channel(EventLoops.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            tlsContext.newHandler(channel.alloc()),
                            new SimpleChannelInboundHandler<Object>() {
                              @Override
                              protected void channelRead0(
                                  ChannelHandlerContext context, Object message) {
                                pingedChannels.add(channel);
                              }
                            });
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    addressBook.putMember(
        new Member("jena", "127.0.0.1", port, Set.of(), jena.getIdentity().getFingerprint()));
    var _ = sendRequest(bonn, "jena", ECHO);
    waitUntil("a second connection sends its ping", () -> pingedChannels.size() > 1);
  }

  @Test
  void restartedPeerIsReachedByTheNextRequest() throws Exception {
    var response = sendRequest(bonn, "jena", HOLD);
    received.take();
    jena.close();
    assertThat(getErrorCode(response)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getErrorCode(sendRequest(bonn, "jena", ECHO))).isEqualTo(ErrorCode.UNAVAILABLE);
    startMember(jena.getIdentity(), jena.getPort());
    assertThat(sendRequest(bonn, "jena", ECHO).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void nonMemberCanOnlyJoin() {
    for (String name : List.of("ulm", "bonn")) {
      TestPeer nonMember = createPeer(Identity.generateIdentity(name));
      nonMember.getTransport().sendMessage("jena", NOTICE, PAYLOAD);
      assertThat(getErrorCode(sendRequest(nonMember, "jena", ECHO))).isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(sendRequest(nonMember, "jena", JOIN).join())
          .asString(StandardCharsets.UTF_8)
          .isEqualTo(nonMember.getIdentity().getFingerprint());
      assertThat(
              getErrorCode(
                  nonMember
                      .getTransport()
                      .sendRequest(
                          "jena",
                          JOIN,
                          new byte[Transport.MAX_JOIN_PAYLOAD_BYTES + 1],
                          createDeadline())))
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
    assertThat(received).isEmpty();
  }

  @Test
  void stalledUploadsOfNonMembersDoNotBlockAJoin() throws Exception {
    SslContext tlsContext = TlsContexts.createPeerClientContext(Identity.generateIdentity("ulm"));
    byte[] header =
        new Frame(
                Frame.Kind.REQUEST,
                JOIN.code(),
                1,
                60_000,
                new byte[Transport.MAX_JOIN_PAYLOAD_BYTES])
            .createHeader(false)
            .encodeHeader();
    CountDownLatch firstClose = new CountDownLatch(1);
    // Sixteen fill the buffer, so the first close shows that it is full.
    for (int index = 0; index < 17; index++) {
      Channel channel =
          new Bootstrap()
              .group(bonn.getTransport().getEventLoop())
              .channel(EventLoops.getChannelClass())
              .handler(tlsContext.newHandler(ByteBufAllocator.DEFAULT))
              .connect(InetAddress.getLoopbackAddress(), jena.getPort())
              .sync()
              .channel();
      var _ = channel.closeFuture().addListener(_ -> firstClose.countDown());
      channel.writeAndFlush(Unpooled.wrappedBuffer(header)).await();
    }
    firstClose.await();
    TestPeer joiner = createPeer(Identity.generateIdentity("halle"));
    assertThat(sendRequest(joiner, "jena", JOIN).join())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(joiner.getIdentity().getFingerprint());
  }

  @Test
  void nothingIsSentToAnotherKey() {
    Member expected =
        new Member(
            "jena",
            "127.0.0.1",
            jena.getPort(),
            Set.of(),
            Identity.generateIdentity("jena").getFingerprint());
    assertThat(
            getErrorCode(
                bonn.getTransport().sendRequest(expected, HOLD, PAYLOAD, createDeadline())))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(jena.getTransport().getCounters().framesReceived()).isZero();
  }

  @Test
  void staleAddressBookIsRefreshedForUnknownSendersAndDestinations() {
    TestPeer sender = createPeer(Identity.generateIdentity("ulm"));
    addressBook.stageMember(sender.bindPort(0));
    byte[] payload = new byte[2 * Transport.MAX_JOIN_PAYLOAD_BYTES];
    assertThat(sender.getTransport().sendRequest("jena", ECHO, payload, createDeadline()).join())
        .hasSameSizeAs(payload);
    addressBook.stageMember(createPeer(Identity.generateIdentity("kiel")).bindPort(0));
    assertThat(sendRequest(bonn, "kiel", ECHO).join()).isEqualTo(PAYLOAD);
    assertThat(getErrorCode(sendRequest(bonn, "nobody", ECHO))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void departedMemberIsLockedOutOfItsOpenConnection() throws Exception {
    var leaveResponse = sendRequest(bonn, "jena", HOLD);
    received.take();
    addressBook.removeMember("bonn");
    assertThat(getErrorCode(sendRequest(bonn, "jena", ECHO))).isEqualTo(ErrorCode.FORBIDDEN);
    heldResponse.complete(PAYLOAD);
    assertThat(leaveResponse.join()).isEqualTo(PAYLOAD);
  }

  @Test
  void sendQueueToAPeerThatDoesNotReadIsBounded() {
    sendRequest(bonn, "jena", ECHO).join();
    jena.pauseEventLoop();
    for (int index = 0; index < 8; index++) {
      bonn.getTransport().sendMessage("jena", NOTICE, new byte[8 << 20]);
    }
    assertThat(getErrorCode(sendRequest(bonn, "jena", JOIN))).isEqualTo(ErrorCode.OVERLOADED);
  }

  private static Deadline createDeadline() {
    return Deadline.afterMillis(30_000);
  }

  private static CompletableFuture<byte[]> sendRequest(
      TestPeer sender, String peer, MessageType type) {
    return sender.getTransport().sendRequest(peer, type, PAYLOAD, createDeadline());
  }

  private static ErrorCode getErrorCode(CompletableFuture<byte[]> response) {
    return ((PeerQueryException) catchThrowable(response::join).getCause()).getCode();
  }

  private TestPeer startMember(Identity identity, int port) {
    TestPeer peer = createPeer(identity);
    addressBook.putMember(peer.bindPort(port));
    return peer;
  }

  private TestPeer createPeer(Identity identity) {
    TestPeer peer = new TestPeer(identity, addressBook);
    peers.add(peer);
    Transport transport = peer.getTransport();
    transport.registerRequestHandler(
        ECHO, request -> CompletableFuture.completedFuture(request.payload()));
    transport.registerRequestHandler(
        HOLD,
        request -> {
          received.add(request);
          return heldResponse;
        });
    transport.registerRequestHandler(
        FAIL,
        request -> {
          throw new PeerQueryException(ErrorCode.NAME_TAKEN, "name is taken");
        });
    transport.registerJoinHandler(
        JOIN,
        request ->
            CompletableFuture.completedFuture(
                request.senderFingerprint().getBytes(StandardCharsets.UTF_8)));
    transport.registerMessageHandler(NOTICE, received::add);
    return peer;
  }
}
