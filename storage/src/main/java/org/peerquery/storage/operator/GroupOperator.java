package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The outer join with one optional group. Each binding of a block passes through every alternative
 * with its index in the origin slot. Those that no alternative extended then continue as they are.
 */
final class GroupOperator extends BlockOperator {
  private final List<JoinSequence> alternatives;

  GroupOperator(BlockJoin join, List<JoinSequence> alternatives, Operator next) {
    super(join, next);
    this.alternatives = alternatives;
  }

  @Override
  void processBlock(List<@Nullable Object[]> bindings) throws SQLException {
    int originSlot = bindings.get(0).length - 1;
    BitSet matchedOrigins = new BitSet();
    Operator exit =
        new Operator() {
          @Override
          public void acceptBinding(@Nullable Object[] binding) throws SQLException {
            @Nullable Object[] result = copyBinding(binding);
            matchedOrigins.set((Integer) Objects.requireNonNull(result[originSlot]));
            result[originSlot] = null;
            next.acceptBinding(result);
          }

          @Override
          public void flushBindings() {
            // The stages after the group are flushed when the group is.
          }
        };
    for (JoinSequence alternative : alternatives) {
      Operator pipeline = join.buildJoins(alternative.steps(), alternative.constantDomains(), exit);
      for (int origin = 0; origin < bindings.size(); origin++) {
        @Nullable Object[] tagged = copyBinding(bindings.get(origin));
        tagged[originSlot] = origin;
        join.projectBinding(alternative.entry(), tagged, pipeline);
      }
      pipeline.flushBindings();
    }
    for (int origin = matchedOrigins.nextClearBit(0);
        origin < bindings.size();
        origin = matchedOrigins.nextClearBit(origin + 1)) {
      next.acceptBinding(bindings.get(origin));
    }
  }
}
