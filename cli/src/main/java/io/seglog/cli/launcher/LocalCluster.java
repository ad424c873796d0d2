package io.seglog.cli.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The broker processes of one cluster directory. Each method throws {@link LauncherException} on
 * failure, or {@link IllegalArgumentException} for an invalid broker setting. Thread-safe.
 */
public final class LocalCluster {
  private interface StateChange {
    void applyChange() throws IOException;
  }

  private interface ReadinessCheck {
    void waitUntilReady(StartupMonitor monitor) throws IOException;
  }

  private final Path directory;
  private final boolean detached;
  private final Duration stageTimeout;
  private final Consumer<String> progress;

  /**
   * Creates a handle without accessing {@code directory}.
   *
   * @param detached whether brokers run in their own sessions, as opposed to this process's group
   * @param stageTimeout limit for each stage of a startup
   * @param progress receives messages for the user
   */
  public LocalCluster(
      Path directory, boolean detached, Duration stageTimeout, Consumer<String> progress) {
    this.directory = directory;
    this.detached = detached;
    this.stageTimeout = stageTimeout;
    this.progress = progress;
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterState readState() {
    return ClusterState.readFrom(directory);
  }

  /**
   * Creates the cluster unless it exists, starts each broker that is not running with {@code
   * options}, and waits until every shard has a leader. A host's share of a larger cluster waits
   * only until its brokers listen.
   */
  public ClusterState startCluster(int brokerCount, ClusterOptions options) {
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new LauncherException("cannot create the cluster directory " + directory, e);
    }
    return changeState(() -> {
      ClusterState state = prepareState(brokerCount, options);
      List<LocalBroker> stoppedBrokers =
          state.brokers().stream().filter(broker -> broker.pid() == null).toList();
      startProcesses(
          state,
          stoppedBrokers,
          /* refusalsTolerated= */ state.initialized(),
          options.hostShare() == null ? this::waitForCluster : _ -> {});
    });
  }

  /** Starts {@code addedCount} more brokers, and waits until they have joined. */
  public ClusterState addBrokers(int addedCount) {
    return changeExistingState(() -> {
      ClusterState state = readState();

      if (findRunningBrokers(state).isEmpty()) {
        throw new LauncherException(
            "the cluster is stopped; first run: seglog cluster start --dir " + directory);
      }
      List<LocalBroker> addedBrokers =
          createBrokers(state.options(), state.brokers().getLast().id() + 1, addedCount);
      List<LocalBroker> allBrokers =
          Stream.concat(state.brokers().stream(), addedBrokers.stream()).toList();
      startProcesses(
          state.withBrokers(allBrokers),
          addedBrokers,
          /* refusalsTolerated= */ false,
          monitor -> monitor.waitForMembership(state.bootstrap()));
    });
  }

  /** Stops the brokers as {@link #stopBrokers} does, starts them, and waits until they listen. */
  public ClusterState restartBrokers(List<Integer> brokerIds, Duration gracePeriod) {
    return restartProcesses(brokerIds, gracePeriod, _ -> {});
  }

  /** Like {@link #restartBrokers}, but fails if the cluster has removed the broker. */
  public ClusterState restartMember(int brokerId, Duration gracePeriod) {
    return restartProcesses(
        List.of(brokerId),
        gracePeriod,
        monitor -> monitor.waitForReadmission(brokerId, findRunningBrokers(readState())));
  }

  private ClusterState restartProcesses(
      List<Integer> brokerIds, Duration gracePeriod, ReadinessCheck readiness) {
    return changeExistingState(() -> {
      ClusterState state = stopProcesses(brokerIds, gracePeriod);
      startProcesses(
          state,
          brokerIds.stream().map(state::getBroker).toList(),
          /* refusalsTolerated= */ false,
          readiness);
    });
  }

  /** Sends SIGTERM, then SIGKILL after {@code gracePeriod}. If that is zero, sends only SIGKILL. */
  public ClusterState stopBrokers(List<Integer> brokerIds, Duration gracePeriod) {
    return changeExistingState(() -> stopProcesses(brokerIds, gracePeriod));
  }

  public ClusterState stopCluster(Duration gracePeriod) {
    return changeExistingState(() -> stopProcesses(getIds(readState().brokers()), gracePeriod));
  }

  /** Returns the state to start, in which exactly the running brokers have a pid. */
  private ClusterState prepareState(int brokerCount, ClusterOptions options) throws IOException {
    var brokers = new ArrayList<>(createBrokers(options, options.getFirstBrokerId(), brokerCount));
    HostShare share = options.hostShare();
    if (!ClusterState.existsIn(directory)) {
      String clusterId = share == null ? "local-" + UUID.randomUUID() : share.clusterId();
      return ClusterState.create(clusterId, false, options, brokers);
    }
    ClusterState state = readState();
    List<LocalBroker> runningBrokers = findRunningBrokers(state);
    requireUnchanged(
        "the first broker id", state.options().getFirstBrokerId(), options.getFirstBrokerId());
    if (state.initialized() || !runningBrokers.isEmpty()) {
      requireUnchanged("--brokers", state.brokers().size(), brokerCount);
      requireUnchanged("--shards", state.options().shardCount(), options.shardCount());
      requireUnchanged("--racks", state.options().rackCount(), options.rackCount());
    }
    if (!runningBrokers.isEmpty() && !options.equals(state.options())) {
      throw new LauncherException(
          "the cluster is running with other options; first run: seglog cluster stop --dir "
              + directory);
    }
    runningBrokers.forEach(broker -> brokers.set(options.getLocalIndex(broker.id()), broker));
    return ClusterState.create(state.clusterId(), state.initialized(), options, brokers);
  }

  private void requireUnchanged(String optionName, int currentValue, int requestedValue) {
    if (currentValue != requestedValue) {
      throw new LauncherException(
          "%s %d differs from the value %d of the cluster in %s; omit the option or use another --dir"
              .formatted(optionName, requestedValue, currentValue, directory));
    }
  }

  private List<LocalBroker> createBrokers(ClusterOptions options, int firstId, int count)
      throws IOException {
    HostShare share = options.hostShare();
    if (share != null && !share.containsBroker(firstId + count - 1)) {
      throw new LauncherException(
          "the topology gives host %s only the broker ids %d to %d; start fewer brokers, or add a host"
              .formatted(share.host(), share.firstBrokerId(), share.lastBrokerId()));
    }
    Path realDirectory = directory.toRealPath();
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id -> LocalBroker.create(realDirectory, options, id))
        .toList();
  }

  private void startProcesses(
      ClusterState state,
      List<LocalBroker> brokers,
      boolean refusalsTolerated,
      ReadinessCheck readiness)
      throws IOException {
    // Validate everything before the first change, so that a rejected command has no effect.
    BrokerConfigFiles.createSettings(state, state.brokers().getFirst());
    brokers.forEach(broker -> Ports.requireFreePorts(state.options(), broker.id()));
    HostCapacity.detectHost().requireCapacity(brokers.size());
    new AotCache(directory).prepareCache(brokers.size(), progress);
    progress.accept(
        "Starting %d of %d brokers in %s"
            .formatted(brokers.size(), state.brokers().size(), directory));
    ClusterState previousState = ClusterState.existsIn(directory) ? readState() : state;
    var monitor = new StartupMonitor(state, stageTimeout, refusalsTolerated, progress);
    try {
      ClusterState currentState = state;
      for (LocalBroker broker : brokers) {
        currentState = currentState.withBroker(monitor.startBroker(broker, detached));
        currentState.writeTo(directory);
      }
      monitor.waitForListeners(0);
      readiness.waitUntilReady(monitor);
    } catch (LauncherException e) {
      if (!e.isTimeout()) {
        BrokerProcesses.stopProcesses(monitor.getStartedBrokers(), Duration.ZERO);
        // Added brokers stay in the file, because they may already be members.
        if (previousState.brokers().size() == state.brokers().size()) {
          previousState.writeTo(directory);
        }
      }
      throw e;
    }
  }

  private void waitForCluster(StartupMonitor monitor) throws IOException {
    ClusterState state = readState();
    if (!state.initialized()) {
      monitor.initializeCluster();
      ClusterState.create(state.clusterId(), true, state.options(), state.brokers())
          .writeTo(directory);
    }
    monitor.waitForMembership(state.bootstrap());
    monitor.waitForShardLeaders();
  }

  private ClusterState stopProcesses(List<Integer> brokerIds, Duration gracePeriod)
      throws IOException {
    ClusterState state = readState();
    List<LocalBroker> brokers = brokerIds.stream().map(state::getBroker).toList();
    BrokerProcesses.stopProcesses(brokers, gracePeriod);
    for (LocalBroker broker : brokers) {
      state = state.withBroker(broker.withPid(null));
    }
    state.writeTo(directory);
    return state;
  }

  private ClusterState changeExistingState(StateChange change) {
    // Reports a missing cluster without creating a lock file.
    readState();
    return changeState(change);
  }

  private synchronized ClusterState changeState(StateChange change) {
    try (var lockFile =
        FileChannel.open(
            directory.resolve("cluster.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        progress.accept("Waiting for another cluster command on " + directory);
        lockFile.lock();
      }
      change.applyChange();
      return readState();
    } catch (IOException e) {
      throw new LauncherException("cannot change the cluster in " + directory, e);
    }
  }

  private static List<LocalBroker> findRunningBrokers(ClusterState state) {
    return state.brokers().stream()
        .filter(broker -> BrokerProcesses.findProcess(broker).isPresent())
        .toList();
  }

  private static List<Integer> getIds(List<LocalBroker> brokers) {
    return brokers.stream().map(LocalBroker::id).toList();
  }
}
