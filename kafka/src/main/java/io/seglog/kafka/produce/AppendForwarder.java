package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.membership.Member;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ForwardAppend;
import io.seglog.protocol.message.ForwardedAppend;
import io.seglog.protocol.message.RangeKey;
import io.seglog.replication.AppendListener;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.LeaderRange;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends, on one loop, the batches whose producers cannot be trusted to retry: those with {@code
 * acks=0}, and those that may be from KafkaJS. This broker retries for them, also at other brokers.
 */
public final class AppendForwarder {
  private static final Logger LOG = LoggerFactory.getLogger(AppendForwarder.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final RpcMethod<ForwardAppend, ForwardedAppend> FORWARD_APPEND =
      new RpcMethod<>(MessageType.FORWARD_APPEND, ForwardAppend.parser(), ForwardedAppend.parser());

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final AdapterContext context;
  private final SequenceReuseGuard reuseGuard;
  private final ForwardOrderGuard orderGuard;
  private final SequenceAssigner sequenceAssigner;
  private final Map<RangeId, RetryQueue> queuesByRange = new HashMap<>();

  /** The size of the batches that await a retry after their requests have completed. */
  private long detachedBytes;

  private long nextLogNanos;

  AppendForwarder(
      AdapterContext context, SequenceReuseGuard reuseGuard, ForwardOrderGuard orderGuard) {
    this.orderGuard = orderGuard;
    sequenceAssigner = new SequenceAssigner(context.getEnvironment().random());
    this.reuseGuard = reuseGuard;
    this.context = context;
    nextLogNanos = context.getNanoTime();
  }

  /** Serves the batches that other brokers forward to {@code loop}. Call it on that loop. */
  public static void registerReceiver(
      RangeServices loop, SequenceReuseGuard reuseGuard, ForwardOrderGuard orderGuard) {
    loop.context()
        .rpc()
        .registerMethod(FORWARD_APPEND, call -> appendForwardedBatch(reuseGuard, orderGuard, call));
  }

  /** As {@link io.seglog.replication.RangeLeaders#appendBatch}. */
  void appendBatch(RangeId rangeId, BatchView batch, AppendGroup group, int tag) {
    ForwardOrderGuard.Backlog backlog =
        group.expectsResponse()
            ? null
            : orderGuard.findBacklog(rangeId, group.getWriterKey(BatchView.NO_PRODUCER_ID));
    if (backlog == null) {
      enqueueBatch(rangeId, batch, group, tag);
      return;
    }
    var copy = new BatchView();
    copy.wrapBuffer(Unpooled.buffer(batch.getSizeBytes()), 0);
    batch.copyBytesTo(copy.getBuffer());
    backlog.delayAppend(() -> enqueueBatch(rangeId, copy, group, tag));
  }

  private void enqueueBatch(RangeId rangeId, BatchView batch, AppendGroup group, int tag) {
    queuesByRange
        .computeIfAbsent(
            rangeId, _ -> new RetryQueue(context, this, reuseGuard, sequenceAssigner, rangeId))
        .addBatch(batch, group, tag);
  }

  /** Logs, at a limited rate, a failure of which a producer with {@code acks=0} never learns. */
  void logDroppedBatch(RangeId rangeId, Failure failure) {
    if (context.getNanoTime() - nextLogNanos >= 0) {
      nextLogNanos = context.getNanoTime() + LOG_INTERVAL_NANOS;
      LOG.warn(
          "a batch with acks=0 for range={} may not be stored: code={}, message={}",
          rangeId,
          failure.getCode(),
          Failures.quoteText(failure.getMessage()));
    }
  }

  void removeQueue(RangeId rangeId) {
    queuesByRange.remove(rangeId);
  }

  boolean hasDetachedBatches() {
    return detachedBytes > 0;
  }

  boolean tryReserveBytes(int sizeBytes) {
    boolean fits = detachedBytes + sizeBytes <= context.getLoopMemoryBytes() / 4;
    detachedBytes += fits ? sizeBytes : 0;
    return fits;
  }

  void releaseBytes(int sizeBytes) {
    detachedBytes -= sizeBytes;
  }

  /**
   * Batches for one broker and range arrive in call order. {@code callback} may run inline, and
   * gets {@code UNSUPPORTED} if {@code needsOffset} is set and the leader would not report one.
   */
  void forwardBatch(
      int leaderId,
      RangeId rangeId,
      ByteBuf batch,
      boolean needsOffset,
      ForwardAppend.Builder request,
      Consumer<Result<ForwardedAppend>> callback) {
    Member leader = context.getMembership().findMember(leaderId);
    if (leader == null || leader.isDead()) {
      callback.accept(
          Result.ofFailure(ErrorCode.UNREACHABLE, "leaderId=" + leaderId + " is not live"));
      return;
    }
    if (needsOffset && !leader.hasCurrentProtocol()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.UNSUPPORTED,
              "leaderId=" + leaderId + " runs an earlier release, and needs a direct connection"));
      return;
    }
    RangeKey key = rangeId.toKey();
    context
        .localLoop()
        .context()
        .rpc()
        .getPooledChannel(Endpoint.ofRange(leader.info(), rangeId))
        .call(
            FORWARD_APPEND,
            request
                .setTopicHigh(key.getTopicHigh())
                .setTopicLow(key.getTopicLow())
                .setIndex(key.getIndex())
                .setAwaitsSeal(true)
                .build(),
            batch,
            TIMEOUT_NANOS,
            (result, _) -> callback.accept(result));
  }

  private static void appendForwardedBatch(
      SequenceReuseGuard reuseGuard,
      ForwardOrderGuard orderGuard,
      RpcCall<ForwardAppend, ForwardedAppend> call) {
    ForwardAppend request = call.getRequest();
    var batch = new BatchView();
    Frames.readBatch(call.getAttachment(), batch);
    var rangeId = new RangeId(request.getTopicHigh(), request.getTopicLow(), request.getIndex());
    ForwardOrderGuard.Backlog backlog =
        request.hasWriterKey()
            ? orderGuard.recordForwardedBatch(
                rangeId, request.getWriterKey(), request.getMaxAgeNanos())
            : null;
    var response = ForwardedAppend.newBuilder();
    var responder =
        new AppendListener() {
          @Override
          public long getWriterKey(long producerId) {
            return request.getHasAssignedProducer() ? BatchView.NO_PRODUCER_ID : producerId;
          }

          @Override
          public BatchOrder getBatchOrder(int tag) {
            return request.getIsOldest() ? BatchOrder.OLDEST : BatchOrder.UNCHECKED;
          }

          @Override
          public boolean maySkipSequences(int tag) {
            return request.getIsOldest();
          }

          @Override
          public void onAppendTime(int tag, long timeMillis) {
            response.setAppendTimeMillis(timeMillis);
          }

          @Override
          public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
            if (backlog != null) {
              backlog.recordCommit();
            }
            call.sendResponse(
                response.setBaseOffset(baseOffset).setStartOffset(range.getStartOffset()).build());
          }

          @Override
          public void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
            if (request.getAwaitsSeal()) {
              call.sendResponse(
                  response.setBaseOffset(baseOffset).setUncommittedEpoch(epoch).build());
            } else {
              call.sendFailure(failure);
            }
          }

          @Override
          public void onAppendFailed(int tag, Failure failure) {
            call.sendFailure(failure);
          }
        };
    reuseGuard.appendBatch(rangeId, batch, readSequenceReuse(request, batch), responder, 0);
  }

  static ForwardAppend.Builder describeSequenceReuse(@Nullable SequenceReuse reuse) {
    ForwardAppend.Builder request = ForwardAppend.newBuilder();
    if (reuse != null) {
      request
          .setMayReuseSequence(true)
          .setFollowsFailedSend(reuse.followsFailedSend())
          .setRepetition(reuse.repetition());
      if (reuse.failedSendOffset() != SequenceReuse.NO_OFFSET) {
        request.setFailedSendOffset(reuse.failedSendOffset());
      }
    }
    return request;
  }

  private static @Nullable SequenceReuse readSequenceReuse(ForwardAppend request, BatchView batch) {
    if (!request.getMayReuseSequence()) {
      return null;
    }
    return new SequenceReuse(
        BatchDigest.computeDigest(batch),
        request.getFollowsFailedSend(),
        request.getRepetition(),
        request.hasFailedSendOffset() ? request.getFailedSendOffset() : SequenceReuse.NO_OFFSET);
  }
}
