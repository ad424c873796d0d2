package io.seglog.replication.producer;

import static io.seglog.replication.testing.BatchHeaders.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.message.ProducerSnapshot;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.record.RecordCursor;
import org.junit.jupiter.api.Test;

final class ProducerTableTest {
  private final ProducerTable table = new ProducerTable();

  @Test
  void sequenceWrapsToZeroAlsoThroughSnapshot() {
    table.recordBatch(createBatch(1, 0, Integer.MAX_VALUE - 1, 5, 40), 0);
    ProducerTable restored = copyThroughSnapshot(table);

    assertThat(restored.checkSequence(createBatch(1, 0, 3, 1, 0), 45))
        .isEqualTo(SequenceStatus.NEXT);
    assertThat(restored.checkSequence(createBatch(1, 0, 4, 1, 0), 45))
        .isEqualTo(SequenceStatus.OUT_OF_ORDER);
    assertThat(restored.getOriginalOffset(createBatch(1, 0, Integer.MAX_VALUE - 1, 5, 0)))
        .isEqualTo(40);
  }

  @Test
  void higherEpochRestartsAtZeroAndFencesLowerEpoch() {
    table.recordBatch(createBatch(1, 3, 0, 2, 0), 0);
    assertThat(table.checkSequence(createBatch(1, 4, 2, 1, 0), 2))
        .isEqualTo(SequenceStatus.OUT_OF_ORDER);
    assertThat(table.checkSequence(createBatch(1, 4, 0, 2, 0), 2))
        .isEqualTo(SequenceStatus.NEW_EPOCH);

    table.recordBatch(createBatch(1, 4, 0, 2, 2), 0);
    assertThat(table.checkSequence(createBatch(1, 3, 2, 1, 0), 4))
        .isEqualTo(SequenceStatus.STALE_EPOCH);
    assertThat(table.getOriginalOffset(createBatch(1, 4, 0, 2, 0))).isEqualTo(2);
  }

  @Test
  void retryWithAnotherRecordCountIsOutOfOrder() {
    table.recordBatch(createBatch(1, 0, 0, 3, 0), 0);
    assertThat(table.checkSequence(createBatch(1, 0, 0, 2, 0), 3))
        .isEqualTo(SequenceStatus.OUT_OF_ORDER);
  }

  @Test
  void refusesSixthUncommittedBatchSoThatTruncationIsExact() {
    for (int sequence = 0; sequence < 7; sequence++) {
      table.recordBatch(createBatch(1, 0, sequence, 1, 10L * sequence), 0);
    }
    assertThat(table.checkSequence(createBatch(1, 0, 7, 1, 0), 20))
        .isEqualTo(SequenceStatus.WINDOW_FULL);
    assertThat(table.checkSequence(createBatch(1, 0, 7, 1, 0), 21)).isEqualTo(SequenceStatus.NEXT);

    table.truncateTo(40);
    assertThat(table.getOriginalOffset(createBatch(1, 0, 2, 1, 0))).isEqualTo(20);
    table.truncateTo(20);
    ProducerTable restored = copyThroughSnapshot(table);
    assertThat(restored.checkSequence(createBatch(1, 0, 2, 1, 0), 20))
        .isEqualTo(SequenceStatus.NEXT);
    assertThat(restored.checkSequence(createBatch(1, 0, 1, 1, 0), 20))
        .isEqualTo(SequenceStatus.OLD_RETRY);
  }

  @Test
  void keepsEntriesThroughGrowthAndEviction() {
    for (int producerId = 0; producerId < 1000; producerId++) {
      table.recordBatch(createBatch(producerId, 0, 0, 1, (1L << 40) + producerId), producerId);
    }
    table.evictIdleProducers(400);

    assertThat(table.getProducerCount()).isEqualTo(600);
    assertThat(table.checkSequence(createBatch(399, 0, 1, 1, 0), 0))
        .isEqualTo(SequenceStatus.UNKNOWN_PRODUCER);
    for (int producerId = 400; producerId < 1000; producerId++) {
      assertThat(table.getOriginalOffset(createBatch(producerId, 0, 0, 1, 0)))
          .isEqualTo((1L << 40) + producerId);
    }
  }

  /** Release 0.1 limits a range to this many producers, whose entries must not grow. */
  @Test
  void largestSnapshotOfFirstReleaseFitsInOneShardOperation() {
    for (int producerId = 0; producerId < 16_384; producerId++) {
      for (int i = 0; i < 5; i++) {
        table.recordBatch(
            createBatch(producerId, 1000, i << 20, 1 << 20, (1L << 50) + ((long) i << 27)), 0);
      }
    }

    assertThat(ProducerSnapshots.encodeSnapshot(table, 80_000).size()).isLessThan(1_200_000);
  }

  @Test
  void largestSnapshotFitsInOneSeal() {
    for (int producerId = 0; producerId < ProducerTable.MAX_PRODUCER_COUNT; producerId++) {
      for (int i = 0; i < 5; i++) {
        table.recordBatch(
            createBatch(
                producerId,
                Short.MAX_VALUE,
                (1 << 30) + (i << 26),
                RecordCursor.MAX_DECOMPRESSED_BYTES,
                (1L << 62) + ((long) i << 30)),
            0);
      }
    }

    assertThat(ProducerSnapshots.encodeSnapshot(table, Integer.MAX_VALUE).size())
        .isBetween(12_000_000, OperationValidator.MAX_SEAL_BYTES - 1000);
  }

  /** A scan gives all producers one append time, so none of them counts as idle. */
  @Test
  void scanOfAnyLengthKeepsExactlyTheProducersThatAppendedLast() {
    int producerCount = 3 * ProducerTable.MAX_PRODUCER_COUNT;
    for (int producerId = 0; producerId < producerCount; producerId++) {
      table.recordBatch(createBatch(producerId, 0, 0, 1, producerId), 0);
      assertThat(table.getProducerCount()).isLessThan(200_001);
    }
    int oldestId = producerCount - ProducerTable.MAX_PRODUCER_COUNT;
    table.recordBatch(createBatch(oldestId, 0, 1, 1, producerCount), 0);
    table.recordBatch(createBatch(producerCount, 0, 0, 1, producerCount + 1), 0);

    table.evictExcessProducers();

    ProducerTable restored = copyThroughSnapshot(table);
    assertThat(restored.getProducerCount()).isEqualTo(ProducerTable.MAX_PRODUCER_COUNT);
    assertThat(restored.getOriginalOffset(createBatch(oldestId, 0, 0, 1, 0))).isEqualTo(oldestId);
    assertThat(restored.hasProducer(oldestId + 2)).isTrue();
    assertThat(restored.checkSequence(createBatch(oldestId + 1, 0, 1, 1, 0), 0))
        .isEqualTo(SequenceStatus.UNKNOWN_PRODUCER);
  }

  /** Passes the snapshot through the generated message, which defines the format. */
  private static ProducerTable copyThroughSnapshot(ProducerTable source) {
    ProducerSnapshot snapshot =
        assertDoesNotThrow(
            () -> ProducerSnapshot.parseFrom(ProducerSnapshots.encodeSnapshot(source, 0)));
    assertThat(snapshot.getProducersCount()).isEqualTo(source.getProducerCount());
    var target = new ProducerTable();
    target.addBatches(
        ProducerSnapshots.restoreTable(
            RangeState.newBuilder().setProducerState(snapshot.toByteString()).build(), 0));
    return target;
  }
}
