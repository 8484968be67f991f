package org.peerquery.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.server.PeerMain;
import picocli.CommandLine.Option;

/** The mixin of the commands that start peers. */
public final class JvmOptions {
  @Option(
      names = "--jvm-option",
      paramLabel = "ROLE=OPTION",
      description =
          "Adds a JVM option for the role all, ordinary, relay, voter, coordinator or general (a peer of a network without coordinators). Repeatable.")
  List<String> entries = new ArrayList<>();

  @Option(
      names = "--dispatch",
      paramLabel = "auto|direct|relay",
      description =
          "How subqueries reach their peers. Default: auto, which uses relays if the network has any.")
  @Nullable String dispatchMode;

  public List<String> listEntries() {
    return dispatchMode == null
        ? entries
        : Stream.concat(
                entries.stream(),
                Stream.of(
                    "all=-D"
                        + PeerMain.DISPATCH_PROPERTY
                        + "="
                        + DispatchMode.parseMode(dispatchMode).name().toLowerCase(Locale.ROOT)))
            .toList();
  }
}
