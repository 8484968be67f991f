package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.checkIndex;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.SummaryProto;
import org.peerquery.wire.Messages;

/**
 * Copies a {@link DataSummary} from another process in small messages. The sender describes each
 * block of its filters by a hash, and the receiver requests those that its earlier copy lacks. A
 * commit of a few rows therefore costs a few blocks, and the sender keeps no state. Not
 * thread-safe.
 */
public final class SummaryTransfer {
  /** 64 KiB, which a result on the same connection may have to wait for. */
  private static final int MAX_BLOCKS_PER_REQUEST = 32;

  private final Map<Long, long[]> wordsByKey = new HashMap<>();
  private final List<SummaryProto.SummaryRequest.Block> missingBlocks = new ArrayList<>();

  /** Its filters are incomplete until all blocks are received. */
  private DataSummary summary;

  private int receivedBlockCount;

  /**
   * @param base an earlier summary of the same peer, whose equal blocks are reused
   * @param missingFilterListener receives the key of each column whose filter a test of the copy
   *     lacks
   */
  public SummaryTransfer(
      SummaryProto.Outline outline,
      @Nullable DataSummary base,
      LongConsumer missingFilterListener) {
    summary = DataSummary.fromProto(outline.getHeader(), missingFilterListener);
    checkIndex(outline.getFiltersCount(), DataSummary.MAX_FILTERS + 1);
    for (SummaryProto.Outline.Filter filter : outline.getFiltersList()) {
      addFilter(filter, base == null ? null : base.findFilter(filter.getKey()));
    }
  }

  public static SummaryProto.Outline createOutline(DataSummary summary) {
    var outline = SummaryProto.Outline.newBuilder().setHeader(summary.encodeHeader());
    summary.visitFilters(
        (key, filter) ->
            outline
                .addFiltersBuilder()
                .setKey(key)
                .setWordCount(filter.getWordCount())
                .addAllBlockHashes(filter.getBlockHashes()));
    return outline.build();
  }

  /** Returns the bytes of {@code blocks}, or none if one of them has changed. */
  public static byte[] readBlocks(
      DataSummary summary, List<SummaryProto.SummaryRequest.Block> blocks) {
    checkIndex(blocks.size(), MAX_BLOCKS_PER_REQUEST + 1);
    byte[] bytes = new byte[blocks.size() * BloomFilter.BLOCK_WORDS * Long.BYTES];
    LongBuffer words = ByteBuffer.wrap(bytes).asLongBuffer();
    for (SummaryProto.SummaryRequest.Block block : blocks) {
      BloomFilter filter = summary.findFilter(block.getFilterKey());
      if (filter == null
          || Integer.toUnsignedLong(block.getIndex()) >= filter.getBlockHashes().size()
          || filter.getBlockHashes().get(block.getIndex()) != block.getHash()) {
        return new byte[0];
      }
      words.put(filter.getBlock(block.getIndex()));
    }
    return Arrays.copyOf(bytes, words.position() * Long.BYTES);
  }

  /** Returns the blocks to request next. There are none once the copy is complete. */
  public List<SummaryProto.SummaryRequest.Block> listNextBlocks() {
    return missingBlocks.subList(
        receivedBlockCount,
        Math.min(missingBlocks.size(), receivedBlockCount + MAX_BLOCKS_PER_REQUEST));
  }

  /** Stores the blocks that {@link #listNextBlocks} returned, or throws if these are others. */
  public void addBlocks(byte[] bytes) {
    LongBuffer received = ByteBuffer.wrap(bytes).asLongBuffer();
    for (SummaryProto.SummaryRequest.Block block : listNextBlocks()) {
      long[] words = Objects.requireNonNull(wordsByKey.get(block.getFilterKey()));
      int wordCount = Math.min(BloomFilter.BLOCK_WORDS, words.length);
      if (received.remaining() < wordCount) {
        throw Messages.createError("a reply lacks blocks of a value filter");
      }
      received.get(words, block.getIndex() * BloomFilter.BLOCK_WORDS, wordCount);
      if (BloomFilter.hashBlock(words, block.getIndex()) != block.getHash()) {
        throw Messages.createError("a block of a value filter does not match its hash");
      }
      receivedBlockCount++;
    }
  }

  /** Requires that {@link #listNextBlocks} is empty. */
  public DataSummary getSummary() {
    return summary;
  }

  private void addFilter(SummaryProto.Outline.Filter filter, @Nullable BloomFilter base) {
    List<Long> baseHashes =
        base != null && base.getWordCount() == filter.getWordCount()
            ? base.getBlockHashes()
            : List.of();
    if (base != null && !baseHashes.isEmpty() && baseHashes.equals(filter.getBlockHashesList())) {
      summary = summary.withFilter(filter.getKey(), base);
      return;
    }
    long[] words = new long[BloomFilter.checkWordCount(filter.getWordCount())];
    summary = summary.withFilter(filter.getKey(), new BloomFilter(words));
    if (wordsByKey.put(filter.getKey(), words) != null
        || filter.getBlockHashesCount() != Math.ceilDiv(words.length, BloomFilter.BLOCK_WORDS)) {
      throw Messages.createError("invalid outline of the value filter " + filter.getKey());
    }
    for (int index = 0; index < filter.getBlockHashesCount(); index++) {
      long hash = filter.getBlockHashes(index);
      if (base != null && !baseHashes.isEmpty() && baseHashes.get(index) == hash) {
        LongBuffer block = base.getBlock(index);
        block.get(words, block.position(), block.remaining());
      } else {
        missingBlocks.add(
            SummaryProto.SummaryRequest.Block.newBuilder()
                .setFilterKey(filter.getKey())
                .setIndex(index)
                .setHash(hash)
                .build());
      }
    }
  }
}
