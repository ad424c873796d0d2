package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.membership.Member;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ForwardAppend;
import io.seglog.protocol.message.ForwardedAppend;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.rpc.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends, on one loop, the batches that their producers do not send to another broker: those with
 * {@code acks=0}, and those of gateway clients. This broker forwards and retries them.
 */
public final class AppendForwarder {
  private static final Logger LOG = LoggerFactory.getLogger(AppendForwarder.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final AdapterContext context;
  private final LocalAppender localAppender;
  private final KnownRoutes routes;
  private final SequenceAssigner sequenceAssigner;
  private final Map<RangeId, RetryQueue> queuesByRange = new HashMap<>();

  /** The size of the batches that await a retry after their requests have completed. */
  private long detachedBytes;

  private long nextLogNanos;
  private long nextRoundId;

  AppendForwarder(AdapterContext context, LocalAppender localAppender, KnownRoutes routes) {
    this.routes = routes;
    this.localAppender = localAppender;
    sequenceAssigner = new SequenceAssigner(context.getEnvironment().random());
    this.context = context;
    nextLogNanos = context.getNanoTime();
    nextRoundId = (long) context.getMembership().getLocalMember().getBrokerId() << Integer.SIZE;
  }

  /** As {@link io.seglog.replication.RangeLeaders#appendBatch}. */
  void appendBatch(RangeId rangeId, BatchView batch, AppendGroup group, int tag) {
    ForwardOrderGuard.Backlog backlog =
        group.expectsResponse()
            ? null
            : localAppender
                .getOrderGuard()
                .findBacklog(rangeId, group.createOptions(tag).writerKey());
    if (backlog == null) {
      enqueueBatch(rangeId, batch, group, tag);
      return;
    }
    BatchView copy = batch.copyBatch();
    backlog.delayAppend(() -> enqueueBatch(rangeId, copy, group, tag));
  }

  private void enqueueBatch(RangeId rangeId, BatchView batch, AppendGroup group, int tag) {
    RetryQueue queue = queuesByRange.get(rangeId);
    if (queue == null) {
      // Any other client takes this broker for the leader.
      Route route =
          group.usesGateway() ? routes.selectRoute(rangeId, group.getDescribedRoute(tag)) : null;
      queue = new RetryQueue(context, this, rangeId, route);
      queuesByRange.put(rangeId, queue);
    }
    queue.addBatch(batch, group, tag);
  }

  LocalAppender getLocalAppender() {
    return localAppender;
  }

  KnownRoutes getRoutes() {
    return routes;
  }

  /** See {@link RefusedRounds}. An id that repeats after a restart costs one more round. */
  long createRoundId() {
    return nextRoundId++;
  }

  SequenceAssigner getSequenceAssigner() {
    return sequenceAssigner;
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

  /** Batches for one broker and range arrive in call order. {@code callback} may run inline. */
  void forwardBatch(
      int leaderId,
      RangeId rangeId,
      ByteBuf batch,
      ForwardAppend request,
      Consumer<Result<ForwardedAppend>> callback) {
    Member leader = context.getMembership().findMember(leaderId);
    if (leader == null || leader.isDead()) {
      callback.accept(
          Result.ofFailure(ErrorCode.UNREACHABLE, "leaderId=" + leaderId + " is not live"));
      return;
    }
    context
        .localLoop()
        .context()
        .rpc()
        .getPooledChannel(Endpoint.ofRange(leader.info(), rangeId))
        .call(
            ForwardedBatch.METHOD,
            request,
            batch,
            TIMEOUT_NANOS,
            (result, _) -> {
              if (result.isFailure()) {
                context.broker().links().reportFailure(leaderId, result.getFailure());
              }
              callback.accept(result);
            });
  }
}
