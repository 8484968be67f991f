package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.wire.Messages.parseMessage;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.proto.DispatchProto;

class TargetGroupTest {
  private static final int SUBQUERY_BYTES = 50_000;

  @Test
  void repeatedPlansArriveIntactWhileTheDictionaryOverflowsAndIsReplaced() {
    Random random = new Random(1);
    List<List<PeerSubquery>> plans =
        IntStream.range(0, 60).mapToObj(_ -> createPlan(random)).toList();
    GroupCache cache = new GroupCache();
    int shortMessageCount = 0;
    for (int connection = 0; connection < 2; connection++) {
      StreamDictionary written = StreamDictionary.createForRelay();
      StreamDictionary read = StreamDictionary.createForRelay();
      for (int call = 0; call < 1_000; call++) {
        List<PeerSubquery> plan = plans.get(call % 2 == 0 ? 0 : random.nextInt(plans.size()));
        TargetGroup group =
            cache
                .getGroups(
                    plan,
                    RelayGroups.NONE,
                    new BitSet(),
                    () -> List.of(new TargetGroup(new int[] {0, 2, 3})))
                .getFirst();
        byte[] payload = group.encodeTargets(written, plan).toByteArray();
        assertThat(read.decodeTargets(parseMessage(DispatchProto.Targets.parser(), payload)))
            .isEqualTo(group.listTargets(plan));
        shortMessageCount += payload.length < SUBQUERY_BYTES ? 1 : 0;
      }
    }
    assertThat(shortMessageCount).isGreaterThan(1_000);
  }

  private static List<PeerSubquery> createPlan(Random random) {
    return IntStream.range(0, 4)
        .mapToObj(
            peer -> {
              byte[] bytes = new byte[SUBQUERY_BYTES];
              random.nextBytes(bytes);
              return new PeerSubquery("p" + peer, new EncodedSubquery(bytes), List.of());
            })
        .toList();
  }
}
