package io.seglog.replication.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.state.Range;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.ControlRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares a table with a direct evaluation of random logs, at every offset. */
final class TransactionTableTest {
  private static final int PRODUCER_COUNT = 4;

  private final List<BatchView> log = new ArrayList<>();

  @Test
  void snapshotOmitsBatchesAndMarkersAboveItsOffset() {
    generateLog();
    TransactionTable full = replayLog(new TransactionTable(), 0, log.size());

    for (int offset = 0; offset <= log.size(); offset++) {
      RangeTransactions expected =
          replayLog(new TransactionTable(), 0, offset).createSnapshot(offset, 0);
      assertThat(full.createSnapshot(offset, 0)).as("offset=%d", offset).isEqualTo(expected);
    }
  }

  @Test
  void restoredTableContinuesLikeTheOriginal() {
    generateLog();
    TransactionTable full = replayLog(new TransactionTable(), 0, log.size());
    RangeTransactions expected = full.createSnapshot(log.size(), 0);

    for (int offset = 0; offset <= log.size(); offset++) {
      TransactionTable restored =
          replayLog(new TransactionTable(full.createSnapshot(offset, 0), 0), offset, log.size());
      assertThat(restored.getAborts()).isEqualTo(expected.getAbortsList());
      assertThat(restored.createSnapshot(log.size(), 0).getOpenEntriesList())
          .isEqualTo(expected.getOpenEntriesList());
    }
  }

  @Test
  void lastStableOffsetCountsOnlyCommittedMarkers() {
    generateLog();
    TransactionTable exact = replayLog(new TransactionTable(), 0, log.size());
    TransactionTable discarding = replayLog(new TransactionTable(), 0, log.size());
    discarding.discardEndedTransactions();

    for (int commitOffset = 0; commitOffset <= log.size(); commitOffset++) {
      long expected = computeLastStableOffset(commitOffset);
      assertThat(exact.advanceLastStableOffset(commitOffset)).isEqualTo(expected);
      assertThat(discarding.advanceLastStableOffset(commitOffset)).isLessThanOrEqualTo(expected);
    }
    assertThat(discarding.advanceLastStableOffset(log.size()))
        .isEqualTo(computeLastStableOffset(log.size()));
  }

  @Test
  void abortsTransactionWhoseMarkerIsLost() {
    appendRecords(1, 0);
    appendRecords(1, 1);
    appendControl(1, 1, ControlRecord.Type.COMMIT);

    assertThat(replayLog(new TransactionTable(), 0, 3).getAborts())
        .containsExactly(AbortedIntervals.createInterval(1, 0, 1));
  }

  @Test
  void expiresOnlyClosedEntriesOfFullTable() {
    for (int producerId = 0; producerId < TransactionTable.MAX_ENTRY_COUNT; producerId++) {
      appendRecords(producerId, 0);
    }
    appendControl(1, 0, ControlRecord.Type.COMMIT);
    TransactionTable table = replayLog(new TransactionTable(), 0, log.size());
    int retentionSeconds = Range.MIN_PRODUCER_RETENTION_SECONDS;

    assertThat(table.isFull()).isTrue();
    assertThat(table.hasExpiredEntry(retentionSeconds)).isFalse();
    assertThat(table.hasExpiredEntry(retentionSeconds + 1)).isTrue();
    var restored = new TransactionTable(table.createSnapshot(log.size(), retentionSeconds + 1), 0);
    assertThat(restored.isFull()).isFalse();
    assertThat(restored.listOpenTransactions()).hasSize(TransactionTable.MAX_ENTRY_COUNT - 1);
  }

  private void generateLog() {
    var random = new SplittableRandom(1);
    var epochs = new int[PRODUCER_COUNT];
    var isOpen = new boolean[PRODUCER_COUNT];
    while (log.size() < 300) {
      int producerId = random.nextInt(PRODUCER_COUNT);
      if (!isOpen[producerId] || random.nextBoolean()) {
        appendRecords(producerId, epochs[producerId]);
        isOpen[producerId] = true;
      } else {
        appendControl(
            producerId,
            epochs[producerId],
            random.nextBoolean() ? ControlRecord.Type.COMMIT : ControlRecord.Type.ABORT);
        isOpen[producerId] = false;
        epochs[producerId]++;
      }
    }
  }

  private long computeLastStableOffset(int commitOffset) {
    var firstOffsetsByProducer = new HashMap<Long, Long>();
    for (BatchView batch : log.subList(0, commitOffset)) {
      if (batch.isControl()) {
        firstOffsetsByProducer.remove(batch.getProducerId());
      } else {
        firstOffsetsByProducer.putIfAbsent(batch.getProducerId(), batch.getBaseOffset());
      }
    }
    return firstOffsetsByProducer.values().stream().reduce((long) commitOffset, Math::min);
  }

  private TransactionTable replayLog(TransactionTable table, int startOffset, int endOffset) {
    log.subList(startOffset, endOffset).forEach(batch -> table.recordBatch(batch, 0));
    return table;
  }

  private void appendRecords(long producerId, int epoch) {
    var builder = new BatchBuilder(0);
    builder.appendRecord(0, null, null, List.of());
    var batch = new BatchView();
    batch.wrapBuffer(builder.buildBatch(producerId, (short) epoch, 0), 0);
    batch.addAttributes(BatchView.TRANSACTIONAL_FLAG);
    appendBatch(batch);
  }

  private void appendControl(long producerId, int epoch, ControlRecord.Type type) {
    appendBatch(
        new ControlRecord(type, TransactionNumbers.computeNumber(producerId, epoch))
            .createBatch(producerId, (short) epoch, 0));
  }

  private void appendBatch(BatchView batch) {
    batch.assignOffset(log.size(), 1);
    log.add(batch);
  }
}
