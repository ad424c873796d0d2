package io.seglog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.launcher.LocalCluster;
import io.seglog.cli.launcher.Polling;
import io.seglog.cli.launcher.Ports;
import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.ClientConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small broker processes on free ports in a temporary directory, with process faults. Closing it
 * kills the brokers and deletes their data. Thread-safe.
 */
public class TestCluster implements AutoCloseable {
  /** The timeout of clients and waits. Reaching it means a hang, even on a slow host. */
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(TestCluster.class);
  private static final long BROKER_MEMORY_BYTES = 384 << 20;

  private final TemporaryCluster temporaryCluster =
      new TemporaryCluster(Path.of(System.getProperty("java.io.tmpdir")), LOGGER::info);
  private final LocalCluster launcher = temporaryCluster.getCluster();
  private final int initialBrokerCount;
  private final ClusterOptions options;
  private @Nullable SeglogClient client;

  /** Prepares a cluster with free ports for twice {@code brokerCount} brokers, and starts none. */
  public TestCluster(int brokerCount, Map<String, String> brokerSettings) {
    this(brokerCount, createOptions(2 * brokerCount, brokerSettings));
  }

  public TestCluster(int brokerCount, ClusterOptions options) {
    initialBrokerCount = brokerCount;
    this.options = options;
  }

  /** Throws {@link AssertionError} unless {@code condition} holds within {@link #TIMEOUT}. */
  public static void waitUntil(String description, BooleanSupplier condition) {
    if (!Polling.waitUntil(TIMEOUT, condition)) {
      throw new AssertionError("timed out after " + TIMEOUT + " waiting until " + description);
    }
  }

  /** Starts every broker that is not running, and waits until every shard has a leader. */
  public void startCluster() {
    launcher.startCluster(
        ClusterState.existsIn(getDirectory()) ? getBrokerIds().size() : initialBrokerCount,
        options);
  }

  /** Waits until an operator could start the next maintenance step. */
  public void waitUntilHealthy() {
    if (!Polling.waitUntil(TIMEOUT, () -> findProblem().isEmpty())) {
      throw new AssertionError(
          "the cluster is not healthy after timeout=" + TIMEOUT + ": " + findProblem());
    }
  }

  /**
   * Returns the last paragraph of {@code cluster status}, unless it says healthy and safe to stop.
   */
  public Optional<String> findProblem() {
    requireNoUnexpectedExit();
    CommandResult status = runCommand("cluster status");
    return status.output().contains(" is healthy: ")
            && status.output().contains("Any one broker is safe to stop")
        ? Optional.empty()
        : Optional.of(status.output().replaceFirst("(?s).*\n\n", "") + status.error());
  }

  /** Unlike {@link #findProblem}, also reports new seals, so it needs a cluster without load. */
  public Optional<String> findMissingCopies() {
    long count = getAdmin().getClusterHealth().join().getCounts().getUnderReplicatedCount();
    return count == 0 ? Optional.empty() : Optional.of(count + " segments lack a copy");
  }

  public void addBrokers(int addedCount) {
    launcher.addBrokers(addedCount);
  }

  /** Sends SIGKILL to all of the brokers at once, and waits until they have exited. */
  public void killBrokers(List<Integer> brokerIds) {
    LOGGER.info("Killing brokers {}", brokerIds);
    requireNoUnexpectedExit();
    launcher.stopBrokers(brokerIds, Duration.ZERO);
  }

  /** Sends SIGTERM to those of the brokers that run, and waits until they have exited. */
  public void stopBrokers(List<Integer> brokerIds) {
    LOGGER.info("Stopping brokers {}", brokerIds);
    launcher.stopBrokers(brokerIds, TIMEOUT);
  }

  /** Kills those of the brokers that run, starts all of them, and waits until they listen. */
  public void restartBrokers(List<Integer> brokerIds) {
    LOGGER.info("Restarting brokers {}", brokerIds);
    requireNoUnexpectedExit();
    launcher.restartBrokers(brokerIds, Duration.ZERO);
  }

  public void pauseBrokers(List<Integer> brokerIds) {
    sendSignal(brokerIds, "STOP");
  }

  public void resumeBrokers(List<Integer> brokerIds) {
    sendSignal(brokerIds, "CONT");
  }

  /**
   * Throws {@link AssertionError} if a broker has exited by itself. A test that expects such an
   * exit acknowledges it with {@link #stopBrokers}.
   */
  public void requireNoUnexpectedExit() {
    // The launcher holds its monitor from signalling a broker until it has cleared the pid.
    synchronized (launcher) {
      for (LocalBroker broker : readState().brokers()) {
        if (broker.pid() != null && BrokerProcesses.findProcess(broker).isEmpty()) {
          throw new AssertionError(
              "broker " + broker.id() + " has exited; see " + broker.logFile());
        }
      }
    }
  }

  public ClusterState readState() {
    return launcher.readState();
  }

  public LocalCluster getLauncher() {
    return launcher;
  }

  public Path getDirectory() {
    return launcher.getDirectory();
  }

  public List<Integer> getBrokerIds() {
    return readState().brokers().stream().map(LocalBroker::id).toList();
  }

  public ClientConfig createClientConfig() {
    return options.addAdminCredentials(
        ClientConfig.of(readState().bootstrap()).withTimeout(TIMEOUT));
  }

  /** Returns a client that closes with the cluster. */
  public synchronized SeglogClient getClient() {
    if (client == null) {
      client = SeglogClient.connect(createClientConfig());
    }
    return client;
  }

  public Admin getAdmin() {
    return getClient().getAdmin();
  }

  /** Runs a {@code seglog} command, split at spaces, on this cluster. */
  public CommandResult runCommand(String commandLine) {
    return runCommand(commandLine, "");
  }

  public CommandResult runCommand(String commandLine, String input) {
    return runCommand(commandLine, input.getBytes(UTF_8));
  }

  public CommandResult runCommand(String commandLine, byte[] input) {
    String timeoutOption =
        commandLine.contains("--timeout") ? "" : " --timeout " + TIMEOUT.toSeconds() + "s";
    return CommandResult.runCommand(input, commandLine + timeoutOption, "--dir", getDirectory());
  }

  /** Keeps the brokers' logs after closing. */
  public void retainLogs() {
    temporaryCluster.setLogsRetained(true);
  }

  @Override
  public synchronized void close() {
    try (temporaryCluster) {
      if (client != null) {
        client.close();
      }
    }
  }

  private void sendSignal(List<Integer> brokerIds, String signalName) {
    LOGGER.info("Sending SIG{} to brokers {}", signalName, brokerIds);
    BrokerProcesses.sendSignal(brokerIds.stream().map(readState()::getBroker).toList(), signalName);
  }

  private static ClusterOptions createOptions(
      int maxBrokerCount, Map<String, String> brokerSettings) {
    ClusterOptions defaults = ClusterOptions.createDefault(Ports.findFreeBasePort(maxBrokerCount));
    return createOptions(
        defaults.shardCount(), defaults.rackCount(), defaults.basePort(), brokerSettings);
  }

  /** Returns the options of small, unpinned brokers. */
  protected static ClusterOptions createOptions(
      int shardCount, int rackCount, int basePort, Map<String, String> brokerSettings) {
    return new ClusterOptions(
        shardCount,
        rackCount,
        basePort,
        /* pinnedCoreCount= */ 0,
        BROKER_MEMORY_BYTES,
        brokerSettings,
        // Two cores give separate control and data threads, whatever the host has.
        List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"),
        null);
  }
}
