package io.seglog.kafka.produce;

import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.produce.ReusedSequenceComparison.Outcome;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.SequenceStatus;
import io.seglog.runtime.limits.LruCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches to the ranges of one loop, and acknowledges a repeated sequence of idempotent
 * KafkaJS only if its records are the stored ones. Confined to that loop.
 *
 * <p>KafkaJS rewinds the sequences of every request that fails, also of its stored batches, and the
 * next send takes them. A batch with other records is stored, which restarts the producer's state
 * at its sequence on every replica, and displaces the batch that had the sequence.
 *
 * <p>A batch that may be a copy fails with an unknown outcome, as in {@link EpochGuard}. That error
 * fails the send, so the producer's next batch is {@link SequenceReuse#AFTER_FAILED_SEND}, and is
 * stored.
 */
public final class SequenceReuseGuard {
  /** {@link ProduceResponder} reports it as {@link EpochGuard#POSSIBLE_DUPLICATE}. */
  private static final Failure POSSIBLE_COPY =
      Failures.create(ErrorCode.DUPLICATE_SEQUENCE, "an earlier attempt may have stored the batch");

  private static final long NO_OFFSET = -1;
  private static final long DISPLACED_RETENTION_NANOS =
      TimeUnit.SECONDS.toNanos(Range.MIN_PRODUCER_RETENTION_SECONDS);

  private static final int DISPLACED_CACHE_BYTES = 1 << 20;
  private static final int BYTES_PER_DIGEST = 256;

  private record Key(RangeId rangeId, long producerId) {}

  private final RangeServices loop;

  /**
   * When each batch was displaced whose send may still retry it under a later sequence. The maps
   * are immutable and not empty.
   */
  private final LruCache<Key, Map<BatchDigest, Long>> displacedNanosByProducer =
      new LruCache<>(DISPLACED_CACHE_BYTES, batches -> (batches.size() + 1L) * BYTES_PER_DIGEST);

  public SequenceReuseGuard(RangeServices loop) {
    this.loop = loop;
  }

  /** As {@link io.seglog.replication.RangeLeaders#appendBatch}. */
  void appendBatch(
      RangeId rangeId, BatchView batch, SequenceReuse reuse, AppendListener listener, int tag) {
    AppendListener guarded =
        reuse == SequenceReuse.NONE
            ? listener
            : new GuardedAppend(new Key(rangeId, batch.getProducerId()), reuse, listener);
    loop.leaders().appendBatch(rangeId, batch, guarded, tag);
  }

  private void addDisplacedBatches(Key key, List<BatchDigest> digests) {
    Map<BatchDigest, Long> known = displacedNanosByProducer.findValue(key);
    Map<BatchDigest, Long> displaced = known == null ? new HashMap<>() : new HashMap<>(known);
    digests.forEach(digest -> displaced.put(digest, getNanoTime()));
    setDisplacedBatches(key, displaced);
  }

  /** Returns whether {@code batch} equals a displaced one, which then matches no further batch. */
  private boolean removeDisplacedBatch(Key key, BatchView batch) {
    Map<BatchDigest, Long> known = displacedNanosByProducer.findValue(key);
    if (known == null) {
      return false;
    }
    var displaced = new HashMap<>(known);
    long nowNanos = getNanoTime();
    displaced.values().removeIf(nanos -> nowNanos - nanos > DISPLACED_RETENTION_NANOS);
    boolean isCopy =
        displaced.keySet().stream().anyMatch(other -> other.recordCount() == batch.getRecordCount())
            && displaced.remove(BatchDigest.computeDigest(batch)) != null;
    setDisplacedBatches(key, displaced);
    return isCopy;
  }

  private void setDisplacedBatches(Key key, Map<BatchDigest, Long> displaced) {
    if (displaced.isEmpty()) {
      displacedNanosByProducer.removeValue(key);
    } else {
      displacedNanosByProducer.putValue(key, Map.copyOf(displaced));
    }
  }

  private long getNanoTime() {
    return loop.context().environment().clock().getNanoTime();
  }

  private final class GuardedAppend implements AppendListener {
    private final Key key;
    private final boolean followsFailedSend;
    private final AppendListener listener;

    /** The base offset of the producer's newest batch when {@link #outcome} was determined. */
    private long comparedOffset = NO_OFFSET;

    private Outcome outcome = Outcome.POSSIBLE_COPY;
    private List<BatchDigest> displacedDigests = List.of();

    GuardedAppend(Key key, SequenceReuse reuse, AppendListener listener) {
      this.key = key;
      this.listener = listener;
      followsFailedSend = reuse == SequenceReuse.AFTER_FAILED_SEND;
    }

    @Override
    public @Nullable SequenceStatus reviseSequenceStatus(
        int tag,
        LeaderRange range,
        BatchView batch,
        SequenceStatus status,
        ProducerTable producers) {
      if (!producers.repeatsSequence(batch)) {
        return removeDisplacedBatch(key, batch) ? refuseBatch(tag) : status;
      }
      long[] offsets = producers.listRetainedOffsets(key.producerId());
      long newestOffset = offsets.length == 0 ? NO_OFFSET : offsets[offsets.length - 1];
      if (newestOffset >= range.getCommitOffset()) {
        requestRetry(tag, "an earlier batch is still pending");
        return null;
      }
      OptionalLong overlappedOffset = producers.findOverlappedOffset(batch);
      if (overlappedOffset.isEmpty()) {
        return admitBatch(tag, batch, /* mayBeCopy= */ true);
      }
      // A delayed batch may have been stored during the comparison.
      if (newestOffset != comparedOffset) {
        startComparison(tag, range, batch, offsets, overlappedOffset.getAsLong());
        return null;
      }
      if (outcome == Outcome.EQUAL && status == SequenceStatus.RETRY) {
        return status;
      }
      return admitBatch(tag, batch, outcome != Outcome.DIFFERENT);
    }

    @Override
    public long getWriterKey(long producerId) {
      return listener.getWriterKey(producerId);
    }

    @Override
    public boolean mayAwaitSegment(int tag) {
      return listener.mayAwaitSegment(tag);
    }

    @Override
    public BatchOrder getBatchOrder(int tag) {
      return listener.getBatchOrder(tag);
    }

    @Override
    public boolean maySkipSequences(int tag) {
      return listener.maySkipSequences(tag);
    }

    @Override
    public void onResendRequired(int tag, LeaderRange range) {
      listener.onResendRequired(tag, range);
    }

    @Override
    public void onAppendTime(int tag, long timeMillis) {
      listener.onAppendTime(tag, timeMillis);
    }

    @Override
    public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
      listener.onAppendCommitted(tag, baseOffset, range);
    }

    @Override
    public void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
      listener.onAppendUncommitted(tag, epoch, baseOffset, failure);
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      listener.onAppendFailed(tag, failure);
    }

    /** Returns NEXT for a repeated sequence that must be stored, or refuses it and returns null. */
    private @Nullable SequenceStatus admitBatch(int tag, BatchView batch, boolean mayBeCopy) {
      boolean isRefused = removeDisplacedBatch(key, batch) || (mayBeCopy && !followsFailedSend);
      // A failed send has no retry. After a refusal, the next batch displaces the same ones.
      if (!followsFailedSend) {
        addDisplacedBatches(key, displacedDigests);
      }
      return isRefused ? refuseBatch(tag) : SequenceStatus.NEXT;
    }

    private void startComparison(
        int tag, LeaderRange range, BatchView batch, long[] offsets, long overlappedOffset) {
      var copy = new BatchView();
      copy.wrapBuffer(Unpooled.buffer(batch.getSizeBytes()), 0);
      batch.copyBytesTo(copy.getBuffer());
      var comparison =
          new ReusedSequenceComparison(loop.reader(), range, copy, offsets, overlappedOffset);
      Consumer<Result<Outcome>> callback =
          result -> {
            if (result.isFailure()) {
              requestRetry(tag, result.getFailure().getMessage());
              return;
            }
            comparedOffset = offsets[offsets.length - 1];
            outcome = result.getValue();
            displacedDigests = comparison.getDisplacedDigests();
            loop.leaders().appendBatch(key.rangeId(), copy, this, tag);
          };
      loop.getEventLoop().execute(() -> comparison.compareBatches(callback));
    }

    private @Nullable SequenceStatus refuseBatch(int tag) {
      listener.onAppendFailed(tag, POSSIBLE_COPY);
      return null;
    }

    private void requestRetry(int tag, String reason) {
      listener.onAppendFailed(
          tag, Failures.createOverloaded("cannot check the repeated sequence yet: " + reason, 0));
    }
  }
}
