package org.peerquery.storage.summary;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.record.FilterDefinition;

/** Builds the filter of a {@link FilterDefinition} from its rows, outside the heap. */
public final class RequestedFilterBuilder {
  /** A Bloom filter starts with room for the words of a title, and is then shrunk. */
  private static final int INITIAL_WORDS_PER_ROW = 16;

  private static final int MIN_INITIAL_WORD_COUNT = 1 << 13;

  /** Reads the rows of a definition. */
  public interface RowReader {
    boolean advanceRow() throws SQLException;

    /** Returns the cells of the definition's values, none of which is NULL. */
    List<Object> readValues() throws SQLException;

    /** Returns the cells of the definition's dates, or none if one of them is NULL. */
    List<Object> readDates() throws SQLException;
  }

  private RequestedFilterBuilder() {}

  /**
   * Returns null if the rows are too many, or are no dates.
   *
   * @param tableRowCount at least the rows of the table that has the values
   * @param directory holds a large filter, in a file without a name
   */
  public static @Nullable SummaryFilter buildFilter(
      FilterDefinition.Kind kind, RowReader rows, long tableRowCount, Path directory)
      throws IOException, SQLException {
    FilterWords words =
        switch (kind) {
          case VALUES ->
              buildValues(rows, tableRowCount, directory, RequestedFilterBuilder::visitEntries);
          case WORD_PAIRS -> buildValues(rows, tableRowCount, directory, WordPairs::visitEntries);
          case DATES -> buildDates(rows, directory);
          case DATED_VALUES -> buildDatedValues(rows, directory);
        };
    return words == null ? null : SummaryFilter.wrapWords(kind, words);
  }

  private static @Nullable FilterWords buildValues(
      RowReader rows,
      long tableRowCount,
      Path directory,
      BiConsumer<List<Object>, IntConsumer> entryVisitor)
      throws IOException, SQLException {
    int wordCount =
        Integer.highestOneBit(
            Math.clamp(
                INITIAL_WORDS_PER_ROW * tableRowCount,
                MIN_INITIAL_WORD_COUNT,
                FilterWords.MAX_WORD_COUNT));
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer words = arena.allocate((long) wordCount * Long.BYTES).asByteBuffer();
      while (rows.advanceRow()) {
        entryVisitor.accept(rows.readValues(), hash -> BloomFilter.addHash(words, hash));
      }
      return BloomFilter.shrinkWords(words) ? FilterWriter.copyWords(words, directory) : null;
    }
  }

  private static @Nullable FilterWords buildDates(RowReader rows, Path directory)
      throws IOException, SQLException {
    DateList.Builder builder = new DateList.Builder();
    while (rows.advanceRow()) {
      if (!builder.addTuple(rows.readDates())) {
        return null;
      }
    }
    ByteBuffer words = builder.buildWords();
    return words == null ? null : FilterWriter.copyWords(words, directory);
  }

  /** Consecutive rows mostly have the same values, which are then hashed once. */
  private static @Nullable FilterWords buildDatedValues(RowReader rows, Path directory)
      throws IOException, SQLException {
    try (DatedValues.Builder builder = new DatedValues.Builder()) {
      List<Object> values = List.of();
      int span = DateSpan.EMPTY;
      while (!builder.isOverfull() && rows.advanceRow()) {
        List<Object> nextValues = rows.readValues();
        if (!nextValues.equals(values)) {
          addEntries(values, span, builder);
          values = nextValues;
          span = DateSpan.EMPTY;
        }
        span = DateSpan.uniteSpans(span, DateSpan.ofDate(rows.readDates()));
      }
      addEntries(values, span, builder);
      return builder.isOverfull() ? null : FilterWriter.copyWords(builder.getWords(), directory);
    }
  }

  private static void addEntries(List<Object> values, int span, DatedValues.Builder builder) {
    visitEntries(values, hash -> builder.addEntry(hash, span));
  }

  private static void visitEntries(List<Object> values, IntConsumer visitor) {
    if (values.size() == 1) {
      BloomFilter.visitEntries(values.getFirst(), visitor);
    } else if (values.size() > 1) {
      visitor.accept(BloomFilter.hashTuple(values));
    }
  }
}
