package io.seglog.client.consumer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.client.common.BrokerLink;
import io.seglog.client.common.RangeRoute;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a range's sealed segments directly from their replicas.
 *
 * <p>Where a read ends is unknown until it returns. To keep several in flight, a segment is divided
 * into offset intervals by its mean record size, and each read asks for slightly more bytes than
 * its interval should need. A surplus is delivered and then skipped, and a shortfall is read again.
 */
final class CatchUpReader implements Cancellable {
  static final int PIPELINE_DEPTH = 4;

  private static final int PAGE_SEGMENT_COUNT = 64;
  private static final int MIN_SURPLUS_BYTES = 4 << 10;
  private static final long LIST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The offsets {@code [startOffset, endOffset)} of one segment. */
  private static final class Interval {
    final SegmentInfo segment;
    final long startOffset;
    final long endOffset;
    final int maxBytes;
    int reservedBytes;

    /** The replicas that have not failed, best first. Shared by the intervals of a segment. */
    final List<Integer> brokerIds;

    // The target and the offset of the latest read.
    int brokerId;
    long requestedOffset;

    /** Batches that arrived before those of an earlier interval. */
    @Nullable ByteBuf bufferedBatches;

    Interval(
        SegmentInfo segment,
        long startOffset,
        long endOffset,
        int maxBytes,
        List<Integer> brokerIds) {
      this.segment = segment;
      this.startOffset = startOffset;
      this.endOffset = endOffset;
      this.maxBytes = maxBytes;
      this.brokerIds = brokerIds;
    }
  }

  private record UnreadSegment(SegmentInfo info, List<Integer> brokerIds) {}

  private final ConsumerContext context;
  private final Assignment assignment;
  private final RangeRoute route;
  private final ArrayDeque<UnreadSegment> segments = new ArrayDeque<>();
  private final ArrayDeque<Interval> intervals = new ArrayDeque<>(PIPELINE_DEPTH);
  private long requestedEndOffset;
  private int retryDelayMillis;
  private boolean expectsSmallBatches;
  private boolean cancelled;

  CatchUpReader(ConsumerContext context, Assignment assignment, RangeRoute route) {
    this.context = context;
    this.assignment = assignment;
    this.route = route;
    requestedEndOffset = assignment.getNextOffset();
  }

  void listSegments() {
    var request =
        ListSegments.newBuilder()
            .setRange(route.getRangeId().toKey())
            .setFromOffset(requestedEndOffset)
            .setLimit(PAGE_SEGMENT_COUNT);
    context
        .client()
        .getControlClient()
        .executeOperation(
            Operation.newBuilder().setListSegments(request),
            LIST_TIMEOUT_NANOS,
            result -> {
              if (!cancelled) {
                handlePage(result.map(OperationResult::getSegmentPage));
              }
            });
  }

  /** Requests the next interval. */
  void startRead() {
    UnreadSegment unread = segments.getFirst();
    SegmentInfo segment = unread.info();
    long meanRecordBytes =
        Math.max(
            1,
            Math.ceilDiv(segment.getSizeBytes(), segment.getEndOffset() - segment.getBaseOffset()));
    long recordCount =
        Math.clamp(
            context.flowControl().getMaxReadBytes() / meanRecordBytes,
            1,
            segment.getEndOffset() - requestedEndOffset);
    long expectedBytes = recordCount * meanRecordBytes;
    int maxBytes = (int) (expectedBytes + Math.max(MIN_SURPLUS_BYTES, expectedBytes / 16));
    var interval =
        new Interval(
            segment,
            requestedEndOffset,
            requestedEndOffset + recordCount,
            maxBytes,
            unread.brokerIds());
    intervals.add(interval);
    long maxBatchBytes = Math.min(route.getMaxBatchBytes(), segment.getSizeBytes());
    interval.reservedBytes =
        context.flowControl().reserveReadBytes(maxBytes, maxBatchBytes, expectsSmallBatches);
    advanceRequestedEnd(interval.endOffset);
    requestMoreReads();
    sendRead(interval, maxBytes);
  }

  @Override
  public void cancel() {
    cancelled = true;
    context.flowControl().cancelRequest(this);
    intervals.forEach(interval -> context.flowControl().releaseReadBytes(interval.reservedBytes));
    intervals.clear();
  }

  private void handlePage(Result<SegmentPage> result) {
    if (result.isFailure()) {
      assignment.handleFailure(result.getFailure());
      return;
    }
    SegmentPage page = result.getValue();
    route.updateRoute(page.getRoute());
    if (requestedEndOffset < page.getStartOffset()) {
      assignment.handleFailure(
          Failures.create(
              ErrorCode.OFFSET_OUT_OF_RANGE,
              "offset=%d is below startOffset=%d"
                  .formatted(requestedEndOffset, page.getStartOffset())));
    } else if (requestedEndOffset < Segments.getFirstBaseOffset(page)) {
      assignment.skipGap(Segments.getFirstBaseOffset(page));
    } else {
      queueSegments(page);
    }
  }

  /** Queues the sealed segments of {@code page} that precede its first gap. */
  private void queueSegments(SegmentPage page) {
    long endOffset = requestedEndOffset;
    for (SegmentInfo segment : page.getSegmentsList()) {
      if (segment.getBaseOffset() <= endOffset && segment.getEndOffset() > endOffset) {
        segments.add(new UnreadSegment(segment, rankReplicas(segment)));
        endOffset = segment.getEndOffset();
      }
    }
    if (segments.isEmpty()) {
      assignment.handleFailure(
          Failures.create(
              ErrorCode.RANGE_UNAVAILABLE, "no sealed segment holds offset=" + requestedEndOffset));
    } else {
      context.flowControl().requestRead(this);
    }
  }

  /** Prefers complete replicas, then those in the client's data center, then any at random. */
  private List<Integer> rankReplicas(SegmentInfo segment) {
    List<Integer> indexes =
        new ArrayList<>(IntStream.range(0, segment.getReplicasCount()).boxed().toList());
    Collections.shuffle(indexes, context.client().getEnvironment().random());
    indexes.sort(
        Comparator.<Integer, Boolean>comparing(
                index -> (segment.getCompleteReplicaMask() & (1 << index)) == 0)
            .thenComparing(index ->
                !context.client().isInLocalDatacenter(segment.getReplicas(index).getBrokerId())));
    return new ArrayList<>(
        indexes.stream().map(index -> segment.getReplicas(index).getBrokerId()).toList());
  }

  private void advanceRequestedEnd(long offset) {
    requestedEndOffset = offset;
    while (!segments.isEmpty() && offset >= segments.getFirst().info().getEndOffset()) {
      segments.remove();
    }
  }

  private void requestMoreReads() {
    if (!segments.isEmpty() && intervals.size() < PIPELINE_DEPTH && !mayOverlapLastRead()) {
      context.flowControl().requestRead(this);
    } else {
      context.flowControl().cancelRequest(this);
    }
  }

  /** Responses hold whole batches, so short reads of one segment would return the same ones. */
  private boolean mayOverlapLastRead() {
    Interval last = intervals.peekLast();
    return last != null
        && last.endOffset < last.segment.getEndOffset()
        && context.flowControl().areReadsShortened();
  }

  private void resendRead(Interval interval) {
    sendRead(interval, context.flowControl().limitReadBytes(interval.maxBytes));
  }

  private void sendRead(Interval interval, int maxBytes) {
    var segmentId = new SegmentId(route.getRangeId(), interval.segment.getEpoch());
    var request =
        ReadSegmentRequest.newBuilder()
            .setSegment(segmentId.toKey())
            .setOffset(
                Math.clamp(
                    assignment.getNextOffset(), interval.startOffset, interval.endOffset - 1))
            .setMaxBytes(maxBytes)
            .build();
    interval.brokerIds.sort(Comparator.comparing(context.penalties()::isPenalized));
    for (int brokerId : interval.brokerIds) {
      BrokerLink link = route.findAvailableLink(context.client().getCallLinks(), brokerId);
      if (link != null) {
        interval.brokerId = brokerId;
        interval.requestedOffset = request.getOffset();
        ReadWindow.Read read = context.flowControl().beginRead(maxBytes);
        link.call(
            ClientMethods.READ_SEGMENT,
            request,
            read.timeoutNanos(),
            (result, batches) -> {
              context.flowControl().endRead(read, result);
              handleRead(interval, result, batches);
            });
        return;
      }
    }
    assignment.handleFailure(
        Failures.create(
                ErrorCode.REPLICA_UNAVAILABLE,
                "no replica of segment=" + segmentId + " can be read")
            .toBuilder()
            .setRetryDelayMillis(retryDelayMillis)
            .build());
  }

  private void handleRead(Interval interval, Result<Empty> result, ByteBuf batches) {
    if (result.hasErrorCode(ErrorCode.TIMEOUT)) {
      context.penalties().penalizeBroker(interval.brokerId);
    }
    if (cancelled) {
      return;
    }
    if (result.hasErrorCode(ErrorCode.NOT_AUTHORIZED)) {
      assignment.handleFailure(result.getFailure());
    } else if (result.isFailure()) {
      // Only the shard can say that an offset is gone, so any other failure is this replica's own.
      retryDelayMillis = Math.max(retryDelayMillis, result.getFailure().getRetryDelayMillis());
      readFromNextReplica(interval);
    } else if (!interval.equals(intervals.getFirst())) {
      interval.bufferedBatches = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches));
    } else {
      ByteBuf nextBatches = batches;
      while (nextBatches != null && deliverFirstInterval(nextBatches)) {
        nextBatches = intervals.getFirst().bufferedBatches;
      }
    }
  }

  /** Returns whether the first interval is complete and another one has taken its position. */
  private boolean deliverFirstInterval(ByteBuf batches) {
    Interval interval = intervals.getFirst();
    interval.bufferedBatches = null;
    expectsSmallBatches = batches.readableBytes() <= interval.maxBytes;
    Failure failure =
        assignment.deliverBatches(
            batches, interval.segment.getEndOffset(), interval.segment.hasFirstEpoch());
    if (cancelled) {
      return false;
    }
    if (failure != null && !Failures.isRetryable(failure)) {
      assignment.handleFailure(failure);
    } else if (assignment.getNextOffset() >= interval.endOffset) {
      completeFirstInterval();
      return !intervals.isEmpty();
    } else if (failure != null || assignment.getNextOffset() <= interval.requestedOffset) {
      readFromNextReplica(interval);
    } else {
      resendRead(interval);
    }
    return false;
  }

  private void completeFirstInterval() {
    context.flowControl().releaseReadBytes(intervals.remove().reservedBytes);
    advanceRequestedEnd(Math.max(requestedEndOffset, assignment.getNextOffset()));
    requestMoreReads();
    if (intervals.isEmpty() && segments.isEmpty()) {
      assignment.startNextStep();
    }
  }

  private void readFromNextReplica(Interval interval) {
    context.replicaFailoverCount().increment();
    interval.brokerIds.remove(Integer.valueOf(interval.brokerId));
    resendRead(interval);
  }
}
