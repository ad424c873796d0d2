package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.testing.TestShard;
import org.junit.jupiter.api.Test;

/** The rejection of a follower arrives after the leader has detached it. */
final class RejectedSegmentTest extends ActiveSegmentFixture {
  @Test
  void doesNotCountDiscardedBatchOfDetachedFollower() {
    cluster.blockLink(second, leader);
    second.fenceSegment(segmentId);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);
    cluster.getShard().limitProducerState(-1, ErrorCode.RANGE_UNAVAILABLE);
    cluster.getShard().setAccess(first.getId(), TestShard.Access.UNREACHABLE);
    cluster.getShard().setAccess(second.getId(), TestShard.Access.UNREACHABLE);
    leader.fenceSegment(segmentId);
    cluster.runUntil(() -> cluster.getShard().getRefusedSealCount() > 0);
    cluster.runForMillis(10);

    cluster.getNetwork().healPartitions();
    cluster.runForMillis(400);
    cluster.getShard().limitProducerState(Integer.MAX_VALUE, ErrorCode.RANGE_UNAVAILABLE);
    cluster.runForMillis(3000);

    assertThat(second.getStoredEndOffset(segmentId)).isEqualTo(1);
    assertThat(cluster.getShard().listSegments(rangeId).getFirst().getCompleteReplicaMask())
        .isEqualTo(0b011);
  }
}
