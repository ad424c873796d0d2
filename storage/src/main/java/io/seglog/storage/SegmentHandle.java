package io.seglog.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.runtime.network.SharedBuffer;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.inventory.Replica;
import io.seglog.storage.log.BatchRun;
import io.seglog.storage.log.TailCache;
import io.seglog.storage.read.ReadScheduler;
import java.util.function.Consumer;

/** Connects one {@link Replica} to the tail cache, the log and the disk readers of its store. */
final class SegmentHandle implements StoredSegment {
  /** Number of batches that one skip link of the tail cache spans. */
  private static final int SKIP_INTERVAL = 64;

  final Replica replica;
  private final LogStore store;
  private long lastAddress = TailCache.NO_ADDRESS;
  private long lastSkipAddress = TailCache.NO_ADDRESS;

  /** The batch that the previous read found. The next read often starts at it or its successor. */
  private long readAddress = TailCache.NO_ADDRESS;

  private int batchCount;

  /** No batch before this offset is cached, which saves catch-up reads a search of the cache. */
  private long evictedEndOffset;

  SegmentHandle(LogStore store, Replica replica) {
    this.store = store;
    this.replica = replica;
  }

  @Override
  public SegmentId getSegmentId() {
    return replica.segmentId;
  }

  @Override
  public long getBaseOffset() {
    return replica.baseOffset;
  }

  @Override
  public long getEndOffset() {
    return replica.endOffset;
  }

  @Override
  public long getSizeBytes() {
    return replica.sizeBytes;
  }

  @Override
  public long getMaxTimestamp() {
    return replica.maxTimestamp;
  }

  @Override
  public long appendBatch(BatchView batch) {
    if (replica.deleted) {
      // The batch is not stored, so its write sequence must never become durable.
      return Long.MAX_VALUE;
    }
    BatchRun run = store.appendedRun;
    run.describeBatch(batch, TailCache.NO_ADDRESS);
    if (run.baseOffset != replica.endOffset || run.endOffset <= run.baseOffset) {
      throw new AssertionError(
          "segmentId=%s: a batch with baseOffset=%d and offsetCount=%d cannot follow endOffset=%d"
              .formatted(
                  replica.segmentId,
                  batch.getBaseOffset(),
                  batch.getOffsetCount(),
                  replica.endOffset));
    }
    boolean hasSkipLink = batchCount++ % SKIP_INTERVAL == 0;
    lastAddress =
        store.cache.appendBatch(
            batch, lastAddress, hasSkipLink ? lastSkipAddress : TailCache.NO_ADDRESS);
    if (hasSkipLink) {
      lastSkipAddress = lastAddress;
    }
    run.address = lastAddress;
    return store.log.appendBatch(replica, run);
  }

  @Override
  public void markSealed(long sealedEndOffset) {
    if (sealedEndOffset != replica.sealedEndOffset) {
      store.changeReplica(replica, SegmentEvent.Type.SEAL, sealedEndOffset);
    }
  }

  @Override
  public long getSealedEndOffset() {
    return replica.sealedEndOffset;
  }

  @Override
  public long readCachedBatches(long offset, long limitOffset, int maxBytes, ByteBuf destination) {
    long address = findCachedBatch(offset, limitOffset);
    if (address == TailCache.NO_ADDRESS) {
      return offset;
    }
    return destination instanceof SharedBuffer references
        ? store.cache.shareBatches(address, limitOffset, maxBytes, references)
        : store.cache.copyBatches(address, limitOffset, maxBytes, destination);
  }

  @Override
  public void readBatches(
      long offset,
      long limitOffset,
      int maxBytes,
      boolean urgent,
      Consumer<Result<ByteBuf>> callback) {
    ReadScheduler.Kind kind = urgent ? ReadScheduler.Kind.URGENT : ReadScheduler.Kind.ORDINARY;
    readCacheOrDisk(
        new ReadScheduler.Request(
            replica,
            offset,
            limitOffset,
            maxBytes,
            kind,
            Long.MAX_VALUE,
            /* shared= */ false,
            callback));
  }

  @Override
  public void readSharedBatches(
      long offset,
      long limitOffset,
      int maxBytes,
      long maxQueueNanos,
      Consumer<Result<ByteBuf>> callback) {
    readCacheOrDisk(
        new ReadScheduler.Request(
            replica,
            offset,
            limitOffset,
            maxBytes,
            ReadScheduler.Kind.ORDINARY,
            maxQueueNanos,
            /* shared= */ true,
            callback));
  }

  private void readCacheOrDisk(ReadScheduler.Request request) {
    if (findCachedBatch(request.offset(), request.limitOffset()) == TailCache.NO_ADDRESS) {
      store.reads.submitRead(request);
      return;
    }
    ByteBufAllocator allocator = store.context.environment().allocator();
    ByteBuf batches = request.shared() ? new SharedBuffer(allocator) : allocator.buffer();
    readCachedBatches(request.offset(), request.limitOffset(), request.maxBytes(), batches);
    request.callback().accept(Result.ofValue(batches));
    batches.release();
  }

  @Override
  public void scrubBatches(
      long offset, long limitOffset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    // Only a durable batch is in an index. A stopped log may never store the cached ones.
    store.log.awaitDurability(
        Result.forwardFailure(
            callback,
            _ ->
                store.reads.submitRead(
                    new ReadScheduler.Request(
                        replica,
                        offset,
                        limitOffset,
                        maxBytes,
                        ReadScheduler.Kind.SCRUB,
                        Long.MAX_VALUE,
                        /* shared= */ false,
                        callback))));
  }

  @Override
  public long findScanOffset(long timestamp) {
    return replica.findScanOffset(timestamp);
  }

  @Override
  public boolean hasHungRead() {
    return store.reads.hasHungRead(replica);
  }

  @Override
  public boolean isDamaged() {
    return replica.damaged;
  }

  @Override
  public boolean isDeleted() {
    return replica.deleted;
  }

  private long findCachedBatch(long offset, long limitOffset) {
    if (offset < replica.baseOffset || offset >= limitOffset || limitOffset > replica.endOffset) {
      throw new AssertionError(
          "segmentId=%s: [offset=%d, limitOffset=%d) is empty or outside [%d, %d)"
              .formatted(
                  replica.segmentId, offset, limitOffset, replica.baseOffset, replica.endOffset));
    }
    TailCache cache = store.cache;
    if (replica.deleted || offset < evictedEndOffset || !cache.isCached(lastAddress)) {
      return TailCache.NO_ADDRESS;
    }
    long address = cache.findBatch(lastAddress, readAddress, offset);
    if (cache.getBaseOffset(address) > offset) {
      evictedEndOffset = cache.getBaseOffset(address);
      return TailCache.NO_ADDRESS;
    }
    readAddress = address;
    return address;
  }
}
