package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/**
 * An operator that collects distinct bindings up to a memory limit, and processes them together.
 * The blocks of a probe begin small and grow geometrically, so that it ends early.
 */
abstract class BlockOperator implements Operator {
  private static final int BLOCK_GROWTH_FACTOR = 4;

  final BlockJoin join;
  final Operator next;
  private List<@Nullable Object[]> block = new ArrayList<>();
  private final Set<Row> distinctBindings = new HashSet<>();
  private long blockBytes;
  private long maxBlockSize;

  BlockOperator(BlockJoin join, Operator next) {
    this.join = join;
    this.next = next;
    this.maxBlockSize = join.getFirstBlockSize();
  }

  abstract void processBlock(List<@Nullable Object[]> bindings) throws SQLException;

  @Override
  public final void acceptBinding(@Nullable Object[] binding) throws SQLException {
    Row row = new Row(binding);
    if (distinctBindings.add(row)) {
      block.add(binding);
      long rowBytes = MemoryEstimates.estimateBytes(row);
      join.checkBindingSize(rowBytes);
      blockBytes += rowBytes;
      if (block.size() >= maxBlockSize) {
        maxBlockSize *= BLOCK_GROWTH_FACTOR;
        drainBlock();
      } else if (blockBytes >= join.getBlockBytes()) {
        drainBlock();
      }
    }
  }

  @Override
  public final void flushBindings() throws SQLException {
    if (!block.isEmpty()) {
      drainBlock();
    }
    next.flushBindings();
  }

  private void drainBlock() throws SQLException {
    List<@Nullable Object[]> bindings = block;
    block = new ArrayList<>();
    distinctBindings.clear();
    blockBytes = 0;
    processBlock(bindings);
  }

  /** Copies without {@code clone}, which code from the C1 compiler runs as a call into the JVM. */
  static @Nullable Object[] copyBinding(@Nullable Object[] binding) {
    @Nullable Object[] copy = new Object[binding.length];
    System.arraycopy(binding, 0, copy, 0, copy.length);
    return copy;
  }
}
