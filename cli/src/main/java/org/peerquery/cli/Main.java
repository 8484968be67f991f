package org.peerquery.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.ServiceLoader;
import org.peerquery.cli.mapping.MappingCommand;
import org.peerquery.cli.mapping.NetworkCommand;
import org.peerquery.cli.peer.PeerCommand;
import org.peerquery.cli.query.ExplainCommand;
import org.peerquery.cli.query.ExportCommand;
import org.peerquery.cli.query.QueryCommand;
import org.peerquery.cli.query.ReferenceCommand;
import org.peerquery.cli.query.TraceCommand;
import org.peerquery.model.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/**
 * The command line interface. Every subcommand inherits {@code --help}, writes through {@code
 * spec.commandLine().getOut()} and {@code getErr()}, and reports a failure by throwing.
 */
@Command(
    name = "peerquery",
    description = "Answers queries across archives whose databases have different layouts.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.ManifestVersion.class,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100)
public final class Main {
  public static final int EXIT_SUCCESS = 0;
  public static final int EXIT_ERROR = 1;
  static final int EXIT_USAGE = 2;
  public static final int EXIT_PARTIAL = 3;

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          QueryCommand.class,
          ReferenceCommand.class,
          ExplainCommand.class,
          TraceCommand.class,
          ExportCommand.class,
          LayoutCommand.class,
          StatusCommand.class,
          PeerCommand.class,
          MappingCommand.class,
          NetworkCommand.class,
          ClusterCommand.class,
          CacheCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // In some locales, %d gives digits that are invalid in SQL.
    Locale.setDefault(Locale.US);
    // Otherwise picocli searches every jar file for Groovy, and creates unused converters.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java\\.(sql|time)\\..*");
    StandardOutput output = new StandardOutput();
    PrintWriter err = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    // The JVM decodes an invalid byte as U+FFFD, and a query with it would just match no row.
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].indexOf('\uFFFD') >= 0) {
        err.printf(
            "peerquery: argument %d is not %s text; set LC_ALL to an installed locale with your terminal's encoding%n",
            index + 1, System.getProperty("native.encoding"));
        System.exit(EXIT_USAGE);
      }
    }
    int exitStatus =
        runCommand(new PrintWriter(output, true, StandardCharsets.UTF_8), err, arguments);
    Optional<IOException> failure = output.findFailure();
    failure.ifPresent(
        cause -> err.println("peerquery: cannot write to standard output: " + cause.getMessage()));
    System.exit(failure.isPresent() ? EXIT_ERROR : exitStatus);
  }

  /** Runs one command in this process and returns its exit status. */
  public static int runCommand(PrintWriter out, PrintWriter err, String... arguments) {
    try {
      return createCommandLine(arguments)
          .setOut(out)
          .setErr(err)
          .setExpandAtFiles(false)
          // SQL that starts with a comment line is no option.
          .setUnmatchedOptionsArePositionalParams(
              Arrays.stream(arguments)
                  .anyMatch(argument -> argument.matches("(?s)--(?![\\w-]+=).*\n.*")))
          .setCaseInsensitiveEnumValuesAllowed(true)
          .setParameterExceptionHandler(
              (exception, _) -> ErrorReporter.reportUsageError(exception, err))
          .setExecutionExceptionHandler(
              (exception, _, _) -> ErrorReporter.reportFailure(exception, err))
          .execute(arguments);
    } catch (OutOfMemoryError error) {
      err.printf(
          "peerquery: out of memory (%s) with a heap limit of %d MiB; raise it, as in PEERQUERY_JAVA_OPTIONS=-Xmx16g%n",
          error.getMessage(), Runtime.getRuntime().maxMemory() >> 20);
      return EXIT_ERROR;
    } finally {
      out.flush();
      err.flush();
    }
  }

  /**
   * Adds only the subcommand that {@code arguments} name, if any, because each costs start-up time.
   */
  static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine commandLine = new CommandLine(new Main());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
    if (named.isEmpty()) {
      for (CommandProvider provider : ServiceLoader.load(CommandProvider.class)) {
        provider.listCommands().forEach(commandLine::addSubcommand);
      }
    }
    return commandLine;
  }

  static final class ManifestVersion implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"peerquery " + Release.VERSION};
    }
  }
}
