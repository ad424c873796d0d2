package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A native consumer catches up over segments whose replicas cannot all be read. */
class UnreadableReplicaTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);

  private final Map<Long, Long> readIds = new TreeMap<>();

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void readsActiveSegmentFromFollowerAtSlowBadSector() throws IOException {
    var fixture = new ClusterFixture(3, 1, settings -> settings);
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of(), callback));
    fixture.appendRecords(200);
    fixture.runSeconds(5);
    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::hasEndOffset);
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    SimulatedDisk disk = leader.getMachine().getDisk();
    ClusterFixture.damageRecord(leader, 20, disk::createBadSector);
    disk.setBadSectorLatency(Duration.ofSeconds(7));

    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(8);

    assertThat(readIds.size()).as("records read after one local timeout").isEqualTo(200);
  }

  @Test
  void waitsForHungDiskAtMostOnce() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1000);
    fixture.listActiveReplicas().getLast().getMachine().getDisk().setHung(true);
    fixture.runSeconds(15);

    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(20);

    assertThat(readIds.size()).as("records read in two read timeouts").isEqualTo(1000);
  }

  @Test
  void crossesLostTailOfSealedSegmentAfterUncleanSeal() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    loseCompleteReplicas(fixture, sealWithLaggingReplica(fixture));

    sealAndConsume(fixture);

    assertThat(readIds.values()).as("ids of the surviving records").containsExactly(0L, 1L, 4L);
    fixture.awaitHealth();
  }

  @Test
  void keepsBatchesAfterDamageOnSurvivingReplica() throws IOException {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    ClusterFixture.damageRecord(replicas.getLast(), 0);
    loseCompleteReplicas(fixture, replicas);

    sealAndConsume(fixture);

    assertThat(readIds.values()).containsExactly(1L, 4L);
    fixture.awaitHealth();
  }

  @Test
  void waitsForSurvivorUntilItIsDeclaredLost() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    loseCompleteReplicas(fixture, replicas);
    fixture.runSeconds(60);
    replicas.getLast().getMachine().killProcess();

    Result<Empty> result =
        fixture.simulator.awaitResult(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    assertThat(result).matches(Result::isFailure);
    assertThat(fixture.getHealth().getCounts().getUnreadableCount()).isOne();

    loseBrokers(fixture, List.of(replicas.getLast()));
    fixture.runSeconds(20);
    sealAndConsume(fixture);
    assertThat(readIds.values()).containsExactly(4L);
    fixture.awaitHealth();
  }

  @Test
  void namesRangeOfLostSegmentAndBlocksStopOfSurvivor() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    List<SimulatedBroker> replicas = sealWithLaggingReplica(fixture);
    loseCompleteReplicas(fixture, replicas);
    fixture.runSeconds(60);

    ClusterHealth health = fixture.getHealth();

    assertThat(health.getStopBlockersMap()).containsKey(replicas.getLast().getId());
    assertThat(health.getProblemsList())
        .noneMatch(problem -> problem.getRemedy().contains("restart"))
        .anyMatch(problem ->
            problem.getTopicName().equals(TOPIC)
                && problem.getDescription().contains("sealed segment")
                && problem.getRemedy().contains("seal-unclean events --range 0"));
  }

  /** Returns the replicas. The last one is stopped, and lacks the two records that this appends. */
  private static List<SimulatedBroker> sealWithLaggingReplica(ClusterFixture fixture) {
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    SimulatedBroker survivor = replicas.getLast();
    survivor.getMachine().getProcess().setPaused(true);
    fixture.appendRecords(2);
    survivor.getMachine().killProcess();
    fixture.waitUntil(() -> fixture.listSegments().getFirst().hasEndOffset());
    return replicas;
  }

  private static void loseCompleteReplicas(ClusterFixture fixture, List<SimulatedBroker> replicas) {
    SimulatedBroker survivor = replicas.getLast();
    loseBrokers(fixture, replicas.subList(0, 2));
    survivor.startIfStopped();
    fixture.waitUntil(
        () -> survivor.isReady() && fixture.cluster.getOperator().completeActions().isEmpty());
    fixture.runSeconds(10);
  }

  private static void loseBrokers(ClusterFixture fixture, List<SimulatedBroker> brokers) {
    for (SimulatedBroker broker : brokers) {
      fixture.cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DECLARE_LOST);
      fixture.cluster.removeBroker(broker);
    }
  }

  private void sealAndConsume(ClusterFixture fixture) {
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    fixture.appendRecords(1);
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(60);
  }
}
