package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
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

  Result<Long> appendToCurrentLeader(int sequence) {
    return cluster.getLeader(rangeId).awaitAppend(rangeId, createBatch(sequence));
  }

  void setFollowerDisksHung(boolean hung) {
    first.getDisk().setHung(hung);
    second.getDisk().setHung(hung);
  }
}
