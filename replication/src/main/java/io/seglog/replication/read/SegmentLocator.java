package io.seglog.replication.read;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the segment that holds an offset, and caches the sealed segment last found per range for
 * one {@linkplain Segments#READ_LEASE_NANOS read lease}.
 */
final class SegmentLocator {
  private static final int CACHE_SIZE_BYTES = 1 << 20;
  private static final int ENTRY_SIZE_BYTES = 512;

  private static final int ABORT_SIZE_BYTES = 64;

  /**
   * {@code info} has the aborts whose markers are below {@code sealedEndOffset}. Its offsets below
   * {@code startOffset} are deleted.
   */
  private record CachedSegment(
      SegmentInfo info, long startOffset, long sealedEndOffset, long listedAtNanos) {}

  /** A session has few concurrent reads, which must not all wait for an unavailable shard. */
  private final ShardMonitor shardMonitor;

  private final Clock clock;
  private final LruCache<RangeId, CachedSegment> cachedSegments;

  SegmentLocator(Environment environment, MetadataService metadata) {
    clock = environment.clock();
    cachedSegments =
        new LruCache<>(
            environment,
            CACHE_SIZE_BYTES,
            cached -> ENTRY_SIZE_BYTES + (long) cached.info().getAbortsCount() * ABORT_SIZE_BYTES);
    shardMonitor = new ShardMonitor(environment, metadata, "read_shortened_listings");
  }

  /** The result has all aborts with markers up to {@code abortEndOffset}. */
  @Nullable SegmentInfo findCachedSegment(RangeId rangeId, long offset, long abortEndOffset) {
    CachedSegment cached = cachedSegments.findValue(rangeId);
    return cached != null
            && cached.sealedEndOffset() > abortEndOffset
            && offset >= Math.max(cached.info().getBaseOffset(), cached.startOffset())
            && offset < cached.info().getEndOffset()
            && clock.getNanoTime() - cached.listedAtNanos() < Segments.READ_LEASE_NANOS
        ? cached.info()
        : null;
  }

  /**
   * Asks the shard for the segment of a committed offset or, for one in a gap, the segment that
   * follows, even if that has not opened. Fails with {@code OFFSET_OUT_OF_RANGE} if it is deleted.
   */
  void findSegment(RangeId rangeId, long offset, Consumer<Result<SegmentInfo>> callback) {
    long listedAtNanos = clock.getNanoTime();
    listFirstSegment(
        ListSegments.newBuilder()
            .setRange(rangeId.toKey())
            .setFromOffset(offset)
            .setIncludesAborts(true),
        Result.forwardFailure(
            callback,
            page -> callback.accept(selectSegment(rangeId, offset, page, listedAtNanos))));
  }

  /** Evicts the cached segment, whose replicas may have been deleted or replaced. */
  void invalidateRange(RangeId rangeId) {
    cachedSegments.removeValue(rangeId);
  }

  /** Asks the shard for the start offset and the first segment that matches {@code request}. */
  void listFirstSegment(ListSegments.Builder request, Consumer<Result<SegmentPage>> callback) {
    listSegments(request.setLimit(1), callback);
  }

  void listSegments(ListSegments.Builder request, Consumer<Result<SegmentPage>> callback) {
    shardMonitor.submitRead(
        Operation.newBuilder().setListSegments(request).build(),
        result -> callback.accept(result.map(OperationResult::getSegmentPage)));
  }

  static <T> Result<T> createDeletedOffsetResult(RangeId rangeId, long offset, long startOffset) {
    return Result.ofFailure(
        ErrorCode.OFFSET_OUT_OF_RANGE,
        "offset=%d is below startOffset=%d of range=%s".formatted(offset, startOffset, rangeId));
  }

  private Result<SegmentInfo> selectSegment(
      RangeId rangeId, long offset, SegmentPage page, long listedAtNanos) {
    if (offset < page.getStartOffset()) {
      return createDeletedOffsetResult(rangeId, offset, page.getStartOffset());
    }
    if (page.getSegmentsCount() == 0 && offset < page.getSealedEndOffset()) {
      return Result.ofValue(
          SegmentInfo.newBuilder()
              .setEpoch(page.getRoute().getEpoch())
              .setBaseOffset(page.getSealedEndOffset())
              .build());
    }
    if (page.getSegmentsCount() == 0) {
      return Result.ofFailure(
          ErrorCode.RANGE_UNAVAILABLE,
          "no segment of range=%s holds offset=%d".formatted(rangeId, offset));
    }
    SegmentInfo segment = page.getSegments(0);
    if (segment.hasEndOffset()) {
      cachedSegments.putValue(
          rangeId,
          new CachedSegment(
              segment, page.getStartOffset(), page.getSealedEndOffset(), listedAtNanos));
    }
    return Result.ofValue(segment);
  }
}
