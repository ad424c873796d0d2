package io.seglog.simulation.scale;

import io.seglog.membership.ShardMap;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.message.Route;
import io.seglog.replication.RangeLoad;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The cluster of a {@link ScaleSimulation}, and the measurements that its phases share. */
final class LargeCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final ObjLongConsumer<String> reporter;
  private String phaseName = "";
  private long phaseStartNanos;
  private Map<String, Long> phaseStartCounts = Map.of();

  LargeCluster(long seed, ScaleProfile profile, ObjLongConsumer<String> reporter) {
    this.reporter = reporter;
    simulator = new Simulator(seed);
    Settings settings =
        Settings.DEFAULTS
            .withValue(StorageSettings.CACHE_BYTES, "64KiB")
            .withValue(StorageSettings.FILE_BYTES, "256KiB")
            .withValue(StorageSettings.RESERVED_BYTES, "8MiB");
    cluster =
        new SimulatedCluster(
            simulator,
            new ClusterProfile(
                profile.brokerCount(),
                ScaleProfile.DATACENTER_COUNT,
                profile.getRacksPerDatacenter(),
                profile.shardCount(),
                settings));
    cluster.limitCpu();
  }

  Simulator getSimulator() {
    return simulator;
  }

  /** Returns all brokers, each at the index of its id. */
  List<SimulatedBroker> getBrokers() {
    return cluster.getBrokers();
  }

  List<SimulatedBroker> addBrokers(int count) {
    return Stream.generate(cluster::addBroker).limit(count).toList();
  }

  CheckingClient addClient() {
    return new CheckingClient(cluster.addClient(TIMEOUT));
  }

  static MembershipService getMembership(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().controlLoop().membership();
  }

  ShardMap getShardMap() {
    return cluster.getShardMap();
  }

  /** Returns the routes of the active segments that the running ones of {@code leaders} lead. */
  static Stream<Route> streamActiveRoutes(Collection<SimulatedBroker> leaders) {
    return leaders.stream()
        .flatMap(broker -> broker.findInstance().stream())
        .flatMap(broker -> broker.dataLoops().stream())
        .flatMap(loop -> loop.replication().listRangeLoads().stream())
        .map(RangeLoad::route);
  }

  /** Starts the interval to which later times and counts refer. */
  void startPhase(String name) {
    phaseName = name;
    phaseStartNanos = simulator.getNanoTime();
    phaseStartCounts = cluster.sumCounters();
  }

  void reportFigure(String name, long value) {
    reporter.accept(phaseName + ": " + name, value);
  }

  void reportLatencies(String operationName, List<Long> latenciesNanos) {
    List<Long> sortedNanos = latenciesNanos.stream().sorted().toList();
    for (int percentile : List.of(50, 99, 100)) {
      reportFigure(
          "microseconds per %s, p%d".formatted(operationName, percentile),
          sortedNanos.get((sortedNanos.size() - 1) * percentile / 100) / 1000);
    }
  }

  /** Reports by how much each counter, summed over all processes, has grown in this phase. */
  void reportCounters(String... names) {
    Map<String, Long> counts = cluster.sumCounters();
    for (String name : names) {
      reportFigure(
          name,
          Objects.requireNonNull(counts.get(name), name) - phaseStartCounts.getOrDefault(name, 0L));
    }
  }

  /** Advances time by {@code duration}, and reports the messages and CPU time of the brokers. */
  void measureCosts(Duration duration) {
    ToLongFunction<SimulatedBroker> getCpuNanos =
        broker -> broker.getMachine().getCpu().getUsedNanos();
    long[] startCpuNanos = getBrokers().stream().mapToLong(getCpuNanos).toArray();
    long startMessageCount = simulator.getNetwork().getDeliveredMessageCount();
    simulator.runFor(duration);
    long messageCount = simulator.getNetwork().getDeliveredMessageCount() - startMessageCount;
    var cpuMicros =
        getBrokers().stream()
            .mapToLong(broker -> getCpuNanos.applyAsLong(broker) - startCpuNanos[broker.getId()])
            .map(nanos -> nanos / 1000 / duration.toSeconds())
            .summaryStatistics();
    reportFigure(
        "messages per broker and minute",
        60 * messageCount / getBrokers().size() / duration.toSeconds());
    reportFigure("CPU microseconds per second, mean broker", (long) cpuMicros.getAverage());
    reportFigure("CPU microseconds per second, busiest broker", cpuMicros.getMax());
  }

  void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(Map.of(description, condition));
  }

  /** Advances time until each condition has held, and reports when it first did. */
  void waitUntil(Map<String, BooleanSupplier> conditionsByDescription) {
    var remainingConditions = new TreeMap<>(conditionsByDescription);
    while (!remainingConditions.isEmpty()) {
      simulator.runFor(POLL_INTERVAL);
      Duration elapsed = Duration.ofNanos(simulator.getNanoTime() - phaseStartNanos);
      if (elapsed.compareTo(TIMEOUT) > 0) {
        throw new AssertionError(
            "%s: not reached after timeout=%s: %s"
                .formatted(phaseName, TIMEOUT, remainingConditions.keySet()));
      }
      for (String description : List.copyOf(remainingConditions.keySet())) {
        if (Objects.requireNonNull(remainingConditions.get(description)).getAsBoolean()) {
          reportFigure("ms until " + description, elapsed.toMillis());
          remainingConditions.remove(description);
        }
      }
    }
  }
}
