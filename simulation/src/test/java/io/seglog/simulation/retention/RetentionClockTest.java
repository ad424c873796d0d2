package io.seglog.simulation.retention;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention by time neither runs early nor stops because of a minority of wrong clocks. */
class RetentionClockTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @BeforeEach
  void waitForLeaderBalancing() {
    fixture.runSeconds(5);
  }

  @ParameterizedTest(name = "brokerIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void keepsRecordsWhileOneClockRunsFast(int brokerIndex) {
    setRetentionSeconds(40);
    fixture.cluster.getBrokers().get(brokerIndex).getMachine().setClockDrift(0.1);
    fixture.appendRecords(40);
    fixture.runSeconds(39);
    assertThat(fixture.listSegments()).extracting(SegmentInfo::getBaseOffset).contains(0L);
    fixture.runSeconds(8);
    assertThat(fixture.listSegments()).isEmpty();
  }

  @Test
  void keepsRecordsThatShardLeaderWithSlowClockSealed() {
    setRetentionSeconds(100);
    SimulatedBroker leader = getShardLeader();
    leader.getMachine().setClockDrift(-0.3);
    fixture.runSeconds(50);
    fixture.appendRecords(40);
    leader.getMachine().setClockDrift(0);
    fixture.runSeconds(99);
    assertThat(fixture.listSegments()).extracting(SegmentInfo::getBaseOffset).contains(0L);
  }

  @ParameterizedTest(name = "correctsClock={0}")
  @ValueSource(booleans = {false, true})
  void expiresSegmentsThatWereSealedByWrongClockOnceAllVotersAnswer(boolean correctsClock) {
    setRetentionSeconds(20);
    SimulatedBroker leader = getShardLeader();
    SimulatedBroker wrongBroker =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(leader))
            .findFirst()
            .orElseThrow();
    wrongBroker.getMachine().shiftWallClock(Duration.ofDays(365));
    fixture.appendRecords(2);
    leader.getMachine().killProcess();
    fixture.runSeconds(8);
    fixture.appendRecords(40);
    leader.startIfStopped();
    if (correctsClock) {
      wrongBroker.getMachine().shiftWallClock(Duration.ofDays(-365));
      wrongBroker.restartProcess();
    }
    fixture.runSeconds(10);
    assertThat(fixture.listSegments()).isNotEmpty();
    fixture.runSeconds(25);
    assertThat(fixture.listSegments()).isEmpty();
  }

  @Test
  void keepsSealTimesWhileAllClocksAreBehind() {
    fixture.appendRecords(40);
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    for (int shiftDays : new int[] {-30, 30}) {
      brokers.forEach(broker -> broker.getMachine().shiftWallClock(Duration.ofDays(shiftDays)));
      fixture.runSeconds(130);
    }
    fixture.verifyRecords(TOPIC);
  }

  private SimulatedBroker getShardLeader() {
    return fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
  }

  private void setRetentionSeconds(int seconds) {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            TOPIC, 0, Map.of("retention.ms", seconds + "000"), Set.of(), callback));
  }
}
