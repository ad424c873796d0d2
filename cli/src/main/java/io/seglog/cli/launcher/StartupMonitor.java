package io.seglog.cli.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.SeglogException;
import io.seglog.protocol.message.BrokerDescription;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Address;
import io.seglog.server.BrokerMain;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Starts broker processes and waits for the stages of their startup, failing if one exits. */
final class StartupMonitor {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_REPORTED_LINE_COUNT = 8;

  private record StartedBroker(LocalBroker broker, Process process, long logStartPosition) {}

  private final ClusterState state;
  private final Duration stageTimeout;
  private final Consumer<String> progress;
  private final List<StartedBroker> startedBrokers = new ArrayList<>();
  private final List<LocalBroker> unboundBrokers = new ArrayList<>();
  private final boolean refusalsTolerated;
  private String lastFailureText = "";

  /** With {@code refusalsTolerated}, a broker that the cluster refuses fails no stage. */
  StartupMonitor(
      ClusterState state,
      Duration stageTimeout,
      boolean refusalsTolerated,
      Consumer<String> progress) {
    this.refusalsTolerated = refusalsTolerated;
    this.state = state;
    this.stageTimeout = stageTimeout;
    this.progress = progress;
  }

  /** Starts {@code broker} once a core is free for its startup, and returns it with its pid. */
  LocalBroker startBroker(LocalBroker broker, boolean detached) throws IOException {
    waitForListeners(Math.max(2, Runtime.getRuntime().availableProcessors() - 1));
    long logStartPosition = new File(broker.logFile()).length();
    Process process = BrokerProcesses.startProcess(state, broker, detached);
    LocalBroker runningBroker = broker.withPid(process.pid());
    startedBrokers.add(new StartedBroker(runningBroker, process, logStartPosition));
    unboundBrokers.add(runningBroker);
    return runningBroker;
  }

  List<LocalBroker> getStartedBrokers() {
    return startedBrokers.stream().map(StartedBroker::broker).toList();
  }

  /** Waits until at most {@code maxUnboundCount} started brokers do not accept connections. */
  void waitForListeners(int maxUnboundCount) {
    waitForStage(
        "the brokers to listen",
        () -> {
          unboundBrokers.removeIf(StartupMonitor::isListening);
          return unboundBrokers.size() <= maxUnboundCount;
        });
  }

  void initializeCluster() {
    waitForReply(
        "the brokers to form a cluster",
        state.getBroker(0).address(),
        client -> {
          client
              .getAdmin()
              .initializeCluster(state.options().shardCount(), state.brokers().size())
              .join();
          return true;
        });
  }

  /**
   * The shard map is only a hint after a restart, so a listing confirms that each leader serves.
   */
  void waitForShardLeaders() {
    waitForReply(
        "every shard to have a leader",
        state.bootstrap(),
        client -> {
          List<ShardInfo> shards = client.getAdmin().describeCluster().join().getShardsList();
          return !shards.isEmpty()
              && shards.stream().allMatch(ShardInfo::hasLeaderId)
              && client
                  .getAdmin()
                  .listTopics(state.clusterId())
                  .join()
                  .unavailableShardIds()
                  .isEmpty();
        });
  }

  /**
   * Waits until a broker that knows the shards reports each started broker as alive or lost. A new
   * broker lists itself before any other does, so {@code bootstrap} should omit added brokers.
   */
  void waitForMembership(String bootstrap) {
    waitForReply(
        "the brokers to join the cluster",
        bootstrap,
        client -> {
          DescribeClusterResponse cluster = client.getAdmin().describeCluster().join();
          return cluster.getShardsCount() > 0
              && cluster.getBrokersList().stream()
                  .filter(broker -> broker.getLiveness() == Liveness.ALIVE || broker.getLost())
                  .map(BrokerDescription::getInfo)
                  .map(info -> info.getBrokerId())
                  .toList()
                  .containsAll(getStartedBrokers().stream().map(LocalBroker::id).toList());
        });
  }

  /**
   * Waits until a peer in {@code runningBrokers} lists {@code brokerId} as a member. A removed
   * broker listens before it either exits or joins with a new data directory. Also returns if no
   * peer answers, or the cluster is not initialized.
   */
  void waitForReadmission(int brokerId, List<LocalBroker> runningBrokers) {
    List<String> peerAddresses =
        runningBrokers.stream()
            .filter(broker -> broker.id() != brokerId)
            .map(LocalBroker::address)
            .toList();
    if (peerAddresses.isEmpty()) {
      return;
    }
    waitForReply(
        "the cluster to admit broker " + brokerId,
        String.join(",", peerAddresses),
        client -> {
          DescribeClusterResponse cluster =
              client
                  .getAdmin()
                  .describeCluster()
                  .exceptionally(_ -> DescribeClusterResponse.getDefaultInstance())
                  .join();
          return cluster.getShardsCount() == 0
              || cluster.getBrokersList().stream()
                  .anyMatch(
                      broker -> broker.getInfo().getBrokerId() == brokerId && !broker.getLost());
        });
  }

  private void waitForReply(String stage, String bootstrap, Predicate<SeglogClient> condition) {
    try (var client =
        SeglogClient.connect(
            state
                .options()
                .addAdminCredentials(ClientConfig.of(bootstrap).withTimeout(REQUEST_TIMEOUT)))) {
      waitForStage(
          stage,
          () -> {
            try {
              return condition.test(client);
            } catch (CompletionException e) {
              if (e.getCause() instanceof SeglogException cause && cause.isRetryable()) {
                lastFailureText = " (last error: " + cause.getMessage() + ")";
                return false;
              }
              throw e;
            }
          });
    }
  }

  private void waitForStage(String stage, BooleanSupplier condition) {
    lastFailureText = "";
    long startNanos = System.nanoTime();
    Duration interval = Collections.min(List.of(PROGRESS_INTERVAL, stageTimeout));
    BooleanSupplier checkedCondition =
        () -> {
          startedBrokers.stream()
              .filter(started -> !started.process.isAlive())
              .toList()
              .forEach(this::handleExit);
          return condition.getAsBoolean();
        };
    while (!Polling.waitUntil(interval, checkedCondition)) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(stageTimeout) >= 0) {
        throw LauncherException.createTimeout(
            "timed out after %d s waiting for %s%s; the brokers keep running, see: seglog cluster status"
                .formatted(elapsed.toSeconds(), stage, lastFailureText));
      }
      progress.accept("Waiting for %s (%d s)".formatted(stage, elapsed.toSeconds()));
    }
  }

  private void handleExit(StartedBroker started) {
    if (refusalsTolerated && started.process.exitValue() == BrokerMain.EXIT_REFUSED) {
      startedBrokers.remove(started);
      unboundBrokers.remove(started.broker);
      progress.accept(
          "Broker %d is no longer a member and stays stopped; see %s"
              .formatted(started.broker.id(), started.broker.logFile()));
    } else {
      throw new LauncherException(
          "broker %d exited with status %d during startup; %s ends with:\n%s"
              .formatted(
                  started.broker.id(),
                  started.process.exitValue(),
                  started.broker.logFile(),
                  readLogTail(started).indent(2).stripTrailing()));
    }
  }

  private static String readLogTail(StartedBroker started) {
    try (InputStream log = Files.newInputStream(Path.of(started.broker.logFile()))) {
      log.skipNBytes(started.logStartPosition);
      List<String> lines =
          new String(log.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - MAX_REPORTED_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      return "(unreadable: " + e + ")";
    }
  }

  /** Probes the listener that a broker binds last, because it exits if any bind fails. */
  private static boolean isListening(LocalBroker broker) {
    Address address = Address.parse(broker.httpAddress());
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.host(), address.port()), (int) REQUEST_TIMEOUT.toMillis());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
