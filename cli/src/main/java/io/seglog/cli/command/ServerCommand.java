package io.seglog.cli.command;

import io.seglog.server.BrokerMain;
import io.seglog.server.SettingSources;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code seglog server}. */
@Command(
    description = {
      "Runs one broker in the foreground.",
      "After starting the brokers of a new cluster, run `seglog cluster init` once."
    },
    footerHeading = "%nExamples:%n",
    footer = "  SEGLOG_JAVA_OPTIONS=-Xmx4g seglog server --config /etc/seglog/broker.properties")
public final class ServerCommand implements Runnable {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Properties file with the broker's settings.")
  @Nullable Path configFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "Broker setting; an empty value restores the default. Repeatable. Overrides environment"
              + " variables such as SEGLOG_BROKER_ID, which override the file.")
  List<String> assignments = new ArrayList<>();

  @Option(
      names = "--restored",
      description =
          "The data directory was restored from a backup: verifies all its records before the"
              + " start.")
  boolean restored;

  @Override
  public void run() {
    BrokerMain.runBroker(new SettingSources(configFile, System.getenv(), assignments), restored);
  }
}
