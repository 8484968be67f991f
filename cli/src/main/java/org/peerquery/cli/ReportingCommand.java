package org.peerquery.cli;

import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command with access to the output streams that {@link Main} was given. */
public abstract class ReportingCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  protected final PrintWriter getOut() {
    return Objects.requireNonNull(spec).commandLine().getOut();
  }

  protected final PrintWriter getErr() {
    return Objects.requireNonNull(spec).commandLine().getErr();
  }

  protected final ParameterException createUsageError(String message) {
    return new ParameterException(Objects.requireNonNull(spec).commandLine(), message);
  }
}
