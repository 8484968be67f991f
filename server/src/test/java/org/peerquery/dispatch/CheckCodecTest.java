package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.peerquery.proto.DispatchProto.Call;
import org.peerquery.proto.DispatchProto.CallBatch;
import org.peerquery.proto.DispatchProto.Reply;
import org.peerquery.proto.DispatchProto.ReplyBatch;

final class CheckCodecTest {
  private final CheckCodec codec = new CheckCodec();
  private final Random random = new Random(1);

  @Test
  void checksAndRepliesEqualThoseOfTheGeneratedClasses() throws InvalidProtocolBufferException {
    for (int iteration = 0; iteration < 1_000; iteration++) {
      CallBatch batch = createCheck(drawPositiveLong(), drawPositiveLong());
      assertThat(codec.readCheck(batch.toByteArray())).isTrue();
      assertThat(createCheck(codec.getTimestampNanos(), codec.getCallId())).isEqualTo(batch);

      long echoNanos = random.nextLong() >> random.nextInt(Long.SIZE);
      long summaryId = iteration % 2 == 0 ? 0 : random.nextLong();
      assertThat(ReplyBatch.parseFrom(codec.encodeReply(echoNanos, codec.getCallId(), summaryId)))
          .isEqualTo(
              ReplyBatch.newBuilder()
                  .setEchoNanos(echoNanos)
                  .addReplies(
                      Reply.newBuilder().setCallId(codec.getCallId()).setSummaryId(summaryId))
                  .build());
    }
  }

  @Test
  void leavesEveryOtherPayloadToTheGeneratedClasses() throws InvalidProtocolBufferException {
    CallBatch check = createCheck(1L << 40, 300);
    assertThat(codec.readCheck(check.toBuilder().addCancelledIds(1).build().toByteArray()))
        .isFalse();
    assertThat(codec.readCheck(check.toBuilder().addCalls(check.getCalls(0)).build().toByteArray()))
        .isFalse();
    byte[] original = check.toByteArray();
    for (int iteration = 0; iteration < 10_000; iteration++) {
      byte[] payload = Arrays.copyOf(original, original.length + 1 - random.nextInt(3));
      payload[random.nextInt(payload.length)] = (byte) random.nextInt();
      if (codec.readCheck(payload)) {
        assertThat(CallBatch.parseFrom(payload))
            .isEqualTo(createCheck(codec.getTimestampNanos(), codec.getCallId()));
      }
    }
  }

  private long drawPositiveLong() {
    return Math.max(1, random.nextLong() >>> (1 + random.nextInt(Long.SIZE - 1)));
  }

  private static CallBatch createCheck(long timestampNanos, long callId) {
    return CallBatch.newBuilder()
        .setTimestampNanos(timestampNanos)
        .addCalls(Call.newBuilder().setId(callId).setIsSummaryCheck(true))
        .build();
  }
}
