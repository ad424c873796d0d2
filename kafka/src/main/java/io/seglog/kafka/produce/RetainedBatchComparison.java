package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeReader;
import io.seglog.replication.producer.ProducerTable;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a batch's first record with the records of the at most five batches that its producer's
 * state retains. Records are compared because librdkafka also changes batch boundaries. The first
 * suffices because a producer's stored records are a prefix of its queue.
 *
 * <p>The reads can outlast the producer's delivery timeout, after which another batch starts
 * another epoch. A completed comparison therefore also has the outcomes of other batches.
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

  private static final int MAX_FINGERPRINT_COUNT = 1 << 16;
  private static final int BASE_HEAP_BYTES = 1024;

  private final long[] baseOffsets;
  private final long firstFingerprint;

  /** Those of the first {@link #MAX_FINGERPRINT_COUNT} records. A collision causes a refusal. */
  private long[] fingerprints = new long[16];

  private long recordCount;
  private boolean hasCopy;
  private boolean recordsRemoved;
  private int readBatchCount;
  private long lowestMaxTimestamp = Long.MAX_VALUE;

  /** {@code baseOffsets} name committed batches. */
  RetainedBatchComparison(BatchView batch, long[] baseOffsets) {
    this.baseOffsets = baseOffsets;
    firstFingerprint = hashFirstRecord(batch);
  }

  /** Returns the timestamp that the producer gave to the first record of {@code batch}. */
  static long readFirstTimestamp(BatchView batch) {
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      cursor.nextRecord();
      return cursor.getCreateTimestamp();
    }
  }

  /** {@code callback} may run inline. */
  void compareBatches(RangeReader reader, LeaderRange range, Consumer<Result<Empty>> callback) {
    compareBatch(reader, range, 0, callback);
  }

  /**
   * Requires that {@link #compareBatches} has succeeded. Returns null only for a batch other than
   * the constructor's, if there were too many records to retain their fingerprints.
   */
  @Nullable Outcome findOutcome(BatchView batch) {
    long fingerprint = hashFirstRecord(batch);
    if (fingerprint != firstFingerprint && recordCount > MAX_FINGERPRINT_COUNT) {
      return null;
    }
    if (fingerprint == firstFingerprint ? hasCopy : containsFingerprint(fingerprint)) {
      return Outcome.COPY;
    }
    if (recordsRemoved) {
      return Outcome.RECORDS_REMOVED;
    }
    return readBatchCount == ProducerTable.RETAINED_BATCH_COUNT
            && lowestMaxTimestamp >= readFirstTimestamp(batch)
        ? Outcome.OLDER_THAN_RETAINED
        : Outcome.NO_COPY;
  }

  long estimateHeapBytes() {
    return BASE_HEAP_BYTES + (long) Long.BYTES * fingerprints.length;
  }

  private boolean containsFingerprint(long fingerprint) {
    return Arrays.stream(fingerprints).limit(recordCount).anyMatch(other -> other == fingerprint);
  }

  private void compareBatch(
      RangeReader reader, LeaderRange range, int index, Consumer<Result<Empty>> callback) {
    if (index == baseOffsets.length) {
      callback.accept(Result.DONE);
      return;
    }
    reader.readBatches(
        range,
        baseOffsets[index],
        Isolation.READ_UNCOMMITTED,
        /* maxBytes= */ 1,
        result -> {
          if (result.isFailure() && !result.hasErrorCode(ErrorCode.OFFSET_OUT_OF_RANGE)) {
            callback.accept(Result.ofFailure(result.getFailure()));
            return;
          }
          if (result.isSuccess() && result.getValue().isReadable()) {
            addFirstBatch(result.getValue());
          } else {
            recordsRemoved = true;
          }
          compareBatch(reader, range, index + 1, callback);
        });
  }

  private void addFirstBatch(ByteBuf batches) {
    var batch = new BatchView();
    batch.wrapBuffer(batches, batches.readerIndex());
    readBatchCount++;
    lowestMaxTimestamp = Math.min(lowestMaxTimestamp, batch.getMaxTimestamp());
    // Compaction regroups records into batches without a producer.
    recordsRemoved |= batch.getProducerId() == BatchView.NO_PRODUCER_ID;
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        addFingerprint(hashRecord(cursor));
      }
    }
  }

  private void addFingerprint(long fingerprint) {
    hasCopy |= fingerprint == firstFingerprint;
    if (recordCount < MAX_FINGERPRINT_COUNT) {
      if (recordCount == fingerprints.length) {
        fingerprints = Arrays.copyOf(fingerprints, 2 * fingerprints.length);
      }
      fingerprints[(int) recordCount] = fingerprint;
    }
    recordCount++;
  }

  private static long hashFirstRecord(BatchView batch) {
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      cursor.nextRecord();
      return hashRecord(cursor);
    }
  }

  private static long hashRecord(RecordCursor cursor) {
    ByteBuf content = sliceContent(cursor);
    long sizes = ((long) content.readableBytes() << Integer.SIZE) + cursor.getKeySizeBytes();
    long hash = Hashes.mixBits(Hashes.mixBits(sizes) + cursor.getCreateTimestamp());
    while (content.isReadable()) {
      hash =
          Hashes.mixBits(
              hash + (content.isReadable(Long.BYTES) ? content.readLong() : content.readByte()));
    }
    return hash;
  }

  static ByteBuf sliceContent(RecordCursor cursor) {
    return cursor.getBuffer().slice(cursor.getKeyIndex(), cursor.getContentBytes());
  }
}
