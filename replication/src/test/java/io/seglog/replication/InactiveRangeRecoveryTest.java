package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.replication.testing.TestProducer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader is paused long enough to lose a busy range, but its other range has no recent write. */
final class InactiveRangeRecoveryTest extends ActiveSegmentFixture {
  @BeforeEach
  void pauseLeader() {
    var busyRangeId = cluster.createRange();
    var _ = new TestProducer(cluster, busyRangeId);
    cluster.runForMillis(5000);
    leader.setPaused(true);
    cluster.runUntil(() -> !cluster.getLeader(busyRangeId).equals(leader));
  }

  @Test
  void keepsSegmentIfLeaderResumes() {
    leader.setPaused(false);
    cluster.runForMillis(3000);

    assertThat(cluster.isSealed(segmentId)).isFalse();
  }

  @Test
  void recoversSegmentIfLeaderStaysSilent() {
    cluster.runForMillis(1200);

    assertThat(cluster.isSealed(segmentId)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void recoversAtOnceForAppendAtEitherFollower(int followerId) {
    List<Result<Long>> results = cluster.getBroker(followerId).startAppend(rangeId, createBatch(1));
    cluster.runForMillis(100);

    assertThat(cluster.isSealed(segmentId)).isTrue();
    assertThat(results).hasSize(1);
  }
}
