package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.RangeServices;
import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.RedirectedBatch;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.rpc.Endpoint;
import java.util.concurrent.TimeUnit;

/**
 * The batches that other brokers have recently redirected to this one. Such a batch arrives here as
 * a resend, so it needs no resend request. A notice that is late or lost costs only that request.
 * Thread-safe, because the batch may arrive on any loop.
 */
public final class RedirectedBatches {
  private static final RpcMethod<RedirectedBatch, Empty> ANNOUNCE_REDIRECT =
      new RpcMethod<>(MessageType.ANNOUNCE_REDIRECT, RedirectedBatch.parser(), Empty.parser());

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MEMORY_BYTES = 4 << 20;
  private static final int BYTES_PER_BATCH = 256;

  private final LruCache<RedirectedBatch, Boolean> batches;

  public RedirectedBatches(MemoryTree memory) {
    batches =
        new LruCache<>(
            memory, LruCache.createLockedExecutor(this), MEMORY_BYTES, _ -> BYTES_PER_BATCH);
  }

  /** Serves the notices that other brokers send to {@code loop}. Call it on that loop. */
  public void registerReceiver(RangeServices loop) {
    loop.context().rpc().registerNotice(ANNOUNCE_REDIRECT, this::addBatch);
  }

  /** Tells {@code leaderId} that a batch will come to it. Call it on {@code loop}. */
  static void announceRedirect(
      RangeServices loop, int leaderId, RangeId rangeId, BatchSequence sequence) {
    Member leader = loop.context().membership().findMember(leaderId);
    if (leader != null && !leader.isDead()) {
      loop.context()
          .rpc()
          .call(
              Endpoint.ofRange(leader.info(), rangeId),
              ANNOUNCE_REDIRECT,
              createNotice(rangeId, sequence),
              TIMEOUT_NANOS,
              _ -> {});
    }
  }

  synchronized boolean containsBatch(RangeId rangeId, BatchSequence sequence) {
    return batches.findValue(createNotice(rangeId, sequence)) != null;
  }

  private synchronized void addBatch(RedirectedBatch batch) {
    batches.putValue(batch, true);
  }

  private static RedirectedBatch createNotice(RangeId rangeId, BatchSequence sequence) {
    return RedirectedBatch.newBuilder()
        .setRange(rangeId.toKey())
        .setProducerId(sequence.producerId())
        .setProducerEpoch(sequence.epoch())
        .setBaseSequence(sequence.baseSequence())
        .build();
  }
}
