package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client appends as fast as the leader's backpressure allows. */
final class BackpressureTest {
  private final TestCluster cluster =
      new TestCluster(
          1, 3, TestCluster.DEFAULT_SETTINGS.withValue(ReplicationSettings.BUFFER_BYTES, "2MiB"));
  private final TestBroker leader = cluster.getBroker(0);
  private final RangeId rangeId = cluster.createRange();
  private final ByteBuf batch = createBatch(BatchView.NO_PRODUCER_ID, -1, 32_000);
  private final List<Result<Long>> results = new ArrayList<>();

  /**
   * Guards against this: the buffers for a third replica escape backpressure, and exhaust the
   * leader's memory.
   */
  @Test
  void holdsLinkOfPausedFollowerAtByteLimit() {
    cluster.getBroker(1).setPaused(true);
    appendContinuously();
    cluster.runForMillis(1200);

    assertThat(leader.getMetric("replication_held_links")).as("before the silence timeout").isOne();
    assertThat(leader.getMetric("replication_leader_seals")).isZero();
    assertThat(results).allMatch(Result::isSuccess);
  }

  @Test
  void slowFollowerThrottlesProducerInsteadOfCausingRolls() {
    TestBroker follower = cluster.getBroker(1);
    follower.getDisk().setLatency(Duration.ofMillis(20), Duration.ofMillis(25));
    appendContinuously();
    cluster.runForMillis(5000);

    SegmentId segmentId = cluster.getActiveSegmentId(rangeId);
    assertThat(leader.getMetric("replication_leader_seals")).isZero();
    assertThat(leader.getStoredEndOffset(segmentId) - follower.getStoredEndOffset(segmentId))
        .isLessThan(100);
    assertThat(results).hasSizeGreaterThan(100).allMatch(Result::isSuccess);
  }

  @Test
  void refusesAdditionalRangeAtTheMemoryLimitAndServesTheLoadedOne() {
    var smallCluster =
        new TestCluster(
            1,
            3,
            TestCluster.DEFAULT_SETTINGS.withValue(ReplicationSettings.RANGE_STATE_BYTES, "4KiB"));
    smallCluster.getBroker(1).reportRangeLimit();
    smallCluster.getBroker(2).reportRangeLimit();
    RangeId loadedId = smallCluster.createRange();
    for (RangeId id : List.of(loadedId, smallCluster.createRange(), loadedId)) {
      smallCluster.getBroker(0).submitAppend(id, batch, results::add);
      smallCluster.runForMillis(200);
    }

    assertThat(results).map(Result::isSuccess).containsExactly(true, false, true);
    assertThat(results.get(1).getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void redirectsAdditionalRangeToBrokerWithMemory() {
    var smallCluster =
        new TestCluster(
            1,
            3,
            TestCluster.DEFAULT_SETTINGS.withValue(ReplicationSettings.RANGE_STATE_BYTES, "4KiB"));
    smallCluster.getBroker(1).reportRangeLimit();
    for (RangeId id : List.of(smallCluster.createRange(), smallCluster.createRange())) {
      smallCluster.getBroker(0).submitAppend(id, batch, results::add);
      smallCluster.runForMillis(200);
    }

    assertThat(results).map(Result::isSuccess).containsExactly(true, false);
    assertThat(results.get(1).getFailure().getRoute().getLeaderId()).isEqualTo(2);
    assertThat(smallCluster.getBroker(0).getMetric("replication_loaded_ranges")).isOne();
  }

  @Test
  void stopsRollingTinySegmentsAtTheMemoryLimit() {
    var smallCluster =
        new TestCluster(
            1,
            3,
            TestCluster.DEFAULT_SETTINGS.withValue(ReplicationSettings.RANGE_STATE_BYTES, "8KiB"));
    RangeId tinyId = smallCluster.createRange("segment.bytes=1");
    for (int count = 0; count < 30; count++) {
      smallCluster.getBroker(0).submitAppend(tinyId, batch, results::add);
      smallCluster.runForMillis(100);
    }

    assertThat(results).hasSize(30).allMatch(Result::isSuccess);
    assertThat(smallCluster.getBroker(0).getMetric("storage_segments")).isEqualTo(8);
  }

  private void appendContinuously() {
    RangeLeaders leaders = leader.getReplication().getRangeLeaders();
    if (leaders.isBacklogged()) {
      leaders.awaitCapacity(this::appendContinuously);
    } else {
      leader.submitAppend(rangeId, batch, results::add);
      cluster.getSimulator().schedule(Duration.ofMillis(1), this::appendContinuously);
    }
  }
}
