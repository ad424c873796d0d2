package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One follower of an active segment is cut off, and then another replica fails or leaves. */
class TwoCopyFailureTest {
  private static final Duration MAX_CLIENT_STALL = Duration.ofSeconds(2);

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
  private final List<SimulatedBroker> replicas = fixture.listActiveReplicas();
  private final SimulatedBroker leader = replicas.getFirst();
  private final SimulatedBroker sole = replicas.get(1);
  private final SimulatedBroker absent = replicas.get(2);

  /** The seal lists the silent leader as the second copy, so the records have only one. */
  @Test
  void repairsAtOnceAfterRecoveryBySoleFollower() {
    appendWithoutFollower();
    failLeader();
    fixture.runSeconds(20);

    sole.getMachine().cutPower();
    fixture.verifyRecords(TOPIC);
  }

  @ParameterizedTest(name = "wiped={0}")
  @ValueSource(booleans = {false, true})
  void completesLeaderThatReturnsWithoutItsListedCopy(boolean wiped) {
    SimulatedDisk.Snapshot oldDisk = leader.getMachine().getDisk().createSnapshot();
    appendWithoutFollower();
    failLeader();
    if (wiped) {
      leader.wipeDisk();
    } else {
      leader.getMachine().getDisk().restoreSnapshot(oldDisk);
    }
    leader.startIfStopped();

    verifyAfterReturn();
  }

  @ParameterizedTest(name = "replicaIndex={0}")
  @ValueSource(ints = {0, 1})
  void stopsGracefully(int replicaIndex) {
    appendWithoutFollower();
    SimulatedBroker stopped = replicas.get(replicaIndex);
    assertThat(fixture.getHealth().getStopBlockersMap()).containsKey(stopped.getId());
    stopped.stopGracefully();
    for (int count = 0; count < 20; count++) {
      assertAppendWithin(Duration.ofMillis(500));
      fixture.simulator.runFor(Duration.ofMillis(200));
    }
    fixture.waitUntil(() -> !stopped.getMachine().isProcessRunning());
    fixture.verifyRecords(TOPIC);

    stopped.startIfStopped();
    verifyAfterReturn();
  }

  /** The decommission must make another copy first, although the absent follower has none. */
  @ParameterizedTest(name = "replicaIndex={0}")
  @ValueSource(ints = {0, 1})
  void decommissionLeavesTwoCopies(int replicaIndex) {
    appendWithoutFollower();
    fixture.decommissionBroker(replicas.get(replicaIndex));
    replicas.get(1 - replicaIndex).getMachine().cutPower();

    fixture.verifyRecords(TOPIC);
  }

  /** Gossip and the control loop still answer. */
  @ParameterizedTest(name = "replicaIndex={0}, followerAbsent={1}")
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void continuesWithoutBrokerWhoseDataLoopsHang(int replicaIndex, boolean followerAbsent) {
    if (followerAbsent) {
      appendWithoutFollower();
    }
    replicas.get(replicaIndex).getMachine().getProcess().pauseThreads("data-");
    assertAppendWithin(Duration.ofSeconds(6));
    for (int count = 0; count < 35; count++) {
      fixture.appendRecords(4);
      assertAppendWithin(Duration.ofSeconds(2));
      fixture.runSeconds(1);
    }

    replicas.get(replicaIndex).restartProcess();
    verifyAfterReturn();
  }

  /** No batch reaches the sole follower before the leader's own sync. */
  @ParameterizedTest(name = "replicaIndex={0}")
  @ValueSource(ints = {0, 1})
  void continuesWithoutBrokerWhoseDiskHangs(int replicaIndex) {
    appendWithoutFollower();
    SimulatedDisk disk = replicas.get(replicaIndex).getMachine().getDisk();
    disk.setHung(true);
    assertAppendWithin(MAX_CLIENT_STALL);

    disk.setHung(false);
    verifyAfterReturn();
  }

  private void appendWithoutFollower() {
    fixture.simulator.getNetwork().isolateHost(absent.getMachine().getHostName());
    fixture.runSeconds(3);
    fixture.appendRecords(3);
    assertThat(fixture.listActiveReplicas()).isEqualTo(replicas);
  }

  private void failLeader() {
    leader.getMachine().cutPower();
    fixture.runSeconds(1);
    assertThat(ClusterFixture.getMetric(sole, "replication_recoveries")).isOne();
    assertAppendWithin(MAX_CLIENT_STALL);
  }

  private void assertAppendWithin(Duration timeout) {
    long startNanos = fixture.simulator.getNanoTime();
    fixture.appendRecords(1);
    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos)).isLessThan(timeout);
  }

  /** Requires that each replica of a sealed segment really holds it, once the status is healthy. */
  private void verifyAfterReturn() {
    fixture.simulator.getNetwork().healPartitions();
    fixture.awaitHealth();
    TopicInfo topic = fixture.requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done));
    for (SegmentInfo segment : fixture.listSegments()) {
      if (segment.hasEndOffset()) {
        var segmentId =
            new SegmentId(TopicId.fromKey(topic.getTopicId()).getRangeId(0), segment.getEpoch());
        assertThat(fixture.listReplicas(segment))
            .hasSize(3)
            .allSatisfy(broker ->
                assertThat(broker.findStoredSegment(segmentId).orElseThrow().getEndOffset())
                    .isGreaterThanOrEqualTo(segment.getEndOffset()));
      }
    }
    fixture.verifyRecords(TOPIC);
  }
}
