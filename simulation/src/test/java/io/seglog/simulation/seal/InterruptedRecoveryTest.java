package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A recovery copies an active segment to a spare broker, and its own broker is lost before the seal
 * lists that copy. The copy is then the only one of two acknowledged records.
 */
class InterruptedRecoveryTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);
  private static final int RECORD_COUNT = 4;

  enum LaggingReplicaState {
    INTACT,
    WIPED,
    LOST
  }

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
  private final List<SimulatedBroker> replicas = fixture.listActiveReplicas();

  @ParameterizedTest
  @EnumSource
  void keepsRecordsOfUnlistedCopy(LaggingReplicaState state) {
    interruptRecovery();
    SimulatedBroker laggingReplica = replicas.getLast();
    if (state == LaggingReplicaState.WIPED) {
      laggingReplica.wipeDisk();
      laggingReplica.startIfStopped();
    } else if (state == LaggingReplicaState.LOST) {
      fixture.loseBrokers(List.of(laggingReplica));
      fixture.waitUntil(() -> fixture.cluster.getOperator().completeActions().isEmpty());
    }
    fixture.runSeconds(30);

    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    requireAllRecords();
  }

  @Test
  void waitsForStoppedBrokerThatHoldsUnlistedCopy() {
    SimulatedBroker spare = interruptRecovery();
    spare.getMachine().cutPower();
    fixture.runSeconds(30);

    Result<Empty> result =
        fixture.simulator.awaitResult(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    assertThat(result).matches(Result::isFailure);
    assertThat(result.getFailure()).matches(Failures::isRetryable);
    assertThat(result.getFailure().getMessage()).contains("brokerId=" + spare.getId());
    spare.startIfStopped();
    fixture.runSeconds(60);
    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::hasEndOffset);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    requireAllRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 400, 4000})
  void waitsForUnmountedVolumeThatHoldsUnlistedCopy(int unmountedSeconds) {
    SimulatedBroker spare = interruptRecovery();
    Runnable mount = spare.unmountDisk();
    spare.startIfStopped();
    fixture.runSeconds(unmountedSeconds);

    Result<Empty> result =
        fixture.simulator.awaitResult(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    assertThat(result).matches(Result::isFailure);
    assertThat(result.getFailure().getMessage()).contains("brokerId=" + spare.getId());
    mount.run();
    spare.startIfStopped();
    fixture.runSeconds(30);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    requireAllRecords();
  }

  @Test
  void sealsAtListedReplicaOnceSpareIsDeclaredLost() {
    fixture.loseBrokers(List.of(interruptRecovery()));
    fixture.waitUntil(() -> fixture.cluster.getOperator().completeActions().isEmpty());
    fixture.runSeconds(30);

    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    assertThat(fixture.listSegments().getFirst().getEndOffset()).isEqualTo(2);
  }

  /** Returns the spare broker. The last replica lags, and had no space for the recovered tail. */
  private SimulatedBroker interruptRecovery() {
    TopicInfo topic =
        fixture.requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback));
    var segmentId =
        new SegmentId(
            TopicId.fromKey(topic.getTopicId()).getRangeId(0),
            fixture.listSegments().getFirst().getEpoch());
    fixture.runSeconds(1);
    replicas.getLast().getMachine().cutPower();
    fixture.appendRecords(2);
    replicas.forEach(broker -> broker.getMachine().cutPower());
    fixture.loseBrokers(List.of(replicas.getFirst()));
    SimulatedDisk laggingDisk = replicas.getLast().getMachine().getDisk();
    laggingDisk.limitFreeBytes(2 << 20);
    replicas.subList(1, 3).forEach(SimulatedBroker::startIfStopped);
    fixture.simulator.runUntil(() -> findSpare(segmentId).isPresent(), Duration.ofMinutes(2));
    fixture.loseBrokers(List.of(replicas.get(1)));
    laggingDisk.setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
    fixture.waitUntil(() -> fixture.cluster.getOperator().completeActions().isEmpty());
    fixture.runSeconds(5);
    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::hasEndOffset);
    assertThat(replicas.getLast().findStoredSegment(segmentId).orElseThrow().getEndOffset())
        .isEqualTo(2);
    return findSpare(segmentId).orElseThrow();
  }

  private Optional<SimulatedBroker> findSpare(SegmentId segmentId) {
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !replicas.contains(broker))
        .filter(broker ->
            broker
                .findStoredSegment(segmentId)
                .filter(copy -> copy.isIntactUpTo(RECORD_COUNT))
                .isPresent())
        .findFirst();
  }

  private void requireAllRecords() {
    Map<Long, Long> readIds = new TreeMap<>();
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(30);
    assertThat(readIds).isEqualTo(fixture.getRecordIds(TOPIC));
    fixture.appendRecords(1);
    fixture.waitUntil(() ->
        fixture.listSegments().getFirst().getCompleteReplicaMask()
            == ClusterFixture.ALL_REPLICAS_COMPLETE);
    fixture.verifyRecords(TOPIC);
  }
}
