package io.seglog.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.cli.output.Terminal;
import io.seglog.security.policy.Users;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code seglog credential}. */
@Command(
    description = {
      "Prints the users.conf line that lets a principal authenticate with a password.",
      "Reads the password from the terminal, or else from the first line of standard input."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  seglog credential alice",
      "  seglog credential alice < alice.password >> security/users.conf"
    })
public final class CredentialCommand implements Callable<Integer> {
  private final Terminal terminal;

  @Parameters(paramLabel = "NAME", description = "Name of the principal.")
  String name;

  public CredentialCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException {
    terminal.printLine(Users.createEntry(name, readPassword(terminal)));
    return 0;
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  static String readPassword(Terminal terminal) throws IOException {
    Console console = System.console();
    if (console != null) {
      return new String(
          Objects.requireNonNullElse(console.readPassword("Password: "), new char[0]));
    }
    return Objects.requireNonNullElse(
        new BufferedReader(new InputStreamReader(terminal.input(), UTF_8)).readLine(), "");
  }
}
