package io.seglog.systemtests.scale;

import io.seglog.cli.CommandRunner;
import io.seglog.cli.Main;
import io.seglog.cli.command.CommandException;
import io.seglog.cli.command.Converters;
import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.LocalCluster;
import io.seglog.cli.launcher.Ports;
import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.scale.Figure.Verdict;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bin/scenario}. */
@Command(
    name = "scenario",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Runs failure scenarios under verified load, and reports each figure against its target.",
      "Without --bootstrap, starts a local cluster and injects the faults. With it, run the same"
          + " scenarios with --dir on each broker host. Only the partition of datacenter-loss is"
          + " left to the operator."
    },
    footer = "  bin/scenario rack-loss --brokers 48")
public final class ScenarioCommand implements Callable<Integer> {
  private static final Duration OPERATION_TIMEOUT_MARGIN = Duration.ofMinutes(1);
  private static final String NAMESPACE_OPTION = "--namespace-directory";
  private static final int MAX_RACK_SIZE = 40;
  private static final int MIN_RACK_COUNT = 6;
  private static final long BROKER_MEMORY_BYTES = 256L << 20;
  private static final Map<String, Function<ScenarioContext, Scenario>> SCENARIOS_BY_NAME =
      new TreeMap<>(
          Map.ofEntries(
              defineScenario(
                  "rack-loss", context -> new RackLossScenario(context, FaultPlan.Action.PAUSE)),
              defineScenario(
                  "rack-kill", context -> new RackLossScenario(context, FaultPlan.Action.KILL)),
              defineScenario("growth", GrowthScenario::new),
              defineScenario("splits", context -> new SplitScenario(context, false)),
              defineScenario("expansion", context -> new SplitScenario(context, true)),
              defineScenario("decommission", DecommissionScenario::new),
              defineScenario("stampede", context -> new StampedeScenario(context, false)),
              defineScenario("kafka-stampede", context -> new StampedeScenario(context, true)),
              defineScenario("shard-loss", ShardLossScenario::new),
              defineScenario(
                  "datacenter-loss", context -> new DatacenterLossScenario(context, false)),
              defineScenario(
                  "datacenter-and-broker-loss",
                  context -> new DatacenterLossScenario(context, true)),
              defineScenario("overload", OverloadScenario::new),
              defineScenario("steady", context -> new SteadyScenario(context, false)),
              defineScenario("starvation", context -> new SteadyScenario(context, true))));

  @Parameters(
      arity = "1..*",
      paramLabel = "SCENARIO",
      description =
          "rack-loss, rack-kill, growth, expansion, splits, decommission, stampede,"
              + " kafka-stampede, shard-loss,"
              + " datacenter-loss, datacenter-and-broker-loss, steady, starvation or overload."
              + " Several run in order. A suffix such as :20s overrides --fault-duration, and"
              + " :20s:5000 also --rate.")
  List<String> scenarioNames = new ArrayList<>();

  @Mixin ScenarioOptions options = new ScenarioOptions();

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT[,...]",
      description = "Brokers of an external cluster.")
  @Nullable String bootstrap;

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description =
          "Cluster directory of this broker host. Injects the run's faults into its brokers, and"
              + " generates no load.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--shards",
      paramLabel = "S",
      converter = Converters.Count.class,
      description = "Shards of the local cluster.")
  int shardCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      converter = Converters.Count.class,
      description = "First port of the local cluster. Default: any free ports")
  int basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Broker setting of the local cluster. Default: repair.grace.period=10s")
  Map<String, String> brokerSettings = new HashMap<>();

  @Option(
      names = "--broker-cores",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Cores that the brokers in namespaces share. The load runs on the others.")
  int brokerCoreCount;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The bin/seglog of another release, which starts the brokers in namespaces.")
  @Nullable Path launcherFile;

  @Option(names = NAMESPACE_OPTION, hidden = true)
  @Nullable Path namespaceDirectory;

  @Spec @Nullable CommandSpec command;

  @Option(
      names = "--ignore-misses",
      description = "Exits with 0 if only performance targets are missed.")
  boolean missesIgnored;

  private final Terminal terminal;

  private ScenarioCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  private static Map.Entry<String, Function<ScenarioContext, Scenario>> defineScenario(
      String name, Function<ScenarioContext, Scenario> factory) {
    return Map.entry(name, factory);
  }

  public static void main(String[] arguments) {
    System.exit(runCommand(Terminal.createStandard(), arguments));
  }

  static int runCommand(Terminal terminal, String... arguments) {
    return CommandRunner.executeCommand(
        new CommandLine(new ScenarioCommand(terminal)), terminal, arguments);
  }

  @Override
  public Integer call() throws IOException {
    if (!SCENARIOS_BY_NAME
        .keySet()
        .containsAll(scenarioNames.stream().map(argument -> argument.split(":", 2)[0]).toList())) {
      throw new IllegalArgumentException(
          "scenarios %s must be among %s".formatted(scenarioNames, SCENARIOS_BY_NAME.keySet()));
    }
    TopicSet topics = options.resolveDefaults();
    if (bootstrap != null) {
      return runOnExternalCluster(topics, bootstrap);
    }
    if (clusterDirectory != null) {
      throw new IllegalArgumentException("--dir requires --bootstrap");
    }
    if (namespaceDirectory != null) {
      return runOnNamespaceCluster(topics, namespaceDirectory);
    }
    if (scenarioNames.stream().allMatch(name -> name.startsWith("datacenter-"))) {
      if (NamespaceNetwork.isSupported()) {
        return restartInNamespace();
      }
      terminal.printMessage("Without network namespaces, ip and nft, the data center is paused");
    }
    if (brokerCoreCount > 0 || launcherFile != null || options.partCount > 1) {
      throw new IllegalArgumentException(
          "without --bootstrap, --broker-cores, --launcher and --parts require namespaces, and only"
              + " data center scenarios");
    }
    int firstPort = basePort > 0 ? basePort : Ports.findFreeBasePort(2 * options.brokerCount);
    try (var cluster = new TestCluster(options.brokerCount, createClusterOptions(firstPort))) {
      cluster.startCluster();
      int exitStatus = CommandException.FAILURE_STATUS;
      try {
        exitStatus =
            runScenarios(
                topics,
                cluster.readState().bootstrap(),
                new LocalFaults(cluster.getLauncher(), options.starvedCpuPercent)::applyFault);
        return exitStatus;
      } finally {
        if (exitStatus != 0) {
          cluster.retainLogs();
        }
      }
    }
  }

  /** Returns the command that runs this program again with the same arguments. */
  private List<String> createOwnCommand() {
    var arguments =
        new ArrayList<>(Programs.createJavaCommand(ScenarioCommand.class, "-XX:+UseZGC"));
    arguments.addAll(Objects.requireNonNull(command).commandLine().getParseResult().originalArgs());
    return arguments;
  }

  private int restartInNamespace() throws IOException {
    Path directory = Files.createTempDirectory("seglog-cluster-");
    var arguments = new ArrayList<>(NamespaceNetwork.UNSHARE_COMMAND);
    arguments.addAll(createOwnCommand());
    arguments.add(NAMESPACE_OPTION + "=" + directory);
    Process process = new ProcessBuilder(arguments).redirectError(Redirect.INHERIT).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    process.inputReader().lines().forEach(terminal::printLine);
    int exitStatus = process.onExit().join().exitValue();
    try (Stream<Path> files =
        Files.find(
            directory,
            2,
            (file, attributes) ->
                attributes.isDirectory() && file.getFileName().toString().startsWith("broker-"))) {
      (exitStatus == 0 ? List.of(directory) : files.toList())
          .forEach(TemporaryCluster::deleteDirectory);
    }
    if (exitStatus != 0) {
      terminal.printMessage("The broker logs are in " + directory);
    }
    return exitStatus;
  }

  private int runOnNamespaceCluster(TopicSet topics, Path directory) throws IOException {
    var cluster =
        new NamespaceCluster(
            directory,
            launcherFile == null
                ? Programs.createJavaCommand(Main.class)
                : List.of(launcherFile.toString()),
            options.brokerCount,
            createClusterOptions(basePort > 0 ? basePort : ClusterOptions.DEFAULT_BASE_PORT));
    cluster.startCluster(brokerCoreCount);
    for (int partIndex = 1; partIndex < options.partCount; partIndex++) {
      cluster.startLoadPart(createOwnCommand(), partIndex);
    }
    if (options.partCount > 1) {
      options.datacenter = cluster.getFirstDatacenter();
    }
    return runScenarios(topics, cluster.getBootstrap(), cluster::applyFault);
  }

  private int runOnExternalCluster(TopicSet topics, String addresses) throws IOException {
    try (SeglogClient client = SeglogClient.connect(createClientConfig(addresses))) {
      PartExchange plans = PartExchange.openForFaultPlans(client, topics);
      if (clusterDirectory == null) {
        return runScenarios(
            topics,
            addresses,
            topics.partIndex() == 0
                ? plan -> plans.exchangeValues(plan, FaultPlan.class)
                : _ -> {});
      }
      var faults =
          new LocalFaults(
              new LocalCluster(
                  clusterDirectory,
                  /* detached= */ true,
                  TestCluster.TIMEOUT,
                  terminal::printMessage),
              options.starvedCpuPercent);
      scenarioNames.forEach(
          _ -> faults.applyFault(plans.receiveValues(FaultPlan.class).getFirst()));
      return 0;
    }
  }

  private ClientConfig createClientConfig(String addresses) {
    return ClientConfig.of(addresses)
        .withDatacenter(options.datacenter)
        .withTimeout(options.faultDuration.plus(OPERATION_TIMEOUT_MARGIN));
  }

  private ClusterOptions createClusterOptions(int firstPort) {
    brokerSettings.putIfAbsent("repair.grace.period", "10s");
    return new ClusterOptions(
        shardCount,
        Math.max(MIN_RACK_COUNT, Math.ceilDiv(options.brokerCount, MAX_RACK_SIZE)),
        firstPort,
        0,
        BROKER_MEMORY_BYTES,
        brokerSettings,
        List.of(),
        null);
  }

  private int runScenarios(TopicSet topics, String addresses, Consumer<FaultPlan> faultInjector)
      throws IOException {

    try (var context = new ScenarioContext(options, topics, createClientConfig(addresses));
        var runner = new ScenarioRunner(context, terminal, faultInjector)) {
      for (String argument : scenarioNames) {
        String[] fields = argument.split(":", 3);
        String name = fields[0];
        runner.runScenario(
            name,
            Objects.requireNonNull(SCENARIOS_BY_NAME.get(name)).apply(context),
            fields.length > 1 ? Converters.parseDuration(fields[1]) : options.faultDuration,
            fields.length > 2
                ? new Converters.Rate().convert(fields[2])
                : options.recordsPerSecond);
      }
      Verdict verdict = Collections.max(runner.finishRun().stream().map(Figure::verdict).toList());
      terminal.printLine("Result: " + verdict);
      return verdict == Verdict.PASS || (verdict == Verdict.MISS && missesIgnored)
          ? 0
          : CommandException.FAILURE_STATUS;
    }
  }
}
