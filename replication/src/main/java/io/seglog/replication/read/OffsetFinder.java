package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.LeaderRange;
import io.seglog.runtime.EventLoop;
import java.util.function.Consumer;

/** Finds the start offset, the commit offset, or a record by its timestamp. */
final class OffsetFinder {
  private static final long NO_TIMESTAMP = -1;
  private static final int SCAN_BYTES = 256 << 10;

  private final EventLoop eventLoop;
  private final SegmentLocator locator;
  private final SegmentReader segmentReader;
  private final BatchView batch = new BatchView();
  private final RecordCursor cursor = new RecordCursor();

  OffsetFinder(EventLoop eventLoop, SegmentLocator locator, SegmentReader segmentReader) {
    this.eventLoop = eventLoop;
    this.locator = locator;
    this.segmentReader = segmentReader;
  }

  void findOffset(
      LeaderRange range,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    if (timestamp == ClientMethods.LATEST_TIMESTAMP) {
      confirmEndOffset(
          range,
          isolation,
          result -> callback.accept(result.map(offset -> describeEnd(range, isolation, offset))));
    } else if (timestamp == ClientMethods.EARLIEST_TIMESTAMP) {
      locator.listFirstSegment(
          ListSegments.newBuilder().setRange(range.getRangeId().toKey()),
          Result.forwardFailure(
              callback,
              page -> {
                // A trim is acknowledged after this request.
                range.raiseStartOffset(page.getStartOffset());
                // A recovered shard can lack a trim or an expiry that this leader still enforces.
                long startOffset = Math.max(page.getStartOffset(), range.getStartOffset());
                callback.accept(Result.ofValue(createResponse(startOffset, NO_TIMESTAMP)));
              }));
    } else if (timestamp == ClientMethods.MAX_TIMESTAMP) {
      confirmEndOffset(
          range,
          isolation,
          Result.forwardFailure(
              callback, endOffset -> findMaxTimestamp(range, endOffset, callback)));
    } else if (timestamp >= 0) {
      confirmEndOffset(
          range,
          isolation,
          Result.forwardFailure(
              callback,
              commitOffset ->
                  new TimestampSearch(range, timestamp, commitOffset, callback).findNextSegment()));
    } else {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST, "timestamp=" + timestamp + " must be at least -3"));
    }
  }

  private void findMaxTimestamp(
      LeaderRange range, long endOffset, Consumer<Result<FindOffsetResponse>> callback) {
    long activeTimestamp = Math.max(0, range.getActiveMaxTimestamp());
    var search =
        new MaxTimestampSearch(
            (timestamp, done) ->
                new TimestampSearch(range, timestamp, endOffset, done).findNextSegment(),
            callback);
    locator.listSegments(
        ListSegments.newBuilder()
            .setRange(range.getRangeId().toKey())
            .setFromOffset(range.getStartOffset())
            .setMinTimestamp(activeTimestamp),
        Result.forwardFailure(
            callback,
            page ->
                search.searchFrom(
                    page.getSegmentsList().stream()
                        .mapToLong(SegmentInfo::getMaxTimestamp)
                        .reduce(activeTimestamp, Math::max))));
  }

  private static void confirmEndOffset(
      LeaderRange range, Isolation isolation, Consumer<Result<Long>> callback) {
    range.confirmCommitOffset(result ->
        callback.accept(
            result.map(offset ->
                isolation == Isolation.READ_COMMITTED
                    ? Math.min(offset, range.getLastStableOffset())
                    : offset)));
  }

  private static FindOffsetResponse describeEnd(
      LeaderRange range, Isolation isolation, long endOffset) {
    FindOffsetResponse.Builder response =
        createResponse(endOffset, NO_TIMESTAMP).toBuilder().setStartOffset(range.getStartOffset());
    if (isolation == Isolation.READ_COMMITTED) {
      response
          .setUnstableOffsetCount(range.getCommitOffset() - range.getLastStableOffset())
          .setAwaitsMarker(range.isAwaitingMarker());
    }
    return response.build();
  }

  private static FindOffsetResponse createResponse(long offset, long timestamp) {
    return FindOffsetResponse.newBuilder().setOffset(offset).setTimestamp(timestamp).build();
  }

  /** Timestamps need not increase, so the shard and the index only tell which offsets to skip. */
  private final class TimestampSearch {
    private final RangeId rangeId;
    private final long timestamp;
    private final long commitOffset;
    private final Consumer<Result<FindOffsetResponse>> callback;
    private long nextOffset;

    TimestampSearch(
        LeaderRange range,
        long timestamp,
        long commitOffset,
        Consumer<Result<FindOffsetResponse>> callback) {
      rangeId = range.getRangeId();
      nextOffset = range.getStartOffset();
      this.timestamp = timestamp;
      this.commitOffset = commitOffset;
      this.callback = callback;
    }

    void findNextSegment() {
      locator.listFirstSegment(
          ListSegments.newBuilder()
              .setRange(rangeId.toKey())
              .setFromOffset(nextOffset)
              .setMinTimestamp(timestamp),
          Result.forwardFailure(callback, this::startSegment));
    }

    private void startSegment(SegmentPage page) {
      if (page.getSegmentsCount() == 0) {
        completeSearch(commitOffset, NO_TIMESTAMP);
        return;
      }
      SegmentInfo segment = page.getSegments(0);
      nextOffset = Math.max(nextOffset, Math.max(page.getStartOffset(), segment.getBaseOffset()));
      scanSegment(segment);
    }

    private void scanSegment(SegmentInfo segment) {
      if (nextOffset >= commitOffset) {
        completeSearch(commitOffset, NO_TIMESTAMP);
      } else if (segment.hasEndOffset() && nextOffset >= segment.getEndOffset()) {
        findNextSegment();
      } else {
        var request =
            ReadSegmentRequest.newBuilder()
                .setSegment(new SegmentId(rangeId, segment.getEpoch()).toKey())
                .setOffset(nextOffset)
                .setMaxBytes(SCAN_BYTES)
                .setMinTimestamp(timestamp);
        segmentReader.readBatches(
            request.build(),
            segment.getReplicasList(),
            Result.forwardFailure(callback, batches -> scanBatches(segment, batches)));
      }
    }

    private void scanBatches(SegmentInfo segment, ByteBuf batches) {
      for (int index = batches.readerIndex();
          index < batches.writerIndex();
          index += batch.getSizeBytes()) {
        batch.wrapBuffer(batches, index);
        boolean hasMatch;
        try (cursor) {
          hasMatch =
              batch.getMaxTimestamp() >= timestamp
                  && !batch.isControl()
                  && batch.getBaseOffset() < commitOffset
                  && advanceCursorToMatch();
        } catch (MalformedDataException | CodecUnavailableException e) {
          callback.accept(Result.ofFailure(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage())));
          return;
        }
        if (hasMatch) {
          completeSearch(cursor.getOffset(), cursor.getTimestamp());
          return;
        }
        nextOffset = batch.getEndOffset();
      }
      // A cached read completes inline, so a direct call would recurse once per read.
      eventLoop.execute(() -> scanSegment(segment));
    }

    private boolean advanceCursorToMatch() {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        if (cursor.getOffset() >= nextOffset && cursor.getTimestamp() >= timestamp) {
          return true;
        }
      }
      return false;
    }

    private void completeSearch(long offset, long recordTimestamp) {
      callback.accept(Result.ofValue(createResponse(offset, recordTimestamp)));
    }
  }
}
