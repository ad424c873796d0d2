package io.seglog.cli.command;

import io.seglog.server.BrokerMain;
import java.nio.file.Path;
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
      required = true,
      description = "Properties file with the broker's settings.")
  Path configFile;

  @Option(
      names = "--restored",
      description =
          "The data directory was restored from a backup: verifies all its records before the"
              + " start.")
  boolean restored;

  @Override
  public void run() {
    BrokerMain.runBroker(configFile, restored);
  }
}
