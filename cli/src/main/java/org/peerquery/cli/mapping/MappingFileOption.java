package org.peerquery.cli.mapping;

import java.nio.file.Path;
import org.peerquery.model.TextFiles;
import picocli.CommandLine.Parameters;

/** The mixin of the commands that send a mapping's file. */
final class MappingFileOption {
  @Parameters(
      paramLabel = "FILE",
      description = "The SQL file. Its name without .sql names the mapping.")
  Path file = Path.of("");

  String readSql() {
    return TextFiles.readText(file);
  }

  String getMappingName() {
    return getMappingName(file);
  }

  static String getMappingName(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("(?i)\\.sql$", "");
  }
}
