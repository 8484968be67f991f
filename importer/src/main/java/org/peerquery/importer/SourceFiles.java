package org.peerquery.importer;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Finds the files of a source. */
final class SourceFiles {
  private static final int BUFFER_BYTES = 1 << 16;

  private SourceFiles() {}

  /**
   * Lists each file once: in the order of {@code patterns}, and then by name. A directory stands
   * for its XML files. A pattern without a match is an error, so that a missing mount withdraws
   * nothing.
   */
  static List<Path> listFiles(Path baseDirectory, List<String> patterns) throws IOException {
    Map<Path, Path> filesByAbsolutePath = new LinkedHashMap<>();
    for (String pattern : patterns) {
      for (Path file : expandPattern(baseDirectory.resolve(pattern))) {
        filesByAbsolutePath.putIfAbsent(file.toAbsolutePath().normalize(), file);
      }
    }
    return new ArrayList<>(filesByAbsolutePath.values());
  }

  private static List<Path> expandPattern(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      return listMatches(
          path,
          Pattern.compile("(?i).*\\.xml"),
          path + ": this is a directory without XML files. Name the CSV files in it.");
    }
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          path + ": this is a pipe or a device, which cannot be read twice. Save it as a file.");
    }
    String name = String.valueOf(path.getFileName());
    if (!name.contains("*") || Files.exists(path)) {
      return List.of(path);
    }
    return listMatches(
        path.resolveSibling(""),
        Pattern.compile(
            Arrays.stream(name.split("\\*", -1))
                .map(Pattern::quote)
                .collect(Collectors.joining(".*"))),
        path + ": no file matches.");
  }

  /** Omits hidden files, and the lock files of Excel. */
  private static List<Path> listMatches(Path directory, Pattern names, String emptyMessage)
      throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      List<Path> files =
          entries
              .filter(
                  entry -> {
                    String name = String.valueOf(entry.getFileName());
                    return names.matcher(name).matches()
                        && !name.startsWith(".")
                        && !name.startsWith("~$")
                        && Files.isRegularFile(entry);
                  })
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new PeerQueryException(ErrorCode.INVALID_REQUEST, emptyMessage);
      }
      return files;
    }
  }

  /** Hashes the names and the bytes, since a copy can keep a file's size and time. */
  static long hashFiles(List<Path> files) throws IOException {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (Path file : files) {
      hash.putString(String.valueOf(file.getFileName()));
      try (InputStream input = Files.newInputStream(file)) {
        for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
          hash.putBytes(buffer, 0, count);
        }
      }
    }
    return hash.getAsLong();
  }
}
