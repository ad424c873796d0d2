package io.seglog.server.activity;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.RangeInspection;
import io.seglog.protocol.message.RecordPreview;
import io.seglog.replication.LeaderRange;
import io.seglog.server.DataLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Finds the latest committed records of a range. Markers, aborts and compaction leave offsets
 * without one, so it reads intervals of growing length backwards from the last stable offset.
 */
final class LatestRecordSearch {
  private static final int RECORD_COUNT = 20;
  private static final int MAX_READ_COUNT = 64;
  private static final int READ_BYTES = 256 << 10;
  private static final int MAX_TOTAL_BYTES = 8 << 20;

  private final DataLoop loop;
  private final Executor worker;
  private final LeaderRange range;
  private final RangeInspection.Builder inspection;
  private final Consumer<Result<RangeInspection>> callback;

  /** The batches of the current interval, in offset order. */
  private List<BatchView> batches = new ArrayList<>();

  private long intervalLength = 1;
  private long intervalStartOffset;
  private long intervalEndOffset;
  private int readCount;
  private long totalBytes;

  LatestRecordSearch(
      DataLoop loop,
      Executor worker,
      LeaderRange range,
      RangeInspection.Builder inspection,
      Consumer<Result<RangeInspection>> callback) {
    this.loop = loop;
    this.worker = worker;
    this.range = range;
    this.inspection = inspection;
    this.callback = callback;
    intervalStartOffset = inspection.getLastStableOffset();
  }

  void readEarlierInterval() {
    if (inspection.getRecordsCount() >= RECORD_COUNT
        || intervalStartOffset <= range.getStartOffset()) {
      callback.accept(Result.ofValue(inspection.build()));
      return;
    }
    intervalEndOffset = intervalStartOffset;
    intervalStartOffset = Math.max(range.getStartOffset(), intervalEndOffset - intervalLength);
    intervalLength *= 2;
    readBatches(intervalStartOffset);
  }

  private void readBatches(long offset) {
    if (++readCount > MAX_READ_COUNT || totalBytes >= MAX_TOTAL_BYTES) {
      // An incomplete interval lacks its newest records, so none of it is shown.
      callback.accept(Result.ofValue(inspection.setSearchLimited(true).build()));
      return;
    }
    loop.reader()
        .readUnmeteredBatches(
            range,
            offset,
            Isolation.READ_COMMITTED,
            READ_BYTES,
            result -> {
              if (result.isSuccess()) {
                handleBatches(offset, result.getValue());
              } else if (result.hasErrorCode(ErrorCode.OFFSET_OUT_OF_RANGE)) {
                // Retention has just deleted them.
                callback.accept(Result.ofValue(inspection.setSearchLimited(true).build()));
              } else {
                callback.accept(Result.ofFailure(result.getFailure()));
              }
            });
  }

  private void handleBatches(long offset, ByteBuf bytes) {
    long nextOffset = offset;
    var batch = new BatchView();
    for (ByteBuf remaining = bytes.slice(); remaining.isReadable(); ) {
      Frames.readBatch(remaining, batch);
      nextOffset = batch.getEndOffset();
      if (batch.getBaseOffset() >= intervalEndOffset) {
        break;
      }
      if (!batch.isControl() && batch.getRecordCount() > 0) {
        // The next interval ends before this batch, so that no record is shown twice.
        intervalStartOffset = Math.min(intervalStartOffset, batch.getBaseOffset());
        totalBytes += batch.getSizeBytes();
        batches.add(batch.copyBatch());
      }
    }
    if (nextOffset < intervalEndOffset) {
      readBatches(nextOffset);
    } else {
      decodeInterval();
    }
  }

  /** A batch can take long to decompress, so that runs on the worker. */
  private void decodeInterval() {
    List<BatchView> intervalBatches = batches;
    batches = new ArrayList<>();
    long startOffset = range.getStartOffset();
    int missingCount = RECORD_COUNT - inspection.getRecordsCount();
    Consumer<Result<List<RecordPreview>>> completion =
        loop.getEventLoop()
            .bindCallback(
                Result.forwardFailure(
                    callback,
                    previews -> {
                      inspection.addAllRecords(previews);
                      readEarlierInterval();
                    }));
    worker.execute(() ->
        completion.accept(
            RecordPreviews.decodeLastRecords(intervalBatches, startOffset, missingCount)));
  }
}
