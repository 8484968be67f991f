package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.checkIndex;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.SummaryProto.Outline;
import org.peerquery.proto.SummaryProto.SummaryRequest.Block;
import org.peerquery.record.FilterDefinition;
import org.peerquery.wire.Messages;
import org.slf4j.LoggerFactory;

/**
 * Copies a {@link DataSummary} from another process in small messages. The sender describes each
 * block of its filters by a hash, and the receiver requests those that its earlier copy lacks. A
 * commit of a few rows therefore costs a few blocks, and the sender keeps no state. A filter whose
 * file cannot be written is left out. Not thread-safe.
 */
public final class SummaryTransfer implements AutoCloseable {
  /** 64 KiB, which a result on the same connection may have to wait for. */
  private static final int MAX_BLOCKS_PER_REQUEST = 32;

  /** The copy of one filter that has missing blocks. */
  private static final class Copy {
    final Outline.Filter outline;
    final FilterDefinition definition;
    final FilterWriter writer;
    int missingCount;
    boolean hasFailed;

    Copy(Outline.Filter outline, FilterDefinition definition, FilterWriter writer) {
      this.outline = outline;
      this.definition = definition;
      this.writer = writer;
    }
  }

  private record MissingBlock(Copy copy, int index) {}

  private final @Nullable DataSummary base;
  private final @Nullable FilterDirectory directory;
  private final String member;
  private final Map<FilterDefinition, FilterWords> baseFiles;
  private final Deque<Outline.Filter> unstartedFilters;
  private final Deque<MissingBlock> missingBlocks = new ArrayDeque<>();
  private final Map<FilterDefinition, SummaryFilter> requestedFilters = new HashMap<>();
  private final Map<FilterDefinition, FilterWords> finishedWords = new HashMap<>();

  /** It has the finished filters of columns. */
  private DataSummary summary;

  private boolean isFinished;

  /**
   * @param base an earlier summary of {@code member}, whose equal blocks are reused
   * @param directory holds the large filters, or is null if all stay on the heap; with it, all
   *     methods block
   * @param missingFilterListener receives the key of each column whose filter a test of the copy
   *     lacks
   */
  public SummaryTransfer(
      Outline outline,
      @Nullable DataSummary base,
      @Nullable FilterDirectory directory,
      String member,
      LongConsumer missingFilterListener) {
    checkIndex(outline.getFiltersCount(), DataSummary.MAX_FILTERS + 1);
    checkIndex(outline.getRequestedFiltersCount(), FilterDefinition.MAX_COUNT + 1);
    this.base = base;
    this.directory = directory;
    this.member = member;
    baseFiles = directory == null ? Map.of() : directory.listFilters(member);
    summary =
        DataSummary.fromProto(outline.getHeader(), missingFilterListener)
            .withBuilding(outline.getIsBuilding());
    // The previous release also lists filters of joins, with negative keys.
    unstartedFilters =
        outline.getFiltersList().stream()
            .filter(filter -> filter.getKey() >= 0)
            .collect(Collectors.toCollection(ArrayDeque::new));
    unstartedFilters.addAll(outline.getRequestedFiltersList());
    if (base != null && base.hasHeaderOf(summary)) {
      // Another replica, or an earlier process, has built them.
      base.withoutFilters(base.listDamagedFilters())
          .getRequestedFilters()
          .forEach(this::addRequestedFilter);
    }
  }

  public static Outline createOutline(DataSummary summary) {
    var outline =
        Outline.newBuilder().setHeader(summary.encodeHeader()).setIsBuilding(summary.isBuilding());
    summary.visitFilters((key, filter) -> outline.addFilters(describeFilter(key, filter)));
    summary
        .getRequestedFilters()
        .forEach(
            (definition, filter) ->
                outline.addRequestedFilters(
                    describeFilter(Long.MIN_VALUE + outline.getRequestedFiltersCount(), filter)
                        .setDefinition(definition.encoding())));
    return outline.build();
  }

  /** Returns the bytes of {@code blocks}, or none if one of them has changed or is damaged. */
  public static byte[] readBlocks(DataSummary summary, List<Block> blocks) {
    checkIndex(blocks.size(), MAX_BLOCKS_PER_REQUEST + 1);
    List<SummaryFilter> requested = List.copyOf(summary.getRequestedFilters().values());
    ByteBuffer bytes = ByteBuffer.allocate(blocks.size() * FilterWords.BLOCK_BYTES);
    for (Block block : blocks) {
      long key = block.getFilterKey();
      SummaryFilter filter =
          key < Long.MIN_VALUE + requested.size()
              ? requested.get((int) key)
              : summary.findFilter(key);
      long[] hashes = filter == null ? new long[0] : filter.getWords().getBlockHashes();
      if (filter == null
          || Integer.toUnsignedLong(block.getIndex()) >= hashes.length
          || hashes[block.getIndex()] != block.getHash()) {
        return new byte[0];
      }
      ByteBuffer content = filter.getWords().findIntactBlock(block.getIndex());
      if (content == null) {
        return new byte[0];
      }
      bytes.put(content);
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  /** Returns the blocks to request next. There are none once the copy is complete. */
  public List<Block> listNextBlocks() {
    while (missingBlocks.size() < MAX_BLOCKS_PER_REQUEST && !unstartedFilters.isEmpty()) {
      startFilter(unstartedFilters.remove());
    }
    return missingBlocks.stream()
        .limit(MAX_BLOCKS_PER_REQUEST)
        .map(
            block ->
                Block.newBuilder()
                    .setFilterKey(block.copy.outline.getKey())
                    .setIndex(block.index)
                    .setHash(block.copy.outline.getBlockHashes(block.index))
                    .build())
        .toList();
  }

  /** Stores the blocks that {@link #listNextBlocks} returned, or throws if these are others. */
  public void addBlocks(byte[] bytes) {
    int offset = 0;
    for (int count = Math.min(MAX_BLOCKS_PER_REQUEST, missingBlocks.size()); count > 0; count--) {
      Copy copy = missingBlocks.element().copy;
      int index = missingBlocks.element().index;
      int byteCount = countBlockBytes(copy.outline, index);
      if (bytes.length - offset < byteCount
          || FilterWords.hashBlock(ByteBuffer.wrap(bytes, offset, byteCount))
              != copy.outline.getBlockHashes(index)) {
        throw Messages.createError("a block of a value filter is missing or has another hash");
      }
      writeBlock(copy, index, ByteBuffer.wrap(bytes, offset, byteCount));
      offset += byteCount;
      missingBlocks.remove();
      if (--copy.missingCount == 0) {
        finishCopy(copy);
      }
    }
    if (!missingBlocks.isEmpty() && missingBlocks.element().copy.hasFailed) {
      abandonCopy(missingBlocks.element().copy);
    }
  }

  /**
   * Returns the copy, and deletes the member's other files. A Bloom filter's file remains while the
   * replica is building, since the next transfer may reuse its blocks. Requires that {@link
   * #listNextBlocks} is empty.
   */
  public DataSummary finishSummary() {
    if (directory != null) {
      Map<FilterDefinition, FilterWords> kept = new HashMap<>(baseFiles);
      kept.keySet()
          .removeIf(each -> !summary.isBuilding() || each.kind() != FilterDefinition.Kind.VALUES);
      kept.putAll(finishedWords);
      directory.replaceFilters(member, kept);
    }
    isFinished = true;
    return summary.withFilters(requestedFilters);
  }

  /** Deletes the new files of an unfinished transfer. */
  @Override
  public void close() {
    while (!missingBlocks.isEmpty()) {
      abandonCopy(missingBlocks.element().copy);
    }
    if (!isFinished) {
      finishedWords.values().removeAll(baseFiles.values());
      FilterDirectory.deleteFiles(finishedWords.values());
    }
  }

  private static Outline.Filter.Builder describeFilter(long key, SummaryFilter filter) {
    var outline =
        Outline.Filter.newBuilder().setKey(key).setWordCount(filter.getWords().getWordCount());
    for (long hash : filter.getWords().getBlockHashes()) {
      outline.addBlockHashes(hash);
    }
    return outline;
  }

  private static int countBlockBytes(Outline.Filter outline, int index) {
    return Math.min(
        FilterWords.BLOCK_BYTES,
        outline.getWordCount() * Long.BYTES - index * FilterWords.BLOCK_BYTES);
  }

  private void startFilter(Outline.Filter outline) {
    int wordCount = FilterWords.checkWordCount(outline.getWordCount());
    if (outline.getBlockHashesCount() != Math.ceilDiv(wordCount, FilterWords.BLOCK_WORDS)) {
      throw Messages.createError("invalid outline of the value filter " + outline.getKey());
    }
    FilterDefinition definition =
        outline.getKey() < 0
            ? FilterDefinition.decodeDefinition(outline.getDefinition())
            : DataSummary.defineFilter(outline.getKey());
    if (finishedWords.containsKey(definition)) {
      return;
    }
    FilterWords baseWords = findBaseWords(outline.getKey(), definition);
    long[] baseHashes = baseWords == null ? new long[0] : baseWords.getBlockHashes();
    if (baseWords != null
        && !baseWords.isDamaged()
        && baseWords.getWordCount() == wordCount
        && Arrays.equals(baseHashes, listHashes(outline))) {
      addFilter(outline, definition, baseWords);
      return;
    }
    FilterWriter writer;
    try {
      writer =
          directory == null || wordCount * Long.BYTES < FilterWriter.MIN_FILE_BYTES
              ? FilterWriter.createHeapWriter(wordCount)
              : directory.createWriter(member, definition, wordCount);
    } catch (IOException e) {
      reportFailure(e);
      return;
    }
    Copy copy = new Copy(outline, definition, writer);
    for (int index = 0; index < outline.getBlockHashesCount(); index++) {
      ByteBuffer block =
          baseWords != null
                  && index < baseHashes.length
                  && baseHashes[index] == outline.getBlockHashes(index)
              ? baseWords.findIntactBlock(index)
              : null;
      if (block != null && block.remaining() == countBlockBytes(outline, index)) {
        writeBlock(copy, index, block);
      } else {
        missingBlocks.add(new MissingBlock(copy, index));
        copy.missingCount++;
      }
    }
    if (copy.missingCount == 0) {
      finishCopy(copy);
    }
  }

  private @Nullable FilterWords findBaseWords(long key, FilterDefinition definition) {
    SummaryFilter filter =
        base == null ? null : key < 0 ? base.findFilter(definition) : base.findFilter(key);
    return baseFiles.getOrDefault(definition, filter == null ? null : filter.getWords());
  }

  private static long[] listHashes(Outline.Filter outline) {
    long[] hashes = new long[outline.getBlockHashesCount()];
    Arrays.setAll(hashes, outline::getBlockHashes);
    return hashes;
  }

  private void writeBlock(Copy copy, int index, ByteBuffer block) {
    try {
      if (!copy.hasFailed) {
        copy.writer.writeBytes(index * FilterWords.BLOCK_BYTES, block);
      }
    } catch (IOException e) {
      copy.hasFailed = true;
      reportFailure(e);
    }
  }

  private void abandonCopy(Copy copy) {
    copy.hasFailed = true;
    missingBlocks.removeIf(block -> block.copy.equals(copy));
    finishCopy(copy);
  }

  private void finishCopy(Copy copy) {
    try (FilterWriter writer = copy.writer) {
      if (!copy.hasFailed) {
        addFilter(copy.outline, copy.definition, writer.finishWords(listHashes(copy.outline)));
      }
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  private void addFilter(Outline.Filter outline, FilterDefinition definition, FilterWords words) {
    finishedWords.put(definition, words);
    if (outline.getKey() < 0) {
      requestedFilters.put(definition, SummaryFilter.wrapWords(definition.kind(), words));
    } else {
      summary = summary.withFilter(outline.getKey(), new BloomFilter(words));
    }
  }

  private void addRequestedFilter(FilterDefinition definition, SummaryFilter filter) {
    finishedWords.put(definition, filter.getWords());
    requestedFilters.put(definition, filter);
  }

  private void reportFailure(IOException cause) {
    LoggerFactory.getLogger(SummaryTransfer.class)
        .warn(
            "Member {} gets more requests, since a filter cannot be stored: {}",
            member,
            cause.toString());
  }
}
