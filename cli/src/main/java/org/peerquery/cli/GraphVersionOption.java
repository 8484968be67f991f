package org.peerquery.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of the commands that can read an earlier version of the mapping graph. */
public final class GraphVersionOption {
  @Option(
      names = "--at-version",
      paramLabel = "N",
      description = "Uses version N of the mapping graph. Default: the current version.")
  public @Nullable Long version;

  public String formatQueryString() {
    return version == null ? "" : "?version=" + version;
  }
}
