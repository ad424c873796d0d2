package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.membership.Member;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.Route;
import io.seglog.replication.AppendListener;
import io.seglog.replication.LeaderRange;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import java.util.concurrent.TimeUnit;

/**
 * Passes one batch with {@code acks=0} to the range's leader if this broker no longer leads it,
 * because its producer gets no redirect and never retries. The listener still gets the local
 * failure, once the leader has answered.
 */
public final class AppendForwarder implements AppendListener {
  private static final RpcMethod<RangeKey, Empty> FORWARD_APPEND =
      new RpcMethod<>(MessageType.FORWARD_APPEND, RangeKey.parser(), Empty.parser());

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_ATTEMPT_COUNT = 50;

  private final RangeServices loop;
  private final RangeId rangeId;
  private final ByteBuf batch;
  private final AppendListener listener;
  private int attemptCount;

  AppendForwarder(RangeServices loop, RangeId rangeId, BatchView batch, AppendListener listener) {
    this.loop = loop;
    this.rangeId = rangeId;
    this.listener = listener;
    this.batch = Unpooled.buffer(batch.getSizeBytes());
    batch.copyBytesTo(this.batch);
  }

  /** Serves the batches that other brokers forward to {@code loop}. Call it on that loop. */
  public static void registerReceiver(RangeServices loop) {
    loop.context().rpc().registerMethod(FORWARD_APPEND, call -> appendForwardedBatch(loop, call));
  }

  @Override
  public boolean mayAwaitSegment(int tag) {
    return listener.mayAwaitSegment(tag);
  }

  @Override
  public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
    listener.onAppendCommitted(tag, baseOffset, range);
  }

  @Override
  public void onAppendFailed(int tag, Failure failure) {
    if (failure.getCode() == ErrorCode.NOT_LEADER && failure.hasRoute()) {
      forwardBatch(failure.getRoute(), () -> listener.onAppendFailed(tag, failure));
    } else {
      listener.onAppendFailed(tag, failure);
    }
  }

  private void forwardBatch(Route route, Runnable callback) {
    Member leader = loop.context().membership().findMember(route.getLeaderId());
    if (leader == null || ++attemptCount > MAX_ATTEMPT_COUNT) {
      callback.run();
      return;
    }
    loop.context()
        .rpc()
        .getPooledChannel(Endpoint.ofRange(leader.info(), rangeId))
        .call(
            FORWARD_APPEND,
            rangeId.toKey(),
            batch,
            TIMEOUT_NANOS,
            (result, _) -> {
              // Only these refusals are retried, because they mean that nothing was stored.
              if (result.hasErrorCode(ErrorCode.NOT_LEADER)
                  || result.hasErrorCode(ErrorCode.OVERLOADED)) {
                retryForwarding(route, result.getFailure().getRoute(), callback);
              } else {
                callback.run();
              }
            });
  }

  private void retryForwarding(Route route, Route hintedRoute, Runnable callback) {
    if (hintedRoute.getEpoch() > route.getEpoch()) {
      forwardBatch(hintedRoute, callback);
    } else {
      loop.getEventLoop().schedule(RETRY_DELAY_NANOS, () -> forwardBatch(route, callback));
    }
  }

  private static void appendForwardedBatch(RangeServices loop, RpcCall<RangeKey, Empty> call) {
    var batch = new BatchView();
    Frames.readBatch(call.getAttachment(), batch);
    var responder =
        new AppendListener() {
          @Override
          public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
            call.sendResponse(Empty.getDefaultInstance());
          }

          @Override
          public void onAppendFailed(int tag, Failure failure) {
            call.sendFailure(failure);
          }
        };
    loop.leaders().appendBatch(RangeId.fromKey(call.getRequest()), batch, responder, 0);
  }
}
