package io.seglog.systemtests.upgrade;

import io.seglog.cli.command.Converters;
import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.launcher.Ports;
import io.seglog.runtime.rpc.PeerProtocol;
import io.seglog.systemtests.CommandResult;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dev/check-upgrade}. */
@Command(
    name = "check-upgrade",
    mixinStandardHelpOptions = true,
    description = "Upgrades three brokers under load, and starts brokers of the wrong release.")
public final class UpgradeCommand implements Callable<Integer> {
  private static final int BROKER_COUNT = 3;
  private static final int LAST_ID = BROKER_COUNT - 1;

  @Parameters(paramLabel = "DIRECTORY", description = "A built checkout of the earlier release.")
  Path oldHome = Path.of("");

  @Option(names = "--kill", description = "Stops the earlier release with SIGKILL.")
  boolean kill;

  @Option(
      names = "--base-port",
      converter = Converters.Index.class,
      description = "The brokers' first port; 0 finds free ones.")
  int basePort;

  private final List<ClientProcess> clients = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new UpgradeCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    int firstPort = basePort == 0 ? Ports.findFreeBasePort(BROKER_COUNT + 2) : basePort;
    try (var cluster = new TestCluster(BROKER_COUNT, ClusterOptions.createDefault(firstPort))) {
      cluster.retainLogs();
      runCommand(
          oldHome, cluster, "cluster start --memory-per-broker=1GiB --base-port=" + firstPort);
      for (ClientProcess.Library library : ClientProcess.Library.values()) {
        // This release's client cannot create a topic on brokers of 0.1 or 0.2.
        runCommand(
            oldHome,
            cluster,
            "topic create %s --ranges=%d --config=segment.ms=5000"
                .formatted(library, ClientProcess.RANGE_COUNT));
        clients.add(new ClientProcess(library, cluster, oldHome));
      }
      finishPhase("start of the clients");
      startTooEarly(cluster);
      finishPhase("one broker started too early");
      upgradeCluster(cluster);
      finishPhase("upgrade");
      startStrayBroker(cluster);
      finishPhase("one broker started with the earlier release");
      replaceTwoBrokers(cluster);
      finishPhase("two brokers added, and two lost");
      runCommand(oldHome, cluster, "cluster status");
      runCommand(oldHome, cluster, "topic create from-earlier-cli");
      runCommand(oldHome, cluster, "group describe " + ClientProcess.Library.JAVA_CLASSIC);
    } finally {
      clients.forEach(ClientProcess::close);
    }
    System.out.println("No send failed, and no record was lost or stored twice.");
    return 0;
  }

  private void startTooEarly(TestCluster cluster) {
    LocalBroker broker = stopLastBroker(cluster);
    runServer(Programs.HOME, broker).requireFailure(1, PeerProtocol.UPGRADE_STEP);
    runCommand(oldHome, cluster, "cluster start");
    // An identity of 0.5 would have failed that start. The copy serves as a stray broker's disk.
    stopLastBroker(cluster);
    runProgram("cp", "-a", broker.dataDir(), broker.dataDir() + "-old").requireSuccess();
    runCommand(oldHome, cluster, "cluster start");
  }

  private void upgradeCluster(TestCluster cluster) {
    clients.forEach(client -> client.recordCommits(cluster));
    long startNanos = System.nanoTime();
    if (kill) {
      cluster.killBrokers(cluster.getBrokerIds());
    } else {
      runCommand(oldHome, cluster, "cluster stop");
    }
    long stopNanos = System.nanoTime();
    runCommand(Programs.HOME, cluster, "cluster start");
    System.out.printf(
        "The stop took %.1f s, and the start %.1f s.%n",
        (stopNanos - startNanos) / 1e9, (System.nanoTime() - stopNanos) / 1e9);
  }

  private void startStrayBroker(TestCluster cluster) throws IOException {
    cluster.waitUntilHealthy();
    LocalBroker broker = stopLastBroker(cluster);
    runServer(oldHome, broker).requireFailure(1, "identity has version=3");

    Path config = Path.of(broker.dataDir() + "-old.properties");
    Files.write(
        config,
        Files.readAllLines(Path.of(broker.configFile())).stream()
            .map(line -> line.startsWith("data.dir") ? line + "-old" : line)
            .toList());
    Path log = Path.of(broker.dataDir() + "-old.log");
    Process stray =
        createBuilder(oldHome + "/bin/seglog", "server", "--config", config.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      TestCluster.waitUntil(
          "the stray broker logs the upgrade step",
          () -> readFile(log).contains(PeerProtocol.UPGRADE_STEP));
      String address = cluster.readState().getBroker(0).address();
      TestCluster.waitUntil(
          "the status names the stray broker",
          () ->
              CommandResult.runCommand("cluster status --bootstrap", address)
                  .output()
                  .contains("before 0.5: " + LAST_ID));
      finishPhase("a stray broker runs");
    } finally {
      stray.destroyForcibly().onExit().join();
    }
    runCommand(Programs.HOME, cluster, "cluster start");
    cluster.waitUntilHealthy();
  }

  /** The second loss ends every shard that has not replaced the first voter. */
  private static void replaceTwoBrokers(TestCluster cluster) {
    cluster.addBrokers(2);
    for (int brokerId : List.of(LAST_ID, LAST_ID - 1)) {
      cluster.waitUntilHealthy();
      cluster.killBrokers(List.of(brokerId));
      cluster.runCommand("broker declare-lost " + brokerId).requireSuccess();
    }
    cluster.waitUntilHealthy();
  }

  private void finishPhase(String name) {
    List<Long> offsets = clients.stream().map(ClientProcess::computeSettledOffset).toList();
    for (int index = 0; index < clients.size(); index++) {
      ClientProcess client = clients.get(index);
      long offset = offsets.get(index);
      TestCluster.waitUntil("each group reads after: " + name, () -> client.hasReached(offset));
    }
    System.out.println(name + ":");
    clients.forEach(client -> System.out.println("  " + client.takeFigures()));
  }

  private static LocalBroker stopLastBroker(TestCluster cluster) {
    cluster.stopBrokers(List.of(LAST_ID));
    return cluster.readState().getBroker(LAST_ID);
  }

  private static void runCommand(Path home, TestCluster cluster, String commandLine) {
    var command = new ArrayList<>(List.of(home + "/bin/seglog"));
    command.addAll(List.of(commandLine.split(" ")));
    command.add("--dir=" + cluster.getDirectory());
    runProgram(command.toArray(String[]::new)).requireSuccess();
  }

  private static CommandResult runServer(Path home, LocalBroker broker) {
    return runProgram(home + "/bin/seglog", "server", "--config", broker.configFile());
  }

  private static CommandResult runProgram(String... command) {
    return Programs.runProgram(createBuilder(command), "");
  }

  private static ProcessBuilder createBuilder(String... command) {
    var builder = new ProcessBuilder(command);
    builder.environment().put("SEGLOG_SKIP_BUILD", "1");
    return builder;
  }

  private static String readFile(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
