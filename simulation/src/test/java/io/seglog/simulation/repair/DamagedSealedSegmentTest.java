package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One batch of a sealed segment is damaged on all three replicas, and no broker is lost. */
class DamagedSealedSegmentTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);
  private static final long DAMAGED_RECORD_ID = 3;

  private final ClusterFixture fixture = new ClusterFixture(6, 1, settings -> settings);
  private final Map<Long, Long> readIds = new TreeMap<>();

  @BeforeEach
  void damageReplicas() throws IOException {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of("segment.ms", "5000"), callback));
    for (int i = 0; i < 8; i++) {
      fixture.appendRecords(1);
    }
    // These evict the first batches from the tail caches.
    fixture.appendRecords(300);
    fixture.runSeconds(10);
    List<SimulatedBroker> replicas = listReplicas();
    for (int index = 0; index < replicas.size(); index++) {
      ClusterFixture.damageRecord(replicas.get(index), DAMAGED_RECORD_ID);
      // Each of these is readable on two replicas.
      ClusterFixture.damageRecord(replicas.get(index), DAMAGED_RECORD_ID + 1 + index);
    }
    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(60);
    assertThat(readIds.values()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void namesRangeAndCommandInStatus() {
    assertThat(fixture.getHealth().getProblemsList())
        .noneMatch(problem -> problem.getRemedy().contains("restart"))
        .anyMatch(problem ->
            problem.getUnavailable()
                && problem.getTopicName().equals(TOPIC)
                && problem.getDescription().contains("damaged")
                && problem.getRemedy().contains("seal-unclean events --range 0"));
  }

  @Test
  void dropsOnlyUnreadableBatchAtUncleanSeal() {
    assertThat(sealRange()).matches(Result::isSuccess);

    requireRepairedSegment();
  }

  @Test
  void waitsForStoppedReplica() {
    SimulatedBroker stopped = listReplicas().getLast();
    stopped.getMachine().killProcess();

    assertThat(sealRange()).matches(Result::isFailure);

    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::getUnclean);
    stopped.startIfStopped();
    fixture.runSeconds(30);
    assertThat(sealRange()).matches(Result::isSuccess);
    requireRepairedSegment();
  }

  private List<SimulatedBroker> listReplicas() {
    return fixture.listReplicas(fixture.listSegments().getFirst());
  }

  private Result<Empty> sealRange() {
    return fixture.simulator.awaitResult(callback -> fixture.admin.sealUncleanly(RANGE, callback));
  }

  private void requireRepairedSegment() {
    fixture.appendRecords(1);
    fixture.runSeconds(30);
    fixture.getRecordIds(TOPIC).values().remove(DAMAGED_RECORD_ID);
    assertThat(readIds.values()).containsExactlyElementsOf(fixture.getRecordIds(TOPIC).values());
    assertThat(fixture.listSegments().getFirst().getUnclean()).isTrue();
    fixture.awaitHealth();
    fixture.verifyRecords(TOPIC);
  }
}
