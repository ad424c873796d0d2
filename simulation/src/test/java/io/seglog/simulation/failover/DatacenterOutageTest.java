package io.seglog.simulation.failover;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage or a suspicion of one data center must not make the outage of another one fatal. */
class DatacenterOutageTest {
  private final ClusterFixture fixture =
      new ClusterFixture(
          6, settings -> settings.withValue(HostingSettings.REPLACEMENT_DELAY, "5s"));

  @ParameterizedTest
  @CsvSource({"2, 0", "2, 1", "20, 0", "20, 1"})
  void survivesSecondOutageRightAfterTheFirst(int firstOutageSeconds, int secondReplicaIndex) {
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    List<SimulatedBroker> firstDatacenter = listDatacenter(replicas.getLast());
    ClusterFixture.setPaused(firstDatacenter, true);
    fixture.runSeconds(firstOutageSeconds);
    fixture.appendRecords(20);

    ClusterFixture.setPaused(firstDatacenter, false);
    ClusterFixture.setPaused(listDatacenter(replicas.get(secondReplicaIndex)), true);

    fixture.appendRecords(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12})
  void everyShardToleratesAnotherFailureSixSecondsIntoOutage(int brokerCount) {
    var largeFixture = new ClusterFixture(brokerCount, 8, settings -> settings);
    List<SimulatedBroker> brokers = largeFixture.cluster.getBrokers();
    ClusterFixture.setPaused(
        largeFixture.cluster.listNeighbors(brokers.get(2), List.of(BrokerSettings.DATACENTER)),
        true);
    largeFixture.runSeconds(6);

    ClusterFixture.setPaused(List.of(brokers.get(1)), true);
    long startNanos = largeFixture.simulator.getNanoTime();
    for (int index = 0; index < 40; index++) {
      largeFixture.createTopic("during-" + index);
    }

    assertThat(Duration.ofNanos(largeFixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void reportsBytesWithTwoCopiesUntilTheFollowerHasCaughtUp() {
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    ClusterFixture.setPaused(List.of(replicas.getLast()), true);
    fixture.runSeconds(3);
    fixture.appendRecords(4);
    fixture.runSeconds(3);

    long sizeBytes = ClusterFixture.getMetric(replicas.getFirst(), "replication_two_copy_bytes");
    assertThat(sizeBytes)
        .isBetween(4L * ClusterFixture.RECORD_BYTES, 5L * ClusterFixture.RECORD_BYTES);
    assertThat(fixture.getHealth().getProblemsList())
        .extracting(Problem::getDescription)
        .contains(
            "about %d bytes of active segments have two copies, on leaders: %d"
                .formatted(sizeBytes, replicas.getFirst().getId()));

    ClusterFixture.setPaused(List.of(replicas.getLast()), false);
    fixture.awaitHealth();
    assertThat(ClusterFixture.getMetric(replicas.getFirst(), "replication_two_copy_bytes"))
        .isZero();
    assertThat(fixture.listSegments()).hasSize(1);
  }

  /** A second outage is safe only once the restarted voters of the first one count again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 1100})
  void doesNotReportHealthRightAfterVoterHasLostPower(int outageMillis) {
    ShardInfo shard = fixture.getShard(0);
    int voterId =
        shard.getVoterIdsList().stream()
            .filter(id -> id != shard.getLeaderId())
            .findFirst()
            .orElseThrow();
    SimulatedBroker voter = fixture.cluster.findBroker(voterId).orElseThrow();
    voter.getMachine().cutPower();
    fixture.simulator.runFor(Duration.ofMillis(outageMillis));
    voter.startIfStopped();

    fixture.cluster.getOperator().waitUntilHealthy();

    assertThat(voter.isReady()).isTrue();
  }

  /** Clients reach both sides. An isolated broker takes 2 s to refuse a lookup. */
  @Test
  void lookupTriesEachIsolatedBrokerAtMostOnce() {
    isolateDatacenter(fixture.cluster.getBrokers().getFirst());
    fixture.runSeconds(3);

    fixture.requireLookupsOfNewClients(5);
  }

  @Test
  void producerLeavesIsolatedLeaderOnceItsFollowersTimeOut() {
    fixture.appendRecords(1);
    isolateDatacenter(fixture.listActiveReplicas().getFirst());
    long startNanos = fixture.simulator.getNanoTime();

    fixture.appendRecords(1);

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(2));
    fixture.verifyRecords(TOPIC);
  }

  /** The consumer's own route check would take 10 s. */
  @Test
  void consumerLeavesIsolatedLeaderOnceItsFollowersTimeOut() {
    Map<Long, Long> readIds = new TreeMap<>();
    ClusterFixture.startConsumer(
        fixture.cluster.addClient(Duration.ofSeconds(10)), TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.appendRecords(1);
    fixture.simulator.runUntil(() -> readIds.size() == 1, Duration.ofSeconds(5));
    isolateDatacenter(fixture.listActiveReplicas().getFirst());
    long startNanos = fixture.simulator.getNanoTime();

    fixture.appendRecords(1);
    fixture.simulator.runUntil(() -> readIds.size() == 2, Duration.ofMinutes(1));

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(8));
  }

  @Test
  void leaderThatSuspectsAllRemoteBrokersKeepsItsFollowersRemote() {
    fixture.appendRecords(1);
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();

    for (int i = 0; i < 4; i++) {
      fixture.simulator.getNetwork().resetConnections(leader.getMachine().getHostName(), 1.0);
      fixture.appendRecords(20);
    }

    assertThat(fixture.listSegments())
        .allSatisfy(segment -> {
          List<SimulatedBroker> replicas = fixture.listReplicas(segment);
          assertThat(replicas.subList(1, replicas.size()))
              .isNotEmpty()
              .doesNotContainAnyElementsOf(listDatacenter(replicas.getFirst()));
        });
  }

  @Test
  void replacesVotersWithoutDependingOnOneDatacenterMeanwhile() {
    var largeFixture = new ClusterFixture(9, 8, settings -> settings);
    SimulatedCluster cluster = largeFixture.cluster;

    cluster
        .getOperator()
        .startAction(cluster.getBrokers().getLast(), ManageBrokerRequest.Action.DRAIN);

    largeFixture.waitUntil(() -> {
      assertThat(largeFixture.getHealth().getProblemsList())
          .noneMatch(problem -> problem.getDescription().contains("would stall"));
      return cluster.getShardMap().listShards().stream()
          .noneMatch(shard -> shard.getVoterIdsList().contains(8));
    });
  }

  @Test
  void reportsColocatedReplicasAndVotersUntilTheyHaveSpread() {
    List<SimulatedBroker> drainedBrokers =
        Stream.of(2, 4, 5).map(fixture.cluster.getBrokers()::get).toList();
    drainedBrokers.forEach(broker ->
        fixture.cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DRAIN));
    fixture.waitUntil(() -> fixture.getShard(0).getVoterIdsCount() == 3);
    for (int index = 0; index < 12; index++) {
      fixture.sendRecord(fixture.createTopic("load-" + index).getName());
    }
    fixture.awaitAppends();
    assertThat(fixture.getHealth().getProblemsList())
        .singleElement()
        .extracting(Problem::getDescription)
        .asString()
        .matches(
            "[1-9]\\d* active segments and 1 shards would stall in an outage of data center dc0");

    drainedBrokers.forEach(broker ->
        fixture.cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.ACTIVATE));
    fixture.runSeconds(2);
    assertThat(fixture.getHealth().getCounts().getColocatedCount()).isZero();
    fixture.runSeconds(5);
    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }

  /**
   * An isolated compactor finds only its own data center alive, and can commit after the outage.
   */
  @Test
  void keepsOutputOfCompactionInSeveralDatacenters() {
    var large =
        new ClusterFixture(
            9,
            settings ->
                settings
                    .withValue(CompactionSettings.RATE, "32KiB")
                    .withValue(CompactionSettings.PRODUCER_DELAY, "0s"));
    large.appendRecords(30);
    large.awaitHealth();
    large.<TopicInfo>requireSuccess(callback ->
        large.admin.alterTopic(TOPIC, 0, Map.of("cleanup.policy", "compact"), Set.of(), callback));
    Predicate<SimulatedBroker> isCompacting =
        broker -> ClusterFixture.getMetric(broker, "compaction_read_bytes") > 0;
    large.simulator.runUntil(
        () -> large.cluster.getBrokers().stream().anyMatch(isCompacting), Duration.ofMinutes(1));
    SimulatedBroker compactor =
        large.cluster.getBrokers().stream().filter(isCompacting).findFirst().orElseThrow();
    List<SimulatedBroker> datacenter =
        large.cluster.listNeighbors(compactor, List.of(BrokerSettings.DATACENTER));
    List<SimulatedBroker> others =
        large.cluster.getBrokers().stream().filter(broker -> !datacenter.contains(broker)).toList();

    ClusterFixture.setPaused(others, true);
    large.runSeconds(8);
    ClusterFixture.setPaused(others, false);

    large.waitUntil(() -> large.listSegments().getFirst().hasFirstEpoch());
    assertThat(large.listReplicas(large.listSegments().getFirst())).containsAnyElementsOf(others);
  }

  private void isolateDatacenter(SimulatedBroker member) {
    List<SimulatedBroker> isolatedBrokers = listDatacenter(member);
    List<SimulatedBroker> otherBrokers = new ArrayList<>(fixture.cluster.getBrokers());
    otherBrokers.removeAll(isolatedBrokers);
    for (SimulatedBroker isolated : isolatedBrokers) {
      for (SimulatedBroker other : otherBrokers) {
        fixture
            .simulator
            .getNetwork()
            .blockLink(other.getMachine().getHostName(), isolated.getMachine().getHostName());
      }
    }
  }

  private List<SimulatedBroker> listDatacenter(SimulatedBroker broker) {
    return fixture.cluster.listNeighbors(broker, List.of(BrokerSettings.DATACENTER));
  }
}
