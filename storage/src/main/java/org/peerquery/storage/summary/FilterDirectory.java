package org.peerquery.storage.summary;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DiskReserve;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SummaryProto;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.bulk.MappedWords;
import org.slf4j.LoggerFactory;

/**
 * The files of a coordinator's large filters, one for each. No file is synced or trusted: one of an
 * earlier process only supplies the blocks that have the hashes in a member's outline. The files
 * take at most as much of the disk as they leave available. Thread-safe. All methods block.
 */
public final class FilterDirectory {
  private static final String SUFFIX = ".filter";

  private final Path directory;
  private final LongSupplier availableBytes;

  /** The final sizes of the files that are being written. */
  private final AtomicLong reservedBytes = new AtomicLong();

  /** The sizes of the files in {@link #filtersByMember}. Guarded by {@code this}. */
  private long storedBytes;

  /** By member, its complete files. Null until the directory is first read. */
  private @Nullable Map<String, Map<FilterDefinition, FilterWords>> filtersByMember;

  /** {@code directory} is created when a filter first needs it. */
  public FilterDirectory(Path directory) {
    this(directory, () -> DiskReserve.countAvailableBytes(directory));
  }

  /** {@code availableBytes} supplies the disk space that new files may use. */
  FilterDirectory(Path directory, LongSupplier availableBytes) {
    this.directory = directory;
    this.availableBytes = availableBytes;
  }

  /** Returns the filters of {@code member} that have a file, which may be of any state. */
  public synchronized Map<FilterDefinition, FilterWords> listFilters(String member) {
    return Map.copyOf(loadFilters().getOrDefault(member, Map.of()));
  }

  /** Returns whether the files have half of their limit, so that only used ones should stay. */
  public synchronized boolean isHalfFull() {
    return !loadFilters().isEmpty() && 3 * storedBytes > availableBytes.getAsLong();
  }

  /**
   * The caller passes the finished words to {@link #replaceFilters} or {@link #deleteFiles}.
   *
   * @throws IOException also if the file, with the unfinished ones, would exceed the limit
   */
  FilterWriter createWriter(String member, FilterDefinition definition, int wordCount)
      throws IOException {
    byte[] trailer =
        SummaryProto.FilterFileTrailer.newBuilder()
            .setMember(member)
            .setDefinition(definition.encoding())
            .setWordCount(wordCount)
            .build()
            .toByteArray();
    Files.createDirectories(directory);
    long byteCount = (long) wordCount * Long.BYTES;
    long requiredBytes = reservedBytes.addAndGet(byteCount);
    try {
      if (getStoredBytes() + requiredBytes > availableBytes.getAsLong() - requiredBytes) {
        throw new IOException(
            "with a filter of %d bytes, %s would take more of its disk than it leaves available"
                .formatted(byteCount, directory));
      }
      return FilterWriter.createFileWriter(
          directory.resolve(UUID.randomUUID() + SUFFIX),
          wordCount,
          ByteBuffer.allocate(trailer.length + Integer.BYTES)
              .put(trailer)
              .putInt(trailer.length)
              .flip(),
          () -> reservedBytes.addAndGet(-byteCount));
    } catch (IOException e) {
      reservedBytes.addAndGet(-byteCount);
      throw e;
    }
  }

  /** Makes those of {@code filters} that have a file the member's, and deletes its other files. */
  void replaceFilters(String member, Map<FilterDefinition, FilterWords> filters) {
    Map<FilterDefinition, FilterWords> kept = new HashMap<>(filters);
    kept.values().removeIf(words -> words.findFile() == null);
    List<FilterWords> dropped;
    synchronized (this) {
      dropped = new ArrayList<>(listFilters(member).values());
      loadFilters().compute(member, (_, _) -> kept.isEmpty() ? null : kept);
      storedBytes += countBytes(kept.values()) - countBytes(dropped);
    }
    dropped.removeAll(kept.values());
    deleteFiles(dropped);
  }

  /** Deletes all files of the members that {@code selector} accepts. */
  public void deleteMembers(Predicate<String> selector) {
    List<String> members;
    synchronized (this) {
      members = List.copyOf(loadFilters().keySet());
    }
    members.stream().filter(selector).forEach(member -> replaceFilters(member, Map.of()));
  }

  /** Deletes the files of {@code member} that have one of {@code definitions}. */
  public synchronized void deleteFilters(String member, Set<FilterDefinition> definitions) {
    Map<FilterDefinition, FilterWords> kept = new HashMap<>(listFilters(member));
    kept.keySet().removeAll(definitions);
    replaceFilters(member, kept);
  }

  static void deleteFiles(Collection<FilterWords> filters) {
    filters.stream()
        .map(FilterWords::findFile)
        .filter(Objects::nonNull)
        .forEach(FilterDirectory::deleteFile);
  }

  private synchronized long getStoredBytes() {
    return loadFilters().isEmpty() ? 0 : storedBytes;
  }

  private static long countBytes(Collection<FilterWords> filters) {
    return filters.stream().mapToLong(FilterWords::getByteCount).sum();
  }

  private Map<String, Map<FilterDefinition, FilterWords>> loadFilters() {
    Map<String, Map<FilterDefinition, FilterWords>> loaded = filtersByMember;
    if (loaded == null) {
      loaded = new HashMap<>();
      filtersByMember = loaded;
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
        for (Path file : files) {
          if (!loadFile(file, loaded)) {
            deleteFile(file);
          }
        }
      } catch (IOException | DirectoryIteratorException e) {
        LoggerFactory.getLogger(FilterDirectory.class).debug("No filters in {}", directory, e);
      }
      storedBytes = loaded.values().stream().mapToLong(each -> countBytes(each.values())).sum();
    }
    return loaded;
  }

  /** Returns false if {@code file} is incomplete, or if another has the same filter. */
  private static boolean loadFile(
      Path file, Map<String, Map<FilterDefinition, FilterWords>> loaded) {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      ByteBuffer bytes =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).asByteBuffer();
      int trailerEnd = bytes.limit() - Integer.BYTES;
      int trailerStart = trailerEnd - bytes.getInt(trailerEnd);
      var trailer =
          SummaryProto.FilterFileTrailer.parseFrom(
              bytes.slice(trailerStart, trailerEnd - trailerStart));
      FilterDefinition definition = FilterDefinition.decodeDefinition(trailer.getDefinition());
      FilterWords words = new FilterWords(channel, trailer.getWordCount(), file, null);
      return !trailer.getMember().isEmpty()
          && trailerStart == MappedWords.countFileBytes(words.getByteCount())
          && loaded
                  .computeIfAbsent(trailer.getMember(), _ -> new HashMap<>())
                  .putIfAbsent(definition, words)
              == null;
    } catch (IOException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | PeerQueryException _) {
      return false;
    }
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LoggerFactory.getLogger(FilterDirectory.class)
          .warn("Cannot delete the outdated filter {}: {}", file, e.toString());
    }
  }
}
