package io.seglog.kafka.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.OpenWatch;
import io.seglog.protocol.message.RangeNotice;
import io.seglog.protocol.message.RangeWatchRequest;
import io.seglog.protocol.message.ReadWatch;
import io.seglog.protocol.message.Route;
import io.seglog.replication.ReadableRange;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.storage.StoredSegment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A range on another broker, as one reader sees it. That broker pushes the commit offset, and sends
 * batches only on request, so a paused or slow reader costs no buffer and no bandwidth.
 */
public final class RemoteRange implements ReadableRange {
  /** Covers a replica that does not answer the other broker, and a read from the next one. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final WatchLink link;
  private final RangeRouter router;
  private final RangeId rangeId;
  private final long watchId;
  private @Nullable Listener listener;
  private @Nullable Failure endCause;
  private Route route = Route.getDefaultInstance();
  private int topicFirstEpoch;
  private long startOffset;
  private long commitOffset;
  private long lastStableOffset;

  RemoteRange(WatchLink link, RangeRouter router, RangeId rangeId) {
    this.link = link;
    this.router = router;
    this.rangeId = rangeId;
    watchId = link.addWatch(this);
  }

  void openWatch(OpenWatch request, Consumer<Result<ReadableRange>> callback) {
    callSource(
        RangeWatchRequest.newBuilder().setOpen(request),
        result -> {
          Failure failure = result.isFailure() ? result.getFailure() : endCause;
          if (failure == null) {
            callback.accept(Result.ofValue(this));
          } else {
            close();
            callback.accept(Result.ofFailure(failure));
          }
        });
  }

  /** As {@link io.seglog.replication.RangeReader#readBatches}. */
  public void readBatches(
      long offset, Isolation isolation, int maxBytes, Consumer<Result<ByteBuf>> callback) {
    callSource(
        RangeWatchRequest.newBuilder()
            .setRead(
                ReadWatch.newBuilder()
                    .setOffset(offset)
                    .setMaxBytes(maxBytes)
                    .setReadCommitted(isolation == Isolation.READ_COMMITTED)),
        callback);
  }

  /** Ends the range if the other broker cannot confirm that it still leads. */
  public void checkLeadership() {
    callSource(
        RangeWatchRequest.newBuilder().setConfirm(Empty.getDefaultInstance()),
        result -> {
          if (result.isFailure()) {
            endWatch(result.getFailure());
          }
        });
  }

  public void close() {
    listener = null;
    if (link.removeWatch(watchId)) {
      callSource(RangeWatchRequest.newBuilder().setClose(Empty.getDefaultInstance()), _ -> {});
    }
  }

  @Override
  public RangeId getRangeId() {
    return rangeId;
  }

  @Override
  public Route getRoute() {
    return route;
  }

  @Override
  public long getStartOffset() {
    return startOffset;
  }

  @Override
  public void raiseStartOffset(long offset) {
    startOffset = Math.max(startOffset, offset);
  }

  @Override
  public int getTopicFirstEpoch() {
    return topicFirstEpoch;
  }

  @Override
  public long getCommitOffset() {
    return commitOffset;
  }

  @Override
  public long getLastStableOffset() {
    return lastStableOffset;
  }

  @Override
  public @Nullable TransactionTable getTransactions() {
    return null;
  }

  /** The other broker decides what a read beyond the known commit offset returns. */
  @Override
  public boolean isAtEnd(long offset) {
    return offset == commitOffset;
  }

  @Override
  public @Nullable StoredSegment findLocalSegment(long offset) {
    return null;
  }

  @Override
  public void addListener(Listener addedListener) {
    listener = addedListener;
  }

  /** Closes the range, which has only one listener. */
  @Override
  public void removeListener(Listener removedListener) {
    close();
  }

  void handleNotice(RangeNotice notice) {
    if (notice.hasEndCause()) {
      link.removeWatch(watchId);
      endWatch(notice.getEndCause());
      return;
    }
    if (notice.hasRoute()) {
      route = notice.getRoute();
      topicFirstEpoch = notice.getTopicFirstEpoch();
    }
    raiseStartOffset(notice.getStartOffset());
    long newStableOffset = notice.getCommitOffset() - notice.getUnstableOffsetCount();
    if (notice.getCommitOffset() > commitOffset || newStableOffset > lastStableOffset) {
      commitOffset = Math.max(commitOffset, notice.getCommitOffset());
      lastStableOffset = Math.max(lastStableOffset, newStableOffset);
      if (listener != null) {
        listener.onCommit();
      }
    }
  }

  void endWatch(Failure cause) {
    endCause = cause;
    Listener lastListener = listener;
    close();
    if (lastListener != null) {
      var _ = router.recordFailure(rangeId, route, cause);
      lastListener.onRangeEnd(cause);
    }
  }

  private void callSource(RangeWatchRequest.Builder request, Consumer<Result<ByteBuf>> callback) {
    link.getChannel()
        .call(
            GatewayMethods.WATCH_RANGE,
            request.setWatchId(watchId).build(),
            Unpooled.EMPTY_BUFFER,
            CALL_TIMEOUT_NANOS,
            (result, batches) -> {
              if (result.isSuccess()) {
                handleNotice(result.getValue());
              }
              callback.accept(result.map(_ -> batches));
            });
  }
}
