package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.produce.ReportedOutcomes.OffsetInterval;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeReader;
import io.seglog.runtime.EventLoop;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Searches a range for an earlier copy of a batch's first record: one from the same producer, with
 * the same timestamp, key, value and headers. Records are compared because librdkafka also changes
 * batch boundaries. The first suffices because a producer's stored records are a prefix of its
 * queue.
 */
final class DuplicateSearch {
  /**
   * Bytes read from the first offset with the record's timestamp. Event times can put that offset
   * anywhere, so as many records are then read before the batches that the producer state names.
   */
  private static final long WINDOW_BYTES = 64 << 20;

  /** Beyond this many bytes, only the batches that the producer state names are read. */
  private static final long MAX_SCANNED_BYTES = 4 * WINDOW_BYTES;

  private static final int READ_BYTES = 256 << 10;

  private final EventLoop eventLoop;
  private final RangeReader reader;
  private final LeaderRange range;
  private final long[] retainedOffsets;
  private final OffsetInterval ignoredOffsets;
  private final long producerId;
  private final long timestamp;
  private final int keySizeBytes;
  private final ByteBuf content;
  private long scannedBytes;
  private long windowRecordCount;

  /**
   * {@code retainedOffsets} are the committed base offsets of the producer's last batches, in
   * ascending order.
   */
  DuplicateSearch(
      EventLoop eventLoop,
      RangeReader reader,
      LeaderRange range,
      BatchView batch,
      long[] retainedOffsets,
      OffsetInterval ignoredOffsets) {
    this.eventLoop = eventLoop;
    this.reader = reader;
    this.range = range;
    this.retainedOffsets = retainedOffsets;
    this.ignoredOffsets = ignoredOffsets;
    producerId = batch.getProducerId();
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      cursor.nextRecord();
      timestamp = cursor.getTimestamp();
      keySizeBytes = cursor.getKeySizeBytes();
      content = Unpooled.copiedBuffer(sliceContent(cursor));
    }
  }

  long getTimestamp() {
    return timestamp;
  }

  /** Reports whether a copy exists. {@code callback} may run inline. */
  void findCopy(Consumer<Result<Boolean>> callback) {
    if (timestamp < 0) {
      scanFrom(retainedOffsets[0], callback);
    } else {
      // After a leader change, more than five later batches can overtake a batch in flight.
      reader.findOffset(
          range,
          timestamp,
          Result.forwardFailure(callback, first -> scanFrom(first.getOffset(), callback)));
    }
  }

  private void scanFrom(long minOffset, Consumer<Result<Boolean>> callback) {
    long offset = selectOffset(Math.max(minOffset, range.getStartOffset()));
    if (offset > retainedOffsets[retainedOffsets.length - 1]) {
      callback.accept(Result.ofValue(false));
      return;
    }
    reader.readBatches(
        range,
        offset,
        READ_BYTES,
        Result.forwardFailure(
            callback,
            batches -> {
              if (containsCopy(batches)) {
                callback.accept(Result.ofValue(true));
              } else {
                long nextOffset = Frames.findEndOffset(batches, offset);
                windowRecordCount += scannedBytes < WINDOW_BYTES ? nextOffset - offset : 0;
                scannedBytes += batches.readableBytes();
                // A cached read completes inline, so a direct call would recurse once per read.
                eventLoop.execute(() -> scanFrom(nextOffset, callback));
              }
            }));
  }

  private long selectOffset(long nextOffset) {
    long minOffset =
        scannedBytes < WINDOW_BYTES
            ? nextOffset
            : Math.max(nextOffset, retainedOffsets[0] - windowRecordCount);
    long offset = ignoredOffsets.containsOffset(minOffset) ? ignoredOffsets.endOffset() : minOffset;
    return scannedBytes < MAX_SCANNED_BYTES
        ? offset
        : Arrays.stream(retainedOffsets)
            .filter(retained -> retained >= offset)
            .findFirst()
            .orElse(Long.MAX_VALUE);
  }

  private boolean containsCopy(ByteBuf batches) {
    var batch = new BatchView();
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += batch.getSizeBytes()) {
      batch.wrapBuffer(batches, index);
      if (batch.getProducerId() == producerId
          && !ignoredOffsets.containsOffset(batch.getBaseOffset())
          && containsCopy(batch)) {
        return true;
      }
    }
    return false;
  }

  private boolean containsCopy(BatchView batch) {
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        if (cursor.getTimestamp() == timestamp
            && cursor.getKeySizeBytes() == keySizeBytes
            && sliceContent(cursor).equals(content)) {
          return true;
        }
      }
      return false;
    }
  }

  private static ByteBuf sliceContent(RecordCursor cursor) {
    return cursor.getBuffer().slice(cursor.getKeyIndex(), cursor.getContentBytes());
  }
}
