package org.peerquery.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** The outcome of one command that ran in this process. */
public record CommandResult(int exitStatus, String out, String err) {
  public static CommandResult runCommand(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitStatus =
        Main.runCommand(
            new PrintWriter(out),
            new PrintWriter(err),
            Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitStatus, out.toString(), err.toString());
  }
}
