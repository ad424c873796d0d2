package io.seglog.cli;

import io.seglog.cli.bench.BenchCommand;
import io.seglog.cli.command.AccessCommand;
import io.seglog.cli.command.BrokerCommand;
import io.seglog.cli.command.ClusterCommand;
import io.seglog.cli.command.CompletionCommand;
import io.seglog.cli.command.ConsumeCommand;
import io.seglog.cli.command.CredentialCommand;
import io.seglog.cli.command.GroupCommand;
import io.seglog.cli.command.ProduceCommand;
import io.seglog.cli.command.QuotaCommand;
import io.seglog.cli.command.ServerCommand;
import io.seglog.cli.command.ShardCommand;
import io.seglog.cli.command.TopicCommand;
import io.seglog.cli.command.TransactionCommand;
import io.seglog.cli.command.UsageCommand;
import io.seglog.cli.command.UserCommand;
import io.seglog.cli.output.Terminal;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code seglog} command. */
@Command(
    name = "seglog",
    description = "Runs and uses Seglog, a replicated streaming log.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  seglog cluster start",
      "  seglog topic create clicks --ranges 4",
      "  echo hello | seglog produce clicks",
      "  seglog consume clicks --from-beginning --until-end"
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:Success",
      "1:Definite failure",
      "2:Usage error",
      "75:Retryable refusal or timeout"
    })
public final class Main {
  private static final List<String> COMMAND_NAMES =
      List.of(
          "cluster",
          "server",
          "topic",
          "group",
          "transaction",
          "produce",
          "consume",
          "usage",
          "quota",
          "user",
          "access",
          "broker",
          "shard",
          "bench",
          "credential",
          "completion");

  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean helpRequested;

  @CommandLine.Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(runCommand(Terminal.createStandard(), arguments));
  }

  /** Runs one command line and returns its exit status. */
  public static int runCommand(Terminal terminal, String... arguments) {
    var commandLine = new CommandLine(new Main());
    // Building a command's model by reflection is slow, so only the requested one is built.
    boolean commandNamed = arguments.length > 0 && COMMAND_NAMES.contains(arguments[0]);
    for (String name :
        commandNamed && !arguments[0].equals("completion")
            ? List.of(arguments[0])
            : COMMAND_NAMES) {
      commandLine.addSubcommand(name, createCommand(name, terminal));
    }
    String version = Main.class.getPackage().getImplementationVersion();
    commandLine
        .getCommandSpec()
        .version("seglog " + Objects.requireNonNullElse(version, "(unpackaged)"));
    return CommandRunner.executeCommand(commandLine, terminal, arguments);
  }

  private static Object createCommand(String name, Terminal terminal) {
    return switch (name) {
      case "cluster" -> new ClusterCommand(terminal);
      case "server" -> new ServerCommand();
      case "group" -> new GroupCommand(terminal);
      case "transaction" -> new TransactionCommand(terminal);
      case "topic" -> new TopicCommand(terminal);
      case "produce" -> new ProduceCommand(terminal);
      case "consume" -> new ConsumeCommand(terminal);
      case "usage" -> new UsageCommand(terminal);
      case "quota" -> new QuotaCommand(terminal);
      case "user" -> new UserCommand(terminal);
      case "access" -> new AccessCommand(terminal);
      case "broker" -> new BrokerCommand(terminal);
      case "shard" -> new ShardCommand(terminal);
      case "bench" -> new BenchCommand(terminal);
      case "credential" -> new CredentialCommand(terminal);
      case "completion" -> new CompletionCommand(terminal);
      default -> throw new AssertionError("name=" + name + " has no command");
    };
  }
}
