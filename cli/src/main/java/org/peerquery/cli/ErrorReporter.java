package org.peerquery.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints why a command failed, and returns its exit status. */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException exception, PrintWriter err) {
    CommandLine command = exception.getCommandLine();
    err.println("peerquery: " + exception.getMessage());
    Optional<String> hint =
        exception instanceof UnmatchedArgumentException unmatched
            ? findHint(unmatched)
            : Optional.empty();
    if (hint.isPresent()) {
      err.println(hint.get());
    } else if (!UnmatchedArgumentException.printSuggestions(exception, err)
        && !command.getSubcommands().isEmpty()) {
      command.usage(err);
    } else {
      err.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for the options.");
    }
    return Main.EXIT_USAGE;
  }

  static int reportFailure(Throwable failure, PrintWriter err) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException)) {
      return reportFailure(cause, err);
    }
    switch (failure) {
      case PeerQueryException coded ->
          err.println(
              "peerquery: " + coded.getMessage() + " (" + coded.getCode().getWireName() + ")");
      case NoSuchFileException missing ->
          err.println("peerquery: " + missing.getFile() + " does not exist");
      case FileAlreadyExistsException existing ->
          err.println("peerquery: " + existing.getFile() + " already exists");
      case AccessDeniedException denied ->
          err.println("peerquery: permission denied for " + denied.getFile());
      case HttpTimeoutException timeout ->
          err.println("peerquery: a peer has stalled: " + timeout.getMessage());
      case IOException other -> err.println("peerquery: " + other);
      default -> failure.printStackTrace(err);
    }
    return Main.EXIT_ERROR;
  }

  /** Recognizes SQL that the shell has split, and a command without its group. */
  private static Optional<String> findHint(UnmatchedArgumentException exception) {
    CommandLine command = exception.getCommandLine();
    if (exception.getUnmatched().isEmpty() || exception.isUnknownOption()) {
      return Optional.empty();
    }
    if (command.getCommandSpec().positionalParameters().stream()
        .anyMatch(parameter -> parameter.paramLabel().equals("SQL"))) {
      return Optional.of("Put the SQL in quotes, so that the shell passes it as one argument.");
    }
    return command.getSubcommands().values().stream()
        .map(group -> group.getSubcommands().get(exception.getUnmatched().getFirst()))
        .filter(Objects::nonNull)
        .map(nested -> nested.getCommandSpec().qualifiedName())
        .reduce((left, right) -> left + " or " + right)
        .map(names -> "Did you mean: " + names + "?");
  }
}
