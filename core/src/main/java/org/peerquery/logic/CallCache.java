package org.peerquery.logic;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.ValueFunction;

/**
 * The results of the latest calls of value functions. A conversion's guards repeat the calls of its
 * term, and the conversions of one cell mostly start alike, as with the parsing of a date. Used by
 * one thread.
 */
public final class CallCache {
  private static final int CAPACITY = 16;

  /** No meter counts the values that the cache retains. */
  private static final int MAX_VALUE_BYTES = 1024;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Call(ValueFunction function, Object[] arguments, @Nullable Object result) {}

  // A ring buffer of the calls, and the hash of the arguments of each.
  private final Call[] calls = new Call[CAPACITY];
  private final int[] hashes = new int[CAPACITY];
  private long callCount;

  /** See {@link Functions#applyFunction}. Takes ownership of {@code arguments}. */
  @Nullable Object applyFunction(ValueFunction function, Object[] arguments) {
    // Comparing two code lists takes as long as applying one.
    boolean isCached = !(function instanceof ValueFunction.CodeList);
    int hash = 0;
    for (int index = 0; index < arguments.length && isCached; index++) {
      isCached = EvaluationMeter.measureValue(arguments[index]) <= MAX_VALUE_BYTES;
      hash = isCached ? 31 * hash + arguments[index].hashCode() : 0;
    }
    for (int age = 1; age <= Math.min(callCount, CAPACITY) && isCached; age++) {
      int index = (int) (callCount - age) & (CAPACITY - 1);
      if (hashes[index] == hash
          && calls[index].function().equals(function)
          && Arrays.equals(calls[index].arguments(), arguments)) {
        return calls[index].result();
      }
    }
    Object result = Functions.applyFunction(function, Arrays.asList(arguments));
    if (isCached && EvaluationMeter.measureValue(result) <= MAX_VALUE_BYTES) {
      int index = (int) callCount++ & (CAPACITY - 1);
      calls[index] = new Call(function, arguments, result);
      hashes[index] = hash;
    }
    return result;
  }
}
