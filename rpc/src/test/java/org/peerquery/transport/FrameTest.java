package org.peerquery.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

class FrameTest {
  private static final Frame FRAME = new Frame(Frame.Kind.REQUEST, 17, -2, 5_000, new byte[300]);

  @Test
  void headerSurvivesEncoding() {
    assertThat(Frame.decodeHeader(FRAME.createHeader(true).encodeHeader()))
        .isEqualTo(new Frame.Header(Frame.Kind.REQUEST, 17, -2, 5_000, 300, true));
  }

  @Test
  void otherProtocolVersionIsNamed() {
    byte[] bytes = FRAME.createHeader(true).encodeHeader();
    bytes[0] = 9;
    assertThatThrownBy(() -> Frame.decodeHeader(bytes)).hasMessageContaining("protocol version 9");
  }

  @Test
  void mutatedHeaderIsRefusedOrWithinTheLimits() {
    Random random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      byte[] bytes = FRAME.createHeader(true).encodeHeader();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        Frame.Header header = Frame.decodeHeader(bytes);
        assertThat(header.payloadLength()).isBetween(0, Transport.MAX_PAYLOAD_BYTES);
        assertThat(header.typeCode()).isLessThan(MessageType.CODE_COUNT);
      } catch (PeerQueryException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.MALFORMED_MESSAGE);
      }
    }
  }
}
