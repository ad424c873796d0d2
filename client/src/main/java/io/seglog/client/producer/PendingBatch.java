package io.seglog.client.producer;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A batch from its first record until its result, with what its attempts have shown so far. */
final class PendingBatch {
  /**
   * A batch expires with its last record, which delays the timeout of the first by at most this.
   */
  private static final long MAX_DEADLINE_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final RangeWriter writer;
  final PendingRecord firstRecord;

  /** Whether an attempt awaits its reply. */
  boolean inFlight;

  /** Whether an attempt ended with an unknown outcome. The batch must then keep its sequence. */
  boolean possiblyStored;

  /** The failure of the last attempt, until the writer has acted on it. */
  @Nullable Failure failure;

  /** The offset that the broker acknowledged, or -1. */
  long baseOffset = -1;

  /** The bytes to send, or null while the batch has no sequence. */
  @Nullable ByteBuf encoded;

  private final BatchBuilder builder;
  private PendingRecord lastRecord;
  private boolean closed;

  PendingBatch(RangeWriter writer, PendingRecord firstRecord) {
    this.writer = writer;
    this.firstRecord = firstRecord;
    lastRecord = firstRecord;
    builder = new BatchBuilder(firstRecord.encodedBytes);
  }

  /** Returns whether the batch has never been sent, so that its content can still change. */
  boolean isOpen() {
    return !closed;
  }

  boolean isAcknowledged() {
    return baseOffset >= 0;
  }

  int getRecordCount() {
    return builder.getRecordCount();
  }

  long getDeadlineNanos() {
    return lastRecord.deadlineNanos;
  }

  boolean canAppend(PendingRecord record, int maxBatchBytes) {
    return !closed
        && builder.getSizeBytes() + record.encodedBytes <= maxBatchBytes
        && record.deadlineNanos - firstRecord.deadlineNanos <= MAX_DEADLINE_SPREAD_NANOS;
  }

  void appendRecord(ProducerRecord content, PendingRecord record, Clock clock) {
    if (builder.getRecordCount() > 0) {
      lastRecord.next = record;
      lastRecord = record;
    }
    builder.appendRecord(
        content.resolveTimestamp(clock), content.key(), content.value(), content.headers());
  }

  void assignSequence(Compression compression, long producerId, short producerEpoch, int sequence) {
    if (!closed) {
      closed = true;
      builder.compressRecords(compression);
    }
    encoded = builder.buildBatch(producerId, producerEpoch, sequence);
  }

  /** Decodes the records, so that they can be routed again. The batch is unusable afterwards. */
  void extractRecords(List<UnroutedRecord> destination) {
    var batch = new BatchView();
    batch.wrapBuffer(builder.buildBatch(BatchView.NO_PRODUCER_ID, (short) -1, -1), 0);
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      PendingRecord record = firstRecord;
      while (record != null && cursor.nextRecord()) {
        var content =
            new ProducerRecord(
                writer.topicName,
                record.requestedRangeIndex,
                cursor.getTimestamp(),
                cursor.copyKey(),
                cursor.copyValue(),
                cursor.copyHeaders());
        destination.add(new UnroutedRecord(content, record));
        PendingRecord nextRecord = record.next;
        record.next = null;
        record = nextRecord;
      }
    }
  }
}
