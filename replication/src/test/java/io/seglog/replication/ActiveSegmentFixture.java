package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestShard;
import org.junit.jupiter.api.BeforeEach;

/** Three brokers with one active segment, on which all of them have stored batch 0. */
abstract class ActiveSegmentFixture {
  final TestCluster cluster = new TestCluster(3);
  final TestBroker leader = cluster.getBroker(0);
  final TestBroker first = cluster.getBroker(1);
  final TestBroker second = cluster.getBroker(2);
  final RangeId rangeId = cluster.createRange();
  SegmentId segmentId;

  @BeforeEach
  void openSegment() {
    assertThat(leader.awaitAppend(rangeId, createBatch(0)).getValue()).isZero();
    cluster.runForMillis(20);
    segmentId = cluster.getActiveSegmentId(rangeId);
  }

  /** Commits batch 1 on the leader and on the follower other than {@code skippedFollower}. */
  void commitWithout(TestBroker skippedFollower) {
    cluster.blockLink(leader, skippedFollower);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);
  }

  /** Cuts {@code follower} off, and lets the leader mark the other one as its sole follower. */
  void holdLink(TestBroker follower) {
    cluster.isolateBroker(follower);
    cluster.getNetwork().resetConnections(follower.getMachine().getHostName(), 1);
    cluster.runUntil(() -> leader.getMetric("replication_held_links") > 0);
    cluster.runForMillis(20);
  }

  /** Ends all partitions, and returns when the leader has the answer to its handshake. */
  void resumeLinks() {
    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.runUntil(() -> leader.getMetric("replication_resumed_links") > 0);
  }

  Result<Long> appendToCurrentLeader(int sequence) {
    return cluster.getLeader(rangeId).awaitAppend(rangeId, createBatch(sequence));
  }

  void setFollowerDisksHung(boolean hung) {
    first.getDisk().setHung(hung);
    second.getDisk().setHung(hung);
  }
}
