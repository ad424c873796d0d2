package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.RangeServices;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ForwardAppend.Repetition;
import io.seglog.protocol.message.RetriedSend;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.memory.MemoryTree;

/**
 * The idempotent sends of gateway clients that have failed at this broker, each until its producer
 * continues. Thread-safe, because the producer may reconnect to any loop.
 */
public final class FailedSends {
  private static final int MEMORY_BYTES = 4 << 20;
  private static final int BYTES_PER_BATCH = 320;

  private record Key(RangeId rangeId, long producerId) {}

  /** {@code repetition} describes a next batch with the same records. */
  private record FailedBatch(int baseSequence, BatchDigest digest, Repetition repetition) {}

  private final LruCache<Key, FailedBatch> batchesByKey;

  private record SendKey(long producerId, long recordsHash) {
    SendKey(RetriedSend send) {
      this(send.getProducerId(), send.getRecordsHash());
    }
  }

  private final LruCache<SendKey, Long> layoutHashesBySend;

  public FailedSends(MemoryTree memory) {
    batchesByKey =
        new LruCache<>(
            memory, LruCache.createLockedExecutor(this), MEMORY_BYTES, _ -> BYTES_PER_BATCH);
    layoutHashesBySend =
        new LruCache<>(
            memory, LruCache.createLockedExecutor(this), MEMORY_BYTES, _ -> BYTES_PER_BATCH);
  }

  /** Serves the notices that other gateways send to {@code loop}. Call it on that loop. */
  public void registerReceiver(RangeServices loop) {
    loop.context().rpc().registerNotice(RetriedSendAnnouncer.METHOD, this::recordRetriedSend);
  }

  synchronized boolean awaitsRetry(RetriedSend send) {
    return layoutHashesBySend.findValue(new SendKey(send)) != null;
  }

  synchronized void recordRetriedSend(RetriedSend send) {
    layoutHashesBySend.putValue(new SendKey(send), send.getLayoutHash());
  }

  /**
   * Returns whether {@code send} has the records of a retried request in other partitions, whose
   * leaders cannot recognize them. KafkaJS partitions records without a key anew for each attempt.
   * It matches each recorded request once, because the refusal ends the send.
   */
  synchronized boolean checkRepartitioned(RetriedSend send) {
    var key = new SendKey(send);
    Long layoutHash = layoutHashesBySend.findValue(key);
    layoutHashesBySend.removeValue(key);
    return layoutHash != null && layoutHash != send.getLayoutHash();
  }

  /** Only one batch follows each failure. A further one may be a retry of that batch. */
  synchronized SequenceReuse recordSubmission(
      RangeId rangeId, BatchSequence batch, BatchDigest digest, long failedSendOffset) {
    var key = new Key(rangeId, batch.producerId());
    FailedBatch failed = batchesByKey.findValue(key);
    batchesByKey.removeValue(key);
    if (failed == null || failed.baseSequence() != batch.baseSequence()) {
      return new SequenceReuse(
          digest, /* followsFailedSend= */ false, Repetition.NO_REPETITION, failedSendOffset);
    }
    Repetition repetition =
        failed.digest().equals(digest) ? failed.repetition() : Repetition.NO_REPETITION;
    return new SequenceReuse(digest, /* followsFailedSend= */ true, repetition, failedSendOffset);
  }

  /**
   * {@code isPossibleCopy} is set if the leader refused {@code batch} itself as a possible copy.
   */
  synchronized void recordFailure(
      RangeId rangeId, BatchSequence batch, SequenceReuse reuse, boolean isPossibleCopy) {
    Repetition repetition =
        isPossibleCopy && reuse.repetition() != Repetition.NO_REPETITION
            ? Repetition.OF_REFUSED_REPETITION
            : Repetition.OF_FAILED_SEND;
    batchesByKey.putValue(
        new Key(rangeId, batch.producerId()),
        new FailedBatch(batch.baseSequence(), reuse.digest(), repetition));
  }
}
