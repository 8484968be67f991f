package org.peerquery.cli;

import java.util.List;

/** A service through which a jar that is not on a peer's class path adds subcommands. */
public interface CommandProvider {
  /** Returns classes with picocli's {@code Command} annotation. */
  List<Class<?>> listCommands();
}
