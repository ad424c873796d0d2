package io.seglog.simulation.guarantees;

import io.seglog.server.BrokerSettings;
import java.util.Map;
import java.util.List;
import io.seglog.simulation.cluster.SimulatedBroker;

import io.seglog.simulation.guarantees.LoadedCluster.TrackedRange;
import org.junit.jupiter.api.Test;

/** The cost of a data center outage on brokers that are 70% busy, with traffic on every range. */
class FailoverCostTest {
  private final LoadedCluster cluster = new LoadedCluster();
  private final ClusterFixture fixture = cluster.fixture;
  private final List<SimulatedBroker> datacenter =
      fixture.cluster.listNeighbors(fixture.cluster.getBrokers().getLast(), List.of(BrokerSettings.DATACENTER));

  Map<String, Long> last;
  long lastCpu;
  void report(String name, int seconds) {
    var counters = fixture.cluster.sumCounters();
    var text = new StringBuilder();
    if (last != null) for (String key : (System.getProperty("keys", "") + ",shard_commands,shard_reads,replication_recoveries,replication_leader_seals,replication_planned_rolls,replication_handovers,replication_superseded_seals,replication_opened_segments").split(",")) {
      long delta = counters.getOrDefault(key, 0L) - last.getOrDefault(key, 0L);
      if (delta != 0) text.append(" %s=%.2f".formatted(key.replace("replication_", ""), (double) delta / cluster.ranges.size()));
    }
    System.out.printf("FO %s cores=%.3f kept=%d lost=%d%s%n", name, (cluster.sumUsedNanos() - lastCpu) / 1e9 / seconds / fixture.cluster.getBrokers().size(),
        cluster.findLongestStall(this::keepsLeader).toMillis(), cluster.findLongestStall(r -> !keepsLeader(r)).toMillis(), text);
    cluster.ranges.forEach(range -> range.longestStallNanos = 0);
    last = counters;
    lastCpu = cluster.sumUsedNanos();
  }
  void run(String name, int seconds) { fixture.runSeconds(seconds); report(name, seconds); }

  @Test
  void probe() {
    System.out.println("FO coreCount=" + cluster.limitCpu(0.7));
    cluster.startMeasurement();
    System.out.println("FO lost share " + cluster.ranges.stream().filter(r -> !keepsLeader(r)).count() / (double) cluster.ranges.size());
    report("start", 1000);
    run("baseline", 5);
    cluster.isolateBrokers(datacenter);
    run("cut", 5);
    if (Boolean.getBoolean("second")) {
      fixture.cluster.getBrokers().getFirst().getMachine().cutPower();
    }
    run("outage", 10);
    for (int i = 0; i < Integer.getInteger("long", 0); i++) run("long", 15);
    fixture.simulator.getNetwork().healPartitions();
    run("return", 5);
    run("after", 10);
    run("after", 15);
    run("after", 15);
    cluster.stopAndVerify();
  }

  private boolean keepsLeader(TrackedRange range) {
    return datacenter.stream().noneMatch(each -> each.getId() == range.initialRoute.getLeaderId());
  }
}
