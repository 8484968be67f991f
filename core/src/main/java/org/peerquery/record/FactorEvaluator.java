package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.CallCache;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;

/** Runs the {@link FactorCode} of factors on the records of one set. Used by one thread. */
final class FactorEvaluator {
  private final RecordSource records;
  private final CallCache calls;
  private final Runnable workListener;
  private @Nullable Object[] bindings = new Object[16];
  private @Nullable Object[] slots = new Object[8];

  // Of the running factor.
  private int[] code = {};
  private Object[] operands = {};
  private int slotCount;
  private boolean stopsAtFirstMatch;
  private final List<@Nullable Object[]> tuples = new ArrayList<>();

  FactorEvaluator(RecordSource records, CallCache calls, Runnable workListener) {
    this.records = records;
    this.calls = calls;
    this.workListener = workListener;
  }

  /** Returns the slots of each match. A tuple can occur several times. */
  @Nullable Object[][] listTuples(RecordFactor factor, Row anchorRow) {
    runFactor(factor, anchorRow, factor.getSlotCount() == 0);
    @Nullable Object[][] listed = new Object[tuples.size()][];
    for (int index = 0; index < listed.length; index++) {
      listed[index] = tuples.get(index);
    }
    return listed;
  }

  boolean hasMatch(RecordFactor factor, Row anchorRow) {
    runFactor(factor, anchorRow, /* stopsEarly= */ true);
    return !tuples.isEmpty();
  }

  private void runFactor(RecordFactor factor, Row anchorRow, boolean stopsEarly) {
    code = factor.getCode();
    operands = factor.getOperands();
    slotCount = factor.getSlotCount();
    stopsAtFirstMatch = stopsEarly;
    if (bindings.length < factor.getVariableCount()) {
      bindings = new Object[factor.getVariableCount()];
    }
    if (slots.length < slotCount) {
      slots = new Object[slotCount];
    }
    Arrays.fill(bindings, 0, factor.getVariableCount(), null);
    Arrays.fill(slots, 0, slotCount, null);
    tuples.clear();
    runCode(0, anchorRow);
  }

  /** Returns once all matches from {@code start} on are added. */
  private void runCode(int start, Row row) {
    for (int next = start, tableIndex = 0; ; ) {
      int opcode = code[next];
      int first = code[next + 1];
      int second = code[next + 2];
      next += FactorCode.INSTRUCTION_LENGTH;
      boolean continues = true;
      switch (opcode) {
        case FactorCode.TABLE -> tableIndex = first;
        case FactorCode.BIND -> bindings[second] = row.get(first);
        case FactorCode.EQUAL -> continues = isJoined(row, first, bindings[second]);
        case FactorCode.NOT_NULL -> continues = bindings[first] != null;
        case FactorCode.MEMBER -> continues = ((Domain) operands[second]).contains(bindings[first]);
        case FactorCode.TEST ->
            continues = Terms.testConstraint((Constraint) operands[first], bindings, calls);
        case FactorCode.COPY -> slots[first] = bindings[second];
        case FactorCode.COMPUTE ->
            slots[first] = Terms.evaluateOutput((Output) operands[second], bindings, calls);
        case FactorCode.JUMP -> next = first;
        case FactorCode.GROUP -> {
          continues = !runAlternatives(next, first, row);
          next = first;
        }
        case FactorCode.JOIN -> {
          joinRows(tableIndex, first, bindings[second], next);
          return;
        }
        default -> {
          tuples.add(Arrays.copyOf(slots, slotCount));
          return;
        }
      }
      if (!continues) {
        return;
      }
    }
  }

  private void joinRows(int tableIndex, int column, @Nullable Object key, int next) {
    List<Row> rows = key == null ? List.of() : records.findCandidateRows(tableIndex, column, key);
    for (int index = 0; index < rows.size() && !isFinished(); index++) {
      Row row = rows.get(index);
      if (isJoined(row, column, key)) {
        workListener.run();
        runCode(next, row);
      }
    }
  }

  /** Returns whether one of the alternatives between {@code start} and {@code end} has matched. */
  private boolean runAlternatives(int start, int end, Row row) {
    int previousCount = tuples.size();
    @Nullable Object[] previousSlots = Arrays.copyOf(slots, slotCount);
    for (int position = start; position < end && !isFinished(); position = code[position + 1]) {
      workListener.run();
      runCode(position + FactorCode.INSTRUCTION_LENGTH, row);
      System.arraycopy(previousSlots, 0, slots, 0, slotCount);
    }
    return tuples.size() > previousCount;
  }

  private boolean isFinished() {
    return stopsAtFirstMatch && !tuples.isEmpty();
  }

  private static boolean isJoined(Row row, int column, @Nullable Object key) {
    return key != null && key.equals(row.get(column));
  }
}
