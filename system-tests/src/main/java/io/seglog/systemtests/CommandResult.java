package io.seglog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.seglog.cli.Main;
import io.seglog.cli.output.Terminal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.stream.Stream;

/** The outcome of a {@code seglog} command that ran in this JVM. */
public record CommandResult(int exitStatus, String output, String error) {
  /** Runs {@code commandLine}, split at spaces, followed by the unsplit {@code lastArguments}. */
  public static CommandResult runCommand(
      byte[] input, String commandLine, Object... lastArguments) {
    return runCommand(input, new ByteArrayOutputStream(), commandLine, lastArguments);
  }

  /** Collects the output in {@code output}, through which a test can act during the command. */
  public static CommandResult runCommand(
      byte[] input, ByteArrayOutputStream output, String commandLine, Object... lastArguments) {
    String[] arguments =
        Stream.concat(
                Arrays.stream(commandLine.split(" ")),
                Arrays.stream(lastArguments).map(String::valueOf))
            .toArray(String[]::new);
    var error = new ByteArrayOutputStream();
    var terminal =
        new Terminal(new ByteArrayInputStream(input), output, new PrintStream(error, true, UTF_8));
    int exitStatus = Main.runCommand(terminal, arguments);
    return new CommandResult(exitStatus, output.toString(UTF_8), error.toString(UTF_8));
  }

  /** Runs a command with empty input. */
  public static CommandResult runCommand(String commandLine, Object... lastArguments) {
    return runCommand(new byte[0], commandLine, lastArguments);
  }

  /** Returns the output, or throws {@link AssertionError} unless the exit status is 0. */
  public String requireSuccess() {
    if (exitStatus != 0) {
      throw new AssertionError("expected exitStatus=0: " + this);
    }
    return output;
  }

  /** Requires {@code expectedStatus}, and an error with each expected text and no stack trace. */
  public void requireFailure(int expectedStatus, String... expectedTexts) {
    if (exitStatus != expectedStatus
        || !Arrays.stream(expectedTexts).allMatch(error::contains)
        || error.contains("\tat ")) {
      throw new AssertionError(
          "expected exitStatus=%d and a message with %s: %s"
              .formatted(expectedStatus, Arrays.toString(expectedTexts), this));
    }
  }

  /** Parses the output of a successful command. */
  public JsonElement parseJson() {
    return JsonParser.parseString(requireSuccess());
  }
}
