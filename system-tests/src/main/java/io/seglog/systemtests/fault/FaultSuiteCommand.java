package io.seglog.systemtests.fault;

import io.seglog.cli.command.Converters;
import io.seglog.client.common.Arguments;
import io.seglog.client.common.ClientConfig;
import io.seglog.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of {@code bin/fault-suite}. */
@Command(
    name = "fault-suite",
    description = "Records client operations while real brokers fail, and checks the guarantees.",
    showDefaultValues = true,
    sortOptions = false)
public final class FaultSuiteCommand implements Callable<Integer> {
  private static final int MIN_BROKER_COUNT = 6;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean helpRequested;

  @Option(names = "--duration", description = "Minimum time under faults, such as 90s or 30m.")
  Duration duration = Duration.ofMinutes(2);

  @Option(names = "--seed", description = "Selects the workloads and the order of the faults.")
  long seed = 1;

  @Option(names = "--clients", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  Set<SuiteOptions.Protocol> protocols = EnumSet.allOf(SuiteOptions.Protocol.class);

  @Option(
      names = "--workloads",
      converter = Converters.Count.class,
      description = "Sets of topics and clients; the load is proportional to it.")
  int workloadCount = 6;

  @Mixin FaultOptions faults = new FaultOptions();

  @Option(names = "--brokers", description = "The number of local brokers.")
  int brokerCount = 9;

  @Option(
      names = "--bootstrap",
      description =
          "Native addresses of an external cluster. Starts no broker and injects no fault.")
  @Nullable String bootstrap;

  @Option(names = "--kafka-bootstrap", description = "Kafka addresses of that external cluster.")
  String kafkaBootstrap = "";

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showDateTime", "true");
    System.exit(
        new CommandLine(new FaultSuiteCommand())
            .registerConverter(Duration.class, Converters::parseDuration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientConfig externalConfig;
    try {
      externalConfig = bootstrap == null ? null : ClientConfig.of(bootstrap);
      validateOptions();
    } catch (IllegalArgumentException e) {
      System.err.println("error: " + e.getMessage());
      return CommandLine.ExitCode.USAGE;
    }
    var suite = new FaultSuite(new SuiteOptions(seed, duration, protocols, workloadCount));
    List<Violation> violations =
        externalConfig == null
            ? suite.runOnLocalCluster(brokerCount, faults)
            : suite.runOnExternalCluster(externalConfig, kafkaBootstrap);
    suite.getEventCounts().forEach((name, count) -> System.out.printf("%,12d %s%n", count, name));
    violations.forEach(System.out::println);
    System.out.println("seed=" + seed + ": " + violations.size() + " violations");
    return violations.isEmpty() ? 0 : 1;
  }

  private void validateOptions() {
    faults.validateOptions();
    Arguments.checkInterval(
        "--brokers", brokerCount, MIN_BROKER_COUNT, FaultCluster.MAX_BROKER_COUNT);
    boolean kafkaBootstrapExpected =
        bootstrap != null && !protocols.equals(Set.of(SuiteOptions.Protocol.NATIVE));
    if (kafkaBootstrap.isEmpty() == kafkaBootstrapExpected) {
      throw new IllegalArgumentException(
          kafkaBootstrapExpected
              ? "--bootstrap needs --kafka-bootstrap, or --clients native"
              : "--kafka-bootstrap needs --bootstrap and Kafka clients");
    }
  }
}
