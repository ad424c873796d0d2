package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.membership.Member;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.record.SparseBatchWriter;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.RangeReader;
import io.seglog.replication.ReadableRange;
import io.seglog.replication.TrafficCounter;
import io.seglog.replication.TrafficMeter;
import io.seglog.replication.peer.Routes;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.storage.StoredSegment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link RangeReader}, and serves {@code FIND_OFFSET}. */
public final class RangeReadService implements RangeReader {
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final DataLoopContext context;
  private final RangeLeaders leaders;
  private final ActiveReplicas activeReplicas;
  private final SegmentReader segmentReader;
  private final SegmentLocator locator;
  private final TrafficMeter traffic;
  private final OffsetFinder offsetFinder;

  public RangeReadService(
      DataLoopContext context,
      RangeLeaders leaders,
      ActiveReplicas activeReplicas,
      SegmentReader segmentReader) {
    this.context = context;
    this.activeReplicas = activeReplicas;
    this.leaders = leaders;
    this.segmentReader = segmentReader;
    traffic = context.traffic();
    locator = new SegmentLocator(context.environment(), context.metadata());
    offsetFinder = new OffsetFinder(context.environment().eventLoop(), locator, segmentReader);
    context.rpc().registerMethod(ClientMethods.FIND_OFFSET, this::handleFindOffset);
  }

  @Override
  public void openRange(
      RangeId rangeId, boolean followerAllowed, Consumer<Result<ReadableRange>> callback) {
    openRange(rangeId, followerAllowed, /* offset= */ -1, callback);
  }

  private void openRange(
      RangeId rangeId,
      boolean followerAllowed,
      long offset,
      Consumer<Result<ReadableRange>> callback) {
    if (!followerAllowed) {
      leaders.loadRange(rangeId, offset, result -> callback.accept(result.map(range -> range)));
      return;
    }
    activeReplicas.openFollowedRange(
        rangeId,
        followed -> {
          if (followed == null) {
            openRange(rangeId, /* followerAllowed= */ false, offset, callback);
          } else {
            callback.accept(Result.ofValue(followed));
          }
        });
  }

  @Override
  public void openConfirmedRange(
      RangeId rangeId,
      boolean followerAllowed,
      long offset,
      Consumer<Result<ReadableRange>> callback) {
    // The range can end while it is confirmed, and has no listener yet to report that to.
    Consumer<Long> reopen =
        startOffset ->
            openRange(
                rangeId,
                followerAllowed,
                Result.forwardFailure(
                    callback,
                    range -> {
                      range.raiseStartOffset(startOffset);
                      callback.accept(Result.ofValue(range));
                    }));
    openRange(
        rangeId,
        followerAllowed,
        offset,
        Result.forwardFailure(
            callback,
            range -> {
              // A follower may not have been told of the last commits.
              boolean atEnd = offset >= range.getCommitOffset() && range instanceof LeaderRange;
              if (atEnd || !hasStoredRecords(range, offset)) {
                callback.accept(Result.ofValue(range));
              } else {
                confirmStartOffset(range, Result.forwardFailure(callback, reopen));
              }
            }));
  }

  private static boolean hasStoredRecords(ReadableRange range, long offset) {
    StoredSegment segment = range.findLocalSegment(offset);
    return offset < range.getCommitOffset() || (segment != null && offset < segment.getEndOffset());
  }

  /**
   * A trim tells the current leader, and a delete fences it or its followers. An active range thus
   * needs no shard for this.
   */
  private void confirmStartOffset(ReadableRange range, Consumer<Result<Long>> callback) {
    if (range instanceof LeaderRange leader) {
      leader.confirmCommitOffset(
          result -> callback.accept(result.map(_ -> range.getStartOffset())));
      return;
    }
    Result<Long> redirect = Result.ofFailure(Routes.createRedirect(range.getRoute()));
    Member leader = context.membership().findMember(range.getRoute().getLeaderId());
    if (leader == null) {
      callback.accept(redirect);
      return;
    }
    context
        .rpc()
        .call(
            Endpoint.ofRange(leader.info(), range.getRangeId()),
            ClientMethods.FIND_OFFSET,
            FindOffsetRequest.newBuilder()
                .setRange(range.getRangeId().toKey())
                .setTimestamp(ClientMethods.LATEST_TIMESTAMP)
                .build(),
            CONFIRMATION_TIMEOUT_NANOS,
            result ->
                callback.accept(
                    result.isSuccess()
                        ? result.map(FindOffsetResponse::getStartOffset)
                        : redirect));
  }

  @Override
  public long readCachedBatches(
      ReadableRange range, long offset, int maxBytes, ByteBuf destination) {
    StoredSegment segment = findLocalSegment(range, offset);
    if (segment == null) {
      return offset;
    }
    int startIndex = destination.writerIndex();
    long nextOffset =
        segment.readCachedBatches(offset, getLimitOffset(range, segment), maxBytes, destination);
    countRead(range, destination.writerIndex() - startIndex);
    return nextOffset;
  }

  @Override
  public void readBatches(
      ReadableRange range, long offset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    Consumer<Result<ByteBuf>> countingCallback =
        result -> {
          countRead(range, result.isSuccess() ? result.getValue().readableBytes() : 0);
          callback.accept(result);
        };
    if (range instanceof LeaderRange leader) {
      readLedRange(leader, offset, maxBytes, countingCallback);
    } else {
      readFollowedRange(range, offset, maxBytes, countingCallback);
    }
  }

  private void countRead(ReadableRange range, int sizeBytes) {
    if (range instanceof TrafficCounter counter) {
      traffic.countRead(counter, sizeBytes);
    }
  }

  /** Leaves it to the leader to say that an offset is out of range. */
  private void readFollowedRange(
      ReadableRange range, long offset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    Result<ByteBuf> redirect = Result.ofFailure(Routes.createRedirect(range.getRoute()));
    if (range.isAtEnd(offset)) {
      callback.accept(Result.ofValue(Unpooled.EMPTY_BUFFER));
    } else if (offset < range.getStartOffset() || offset > range.getCommitOffset()) {
      callback.accept(redirect);
    } else {
      readCommittedBatches(
          range,
          offset,
          maxBytes,
          result -> callback.accept(result.isSuccess() ? result : redirect));
    }
  }

  private void readLedRange(
      LeaderRange range, long offset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    if (offset < range.getStartOffset()) {
      callback.accept(
          SegmentLocator.createDeletedOffsetResult(
              range.getRangeId(), offset, range.getStartOffset()));
    } else if (offset < range.getCommitOffset()) {
      readCommittedBatches(range, offset, maxBytes, callback);
    } else if (offset == range.getCommitOffset()) {
      callback.accept(Result.ofValue(Unpooled.EMPTY_BUFFER));
    } else {
      range.confirmCommitOffset(
          Result.forwardFailure(
              callback, commitOffset -> callback.accept(checkOffset(range, offset, commitOffset))));
    }
  }

  @Override
  public void findOffset(
      LeaderRange range, long timestamp, Consumer<Result<FindOffsetResponse>> callback) {
    offsetFinder.findOffset(range, timestamp, callback);
  }

  private void handleFindOffset(RpcCall<FindOffsetRequest, FindOffsetResponse> call) {
    FindOffsetRequest request = call.getRequest();
    RangeId rangeId = RangeId.fromKey(request.getRange());
    if (!context.ownsRange(rangeId) && call.getChannel().getPeerBroker() == null) {
      // The client has the data_loop_count of a replaced broker. Brokers learn it from gossip.
      call.getChannel()
          .sendMessage(MessageType.BROKER_INFO, context.membership().getLocalMember().info());
    }
    leaders.loadRange(
        rangeId,
        Result.forwardFailure(
            call::sendResult,
            range -> findOffset(range, request.getTimestamp(), call::sendResult)));
  }

  private void readCommittedBatches(
      ReadableRange range, long offset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    RangeId rangeId = range.getRangeId();
    Consumer<Consumer<Result<ByteBuf>>> anyReplicaRead =
        done -> readLocatedSegment(rangeId, offset, maxBytes, done);
    StoredSegment localSegment = findLocalSegment(range, offset);
    if (localSegment == null) {
      anyReplicaRead.accept(callback);
      return;
    }
    new HedgedRead(context.environment().eventLoop(), localSegment, anyReplicaRead, callback)
        .readBatches(offset, getLimitOffset(range, localSegment), maxBytes);
  }

  /** Asks the shard if the cached segment fails, since compaction may have replaced it. */
  private void readLocatedSegment(
      RangeId rangeId, long offset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    Runnable listedSegmentRead =
        () ->
            locator.findSegment(
                rangeId,
                offset,
                Result.forwardFailure(
                    callback,
                    segment -> {
                      if (offset < segment.getBaseOffset()) {
                        callback.accept(Result.ofValue(fillGap(offset, segment, maxBytes)));
                      } else {
                        readAnyReplica(rangeId, segment, offset, maxBytes, callback);
                      }
                    }));
    SegmentInfo cached = locator.findCachedSegment(rangeId, offset);
    if (cached == null) {
      listedSegmentRead.run();
    } else {
      readAnyReplica(rangeId, cached, offset, maxBytes, withFallback(callback, listedSegmentRead));
    }
  }

  private static Consumer<Result<ByteBuf>> withFallback(
      Consumer<Result<ByteBuf>> callback, Runnable fallback) {
    return result -> {
      if (result.isSuccess()) {
        callback.accept(result);
      } else {
        fallback.run();
      }
    };
  }

  /** Returns empty batches, with which a client crosses the gap that precedes {@code segment}. */
  private static ByteBuf fillGap(long offset, SegmentInfo segment, int maxBytes) {
    long batchCount = Math.max(1, maxBytes / BatchView.HEADER_SIZE_BYTES);
    return SparseBatchWriter.createEmptyBatches(
        offset,
        Math.min(segment.getBaseOffset(), offset + batchCount * SparseBatchWriter.MAX_OFFSET_COUNT),
        Segments.getFirstEpoch(segment));
  }

  private void readAnyReplica(
      RangeId rangeId,
      SegmentInfo segment,
      long offset,
      int maxBytes,
      Consumer<Result<ByteBuf>> callback) {
    var request =
        ReadSegmentRequest.newBuilder()
            .setSegment(new SegmentId(rangeId, segment.getEpoch()).toKey())
            .setOffset(offset)
            .setMaxBytes(maxBytes);
    segmentReader.readBatches(
        request.build(),
        segment.getReplicasList(),
        result -> {
          if (result.isFailure()) {
            locator.invalidateRange(rangeId);
          }
          callback.accept(result);
        });
  }

  private static Result<ByteBuf> checkOffset(
      LeaderRange range, long offset, long confirmedCommitOffset) {
    return offset <= confirmedCommitOffset
        ? Result.ofValue(Unpooled.EMPTY_BUFFER)
        : Result.ofFailure(
            ErrorCode.OFFSET_OUT_OF_RANGE,
            "offset=%d is above commitOffset=%d of range=%s"
                .formatted(offset, confirmedCommitOffset, range.getRangeId()));
  }

  private static @Nullable StoredSegment findLocalSegment(ReadableRange range, long offset) {
    StoredSegment segment = offset < range.getStartOffset() ? null : range.findLocalSegment(offset);
    return segment != null && offset < getLimitOffset(range, segment) ? segment : null;
  }

  private static long getLimitOffset(ReadableRange range, StoredSegment segment) {
    long limitOffset = Math.min(range.getCommitOffset(), segment.getEndOffset());
    long sealedEndOffset = segment.getSealedEndOffset();
    return sealedEndOffset == StoredSegment.NOT_SEALED
        ? limitOffset
        : Math.min(limitOffset, sealedEndOffset);
  }
}
