package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shards without a quorum do not delay the audit of the others, which an exclusion awaits. */
class AuditDuringShardOutageTest {
  @Test
  void deletesReplicasOfHealthyShardWhoseNoticeWasLost() {
    var fixture =
        new ClusterFixture(
            12, 16, settings -> settings.withValue(MaintenanceSettings.RECONCILE_INTERVAL, "10s"));
    fixture.createTopic(TOPIC);
    List<Integer> healthyIds =
        requireNonNull(fixture.cluster.getShardMap().findShardByHash(TopicNames.hashName(TOPIC)))
            .getVoterIdsList();
    fixture.cluster.getShardMap().listShards().stream()
        .map(shard ->
            shard.getVoterIdsList().stream().filter(id -> !healthyIds.contains(id)).toList())
        .filter(ids -> ids.size() >= 3)
        .findFirst()
        .orElseThrow()
        .subList(0, 3)
        .forEach(id -> fixture.cluster.findBroker(id).orElseThrow().getMachine().cutPower());
    fixture.runSeconds(30);
    fixture.appendRecords(100);
    List<SegmentInfo> segments = fixture.listSegments();
    SimulatedBroker replica = fixture.listReplicas(segments.getFirst()).getLast();

    fixture.simulator.getNetwork().isolateHost(replica.getMachine().getHostName());
    fixture.runSeconds(10);
    fixture.<Long>requireSuccess(callback ->
        fixture.admin.trimRange(
            new TopicRange(TOPIC, 0), segments.get(1).getBaseOffset(), callback));
    fixture.runSeconds(60);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(60);

    assertThat(ClusterFixture.getMetric(replica, "replicas_deleted")).isPositive();
  }

  @Test
  void replacesDiskAfterPowerLossWithinItsDelay() {
    var fixture = new ClusterFixture(6, 64, settings -> settings);
    SimulatedBroker replaced = fixture.cluster.getBrokers().getLast();
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    replaced.wipeDisk();
    long startNanos = fixture.simulator.getNanoTime();

    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.waitUntil(replaced::isReady);

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(100));
    fixture.awaitHealth();
  }
}
