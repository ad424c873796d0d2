package io.seglog.simulation.scale;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@code bin/simulate scale}. */
@Command(
    name = "scale",
    description = "Runs a large cluster through a rack loss, a stampede and an expansion.",
    showDefaultValues = true)
public final class ScaleCommand implements Runnable {
  /** A larger cluster would exceed the limit of 1,024 initial shards. */
  private static final int MAX_BROKER_COUNT = 8000;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The number of brokers. Shards, topics and clients are in proportion.")
  int brokerCount = 4000;

  @Option(names = "--seed", description = "The seed.")
  long seed = 1;

  @Override
  public void run() {
    if (brokerCount < ScaleProfile.MIN_BROKER_COUNT || brokerCount > MAX_BROKER_COUNT) {
      throw new CommandLine.ParameterException(
          new CommandLine(this),
          "--brokers=%d must be in [%d, %d]"
              .formatted(brokerCount, ScaleProfile.MIN_BROKER_COUNT, MAX_BROKER_COUNT));
    }
    new ScaleSimulation(
            seed,
            ScaleProfile.ofBrokerCount(brokerCount),
            (name, value) -> System.out.printf("%,12d  %s%n", value, name))
        .runSimulation();
  }
}
