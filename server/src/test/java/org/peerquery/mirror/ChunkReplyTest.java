package org.peerquery.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerquery.model.PeerQueryException;

final class ChunkReplyTest {
  private static final long SERVICE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final byte[] content = new byte[MirrorProtocol.CHUNK_BYTES];
  private ByteString reply;

  @BeforeEach
  void encodeReply() throws IOException {
    new Random(1).nextBytes(content);
    reply = ByteString.copyFrom(ChunkReply.encodeReply(content, System.nanoTime() - SERVICE_NANOS));
  }

  @Test
  void replyHasTheContentAndTheServiceTime() {
    ChunkReply decoded = ChunkReply.decodeReply(reply, content.length);
    assertThat(decoded.content().toByteArray()).isEqualTo(content);
    assertThat(decoded.serviceNanos()).isGreaterThanOrEqualTo(SERVICE_NANOS);
  }

  @Test
  void earlierReleaseIgnoresAndOmitsTheServiceTime() throws IOException {
    try (InflaterInputStream input = new InflaterInputStream(reply.newInput())) {
      assertThat(input.readNBytes(content.length + 1)).isEqualTo(content);
    }
    assertThat(
            ChunkReply.decodeReply(reply.substring(0, reply.size() - Long.BYTES), content.length))
        .isEqualTo(new ChunkReply(ByteString.copyFrom(content), 0));
  }

  @Test
  void truncatedOrLongerContentIsRefused() {
    assertThatThrownBy(() -> ChunkReply.decodeReply(reply.substring(0, 100), content.length))
        .isInstanceOf(PeerQueryException.class);
    assertThatThrownBy(() -> ChunkReply.decodeReply(reply, content.length - 1))
        .isInstanceOf(PeerQueryException.class);
  }
}
