package io.seglog.systemtests.scale;

import static java.util.stream.Collectors.joining;

import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.CpuAffinity;
import io.seglog.cli.launcher.LocalCluster;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.scale.NamespaceNetwork.Rack;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A multi-host cluster on a {@link NamespaceNetwork}. Its brokers end with this process. */
final class NamespaceCluster {
  private final Path directory;
  private final List<String> launcherCommand;
  private final int brokerCount;
  private final ClusterOptions options;
  private final NamespaceNetwork network;

  /** Creates the network. {@code launcherCommand} runs the {@code seglog} of any release. */
  NamespaceCluster(
      Path directory, List<String> launcherCommand, int brokerCount, ClusterOptions options) {
    this.directory = directory;
    this.launcherCommand = launcherCommand;
    this.brokerCount = brokerCount;
    this.options = options;
    network = new NamespaceNetwork(Math.min(brokerCount, options.rackCount()));
  }

  /** Returns brokers of the first two data centers, which no scenario isolates. */
  String getBootstrap() {
    return network.getRacks().stream().limit(2).map(this::getBootstrap).collect(joining(","));
  }

  String getFirstDatacenter() {
    return network.getRacks().getFirst().getDatacenter();
  }

  /** Starts a part of the load in a rack's namespace, so that it is cut off with that rack. */
  void startLoadPart(List<String> scenarioCommand, int partIndex) throws IOException {
    Rack rack = network.getRacks().get(partIndex % network.getRacks().size());
    var command = new ArrayList<>(rack.createCommandPrefix());
    command.addAll(scenarioCommand);
    addArguments(command, "--part", partIndex, "--datacenter", rack.getDatacenter());
    addArguments(command, "--bootstrap", getBootstrap(rack));
    new ProcessBuilder(command)
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.INHERIT)
        .start();
  }

  /**
   * Starts and initializes the cluster. Unless {@code brokerCoreCount} is 0, all brokers share that
   * many cores, and this process moves to the others.
   */
  void startCluster(int brokerCoreCount) throws IOException {
    Path topologyFile = Files.writeString(directory.resolve("hosts.properties"), formatTopology());
    runOnEachRack(rack -> startBrokers(rack, topologyFile, brokerCoreCount));
    var command = new ArrayList<>(launcherCommand);
    addArguments(command, "cluster", "init", "--bootstrap", getBootstrap());
    addArguments(command, "--brokers", brokerCount, "--timeout", "100s");
    if (options.shardCount() > 0) {
      addArguments(command, "--shards", options.shardCount());
    }
    Programs.runProgram(new ProcessBuilder(command), "").requireSuccess();
    if (brokerCoreCount > 0) {
      CpuAffinity.pinToRemainingCores(brokerCoreCount);
    }
  }

  /** Blocks until the isolation of {@code plan} has ended. */
  void applyFault(FaultPlan plan) {
    plan.sleepUntil(0);
    network.isolateDatacenter(plan.subject());
    runOnEachRack(rack -> new LocalFaults(openCluster(rack), 0).applyFault(plan));
    plan.sleepUntil(plan.getDurationMillis());
    network.reconnectDatacenter(plan.subject());
  }

  private String getBootstrap(Rack rack) {
    return rack.getAddress() + ":" + (options.basePort() + 1);
  }

  private void runOnEachRack(Consumer<Rack> action) {
    network.getRacks().stream()
        .map(rack ->
            CompletableFuture.runAsync(() -> action.accept(rack), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private LocalCluster openCluster(Rack rack) {
    return new LocalCluster(directory.resolve(rack.getName()), true, TestCluster.TIMEOUT, _ -> {});
  }

  private String formatTopology() {
    var topology = new StringBuilder("cluster.id=scenario\nseeds=" + getBootstrap() + "\n");
    for (Rack rack : network.getRacks()) {
      topology.append(
          "host.%s=%s %s %d-%d\n"
              .formatted(
                  rack.getAddress(),
                  rack.getDatacenter(),
                  rack.getName(),
                  getFirstBrokerId(rack.index()),
                  getFirstBrokerId(rack.index() + 1) - 1));
    }
    return topology.toString();
  }

  private int getFirstBrokerId(int rackIndex) {
    return rackIndex * brokerCount / network.getRacks().size();
  }

  private void startBrokers(Rack rack, Path topologyFile, int brokerCoreCount) {
    var command = new ArrayList<>(rack.createCommandPrefix());
    if (brokerCoreCount > 0) {
      command.addAll(CpuAffinity.createCommandPrefix(0, brokerCoreCount));
    }
    command.addAll(launcherCommand);
    addArguments(command, "cluster", "start", "--dir", directory.resolve(rack.getName()));
    addArguments(command, "--topology", topologyFile, "--host", rack.getAddress());
    addArguments(command, "--base-port", options.basePort(), "--timeout", "100s");
    addArguments(command, "--memory-per-broker", options.memoryBytes());
    addArguments(command, "--set", "security.allow.unauthenticated=true");
    options.settings().forEach((key, value) -> addArguments(command, "--set", key + "=" + value));
    Programs.runProgram(new ProcessBuilder(command), "").requireSuccess();
  }

  private static void addArguments(List<String> command, Object... arguments) {
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
  }
}
