package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.membership.Member;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.AbortedInterval;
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
import io.seglog.replication.producer.TransactionTable;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.storage.StoredSegment;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
              // A follower can still receive deleted records. A deposed leader can still commit the
              // records that it has stored, but no later ones.
              if (range instanceof LeaderRange && !hasStoredRecords(range, offset)) {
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
      ReadableRange range, long offset, Isolation isolation, int maxBytes, ByteBuf destination) {
    StoredSegment segment = findLocalSegment(range, offset);
    if (segment == null) {
      return offset;
    }
    long limitOffset = getLimitOffset(range, segment);
    TransactionTable transactions = range.getTransactions();
    if (transactions != null && isolation == Isolation.READ_COMMITTED) {
      limitOffset =
          findUnfilteredEndOffset(
              transactions, offset, Math.min(limitOffset, range.getLastStableOffset()));
      if (limitOffset <= offset) {
        return offset;
      }
    }
    int startIndex = destination.writerIndex();
    long nextOffset = segment.readCachedBatches(offset, limitOffset, maxBytes, destination);
    countRead(range, destination.writerIndex() - startIndex);
    return nextOffset;
  }

  /**
   * Returns an offset of at most {@code limitOffset} up to which no batch from {@code offset} on is
   * aborted.
   */
  private static long findUnfilteredEndOffset(
      TransactionTable transactions, long offset, long limitOffset) {
    return offset < transactions.getSealedAbortEndOffset()
        ? offset
        : AbortedIntervals.streamOverlapping(transactions.getAborts(), offset, limitOffset)
            .mapToLong(AbortedInterval::getFirstOffset)
            .reduce(limitOffset, Math::min);
  }

  @Override
  public void readBatches(
      ReadableRange range,
      long offset,
      Isolation isolation,
      int maxBytes,
      Consumer<Result<ByteBuf>> callback) {
    readUnmeteredBatches(
        range,
        offset,
        isolation,
        maxBytes,
        result -> {
          countRead(range, result.isSuccess() ? result.getValue().readableBytes() : 0);
          callback.accept(result);
        });
  }

  @Override
  public void readUnmeteredBatches(
      ReadableRange range,
      long offset,
      Isolation isolation,
      int maxBytes,
      Consumer<Result<ByteBuf>> callback) {
    TransactionTable transactions = range.getTransactions();
    if (transactions != null
        && isolation == Isolation.READ_COMMITTED
        && offset >= range.getStartOffset()
        && offset < range.getCommitOffset()) {
      readStableBatches(range, transactions, offset, maxBytes, callback);
    } else if (range instanceof LeaderRange leader) {
      readLedRange(leader, offset, maxBytes, callback);
    } else {
      readFollowedRange(range, offset, maxBytes, callback);
    }
  }

  private void readStableBatches(
      ReadableRange range,
      TransactionTable transactions,
      long offset,
      int maxBytes,
      Consumer<Result<ByteBuf>> callback) {
    long limitOffset = range.getLastStableOffset();
    if (offset >= limitOffset) {
      callback.accept(Result.ofValue(Unpooled.EMPTY_BUFFER));
      return;
    }
    Consumer<Result<ByteBuf>> done =
        result ->
            callback.accept(
                result.isSuccess() || range instanceof LeaderRange
                    ? result
                    : Result.ofFailure(Routes.createRedirect(range.getRoute())));
    BiFunction<ByteBuf, Stream<AbortedInterval>, ByteBuf> filter =
        (batches, sealedAborts) -> {
          long endOffset = Frames.findEndOffset(batches, offset);
          return new AbortFilter(
                  Stream.concat(
                      sealedAborts.filter(abort -> abort.getFirstOffset() < endOffset),
                      AbortedIntervals.streamOverlapping(
                          transactions.getAborts(), offset, endOffset)))
              .filterBatches(batches, limitOffset);
        };
    if (offset >= transactions.getSealedAbortEndOffset()) {
      readCommittedBatches(
          range,
          offset,
          maxBytes,
          result -> done.accept(result.map(batches -> filter.apply(batches, Stream.empty()))));
      return;
    }
    // A segment and its aborts come from one listing, because compaction removes both at once.
    RangeId rangeId = range.getRangeId();
    readLocatedSegment(
        rangeId,
        offset,
        transactions.getSealedAbortEndOffset(),
        maxBytes,
        (segment, segmentDone) ->
            segmentReader
                .getAbortScanner()
                .findAborts(
                    rangeId,
                    segment,
                    offset,
                    limitOffset,
                    Result.forwardFailure(
                        segmentDone,
                        aborts ->
                            readAnyReplica(
                                rangeId,
                                segment,
                                offset,
                                maxBytes,
                                result ->
                                    segmentDone.accept(
                                        result.map(batches -> filter.apply(batches, aborts)))))),
        done);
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
      LeaderRange range,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    Runnable search = () -> offsetFinder.findOffset(range, timestamp, isolation, callback);
    if (isolation == Isolation.READ_COMMITTED && timestamp != ClientMethods.EARLIEST_TIMESTAMP) {
      range.resolveTransactions(search);
    } else {
      search.run();
    }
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
            range ->
                findOffset(
                    range,
                    request.getTimestamp(),
                    Isolation.fromFlag(request.getReadCommitted()),
                    call::sendResult)));
  }

  private void readCommittedBatches(
      ReadableRange range, long offset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    RangeId rangeId = range.getRangeId();
    // Another replica can be ahead, with batches of transactions that this one does not know yet.
    long commitOffset = range.getCommitOffset();
    Consumer<Consumer<Result<ByteBuf>>> anyReplicaRead =
        done ->
            readLocatedSegment(
                rangeId,
                offset,
                /* abortEndOffset= */ 0,
                maxBytes,
                (segment, segmentDone) ->
                    readAnyReplica(rangeId, segment, offset, maxBytes, segmentDone),
                result ->
                    done.accept(
                        result.map(
                            batches -> AbortFilter.NONE.filterBatches(batches, commitOffset))));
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
      RangeId rangeId,
      long offset,
      long abortEndOffset,
      int maxBytes,
      BiConsumer<SegmentInfo, Consumer<Result<ByteBuf>>> segmentRead,
      Consumer<Result<ByteBuf>> callback) {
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
                        segmentRead.accept(segment, callback);
                      }
                    }));
    SegmentInfo cached = locator.findCachedSegment(rangeId, offset, abortEndOffset);
    if (cached == null) {
      listedSegmentRead.run();
    } else {
      segmentRead.accept(cached, withFallback(callback, listedSegmentRead));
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
