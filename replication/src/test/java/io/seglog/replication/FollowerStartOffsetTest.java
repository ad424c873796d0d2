package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A follower also learns start offsets from responses, which can overtake its leader's frames. */
class FollowerStartOffsetTest extends ActiveSegmentFixture {
  @Test
  void keepsStartOffsetAfterFrameOfEarlierTrim() {
    leader.awaitAppend(rangeId, createBatch(1));
    leader.awaitAppend(rangeId, createBatch(2));
    ActiveReplicas replicas = first.getReplication().getActiveReplicas();
    ReadableRange followedRange =
        cluster
            .getSimulator()
            .awaitResult(callback -> replicas.openFollowedRange(rangeId, callback));
    followedRange.raiseStartOffset(2);

    leader.loadRange(rangeId).getValue().raiseStartOffset(1);
    cluster.runForMillis(20);

    assertThat(followedRange.getStartOffset()).isEqualTo(2);
  }
}
