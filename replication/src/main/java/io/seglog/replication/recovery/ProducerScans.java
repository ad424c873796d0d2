package io.seglog.replication.recovery;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.storage.StoredSegment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Rebuilds producer state by reading a local replica that this incarnation did not follow. After a
 * restart of all replicas every active segment needs this, so only a few scans run at a time.
 */
final class ProducerScans {
  private static final int MAX_RUNNING_SCAN_COUNT = 8;

  /**
   * Adds the batches of {@code stored} in [{@code startOffset}, {@code endOffset}) to {@code
   * table}. A later seal makes it fail. An earlier one may be unknown to a recovered shard.
   */
  record Scan(
      StoredSegment stored,
      long startOffset,
      long endOffset,
      ProducerTable table,
      Consumer<Result<Empty>> callback,
      boolean wasSealed) {
    Scan(
        StoredSegment stored,
        long startOffset,
        long endOffset,
        ProducerTable table,
        Consumer<Result<Empty>> callback) {
      this(
          stored,
          startOffset,
          endOffset,
          table,
          callback,
          stored.getSealedEndOffset() != StoredSegment.NOT_SEALED);
    }
  }

  private final PeerContext context;
  private final LongAdder scanCount;
  private final LongAdder scannedBytes;
  private final Queue<Scan> waitingScans = new ArrayDeque<>();
  private final BatchView batch = new BatchView();
  private int runningScanCount;

  ProducerScans(PeerContext context) {
    this.context = context;
    scanCount =
        context.registerCounter(
            "replication_producer_scans", "Replicas that were read to rebuild producer state.");
    scannedBytes =
        context.registerCounter(
            "replication_scanned_bytes", "Bytes that were read to rebuild producer state.");
  }

  void submitScan(Scan scan) {
    if (scan.startOffset() == scan.endOffset()) {
      scan.callback().accept(Result.DONE);
    } else {
      waitingScans.add(scan);
      startNextScan();
    }
  }

  private void startNextScan() {
    if (runningScanCount < MAX_RUNNING_SCAN_COUNT && !waitingScans.isEmpty()) {
      runningScanCount++;
      scanCount.increment();
      Scan scan = waitingScans.remove();
      scheduleRead(scan, scan.startOffset());
    }
  }

  /** Reads in a new task, because a cached read completes inline. */
  private void scheduleRead(Scan scan, long offset) {
    context.getEventLoop().execute(() -> readChunk(scan, offset));
  }

  private void readChunk(Scan scan, long offset) {
    if (offset >= scan.endOffset()) {
      finishScan(scan, Result.DONE);
    } else if (!scan.wasSealed()
        && scan.stored().getSealedEndOffset() != StoredSegment.NOT_SEALED) {
      finishScan(
          scan, Result.ofFailure(ErrorCode.RANGE_UNAVAILABLE, "another broker sealed the segment"));
    } else {
      scan.stored()
          .readBatches(
              offset,
              scan.endOffset(),
              LocalTails.CHUNK_BYTES,
              /* urgent= */ true,
              result -> onChunk(scan, offset, result));
    }
  }

  private void onChunk(Scan scan, long offset, Result<ByteBuf> result) {
    if (result.hasErrorCode(ErrorCode.OVERLOADED)) {
      long delayNanos =
          TimeUnit.MILLISECONDS.toNanos(1L + result.getFailure().getRetryDelayMillis());
      context.getEventLoop().schedule(delayNanos, () -> readChunk(scan, offset));
    } else if (result.isFailure()) {
      finishScan(scan, Result.ofFailure(result.getFailure()));
    } else {
      ByteBuf batches = result.getValue().duplicate();
      scannedBytes.add(batches.readableBytes());
      while (batches.isReadable()) {
        Frames.readVerifiedBatch(batches, batch);
        scan.table().recordBatch(batch, context.ticker().getSeconds());
      }
      scan.table().discardEndedTransactions();
      scheduleRead(scan, batch.getEndOffset());
    }
  }

  private void finishScan(Scan scan, Result<Empty> result) {
    runningScanCount--;
    startNextScan();
    scan.callback().accept(result);
  }
}
