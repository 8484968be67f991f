package org.peerquery.tools;

import java.util.List;
import org.peerquery.cli.CommandProvider;

/** The commands that generate networks, put load on them and inject faults. */
public final class ToolCommands implements CommandProvider {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        GenerateCommand.class,
        HistoryCommand.class,
        BenchCommand.class,
        EngineBenchCommand.class,
        FdwBenchCommand.class);
  }
}
