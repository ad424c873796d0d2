package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeReader;
import io.seglog.replication.producer.ProducerTable;
import java.util.function.Consumer;

/**
 * Compares a batch's first record with the records of the at most five batches that its producer's
 * state retains. Records are compared because librdkafka also changes batch boundaries. The first
 * suffices because a producer's stored records are a prefix of its queue.
 */
final class RetainedBatchComparison {
  enum Outcome {
    NO_COPY,
    /** A record has the same timestamp, key, value and headers. */
    COPY,
    /** No readable record is equal, but retention, a trim or compaction has removed some. */
    RECORDS_REMOVED,
    /** No record is equal, but by its timestamp this one may precede five retained batches. */
    OLDER_THAN_RETAINED
  }

  private final RangeReader reader;
  private final LeaderRange range;
  private final long[] baseOffsets;
  private final Consumer<Result<Outcome>> callback;
  private final long timestamp;
  private final int keySizeBytes;
  private final ByteBuf content;
  private boolean recordsRemoved;
  private int newerBatchCount;

  /** {@code baseOffsets} name committed batches. {@code callback} may run inline. */
  RetainedBatchComparison(
      RangeReader reader,
      LeaderRange range,
      BatchView batch,
      long[] baseOffsets,
      Consumer<Result<Outcome>> callback) {
    this.reader = reader;
    this.range = range;
    this.baseOffsets = baseOffsets;
    this.callback = callback;
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      cursor.nextRecord();
      timestamp = cursor.getCreateTimestamp();
      keySizeBytes = cursor.getKeySizeBytes();
      content = Unpooled.copiedBuffer(sliceContent(cursor));
    }
  }

  /** Returns the timestamp that the producer gave to the first record of {@code batch}. */
  static long readFirstTimestamp(BatchView batch) {
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      cursor.nextRecord();
      return cursor.getCreateTimestamp();
    }
  }

  void compareBatches() {
    compareBatch(0);
  }

  private void compareBatch(int index) {
    if (index == baseOffsets.length) {
      Outcome outcome =
          newerBatchCount == ProducerTable.RETAINED_BATCH_COUNT
              ? Outcome.OLDER_THAN_RETAINED
              : Outcome.NO_COPY;
      callback.accept(Result.ofValue(recordsRemoved ? Outcome.RECORDS_REMOVED : outcome));
      return;
    }
    reader.readBatches(
        range,
        baseOffsets[index],
        /* maxBytes= */ 1,
        result -> {
          if (result.hasErrorCode(ErrorCode.OFFSET_OUT_OF_RANGE)) {
            recordsRemoved = true;
            compareBatch(index + 1);
          } else if (result.isFailure()) {
            callback.accept(Result.ofFailure(result.getFailure()));
          } else if (containsCopy(result.getValue())) {
            callback.accept(Result.ofValue(Outcome.COPY));
          } else {
            compareBatch(index + 1);
          }
        });
  }

  private boolean containsCopy(ByteBuf batches) {
    var batch = new BatchView();
    batch.wrapBuffer(batches, batches.readerIndex());
    if (!batches.isReadable()) {
      recordsRemoved = true;
      return false;
    }
    newerBatchCount += batch.getMaxTimestamp() >= timestamp ? 1 : 0;
    // Compaction regroups records into batches without a producer.
    recordsRemoved |= batch.getProducerId() == BatchView.NO_PRODUCER_ID;
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        if (cursor.getCreateTimestamp() == timestamp
            && cursor.getKeySizeBytes() == keySizeBytes
            && sliceContent(cursor).equals(content)) {
          return true;
        }
      }
      return false;
    }
  }

  static ByteBuf sliceContent(RecordCursor cursor) {
    return cursor.getBuffer().slice(cursor.getKeyIndex(), cursor.getContentBytes());
  }
}
