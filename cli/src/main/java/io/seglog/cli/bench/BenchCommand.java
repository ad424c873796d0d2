package io.seglog.cli.bench;

import io.seglog.cli.command.ClientOptions;
import io.seglog.cli.command.LaunchOptions;
import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.CpuAffinity;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.launcher.LocalCluster;
import io.seglog.cli.launcher.Ports;
import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.driver.KafkaDriver;
import io.seglog.loadgen.driver.NativeDriver;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code seglog bench}. */
@Command(
    description = {
      "Measures rate and latency with open-loop load, and verifies every record.",
      "By default, searches for the highest rate that meets both latency limits. With --brokers,"
          + " starts a temporary cluster; otherwise uses an existing one."
    },
    footer = {
      "  seglog bench --workload main --brokers 6 --cores-per-broker 2",
      "  seglog bench --workload few-topics --rate 20000 --duration 10s",
      "  seglog bench --bootstrap broker1.example.com:9093 --saturate -w value.size=4KiB --json"
    })
public final class BenchCommand implements Callable<Integer> {
  @Mixin LoadOptions load;
  @Mixin LaunchOptions launch;

  @Option(
      names = "--set",
      order = 90,
      paramLabel = "KEY=VALUE",
      description = "Broker setting of the temporary cluster. Repeatable.")
  Map<String, String> brokerSettings = new LinkedHashMap<>();

  @Option(
      names = "--temp-dir",
      order = 91,
      paramLabel = "D",
      defaultValue = "${env:TMPDIR:-/var/tmp}",
      description =
          "Parent of the temporary cluster's directory, on the disk to measure. Default:"
              + " ${DEFAULT-VALUE}")
  Path temporaryDirectory;

  @Option(
      names = "--broker-pids",
      order = 92,
      paramLabel = "PID",
      split = ",",
      description = "With --bootstrap, local processes whose CPU time is reported.")
  List<Long> brokerPids = new ArrayList<>();

  @ArgGroup(heading = "Halfway through each measurement at a --rate:%n")
  @Nullable EventOptions eventOptions;

  @Option(
      names = "--kafka",
      order = 93,
      description = "Uses Kafka's Java client instead of the native one.")
  boolean usesKafkaClient;

  @Option(
      names = "--kafka-property",
      order = 94,
      paramLabel = "KEY=VALUE",
      description =
          "With --kafka, a property of every client. Repeatable. With bootstrap.servers, the"
              + " cluster may be Kafka's.")
  Map<String, String> kafkaProperties = new LinkedHashMap<>();

  @Option(
      names = "--datacenter",
      order = 95,
      paramLabel = "NAME",
      description = "Data center of this generator, which its clients name to the brokers.")
  String datacenter = "";

  @Option(
      names = "--merge",
      order = 96,
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "Offers no load, and prints the figures over all records of these --json reports, one"
              + " per --part.")
  List<Path> reportFiles = new ArrayList<>();

  @Mixin ClientOptions options;

  private final Terminal terminal;

  public BenchCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException {
    if (!reportFiles.isEmpty()) {
      terminal.printRows(options.json, MergedPhase.mergeReports(reportFiles, load.getLimits()));
      return 0;
    }
    if (launch.brokerCount != null && load.workloadName.equals("teams")) {
      load.workloadOverrides.putIfAbsent("teams", launch.brokerCount.toString());
    }
    TopicSet topics = load.createTopicSet();
    LoadOptions.requireUsage(
        eventOptions == null || !load.rates.isEmpty(),
        "--rack-fault, --create-topics and --catch-up require --rate");
    if (launch.brokerCount != null) {
      LoadOptions.requireUsage(
          !options.hasOption("--bootstrap") && !options.hasOption("--dir"),
          "--brokers starts a temporary cluster, so it excludes --bootstrap and --dir");
      runOnTemporaryCluster(topics, launch.brokerCount);
    } else {
      ClusterOptions defaults = ClusterOptions.createDefault(0);
      LoadOptions.requireUsage(
          launch.applyTo(defaults, brokerSettings).equals(defaults),
          "the options of a temporary cluster require --brokers");
      runWithDriver(topics, options.createConfig(), List.of(), this::findBrokerProcesses);
    }
    return 0;
  }

  private void runOnTemporaryCluster(TopicSet topics, int brokerCount) {
    int basePort = options.hasOption("--base-port") ? 0 : Ports.findFreeBasePort(brokerCount);
    ClusterOptions clusterOptions =
        launch.applyTo(ClusterOptions.createDefault(basePort), brokerSettings);
    try (var temporaryCluster = new TemporaryCluster(temporaryDirectory, terminal::printMessage)) {
      temporaryCluster.setLogsRetained(true);
      LocalCluster cluster = temporaryCluster.getCluster();
      ClusterState state = cluster.startCluster(brokerCount, clusterOptions);
      if (clusterOptions.pinnedCoreCount() > 0) {
        pinGenerator(brokerCount * clusterOptions.pinnedCoreCount());
      }
      runWithDriver(
          topics,
          options.createConfig(state),
          state.brokers(),
          () -> BrokerProcesses.findProcesses(cluster.readState().brokers()));
      boolean killsRack =
          eventOptions != null
              && eventOptions.rackSignal != null
              && eventOptions.rackSignal.endsProcess();
      int killedCount = killsRack ? RackFault.selectRack(state.brokers()).size() : 0;
      int exitedCount =
          brokerCount
              - killedCount
              - BrokerProcesses.findProcesses(cluster.readState().brokers()).size();
      if (exitedCount > 0) {
        terminal.printMessage("Warning: " + exitedCount + " brokers exited during the run");
      }
      temporaryCluster.setLogsRetained(exitedCount > 0);
    }
  }

  private void pinGenerator(int brokerCoreCount) {
    int generatorCoreCount = CpuAffinity.pinToRemainingCores(brokerCoreCount);
    terminal.printMessage(
        generatorCoreCount > 0
            ? "The brokers use %d cores, and the generator uses %d others"
                .formatted(brokerCoreCount, generatorCoreCount)
            : "Warning: this host has at most %d cores, so the brokers and the generator share them"
                .formatted(brokerCoreCount));
  }

  private List<ProcessHandle> findBrokerProcesses() {
    return options
        .findLocalCluster()
        .map(state -> BrokerProcesses.findProcesses(state.brokers()))
        .orElseGet(
            () -> brokerPids.stream().flatMap(pid -> ProcessHandle.of(pid).stream()).toList());
  }

  private void runWithDriver(
      TopicSet topics,
      ClientConfig config,
      List<LocalBroker> temporaryBrokers,
      Supplier<List<ProcessHandle>> brokerProcesses) {
    var benchmark = new Benchmark(load, topics, terminal, options.json);
    if (eventOptions != null) {
      benchmark.setEvent(eventOptions.createEvent(config, topics, temporaryBrokers));
    }
    String kafkaBootstrap = kafkaProperties.get("bootstrap.servers");
    if (topics.partIndex() == 0 && kafkaBootstrap == null) {
      benchmark.setCostMeter(new CostMeter(config));
    }
    if (!datacenter.isEmpty()) {
      kafkaProperties.putIfAbsent("client.rack", datacenter);
    }
    try (Driver driver =
        usesKafkaClient
            ? new KafkaDriver(
                Objects.requireNonNullElseGet(kafkaBootstrap, () -> findKafkaBootstrap(config)),
                kafkaProperties)
            : new NativeDriver(config.withDatacenter(datacenter))) {
      benchmark.runBenchmark(driver, brokerProcesses);
    }
  }

  private static String findKafkaBootstrap(ClientConfig config) {
    try (SeglogClient client = SeglogClient.connect(config)) {
      return client.getAdmin().describeCluster().join().getBrokersList().stream()
          .map(broker ->
              new Address(broker.getInfo().getHost(), broker.getInfo().getKafkaPort()).toString())
          .collect(Collectors.joining(","));
    }
  }
}
