package io.seglog.simulation.locality;

import io.seglog.replication.RangeLoad;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with default placement settings in three data centers, under the load of teams. */
public final class LocalitySimulation {
  private static final Duration STEP = Duration.ofMillis(1);

  private static final long MIN_BUSY_BYTES_PER_SECOND = 512;

  private record FollowerLink(int leaderId, int loopIndex, int followerId) {}

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final TeamTraffic traffic;

  public LocalitySimulation(long seed, int brokerCount, int loopCount, TeamProfile profile) {
    simulator = new Simulator(seed);
    simulator.getNetwork().setLatency(Duration.ofNanos(900_000), Duration.ofNanos(1_100_000));
    Settings settings =
        Settings.DEFAULTS
            .withValue(StorageSettings.CACHE_BYTES, "1MiB")
            .withValue(StorageSettings.FILE_BYTES, "1MiB")
            .withValue(StorageSettings.RESERVED_BYTES, "32MiB")
            .withValue(BrokerSettings.DATA_LOOP_COUNT, loopCount);
    cluster =
        new SimulatedCluster(
            simulator,
            new ClusterProfile(
                brokerCount,
                3,
                Math.clamp(brokerCount / 12, 2, 8),
                Math.max(2, brokerCount / 3),
                settings));
    IntStream.range(0, brokerCount).forEach(_ -> cluster.addBroker());
    cluster.getOperator().initializeCluster();
    simulator.runUntil(
        () -> cluster.getBrokers().stream().allMatch(SimulatedBroker::isReady),
        Duration.ofMinutes(2));
    traffic = new TeamTraffic(cluster, profile);
    traffic.createTeams();
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  /** Gives every team the ordinary rate from now on. */
  public void endSkew() {
    traffic.endSkew();
  }

  public LocalitySample runLoad(int seconds) {
    long frameCount = simulator.getNetwork().getDeliveredMessageCount();
    long rollCount = countRolls();
    Map<Integer, Long> leaderBytes = sumBytes(loop -> loop.replication().getLeaderBytes());
    Map<Integer, Long> writtenBytes = sumBytes(LocalitySimulation::getWrittenBytes);
    for (int step = 0; step < seconds * 1000; step++) {
      traffic.sendRecords();
      simulator.runFor(STEP);
    }
    Map<Integer, Set<Integer>> leaderIdsByTeam = new HashMap<>();
    Set<FollowerLink> links = new HashSet<>();
    Set<Set<Integer>> replicaSets = new HashSet<>();
    var nearby = new IntSummaryStatistics();
    for (DataLoop loop : listLoops()) {
      String datacenter = loop.context().membership().getLocalMember().info().getDatacenter();
      for (RangeLoad range : loop.replication().listRangeLoads()) {
        int leaderId = range.route().getLeaderId();
        Set<Integer> replicaIds = new HashSet<>(range.route().getFollowerIdsList());
        replicaIds.forEach(
            id -> links.add(new FollowerLink(leaderId, loop.context().loopIndex(), id)));
        replicaIds.add(leaderId);
        replicaSets.add(replicaIds);
        Integer teamIndex = traffic.findTeamIndex(range.rangeId());
        if (teamIndex != null && range.bytesPerSecond() >= MIN_BUSY_BYTES_PER_SECOND) {
          leaderIdsByTeam.computeIfAbsent(teamIndex, _ -> new HashSet<>()).add(leaderId);
          nearby.accept(datacenter.equals(TeamTraffic.getDatacenter(teamIndex)) ? 1 : 0);
        }
      }
    }
    List<Long> latencies = traffic.removeLatencyNanos();
    List<Broker> brokers = listBrokers();
    return new LocalitySample(
        leaderIdsByTeam.values().stream().mapToInt(Set::size).summaryStatistics(),
        nearby.getAverage(),
        (double) links.size() / brokers.size(),
        brokers.stream()
            .mapToLong(broker ->
                broker.controlLoop().environment().metrics().getValue("native_connections"))
            .average()
            .orElseThrow(),
        replicaSets.size(),
        (double) (simulator.getNetwork().getDeliveredMessageCount() - frameCount)
            / latencies.size(),
        computeShares(leaderBytes, loop -> loop.replication().getLeaderBytes()),
        computeShares(writtenBytes, LocalitySimulation::getWrittenBytes),
        countRolls() - rollCount,
        (double) latencies.get(latencies.size() * 99 / 100) / 1e6,
        (double) latencies.getLast() / 1e6);
  }

  private static long getWrittenBytes(DataLoop loop) {
    return loop.replication().getLeaderBytes() + loop.replication().getFollowerBytes();
  }

  private long countRolls() {
    return cluster.sumCounters().getOrDefault("replication_planned_rolls", 0L);
  }

  private List<Broker> listBrokers() {
    return cluster.getBrokers().stream().flatMap(broker -> broker.findInstance().stream()).toList();
  }

  private List<DataLoop> listLoops() {
    return listBrokers().stream().flatMap(broker -> broker.dataLoops().stream()).toList();
  }

  private Map<Integer, Long> sumBytes(ToLongFunction<DataLoop> counter) {
    return listLoops().stream()
        .collect(
            Collectors.groupingBy(
                loop -> loop.context().identity().getBrokerId(), Collectors.summingLong(counter)));
  }

  private DoubleSummaryStatistics computeShares(
      Map<Integer, Long> startBytes, ToLongFunction<DataLoop> counter) {
    Map<Integer, Long> bytes = new HashMap<>(sumBytes(counter));
    bytes.replaceAll((brokerId, total) -> total - startBytes.getOrDefault(brokerId, 0L));
    double mean = bytes.values().stream().mapToLong(Long::longValue).average().orElseThrow();
    return bytes.values().stream().mapToDouble(value -> (double) value / mean).summaryStatistics();
  }
}
