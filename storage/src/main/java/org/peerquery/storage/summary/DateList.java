package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.checkIndex;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Term;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Row;
import org.peerquery.wire.PackedValues;

/**
 * The distinct tuples of the columns that a date is converted from, in the order of their {@link
 * DateSpan#guessMonth months}. The calendar bounds their number at a member of any size.
 *
 * <p>They form {@link #GROUP_COUNT} groups of equal size, and then the group of those without a
 * month. The list begins with a word for each group and one for the end, which has its offset in
 * the high half and its span in the low half. A tuple is a byte with its length, and a packed row.
 * Thread-safe.
 */
final class DateList implements SummaryFilter {
  static final int GROUP_COUNT = 128;

  private static final int HEADER_WORD_COUNT = GROUP_COUNT + 2;
  private static final int MAX_TUPLE_BYTES = 0xFF;

  /** A column with longer values, such as one of titles, holds no dates. */
  private static final int MAX_MEAN_TUPLE_BYTES = 32;

  private static final int MAX_TUPLE_COUNT = 200_000;
  private static final int MAX_CONVERSION_COUNT = 64;

  /** Converting this many bytes of tuples costs about as much as one fetch. */
  private static final int BYTES_PER_FETCH = 8 << 10;

  private static final Executor CONVERTER = DaemonThreads.createSerialExecutor("date-converter");

  /** Used once. */
  static final class Builder {
    private record Tuple(int month, ByteString packed) {}

    private final List<Tuple> dated = new ArrayList<>();
    private final List<Tuple> undated = new ArrayList<>();
    private int byteCount;

    /** Takes each tuple once. Returns false once the columns can get no list. */
    boolean addTuple(List<Object> cells) {
      var tuple =
          new Tuple(DateSpan.guessMonth(cells), PackedValues.packRow(new Row(cells.toArray())));
      (tuple.month == DateSpan.NO_MONTH ? undated : dated).add(tuple);
      byteCount += 1 + tuple.packed.size();
      int tupleCount = dated.size() + undated.size();
      return tuple.packed.size() <= MAX_TUPLE_BYTES
          && tupleCount <= MAX_TUPLE_COUNT
          && byteCount <= MAX_MEAN_TUPLE_BYTES * (tupleCount + GROUP_COUNT)
          && undated.size() <= dated.size() + MAX_TUPLE_COUNT / 16;
    }

    /** Returns null if the tuples are no dates. */
    @Nullable ByteBuffer buildWords() {
      int tupleCount = dated.size() + undated.size();
      if (undated.size() > dated.size() || byteCount > MAX_MEAN_TUPLE_BYTES * tupleCount) {
        return null;
      }
      dated.sort(Comparator.comparingInt(Tuple::month));
      ByteBuffer words =
          ByteBuffer.allocate(
              Long.BYTES * (HEADER_WORD_COUNT + Math.ceilDiv(byteCount, Long.BYTES)));
      words.position(Long.BYTES * HEADER_WORD_COUNT);
      for (int group = 0; group < GROUP_COUNT; group++) {
        int start = group * dated.size() / GROUP_COUNT;
        writeGroup(words, group, dated.subList(start, (group + 1) * dated.size() / GROUP_COUNT));
      }
      writeGroup(words, GROUP_COUNT, undated);
      writeGroup(words, GROUP_COUNT + 1, List.of());
      return words.clear();
    }

    /** An empty group has the previous one's last month, so that the spans ascend. */
    private static void writeGroup(ByteBuffer words, int group, List<Tuple> tuples) {
      int span =
          tuples.isEmpty()
              ? DateSpan.ofMonth(
                  group == 0
                      ? 0
                      : DateSpan.getLastMonth((int) words.getLong((group - 1) * Long.BYTES)))
              : DateSpan.uniteSpans(
                  DateSpan.ofMonth(tuples.getFirst().month),
                  DateSpan.ofMonth(tuples.getLast().month));
      words.putLong(group * Long.BYTES, (long) words.position() << Integer.SIZE | span);
      for (Tuple tuple : tuples) {
        tuple.packed.copyTo(words.put((byte) tuple.packed.size()));
      }
    }
  }

  private record Conversion(Term term, boolean readsPeriods) {}

  /** The bounds of one conversion, and the demand for them. */
  private static final class Slot {
    final AtomicInteger requestCount = new AtomicInteger();
    volatile @Nullable DateBounds bounds;
  }

  private final FilterWords words;
  private final Map<Conversion, Slot> slots = new ConcurrentHashMap<>(0);

  DateList(FilterWords words) {
    checkIndex(HEADER_WORD_COUNT - 1, words.getWordCount());
    this.words = words;
  }

  @Override
  public FilterWords getWords() {
    return words;
  }

  /**
   * Returns the bounds of the values that {@code term} converts the tuples to, or null until
   * another thread has computed them. That starts once the calls have cost as much.
   */
  @Nullable DateBounds findBounds(Term term, boolean readsPeriods) {
    Conversion conversion = new Conversion(term, readsPeriods);
    Slot known = slots.get(conversion);
    if (known == null && slots.size() >= MAX_CONVERSION_COUNT) {
      slots.clear();
    }
    Slot slot = known != null ? known : slots.computeIfAbsent(conversion, _ -> new Slot());
    if (slot.bounds == null
        && slot.requestCount.getAndIncrement() == words.getByteCount() / BYTES_PER_FETCH) {
      CONVERTER.execute(() -> slot.bounds = DateBounds.computeBounds(this, term, readsPeriods));
    }
    return slot.bounds;
  }

  int getSpan(int group) {
    return (int) words.getWord(group);
  }

  /** Returns the offset of the first tuple of {@code group}, which is the previous group's end. */
  int getStartOffset(int group) {
    return (int) (words.getWord(group) >>> Integer.SIZE);
  }

  int getNextOffset(int offset) {
    return offset + 1 + Byte.toUnsignedInt(words.getByte(offset));
  }

  Row readTuple(int offset) {
    return PackedValues.unpackRow(
        ByteString.copyFrom(words.getBytes(offset + 1, getNextOffset(offset) - offset - 1)));
  }
}
