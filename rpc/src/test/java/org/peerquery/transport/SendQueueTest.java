package org.peerquery.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Passes frames from a {@link SendQueue} to a {@link FrameReader}. */
class SendQueueTest implements FrameReader.Listener {
  private final Random random = new Random(1);
  private final TlsBuffers buffers = new TlsBuffers();
  private final FragmentCodec codec = new FragmentCodec();
  private final SendQueue queue = new SendQueue(buffers, codec);
  private final ByteArrayOutputStream wire = new ByteArrayOutputStream();
  private final List<Frame> received = new ArrayList<>();

  @Test
  void eachLaneArrivesWholeAndInOrder() {
    List<Frame> sent = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      int length =
          random.nextInt(8) == 0
              ? random.nextInt(1, 4) * Frame.FRAGMENT_BYTES + random.nextInt(-1, 2)
              : random.nextInt(1 << random.nextInt(20));
      sent.add(createFrame(random.nextInt(6), length, random.nextBoolean()));
      queue.addFrame(sent.getLast(), random.nextBoolean());
      sendTurns(random.nextInt(4));
    }
    receiveAll();
    assertThat(describeLanes(received)).isEqualTo(describeLanes(sent));
  }

  @Test
  void discardedLanesDisturbNoOtherAndFreeTheirBytes() {
    long totalBytes = SendQueue.getTotalBytes();
    List<Frame> sent = new ArrayList<>();
    Set<Long> discardedLanes = new HashSet<>();
    for (int index = 0; index < 600; index++) {
      // Odd lanes are those of responses. Each takes frames until it is discarded.
      Frame frame =
          createFrame(
              2 * (index / 4 + random.nextInt(4)) + 1,
              random.nextInt(1 << random.nextInt(12, 21)),
              random.nextBoolean());
      if (!discardedLanes.contains(frame.getLane())) {
        sent.add(frame);
        queue.addFrame(frame, random.nextBoolean());
      }
      sendTurns(random.nextInt(4));
      if (random.nextInt(5) == 0) {
        discardedLanes.add(frame.getLane());
        queue.discardLane(frame.getLane(), /* mayAbort= */ random.nextInt(4) > 0);
      }
    }
    receiveAll();
    assertThat(received.removeIf(frame -> frame.kind() == Frame.Kind.ABORT)).isTrue();
    Map<Long, List<Integer>> receivedLanes = describeLanes(received);
    describeLanes(sent)
        .forEach(
            (lane, hashes) -> {
              List<Integer> arrived = receivedLanes.getOrDefault(lane, List.of());
              assertThat(arrived)
                  .isEqualTo(
                      discardedLanes.contains(lane) ? hashes.subList(0, arrived.size()) : hashes);
            });
    assertThat(queue.getQueuedBytes()).isZero();
    assertThat(SendQueue.getTotalBytes()).isLessThanOrEqualTo(totalBytes);
  }

  @Test
  void muchSmallerFramesOfOtherLanesOvertake() {
    for (Frame frame :
        List.of(
            createFrame(0, 4 << 20, true),
            createFrame(0, 1, true),
            createFrame(1, 2 << 20, true),
            createFrame(2, 1 << 20, true),
            createFrame(3, 2, true))) {
      queue.addFrame(frame, false);
      sendTurns(1);
    }
    receiveAll();
    assertThat(received.stream().map(frame -> frame.payload().length))
        .containsExactly(2, 1 << 20, 4 << 20, 1, 2 << 20);
  }

  @Test
  void compressionShrinksTextAndHardlyGrowsNoise() {
    queue.addFrame(createFrame(0, 1 << 20, true), true);
    sendTurns(Integer.MAX_VALUE);
    assertThat(wire.size()).isLessThan(1 << 19);
    wire.reset();
    queue.addFrame(createFrame(0, 1 << 20, false), true);
    sendTurns(Integer.MAX_VALUE);
    assertThat(wire.size()).isLessThan((1 << 20) + 1_000);
  }

  @Test
  void frameMayNotInterruptOneOfItsSize() {
    for (int length : List.of(100, 1 << 20)) {
      byte[] header = createFrame(0, length, true).createHeader(true).encodeHeader();
      FrameReader reader = new FrameReader(this, codec);
      reader.readBytes(header, header.length);
      assertThatThrownBy(() -> reader.readBytes(header, header.length))
          .hasMessageContaining("interrupt");
    }
  }

  @Test
  void damagedBytesAreReadOrRefused() {
    for (int length : List.of(5_000, 40_000, 3)) {
      queue.addFrame(createFrame(length % 7, length, true), true);
    }
    sendTurns(Integer.MAX_VALUE);
    int refusedCount = 0;
    for (int round = 0; round < 1_000; round++) {
      byte[] bytes = wire.toByteArray();
      bytes[random.nextInt(random.nextBoolean() ? 40 : bytes.length)] = (byte) random.nextInt();
      received.clear();
      try {
        new FrameReader(this, codec).readBytes(bytes, bytes.length);
      } catch (PeerQueryException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.MALFORMED_MESSAGE);
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean admitFrame(Frame.Header header) {
    return true;
  }

  @Override
  public void handlePartialFrame() {}

  @Override
  public void handleFrame(Frame frame) {
    received.add(frame);
  }

  private Frame createFrame(int lane, int length, boolean isCompressible) {
    byte[] payload = new byte[length];
    random.nextBytes(payload);
    for (int index = 0; isCompressible && index < length; index++) {
      payload[index] = (byte) (payload[index] & 3);
    }
    return lane % 2 == 0
        ? Frame.ofStreamData(lane, payload)
        : new Frame(Frame.Kind.RESPONSE, 0, lane, 0, payload);
  }

  private void sendTurns(int maxCount) {
    for (int count = 0; count < maxCount && queue.getQueuedBytes() > 0; count++) {
      int length = queue.fillBuffer();
      wire.write(buffers.readPlaintext(length), 0, length);
    }
  }

  private void receiveAll() {
    sendTurns(Integer.MAX_VALUE);
    FrameReader reader = new FrameReader(this, codec);
    byte[] bytes = wire.toByteArray();
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, 1 + random.nextInt(1 << random.nextInt(17)));
      reader.readBytes(Arrays.copyOfRange(bytes, offset, offset + length), length);
      offset += length;
    }
    assertThat(reader.countPartialBytes()).isZero();
  }

  private static Map<Long, List<Integer>> describeLanes(List<Frame> frames) {
    return frames.stream()
        .collect(
            Collectors.groupingBy(
                Frame::getLane,
                Collectors.mapping(
                    frame -> Arrays.hashCode(frame.payload()), Collectors.toList())));
  }
}
