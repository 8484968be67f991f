package org.peerquery.importer;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.importer.xml.ImportNotes;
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
        filesByAbsolutePath.putIfAbsent(normalizePath(file), file);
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
                        && !Files.isDirectory(entry);
                  })
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new PeerQueryException(ErrorCode.INVALID_REQUEST, emptyMessage);
      }
      for (Path file : files) {
        if (!Files.isRegularFile(file)) {
          throw new PeerQueryException(
              ErrorCode.INVALID_REQUEST,
              file
                  + ": this is a link without a readable target, or no regular file. Restore or remove it.");
        }
      }
      return files;
    }
  }

  /**
   * Notes the subdirectories of the named directories, unless {@code files} has one of their own.
   */
  static void noteSubdirectories(
      Path baseDirectory, List<String> patterns, List<Path> files, ImportNotes notes)
      throws IOException {
    Set<Path> readDirectories =
        files.stream()
            .map(file -> normalizePath(file.resolveSibling("")))
            .collect(Collectors.toSet());
    for (String pattern : patterns) {
      if (Files.isDirectory(baseDirectory.resolve(pattern))) {
        try (Stream<Path> entries = Files.list(baseDirectory.resolve(pattern))) {
          entries
              .filter(
                  entry ->
                      Files.isDirectory(entry)
                          && !String.valueOf(entry.getFileName()).startsWith("."))
              .filter(entry -> !readDirectories.contains(normalizePath(entry)))
              .sorted()
              .forEach(
                  entry -> notes.addNote("subdirectories that were not read", entry.toString()));
        }
      }
    }
  }

  /** Returns whether two lists of patterns stand for the same files, which all exist. */
  static boolean haveSameFiles(
      Path baseDirectory, List<String> patterns, Path otherDirectory, List<String> otherPatterns) {
    try {
      return listRealPaths(baseDirectory, patterns)
          .equals(listRealPaths(otherDirectory, otherPatterns));
    } catch (IOException | PeerQueryException e) {
      return false;
    }
  }

  private static Set<Path> listRealPaths(Path baseDirectory, List<String> patterns)
      throws IOException {
    Set<Path> paths = new HashSet<>();
    for (Path file : listFiles(baseDirectory, patterns)) {
      paths.add(file.toRealPath());
    }
    return paths;
  }

  /** Replaces the paths that are all the files of one directory and extension with a pattern. */
  static List<String> mergePaths(Path baseDirectory, List<String> paths) {
    Map<String, List<String>> pathsByPattern = new LinkedHashMap<>();
    for (String path : paths) {
      pathsByPattern
          .computeIfAbsent(path.replaceFirst("[^/]*(\\.\\w+)$", "*$1"), _ -> new ArrayList<>())
          .add(path);
    }
    List<String> patterns = new ArrayList<>();
    pathsByPattern.forEach(
        (pattern, members) ->
            patterns.addAll(
                members.size() > 1
                        && haveSameFiles(baseDirectory, members, baseDirectory, List.of(pattern))
                    ? List.of(pattern)
                    : members));
    return patterns;
  }

  private static Path normalizePath(Path path) {
    return path.toAbsolutePath().normalize();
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
