package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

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
      StreamDictionary<Target> written = StreamDictionary.createForTargets();
      StreamDictionary<Target> read = StreamDictionary.createForTargets();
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
        ByteWriter writer = new ByteWriter();
        group.writeTargets(writer, written, plan);
        assertThat(TargetGroup.readTargets(new ByteReader(writer.toByteArray()), read))
            .isEqualTo(group.listTargets(plan));
        shortMessageCount += writer.size() < SUBQUERY_BYTES ? 1 : 0;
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
