package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.storage.summary.DataSummaryTest.assertSameFilters;
import static org.peerquery.storage.summary.DataSummaryTest.createNumberSummary;
import static org.peerquery.storage.summary.DataSummaryTest.runTransfer;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.MappedFiles;

/** Each transfer uses a new {@link FilterDirectory}, as a restarted coordinator does. */
class FilterDirectoryTest {
  private static final DataSummary BEFORE = createNumberSummary(100_000);
  private static final DataSummary AFTER = createNumberSummary(100_003);
  private static final long SMALL_FILTER_BYTES = 2 * Long.BYTES;

  @TempDir Path directory;

  @Test
  void restartTransfersOnlyChangedBlocksAndDeletesTheEarlierFile() throws IOException {
    assertThat(copySummary(BEFORE)).isEqualTo(BEFORE.getByteCount());
    assertThat(copySummary(BEFORE)).isEqualTo(SMALL_FILTER_BYTES);
    List<Path> earlierFiles = listFiles();

    assertThat(copySummary(AFTER)).isBetween(2048L, 3 * 2048 + SMALL_FILTER_BYTES);
    assertThat(listFiles()).hasSize(1).doesNotContainAnyElementsOf(earlierFiles);

    new FilterDirectory(directory).deleteMembers("bonn"::equals);
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void damagedAndTruncatedFilesGiveAnExactCopy() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      copySummary(random.nextBoolean() ? BEFORE : AFTER);
      Path file = listFiles().getFirst();
      byte[] bytes = Files.readAllBytes(file);
      int offset = bytes.length - 1 - random.nextInt(round % 2 == 0 ? 32 : bytes.length);
      if (random.nextBoolean()) {
        bytes[offset] = (byte) ~bytes[offset];
      } else {
        bytes = Arrays.copyOf(bytes, offset);
      }
      Files.delete(file);
      Files.write(file, bytes);

      copySummary(AFTER);
      new FilterDirectory(directory).deleteMembers(member -> !member.equals("bonn"));
      assertThat(listFiles()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatIsDamagedInUseExcludesNoValueAndIsNotCopied(boolean hasNewState) throws IOException {
    FilterDirectory files = new FilterDirectory(directory);
    DataSummary copy = finishCopy(BEFORE, null, files);
    BloomFilter original = BEFORE.findFilter(DataSummary.createKey(0, 0));
    BloomFilter filter = copy.findFilter(DataSummary.createKey(0, 0));
    MappedFiles.zeroPage(listFiles().getFirst());

    if (!hasNewState) {
      assertThat(
              LongStream.range(0, 100_000)
                  .mapToInt(BloomFilter::hashValue)
                  .filter(hash -> original.mayContainAll(hash) && !filter.mayContainAll(hash)))
          .isEmpty();
      assertThat(copy.hasFilter(0, 0)).isFalse();
    }
    DataSummary source = hasNewState ? AFTER : BEFORE;
    assertSameFilters(finishCopy(source, copy, files), source);
    assertThat(listFiles()).hasSize(1);
  }

  @Test
  void interruptedTransfersLeaveNoFile() throws IOException {
    for (boolean isKilled : List.of(false, true)) {
      SummaryTransfer transfer = startTransfer(BEFORE, directory);
      transfer.addBlocks(SummaryTransfer.readBlocks(BEFORE, transfer.listNextBlocks()));
      assertThat(listFiles()).hasSize(1);
      if (isKilled) {
        assertThat(new FilterDirectory(directory).listFilters("bonn")).isEmpty();
      } else {
        transfer.close();
      }
      assertThat(listFiles()).isEmpty();
      transfer.close();
    }
  }

  @Test
  void filterThatCannotBeWrittenIsLeftOut() throws IOException {
    try (SummaryTransfer transfer =
        startTransfer(BEFORE, Files.createFile(directory.resolve("file")))) {
      runTransfer(transfer, BEFORE);
      DataSummary copy = transfer.finishSummary();
      assertThat(copy.hasFilter(0, 0)).isFalse();
      assertThat(copy.hasFilter(0, 1)).isTrue();
    }
  }

  @Test
  void filterAboveHalfOfTheAvailableSpaceIsLeftOutUntilAnUnfinishedFileIsClosed()
      throws IOException {
    FilterDirectory files = new FilterDirectory(directory, () -> 2 * BEFORE.getByteCount());
    try (SummaryTransfer unfinished = startTransfer(BEFORE, files);
        SummaryTransfer refused = startTransfer(BEFORE, files)) {
      assertThat(unfinished.listNextBlocks()).isNotEmpty();

      assertThat(runTransfer(refused, BEFORE)).isEqualTo(SMALL_FILTER_BYTES);
      assertThat(refused.finishSummary().hasFilter(0, 0)).isFalse();
      assertThat(listFiles()).hasSize(1);
    }
    try (SummaryTransfer transfer = startTransfer(BEFORE, files)) {
      runTransfer(transfer, BEFORE);
      assertSameFilters(transfer.finishSummary(), BEFORE);
    }
  }

  @Test
  void unusedFilterIsEvictedAndMakesRoomForAnother() throws IOException {
    List<FilterDefinition> definitions =
        IntStream.range(0, 3).mapToObj(table -> FilterDefinition.ofColumn(table + 1, 0)).toList();
    BloomFilter filter = BEFORE.findFilter(DataSummary.createKey(0, 0));
    DataSummary twoFilters =
        createNumberSummary(1)
            .withFilter(definitions.get(0), filter)
            .withFilter(definitions.get(1), filter);
    DataSummary threeFilters = twoFilters.withFilter(definitions.get(2), filter);
    long diskBytes = 5L * filter.getWords().getByteCount();
    FilterDirectory files =
        new FilterDirectory(
            directory,
            () ->
                diskBytes
                    - Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum());
    assertThat(files.isHalfFull()).isFalse();
    DataSummary copy = finishCopy(threeFilters, finishCopy(twoFilters, null, files), files);
    assertThat(copy.hasFilter(definitions.get(2))).isFalse();
    assertThat(files.isHalfFull()).isTrue();

    assertThat(copy.takeUnusedFilters()).isEmpty();
    assertThat(copy.hasFilter(definitions.get(0))).isTrue();
    Set<FilterDefinition> unused = copy.takeUnusedFilters();
    assertThat(unused).containsExactly(definitions.get(1));
    files.deleteFilters("bonn", unused);
    assertThat(listFiles()).hasSize(1);

    copy = finishCopy(threeFilters.withoutFilters(unused), copy.withoutFilters(unused), files);
    assertThat(definitions.stream().map(copy::hasFilter)).containsExactly(true, false, true);
    assertThat(listFiles()).hasSize(2);
  }

  private static DataSummary finishCopy(
      DataSummary source, DataSummary base, FilterDirectory files) {
    try (SummaryTransfer transfer =
        new SummaryTransfer(SummaryTransfer.createOutline(source), base, files, "bonn", _ -> {})) {
      runTransfer(transfer, source);
      return transfer.finishSummary();
    }
  }

  @Test
  void filterWhoseWritesFailIsLeftOut() throws IOException {
    try (SummaryTransfer transfer = startTransfer(BEFORE, directory)) {
      byte[] blocks = SummaryTransfer.readBlocks(BEFORE, transfer.listNextBlocks());
      // An interrupt fails the next write to a channel, as a full disk would.
      Thread.currentThread().interrupt();
      transfer.addBlocks(blocks);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(runTransfer(transfer, BEFORE)).isEqualTo(SMALL_FILTER_BYTES);
      assertThat(transfer.finishSummary().hasFilter(0, 0)).isFalse();
    }
    assertThat(listFiles()).isEmpty();
  }

  /** The young generation of the child process is so large that no garbage collection runs. */
  @Test
  @EnabledOnOs(OS.LINUX)
  @ExpectedToFail("only the garbage collector unmaps a deleted filter file")
  void replacedFilesAreUnmapped() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms1g",
                "-Xmx1g",
                "-Xmn900m",
                "-XX:MetaspaceSize=256m",
                "-cp",
                System.getProperty("java.class.path"),
                FilterDirectoryTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    List<String> lines = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", lines).isZero();
    assertThat(lines).filteredOn(line -> line.endsWith(".filter (deleted)")).hasSizeLessThan(3);
  }

  /** Replaces a filter in the directory {@code arguments[0]}, and prints the memory mappings. */
  public static void main(String[] arguments) throws IOException {
    FilterDirectory files = new FilterDirectory(Path.of(arguments[0]));
    DataSummary copy = finishCopy(BEFORE, null, files);
    for (int round = 0; round < 10; round++) {
      copy = finishCopy(round % 2 == 0 ? AFTER : BEFORE, copy, files);
    }
    System.out.println(Files.readString(Path.of("/proc/self/maps")));
  }

  /** Checks the copy, and returns the number of bytes transferred. */
  private long copySummary(DataSummary source) {
    try (SummaryTransfer transfer = startTransfer(source, directory)) {
      long byteCount = runTransfer(transfer, source);
      DataSummary copy = transfer.finishSummary();
      assertSameFilters(copy, source);
      assertThat(copy.getHeapByteCount()).isEqualTo(SMALL_FILTER_BYTES);
      return byteCount;
    }
  }

  private static SummaryTransfer startTransfer(DataSummary source, Path filterDirectory) {
    return startTransfer(source, new FilterDirectory(filterDirectory));
  }

  private static SummaryTransfer startTransfer(DataSummary source, FilterDirectory files) {
    return new SummaryTransfer(SummaryTransfer.createOutline(source), null, files, "bonn", _ -> {});
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
