package io.seglog.client.producer;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.Compression;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A batch from its first record until its result, with what its attempts have shown so far. */
final class PendingBatch {
  /**
   * A batch expires with its last record, which delays the timeout of the first by at most this.
   */
  private static final long MAX_DEADLINE_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  static final int NO_SEQUENCE = -1;

  final RangeWriter writer;
  final PendingRecord firstRecord;

  /** Whether an attempt awaits its reply. */
  boolean inFlight;

  /** Whether the last attempt was the first of its frame. */
  boolean startsFrame;

  /** When the frame of the last attempt started. */
  long sendNanos;

  /** Whether an attempt ended with an unknown outcome. The batch must then keep its sequence. */
  boolean possiblyStored;

  /** The failure of the last attempt, until the writer has acted on it. */
  @Nullable Failure failure;

  /** The offset that the broker acknowledged, or -1. */
  long baseOffset = -1;

  int baseSequence = NO_SEQUENCE;

  /** The next batch of the same {@link BatchQueue}. */
  @Nullable PendingBatch next;

  private int recordCount = 1;
  private int recordBytes;
  private PendingRecord lastRecord;
  private boolean closed;

  PendingBatch(RangeWriter writer, PendingRecord firstRecord) {
    this.writer = writer;
    this.firstRecord = firstRecord;
    lastRecord = firstRecord;
    recordBytes = firstRecord.encodedBytes;
  }

  /** Returns whether the batch has never been sent, so that its content can still change. */
  boolean isOpen() {
    return !closed;
  }

  boolean isAcknowledged() {
    return baseOffset >= 0;
  }

  int getRecordCount() {
    return recordCount;
  }

  int getUncompressedBytes() {
    return BatchView.HEADER_SIZE_BYTES + recordBytes;
  }

  long getDeadlineNanos() {
    return lastRecord.deadlineNanos;
  }

  boolean canAppend(PendingRecord record, int maxBatchBytes) {
    return !closed
        && getUncompressedBytes() + record.encodedBytes <= maxBatchBytes
        && record.deadlineNanos - firstRecord.deadlineNanos <= MAX_DEADLINE_SPREAD_NANOS;
  }

  void appendRecord(PendingRecord record) {
    lastRecord.next = record;
    lastRecord = record;
    recordCount++;
    recordBytes += record.encodedBytes;
  }

  void assignSequence(int sequence) {
    closed = true;
    baseSequence = sequence;
  }

  void writeBatch(ByteBuf frame, Compression compression, long producerId, short producerEpoch) {
    var builder = new BatchBuilder(frame, recordBytes);
    for (PendingRecord record = firstRecord; record != null; record = record.next) {
      builder.appendRecord(record.timestamp, record.content);
    }
    builder.compressRecords(compression.selectForSize(recordBytes));
    builder.buildBatch(producerId, producerEpoch, baseSequence);
  }

  /** Unlinks the records, so that they can be routed again. The batch is unusable afterwards. */
  void extractRecords(List<PendingRecord> destination) {
    PendingRecord record = firstRecord;
    while (record != null) {
      destination.add(record);
      PendingRecord nextRecord = record.next;
      record.next = null;
      record = nextRecord;
    }
  }
}
