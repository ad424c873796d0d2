package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StoredSegment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to a replica of an active segment. */
class DamagedActiveSegmentTest {
  /** damagedIndex=2 is the control: the intact replica then precedes the damaged one. */
  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "0, true", "2, true"})
  void sealsUncleanlyWithOneDamagedAndOneLostReplica(int damagedIndex, boolean failsSeveralVoters)
      throws IOException {
    var fixture =
        ClusterFixture.createWithVotingReplicas(5, count -> (count > 1) == failsSeveralVoters);
    fixture.runSeconds(2);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.forEach(broker -> broker.getMachine().cutPower());
    ClusterFixture.damageRecord(replicas.get(damagedIndex), 0);
    replicas.get(1).wipeDisk();
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);
    var problems = fixture.getHealth().getProblemsList();

    Result<Empty> result = null;
    for (int attempt = 0; attempt < 10 && (result == null || result.isFailure()); attempt++) {
      result =
          fixture.simulator.awaitResult(
              callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));
      fixture.runSeconds(30);
    }

    assertThat(result.isSuccess()).as("result=%s, problems=%s", result, problems).isTrue();
    fixture.verifyRecords(TOPIC);
  }

  @Test
  void namesCommandInStatusWhenAllReplicasAreDamaged() throws IOException {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1);
    fixture.appendRecords(1);
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    for (SimulatedBroker replica : replicas) {
      replica.getMachine().cutPower();
      ClusterFixture.damageRecord(replica, 0);
    }
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);

    assertThat(fixture.getHealth().getProblemsList())
        .anyMatch(problem -> problem.getRemedy().contains("seal-unclean events --range 0"));
  }

  @Test
  void keepsRecordsThatOnlyDamagedReplicaHolds() throws IOException {
    var fixture = ClusterFixture.createWithFewVotingReplicas(2);
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.getLast().getMachine().cutPower();
    fixture.appendRecords(3);
    replicas.forEach(broker -> broker.getMachine().cutPower());
    ClusterFixture.damageRecord(replicas.getFirst(), 0);
    replicas.get(1).wipeDisk();
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);

    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));

    fixture.verifyRecords(TOPIC);
  }

  /** The rebuilt replica lacks the damaged record, so it must not permit a clean seal. */
  @Test
  void staysBlockedAfterCrashBetweenRebuildAndSeal() throws IOException {
    long damagedRecordId = 3;
    var fixture = ClusterFixture.createWithFewVotingReplicas(2);
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    SimulatedBroker leader = replicas.getFirst();
    replicas.getLast().getMachine().cutPower();
    for (int i = 0; i < 3; i++) {
      fixture.appendRecords(1);
    }
    replicas.forEach(broker -> broker.getMachine().cutPower());
    ClusterFixture.damageRecord(leader, damagedRecordId);
    replicas.get(1).wipeDisk();
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);

    var range = new TopicRange(TOPIC, 0);
    StoredSegment original = findOnlyReplica(leader);
    fixture.admin.sealUncleanly(range, _ -> {});
    fixture.simulator.runUntil(original::isDeleted, Duration.ofSeconds(10));
    fixture.simulator.getNetwork().isolateHost(leader.getMachine().getHostName());
    fixture.simulator.runFor(Duration.ofMillis(100));
    // This drops the proposal, which the network would deliver after the partition.
    fixture.simulator.getNetwork().resetConnections(leader.getMachine().getHostName(), 1);
    leader.getMachine().cutPower();
    fixture.runSeconds(15);
    fixture.simulator.getNetwork().healPartitions();
    leader.startIfStopped();
    fixture.runSeconds(60);

    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::hasEndOffset);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(range, callback));
    fixture.appendRecords(1);
    fixture.getRecordIds(TOPIC).values().remove(damagedRecordId);
    fixture.verifyRecords(TOPIC);
    fixture.awaitHealth();
  }

  private static StoredSegment findOnlyReplica(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().dataLoops().stream()
        .flatMap(loop -> loop.context().store().listSegments().stream())
        .findFirst()
        .orElseThrow();
  }

  /** Each number is a record that is damaged on the first or second replica; the third is lost. */
  @ParameterizedTest
  @CsvSource({
    "0, 7",
    "0, 0",
    "3 4 5 10, 4 5 6 10",
    "13, 13",
    "1 2 3 4 5 6 7 8 9 10, 1 2 3 4 5 6 7 8 9 10"
  })
  void keepsEveryReadableBatchWhenNoReplicaIsIntact(String firstIds, String secondIds)
      throws IOException {
    var fixture = ClusterFixture.createWithFewVotingReplicas(1);
    for (int i = 1; i < 14; i++) {
      fixture.appendRecords(1);
    }
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.forEach(broker -> broker.getMachine().cutPower());
    List<Long> lostIds = damageRecords(replicas.get(0), firstIds);
    lostIds.retainAll(damageRecords(replicas.get(1), secondIds));
    replicas.getLast().wipeDisk();
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);

    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));

    fixture.getRecordIds(TOPIC).values().removeAll(lostIds);
    fixture.verifyRecords(TOPIC);
    fixture.waitUntil(() ->
        fixture.listSegments().getFirst().getCompleteReplicaMask()
            == ClusterFixture.ALL_REPLICAS_COMPLETE);
  }

  private static List<Long> damageRecords(SimulatedBroker broker, String recordIds)
      throws IOException {
    var ids = new ArrayList<>(Arrays.stream(recordIds.split(" ")).map(Long::valueOf).toList());
    for (long recordId : ids) {
      ClusterFixture.damageRecord(broker, recordId);
    }
    return ids;
  }

  /** damagedRecordId=0 is the control: a later batch has published its commit to the followers. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readsBatchThatIsDamagedOnlyOnLeader(int damagedRecordId) throws IOException {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1);
    fixture.appendRecords(1);
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    // Appends to other topics evict the two batches from the tail cache of every data loop.
    for (int topicIndex = 0; topicIndex < 12; topicIndex++) {
      fixture.createTopic("other-" + topicIndex);
      for (int i = 0; i < 100; i++) {
        fixture.sendRecord("other-" + topicIndex);
      }
      fixture.awaitAppends();
    }
    ClusterFixture.damageRecord(leader, damagedRecordId);

    Map<Long, Long> readIds = new TreeMap<>();
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(10);

    assertThat(fixture.sumCounter("repair_copied_bytes")).isPositive();
    assertThat(ClusterFixture.getMetric(leader, "storage_damaged_segments")).isOne();
    assertThat(readIds)
        .as("records read within 10 seconds; problems=%s", fixture.getHealth().getProblemsList())
        .isEqualTo(fixture.getRecordIds(TOPIC));
  }
}
