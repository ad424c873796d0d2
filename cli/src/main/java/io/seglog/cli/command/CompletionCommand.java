package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code seglog completion}. */
@Command(
    description = "Prints a completion script for bash and zsh.",
    footerHeading = "%nExamples:%n",
    footer = "  source <(seglog completion)")
public final class CompletionCommand implements Runnable {
  private final Terminal terminal;

  @Spec CommandSpec command;

  public CompletionCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public void run() {
    terminal.printLine(AutoComplete.bash(command.root().name(), command.root().commandLine()));
  }
}
