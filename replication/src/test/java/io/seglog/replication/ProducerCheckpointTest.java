package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test recovers a segment with 100 batches before its checkpoint, and 2 after it. */
final class ProducerCheckpointTest {
  private static final int VALUE_BYTES = 1000;
  private static final int BATCH_COUNT = 102;
  private static final long EARLY_PRODUCER_ID = 1;
  private static final long BUSY_PRODUCER_ID = 2;

  private final TestCluster cluster =
      new TestCluster(
          1,
          3,
          TestCluster.DEFAULT_SETTINGS.withValue(
              ReplicationSettings.PRODUCER_CHECKPOINT_BYTES, 100 * VALUE_BYTES));
  private final RangeId rangeId = cluster.createRange();
  private final TestBroker leader = cluster.getBroker(0);
  private SegmentId segmentId;

  @BeforeEach
  void appendAroundCheckpoint() {
    appendBatch(EARLY_PRODUCER_ID, 0);
    for (int sequence = 0; sequence < BATCH_COUNT - 1; sequence++) {
      if (sequence == 99) {
        cluster.runForMillis(2000);
      }
      appendBatch(BUSY_PRODUCER_ID, sequence);
    }
    cluster.runForMillis(20);
    segmentId = cluster.getActiveSegmentId(rangeId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void leaderOrFollowerScansOnlyTheBatchesAfterTheCheckpoint(int recovererId) {
    restartAllBrokers();

    assertThat(recoverSegment(cluster.getBroker(recovererId))).isEqualTo(2);
  }

  @Test
  void scansWholeSegmentIfTheFileIsDamaged() {
    leader.getDisk().flipRandomBit("producers-0");
    restartAllBrokers();

    assertThat(recoverSegment(leader)).isEqualTo(BATCH_COUNT);
  }

  @Test
  void scansWholeSegmentIfTheLeaderLostItsDisk() {
    restartAllBrokers();
    leader.restartWithEmptyDisk();

    assertThat(recoverSegment(cluster.getBroker(1))).isEqualTo(BATCH_COUNT);
  }

  @Test
  void keepsCheckpointOfUnrecoveredSegmentInLaterFiles() {
    restartAllBrokers();
    RangeId otherRangeId = cluster.createRange();
    leader.awaitAppend(otherRangeId, createBatch(3, 0, 100 * VALUE_BYTES));
    cluster.runForMillis(2000);
    assertThat(leader.getMetric("replication_checkpoint_bytes")).isPositive();
    restartAllBrokers();

    assertThat(recoverSegment(leader)).isEqualTo(2);
  }

  private void restartAllBrokers() {
    cluster.listBrokers().forEach(broker -> broker.getMachine().cutPower());
    cluster.listBrokers().forEach(TestBroker::restart);
  }

  /** Checks retries from before and after the checkpoint. Returns the count of scanned batches. */
  private long recoverSegment(TestBroker recoverer) {
    recoverer
        .getReplication()
        .getActiveReplicas()
        .recoverSegment(rangeId, cluster.getShard().getRange(rangeId).getActiveSegment());
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(BATCH_COUNT);

    assertThat(appendBatch(EARLY_PRODUCER_ID, 0)).isZero();
    for (int sequence : List.of(96, 98, 99, 100, 101)) {
      assertThat(appendBatch(BUSY_PRODUCER_ID, sequence)).isEqualTo(sequence + 1);
    }
    return recoverer.getMetric("replication_scanned_bytes")
        / createBatch(0, 0, VALUE_BYTES).readableBytes();
  }

  private long appendBatch(long producerId, int sequence) {
    return cluster
        .getLeader(rangeId)
        .awaitAppend(rangeId, createBatch(producerId, sequence, VALUE_BYTES))
        .getValue();
  }
}
