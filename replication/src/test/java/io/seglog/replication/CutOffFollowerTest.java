package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import org.junit.jupiter.api.Test;

/** A follower that has lost its leader fences only once another replica agrees. */
final class CutOffFollowerTest extends ActiveSegmentFixture {
  @Test
  void fencesNothingIfOthersAnswerLongBeforeTheLeader() {
    cluster.isolateBroker(first);
    cluster.runForMillis(10_000);

    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.blockLink(leader, first);
    cluster.runForMillis(10_000);
    resumeLinks();

    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);
    cluster.runUntil(() -> first.getStoredEndOffset(segmentId) == 2);
    assertThat(cluster.sumMetric("replication_recoveries")).isZero();
    assertThat(cluster.isSealed(segmentId)).isFalse();
  }

  @Test
  void recoversLostLeaderOnceTheOtherFollowerReturns() {
    leader.getMachine().cutPower();
    cluster.isolateBroker(first);
    cluster.runForMillis(20_000);
    assertThat(cluster.sumMetric("replication_recoveries")).isZero();

    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);

    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(1);
  }

  /** The other follower still receives another segment from the same leader. */
  @Test
  void dropsReplicaWhoseSealTheLeaderCannotDeliver() {
    var _ = new TestProducer(cluster, cluster.createRange());
    cluster.blockLink(leader, first);
    cluster.awaitSeal(segmentId);

    cluster.runForMillis(6000);

    assertThat(first.getReplication().getActiveReplicaCount()).isZero();
    assertThat(cluster.sumMetric("replication_recoveries")).isZero();
  }

  @Test
  void returnedLeaderReadsTheAppliedSeal() {
    cluster.isolateBroker(leader);
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(1);
    cluster.runForMillis(10_000);

    cluster.getShard().setAccess(leader.getId(), TestShard.Access.WRITE_REPLIES_LOST);
    cluster.runForMillis(5000);

    assertThat(leader.getReplication().getActiveReplicaCount()).isZero();
    assertThat(leader.getContext().store().findSegment(segmentId).getSealedEndOffset()).isOne();
  }
}
