package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls, in simulated time, of a producer whose range loses a replica or its shard. */
final class AvailabilityTest {
  private final TestCluster cluster = new TestCluster(3);
  private final RangeId rangeId = cluster.createRange();
  private final TestProducer producer = new TestProducer(cluster, rangeId);
  private final TestBroker leader = cluster.getBroker(0);
  private final TestBroker follower = cluster.getBroker(1);

  @BeforeEach
  void startAppending() {
    cluster.runForMillis(200);
  }

  @Test
  void failsOverAtOnceWhenLeaderIsKilled() {
    leader.kill();
    assertStallBelowMillis(200);
  }

  @Test
  void failsOverWhenLeaderIsSilent() {
    leader.getMachine().cutPower();
    assertStallBelowMillis(800);
  }

  @Test
  void keepsCommittingWhenFollowerIsSilent() {
    follower.getMachine().cutPower();
    assertStallBelowMillis(50);
    assertThat(producer.getErrorCodes()).isEmpty();
  }

  /** The leader's disk hangs while its heartbeats continue. */
  @Test
  void handsOverWhenLeaderDiskHangs() {
    leader.getDisk().setHung(true);
    cluster.runUntil(() -> !cluster.listReplicaIds(rangeId).contains(0));
    cluster.runForMillis(1000);
    leader.getDisk().setHung(false);
    assertStallBelowMillis(100);
  }

  @Test
  void commitsWithFollowersWhileLeaderDiskIsSlow() {
    Duration latency = Duration.ofMillis(430);
    leader.getDisk().setLatency(latency, latency);
    cluster.runForMillis(3000);
    assertThat(producer.getLongestStall()).isLessThan(Duration.ofMillis(50));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replacesReplicaWhoseDiskFails(int brokerId) {
    cluster.getBroker(brokerId).getDisk().setErrorProbabilities(0, 1);
    cluster.runUntil(() -> !cluster.listReplicaIds(rangeId).contains(brokerId));
    assertStallBelowMillis(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replacesReplicaWhoseDiskIsFull(int brokerId) {
    cluster.getBroker(brokerId).getDisk().setFull(true);
    cluster.runUntil(() -> !cluster.listReplicaIds(rangeId).contains(brokerId));
    assertStallBelowMillis(100);
  }

  @Test
  void keepsAppendingWithoutShardAndOneFollower() {
    cluster.setShardAccess(TestShard.Access.UNREACHABLE);
    follower.kill();
    assertStallBelowMillis(50);
    assertThat(
            leader
                .awaitAppend(cluster.createRange(), createBatch(0))
                .hasErrorCode(ErrorCode.SHARD_UNAVAILABLE))
        .isTrue();
  }

  /** Guards against this: a process that was paused declares its healthy peers failed. */
  @Test
  void pauseOfAllBrokersCausesNoSeal() {
    cluster.listBrokers().forEach(broker -> broker.setPaused(true));
    cluster.runForMillis(10_000);
    cluster.listBrokers().forEach(broker -> broker.setPaused(false));
    cluster.runForMillis(3000);
    assertThat(cluster.getShard().listSegments(rangeId)).hasSize(1);
  }

  /**
   * Guards against this: one follower's suspicion fences a leader that the other follower can hear.
   */
  @Test
  void oneFollowerCannotDeposeLiveLeader() {
    cluster.blockLink(leader, follower);
    assertStallBelowMillis(50);
    assertThat(cluster.sumMetric("replication_recoveries")).isZero();
  }

  @Test
  void fillsVacantReplicaWhenThirdBrokerReturns() {
    follower.kill();
    cluster.runUntil(() -> cluster.listReplicaIds(rangeId).size() == 2);
    follower.restart();
    cluster.runUntil(() -> cluster.listReplicaIds(rangeId).size() == 3);
    assertStallBelowMillis(50);
  }

  @Test
  void recoversTwoReplicaSegmentByCopyingItToThirdBroker() {
    follower.kill();
    cluster.runForMillis(1000);
    leader.kill();
    follower.restart();
    cluster.runForMillis(1000);
    leader.restart();
    assertStallBelowMillis(300);
    assertThat(cluster.getShard().listSegments(rangeId).get(1).getCompleteReplicaMask())
        .isEqualTo(0b110);
  }

  @Test
  void rollingRestartOnlyRedirectsProducer() {
    for (TestBroker broker : cluster.listBrokers()) {
      broker.setState(BrokerState.STOPPING);
      cluster.runUntil(() -> broker.getReplication().getActiveReplicaCount() == 0);
      cluster.runForMillis(20);
      broker.restart();
      cluster.runForMillis(1500);
    }
    assertStallBelowMillis(60);
    assertThat(producer.getErrorCodes()).containsExactly(ErrorCode.NOT_LEADER);
  }

  private void assertStallBelowMillis(long limitMillis) {
    cluster.runForMillis(6000);
    producer.stopAndVerify();
    assertThat(producer.getLongestStall()).isLessThan(Duration.ofMillis(limitMillis));
  }
}
