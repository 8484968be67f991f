package org.peerquery.cli.mapping;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.TextFiles;
import org.peerquery.sql.MappingParser;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that relates a directory of files NAME.sql to the saved mappings into one peer. */
abstract class MappingDirectoryCommand extends ClientCommand {
  @Parameters(
      paramLabel = "DIR",
      description = "The directory with one file NAME.sql for each mapping.")
  Path directory = Path.of("");

  @Option(
      names = "--peer",
      paramLabel = "PEER",
      description = "The target of the mappings. Default: the peer at URL.")
  @Nullable String peer;

  /** A mapping whose saved text and file differ. A null text is absent. */
  record Difference(String name, @Nullable String savedSql, @Nullable String fileSql) {}

  /** Compares by lines, so a checkout with other line endings or a byte order mark is no change. */
  final List<Difference> listDifferences(SavedMappings saved) {
    SortedMap<String, String> files = readFiles(saved);
    Set<String> names = new TreeSet<>(files.keySet());
    names.addAll(saved.sqlByName().keySet());
    List<Difference> differences = new ArrayList<>();
    for (String name : names) {
      Difference difference = new Difference(name, saved.sqlByName().get(name), files.get(name));
      if (!splitLines(difference.savedSql()).equals(splitLines(difference.fileSql()))) {
        differences.add(difference);
      } else if (saved.suspendedNames().contains(name)) {
        getErr()
            .println(
                "warning: "
                    + name
                    + " stays suspended; change its file, or save it with 'mapping put'");
      }
    }
    return differences;
  }

  static List<String> splitLines(@Nullable String sql) {
    return sql == null ? List.of() : sql.replaceFirst("^\\uFEFF", "").lines().toList();
  }

  /**
   * Skips the files of other targets, so that one directory can hold a whole network's mappings.
   */
  private SortedMap<String, String> readFiles(SavedMappings saved) {
    String target = saved.target();
    SortedMap<String, String> sqlByName = new TreeMap<>();
    int skippedCount = 0;
    for (Path file : listFiles()) {
      String name = MappingFileOption.getMappingName(file);
      String sql = TextFiles.readText(file);
      try {
        NameCheck.checkName("mapping", name);
        String fileTarget = MappingParser.readEndpoints(sql).target();
        if (!fileTarget.equals(target)) {
          checkSkippable(name, fileTarget, saved);
          skippedCount++;
        } else if (sqlByName.put(name, sql) != null) {
          throw new PeerQueryException(
              ErrorCode.INVALID_MAPPING,
              "another file has the mapping name '" + name + "'; remove one");
        }
      } catch (PeerQueryException e) {
        throw new PeerQueryException(e.getCode(), file + ": " + e.getMessage(), e);
      }
    }
    if (skippedCount > 0) {
      getErr().println("skipped files whose target is not " + target + ": " + skippedCount);
    }
    return sqlByName;
  }

  /**
   * A skipped file counts as absent, so its edit would be lost and --prune would delete its
   * mapping.
   */
  private static void checkSkippable(String name, String fileTarget, SavedMappings saved) {
    if (!saved.peerNames().contains(fileTarget)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_MAPPING, "peer '" + fileTarget + "' is not a member");
    }
    if (saved.sqlByName().containsKey(name)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_MAPPING,
          "the file's target is '%s', but the saved mapping '%s' has the target '%s'; correct or rename the file"
              .formatted(fileTarget, name, saved.target()));
    }
  }

  /** Omits hidden files, such as the lock files of editors. */
  private List<Path> listFiles() {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).matches("(?is)[^.].*\\.sql"))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION, "cannot list the directory " + directory + ": " + e, e);
    }
  }
}
