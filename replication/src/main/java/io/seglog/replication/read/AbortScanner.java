package io.seglog.replication.read;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.producer.LostMarkers;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Completes the abort lists of sealed segments. The readers of a segment share one scan of each
 * unlisted interval, whose result is cached.
 */
public final class AbortScanner {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int CACHE_SIZE_BYTES = 8 << 20;
  private static final int ABORT_HEAP_BYTES = 64;
  private static final int MAX_RUNNING_SCAN_COUNT = 4;

  private record ScanKey(SegmentId segmentId, AbortedInterval interval) {}

  private final EventLoop eventLoop;
  private final SegmentReader reader;
  private final LostMarkers lostMarkers;
  private final ConcurrencyLimiter limiter;
  private final LongAdder scannedBytes;
  private final LruCache<ScanKey, List<AbortedInterval>> abortsByScan;
  private final Map<ScanKey, List<Consumer<Result<List<AbortedInterval>>>>> waitersByScan =
      new HashMap<>();

  AbortScanner(Environment environment, SegmentReader reader, LostMarkers lostMarkers) {
    this.lostMarkers = lostMarkers;
    this.reader = reader;
    eventLoop = environment.eventLoop();
    limiter = new ConcurrencyLimiter(eventLoop, MAX_RUNNING_SCAN_COUNT);
    abortsByScan =
        new LruCache<>(
            environment, CACHE_SIZE_BYTES, aborts -> (aborts.size() + 2L) * ABORT_HEAP_BYTES);
    scannedBytes =
        environment
            .metrics()
            .registerCounter(
                "read_abort_scan_bytes",
                "Bytes that were read to find the aborts of sealed segments.");
  }

  /**
   * Reports, possibly inline, the aborts with sealed markers that overlap the offsets [{@code
   * startOffset}, {@code endOffset}) of {@code segment}, which was listed with its aborts.
   */
  public void findAborts(
      RangeId rangeId,
      SegmentInfo segment,
      long startOffset,
      long endOffset,
      Consumer<Result<Stream<AbortedInterval>>> callback) {
    Map<Boolean, List<AbortedInterval>> byUnlisted =
        AbortedIntervals.streamOverlapping(segment.getAbortsList(), startOffset, endOffset)
            .collect(
                Collectors.partitioningBy(
                    abort -> abort.getProducerId() == AbortedIntervals.UNLISTED_PRODUCER_ID));
    Stream<AbortedInterval> listed = requireNonNull(byUnlisted.get(false)).stream();
    List<AbortedInterval> unlisted = requireNonNull(byUnlisted.get(true));
    var segmentId = new SegmentId(rangeId, segment.getEpoch());
    FanOut.<AbortedInterval, List<AbortedInterval>>collectResults(
        unlisted,
        (interval, done) -> loadAborts(segmentId, segment, interval, done),
        result ->
            callback.accept(
                result.map(scans ->
                    Stream.concat(
                        scans.stream()
                            .flatMap(scanned ->
                                AbortedIntervals.streamOverlapping(
                                    scanned, startOffset, endOffset)),
                        listed))));
  }

  private void loadAborts(
      SegmentId segmentId,
      SegmentInfo segment,
      AbortedInterval interval,
      Consumer<Result<List<AbortedInterval>>> callback) {
    var key = new ScanKey(segmentId, interval);
    List<AbortedInterval> cached = abortsByScan.findValue(key);
    if (cached != null) {
      callback.accept(Result.ofValue(cached));
      return;
    }
    List<Consumer<Result<List<AbortedInterval>>>> waiters =
        waitersByScan.computeIfAbsent(key, _ -> new ArrayList<>());
    waiters.add(callback);
    if (waiters.size() == 1) {
      limiter.<Result<List<AbortedInterval>>>submitTask(
          done ->
              new Scan(segmentId, segment, interval.getMarkerOffset(), done)
                  .readChunk(interval.getFirstOffset()),
          result -> {
            if (result.isSuccess()) {
              abortsByScan.putValue(key, result.getValue());
            }
            waitersByScan.remove(key);
            waiters.forEach(waiter -> waiter.accept(result));
          });
    }
  }

  /** A transaction whose marker may be lost counts as aborted, unless its register has a commit. */
  private final class Scan {
    private final SegmentId segmentId;
    private final SegmentInfo segment;
    private final long lastMarkerOffset;
    private final Consumer<Result<List<AbortedInterval>>> callback;
    private final TransactionTable table = new TransactionTable();

    Scan(
        SegmentId segmentId,
        SegmentInfo segment,
        long lastMarkerOffset,
        Consumer<Result<List<AbortedInterval>>> callback) {
      this.segmentId = segmentId;
      this.segment = segment;
      this.lastMarkerOffset = lastMarkerOffset;
      this.callback = callback;
    }

    void readChunk(long offset) {
      if (offset >= segment.getEndOffset()
          || (offset > lastMarkerOffset && !table.hasOpenTransactionBeforeGap())) {
        if (lastMarkerOffset >= segment.getEndOffset()) {
          // The segment's seal is lost, so no later seal lists the aborts that began in it.
          table.recordGap(segment.getEndOffset());
        }
        table.abortOpenBatchesBeforeGaps();
        lostMarkers.restoreCommits(
            table, result -> callback.accept(result.map(_ -> table.getAborts())));
        return;
      }
      var request =
          ReadSegmentRequest.newBuilder()
              .setSegment(segmentId.toKey())
              .setOffset(offset)
              .setMaxBytes(CHUNK_BYTES);
      reader.readBatches(
          request.build(),
          segment.getReplicasList(),
          Result.forwardFailure(callback, this::processChunk));
    }

    private void processChunk(ByteBuf batches) {
      scannedBytes.add(batches.readableBytes());
      var batch = new BatchView();
      try {
        for (ByteBuf remaining = batches.slice(); remaining.isReadable(); ) {
          Frames.readVerifiedBatch(remaining, batch);
          if (batch.isTransactional()) {
            table.recordBatch(batch, /* nowSeconds= */ 0);
          } else if (batch.getRecordCount() == 0 && batch.getBaseOffset() <= lastMarkerOffset) {
            table.recordGap(batch.getBaseOffset());
          }
        }
      } catch (MalformedDataException e) {
        callback.accept(Result.ofFailure(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage())));
        return;
      }
      table.discardEndedTransactions();
      long nextOffset = batch.getEndOffset();
      // A cached read completes inline, so a direct call would recurse once per read.
      eventLoop.execute(() -> readChunk(nextOffset));
    }
  }
}
