package io.seglog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.cli.command.CommandException;
import io.seglog.cli.command.Converters;
import io.seglog.cli.launcher.LauncherException;
import io.seglog.cli.output.Terminal;
import io.seglog.client.common.SeglogException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Executes a command, and turns each expected failure into one message and an exit status. */
public final class CommandRunner {
  // The status with which a shell reports a process that SIGPIPE ended.
  private static final int BROKEN_PIPE_STATUS = 141;

  private CommandRunner() {}

  public static int executeCommand(
      CommandLine commandLine, Terminal terminal, String... arguments) {
    return commandLine
        .setOut(new PrintWriter(terminal.output(), true, UTF_8))
        .setErr(new PrintWriter(terminal.error(), true, UTF_8))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .registerConverter(Duration.class, Converters::parseDuration)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception, terminal))
        .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception, terminal))
        .execute(arguments);
  }

  private static int reportUsageError(ParameterException exception, Terminal terminal) {
    CommandLine command = exception.getCommandLine();
    terminal.printMessage("seglog: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      terminal.printMessage(
          "For usage, run: " + command.getCommandSpec().qualifiedName() + " --help");
    } else {
      command.usage(command.getErr());
    }
    command.getErr().flush();
    return CommandException.USAGE_STATUS;
  }

  private static int reportFailure(Throwable failure, Terminal terminal) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof UncheckedIOException)) {
      return reportFailure(cause, terminal);
    }
    return switch (failure) {
      case SeglogException e ->
          reportFailure(CommandException.fromFailure("", e.getFailure()), terminal);
      case CommandException e -> printFailure(e, e.getExitStatus(), terminal);
      case LauncherException e when e.isTimeout() ->
          printFailure(e, CommandException.RETRYABLE_STATUS, terminal);
      case IllegalArgumentException e -> printFailure(e, CommandException.USAGE_STATUS, terminal);
      case IOException e when "Broken pipe".equals(e.getMessage()) -> BROKEN_PIPE_STATUS;
      case LauncherException _, IOException _ ->
          printFailure(failure, CommandException.FAILURE_STATUS, terminal);
      default -> {
        failure.printStackTrace(terminal.error());
        yield CommandException.FAILURE_STATUS;
      }
    };
  }

  private static int printFailure(Throwable failure, int exitStatus, Terminal terminal) {
    terminal.printMessage("seglog: " + failure.getMessage());
    return exitStatus;
  }
}
