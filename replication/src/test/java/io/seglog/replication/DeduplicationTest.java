package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static io.seglog.replication.testing.TestBatches.listLabels;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DeduplicationTest extends ActiveSegmentFixture {
  enum SegmentChange {
    ROLL,
    HANDOVER,
    FAILOVER,
    POWER_LOSS
  }

  /** Guards against this: after a leader change, a retry is refused or stored again. */
  @ParameterizedTest
  @EnumSource
  void retriesOfLastFiveBatchesGetOriginalOffsets(SegmentChange change) {
    for (int sequence = 1; sequence < 7; sequence++) {
      appendToCurrentLeader(sequence);
      if (sequence % 3 == 0) {
        changeSegment(change);
      }
    }

    for (int sequence = 2; sequence < 8; sequence++) {
      assertThat(appendToCurrentLeader(sequence).getValue()).isEqualTo(sequence);
    }
    assertThat(appendToCurrentLeader(1).hasErrorCode(ErrorCode.DUPLICATE_SEQUENCE)).isTrue();
    assertThat(cluster.readLabels(rangeId)).isEqualTo(listLabels(8));
  }

  /**
   * Guards against this: the first pipelined batch is refused, and the second is accepted without
   * it.
   */
  @Test
  void unknownProducerMustStartAtSequenceZero() {
    RangeId newRangeId = cluster.createRange();
    assertThat(
            leader
                .awaitAppend(newRangeId, createBatch(1))
                .hasErrorCode(ErrorCode.OUT_OF_ORDER_SEQUENCE))
        .isTrue();
  }

  /**
   * Guards against this: batches that are pipelined while the range opens are reordered or refused.
   */
  @Test
  void storesBatchesPipelinedAfterCreationInOrder() {
    RangeId newRangeId = cluster.createRange();
    var results = new ArrayList<Result<Long>>();
    for (int sequence = 0; sequence < 5; sequence++) {
      leader.submitAppend(newRangeId, createBatch(sequence), results::add);
    }
    cluster.runUntil(() -> results.size() == 5);
    assertThat(results).extracting(Result::getValue).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  /** Guards against this: a retry is acknowledged although its original is not durable. */
  @Test
  void acknowledgesRetryOnlyAfterOriginalCommits() {
    setFollowerDisksHung(true);
    leader.startAppend(rangeId, createBatch(1));
    List<Result<Long>> retryResults = leader.startAppend(rangeId, createBatch(1));
    cluster.runForMillis(500);
    assertThat(retryResults).isEmpty();

    setFollowerDisksHung(false);
    cluster.runForMillis(20);
    assertThat(retryResults).extracting(Result::getValue).containsExactly(1L);
  }

  /** Guards against this: the original fails, and its retry is discarded as a duplicate. */
  @Test
  void storesRetryOfBatchThatTheSealExcluded() {
    setFollowerDisksHung(true);
    leader.startAppend(rangeId, createBatch(1));
    leader.fenceSegment(segmentId);
    setFollowerDisksHung(false);
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(1);

    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(1);
    assertThat(cluster.readLabels(rangeId)).isEqualTo(listLabels(2));
  }

  /** Guards against this: single-use producer ids exhaust the heap. */
  @Test
  void throttlesNewProducersAtByteLimitUntilIdleOnesAreEvicted() {
    var limited =
        new TestCluster(
            1,
            3,
            TestCluster.DEFAULT_SETTINGS.withValue(
                ReplicationSettings.PRODUCER_STATE_BYTES, "1KiB"));
    RangeId limitedRangeId = limited.createRange();
    TestBroker broker = limited.getBroker(0);
    for (int producerId = 0; producerId < 8; producerId++) {
      assertThat(broker.awaitAppend(limitedRangeId, createBatch(producerId, 0, 1)).isSuccess())
          .isTrue();
    }
    assertThat(
            broker
                .awaitAppend(limitedRangeId, createBatch(8, 0, 1))
                .hasErrorCode(ErrorCode.OVERLOADED))
        .isTrue();
    limited.runForMillis(400_000);
    assertThat(broker.awaitAppend(limitedRangeId, createBatch(3, 1, 1)).getValue()).isEqualTo(8);

    limited.runForMillis(400_000);
    assertThat(broker.awaitAppend(limitedRangeId, createBatch(8, 0, 1)).getValue()).isEqualTo(9);
    assertThat(broker.awaitAppend(limitedRangeId, createBatch(3, 1, 1)).getValue()).isEqualTo(8);
    assertThat(
            broker
                .awaitAppend(limitedRangeId, createBatch(4, 1, 1))
                .hasErrorCode(ErrorCode.UNKNOWN_PRODUCER))
        .isTrue();
  }

  /** A shard of release 0.1 refuses a large seal as invalid, and a full shard as unavailable. */
  @ParameterizedTest
  @EnumSource(names = {"INVALID_REQUEST", "RANGE_UNAVAILABLE"})
  void replacesRefusedSealOnceItsProducersAreIdle(ErrorCode code) {
    for (int producerId = 100; producerId < 120; producerId++) {
      leader.awaitAppend(rangeId, createBatch(producerId, 0, 1));
    }
    cluster.runForMillis(300_000);
    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(21);
    cluster.getShard().limitProducerState(100, code);

    leader.getReplication().rollRange(rangeId, new RollTarget(leader.getId(), List.of()));
    cluster.runForMillis(290_000);

    assertThat(appendToCurrentLeader(2).hasErrorCode(ErrorCode.RANGE_UNAVAILABLE)).isTrue();
    if (code == ErrorCode.INVALID_REQUEST) {
      assertThat(cluster.getShard().getRefusedSealCount()).as("one per replica").isBetween(1, 3);
    }
    cluster.runForMillis(20_000);
    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(21);
    assertThat(appendToCurrentLeader(2).getValue()).isEqualTo(22);
  }

  @Test
  void producerStateOutlivesIdleSealAndUnload() {
    RangeId idleRangeId = cluster.createRange("segment.ms=5000");
    leader.awaitAppend(idleRangeId, createBatch(0));
    cluster.runUntil(() -> leader.getMetric("replication_loaded_ranges") == 1);
    assertThat(cluster.getShard().getRange(idleRangeId).hasActiveSegment()).isFalse();

    assertThat(leader.awaitAppend(idleRangeId, createBatch(0)).getValue()).isZero();
    assertThat(leader.awaitAppend(idleRangeId, createBatch(1)).getValue()).isEqualTo(1);
  }

  @Test
  void storesEveryBatchThatHasNoProducerId() {
    ByteBuf batch = createBatch(BatchView.NO_PRODUCER_ID, -1, 10);
    assertThat(leader.awaitAppend(rangeId, batch).getValue()).isEqualTo(1);
    assertThat(leader.awaitAppend(rangeId, batch).getValue()).isEqualTo(2);
  }

  private void changeSegment(SegmentChange change) {
    SegmentId activeId = cluster.getActiveSegmentId(rangeId);
    TestBroker current = cluster.getLeader(rangeId);
    switch (change) {
      case ROLL ->
          current.getReplication().rollRange(rangeId, new RollTarget(current.getId(), List.of()));
      case HANDOVER ->
          current
              .getReplication()
              .rollRange(rangeId, new RollTarget(current.getId() + 1, List.of()));
      case FAILOVER -> current.restart();
      case POWER_LOSS -> {
        cluster.listBrokers().forEach(broker -> broker.getMachine().cutPower());
        cluster.listBrokers().forEach(TestBroker::restart);
        current.loadRange(rangeId);
        assertThat(current.getMetric("replication_producer_scans")).isEqualTo(1);
      }
    }
    cluster.awaitSeal(activeId);
  }
}
