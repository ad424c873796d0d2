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
import io.seglog.protocol.message.ForwardAppend.Repetition;
import io.seglog.replication.AppendListener;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.SequenceStatus;
import io.seglog.runtime.limits.LruCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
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
 * fails the send, so the producer's next batch {@link SequenceReuse#followsFailedSend}, and can be
 * stored. KafkaJS ignores the response to an attempt that has timed out, so no refusal proves that
 * the attempts of a send have ended.
 */
public final class SequenceReuseGuard {
  /** {@link ProduceResponder} reports it as {@link EpochGuard#POSSIBLE_DUPLICATE}. */
  private static final Failure POSSIBLE_COPY =
      Failures.create(ErrorCode.DUPLICATE_SEQUENCE, "an earlier attempt may have stored the batch");

  private static final long DISPLACED_RETENTION_NANOS =
      TimeUnit.SECONDS.toNanos(Range.MIN_PRODUCER_RETENTION_SECONDS);

  private static final int DISPLACED_CACHE_BYTES = 1 << 20;
  private static final int COMMITTED_CACHE_BYTES = 4 << 20;
  private static final int BYTES_PER_DIGEST = 256;

  private record Key(RangeId rangeId, long producerId) {}

  private final RangeServices loop;

  /**
   * The batches that have competed for a sequence and may be stored, with the time of that. Their
   * sends may still retry them under any sequence. The maps are immutable and not empty.
   */
  private final LruCache<Key, Map<BatchDigest, Long>> displacedNanosByProducer =
      new LruCache<>(DISPLACED_CACHE_BYTES, batches -> (batches.size() + 1L) * BYTES_PER_DIGEST);

  /** The last batches that this loop has committed for each producer, oldest first. */
  private final LruCache<Key, List<CommittedBatch>> committedBatchesByProducer =
      new LruCache<>(COMMITTED_CACHE_BYTES, batches -> (batches.size() + 1L) * BYTES_PER_DIGEST);

  public SequenceReuseGuard(RangeServices loop) {
    this.loop = loop;
  }

  /** As {@link io.seglog.replication.RangeLeaders#appendBatch}. */
  void appendBatch(
      RangeId rangeId,
      BatchView batch,
      @Nullable SequenceReuse reuse,
      AppendListener listener,
      int tag) {
    AppendListener guarded =
        reuse == null
            ? listener
            : new GuardedAppend(
                new Key(rangeId, batch.getProducerId()), batch.getBaseTimestamp(), reuse, listener);
    loop.leaders().appendBatch(rangeId, batch, guarded, tag);
  }

  private List<CommittedBatch> listCommittedBatches(Key key) {
    return Objects.requireNonNullElse(committedBatchesByProducer.findValue(key), List.of());
  }

  private void addCommittedBatch(Key key, CommittedBatch batch) {
    var batches = new ArrayList<>(listCommittedBatches(key));
    if (batches.isEmpty() || batch.baseOffset() > batches.getLast().baseOffset()) {
      if (batches.size() == ProducerTable.RETAINED_BATCH_COUNT) {
        batches.removeFirst();
      }
      batches.add(batch);
      committedBatchesByProducer.putValue(key, batches);
    }
  }

  private void addDisplacedBatches(Key key, List<BatchDigest> digests) {
    Map<BatchDigest, Long> known = displacedNanosByProducer.findValue(key);
    Map<BatchDigest, Long> displaced = known == null ? new HashMap<>() : new HashMap<>(known);
    digests.forEach(digest -> displaced.put(digest, getNanoTime()));
    setDisplacedBatches(key, displaced);
  }

  private void removeDisplacedBatches(Key key, BiPredicate<BatchDigest, Long> filter) {
    Map<BatchDigest, Long> known = displacedNanosByProducer.findValue(key);
    if (known != null) {
      var displaced = new HashMap<>(known);
      displaced.entrySet().removeIf(entry -> filter.test(entry.getKey(), entry.getValue()));
      setDisplacedBatches(key, displaced);
    }
  }

  private boolean equalsDisplacedBatch(Key key, BatchDigest digest) {
    removeDisplacedBatches(key, (_, nanos) -> getNanoTime() - nanos > DISPLACED_RETENTION_NANOS);
    Map<BatchDigest, Long> displaced = displacedNanosByProducer.findValue(key);
    return displaced != null && displaced.containsKey(digest);
  }

  private void setDisplacedBatches(Key key, Map<BatchDigest, Long> displaced) {
    if (displaced.isEmpty()) {
      displacedNanosByProducer.removeValue(key);
    } else {
      displacedNanosByProducer.putValue(key, Map.copyOf(displaced));
    }
  }

  private static long findNewestOffset(long[] offsets) {
    return offsets.length == 0 ? SequenceReuse.NO_OFFSET : offsets[offsets.length - 1];
  }

  private long getNanoTime() {
    return loop.context().environment().clock().getNanoTime();
  }

  private final class GuardedAppend implements AppendListener {
    private final Key key;
    private final long baseTimestamp;
    private final SequenceReuse reuse;
    private final AppendListener listener;

    /** The base offset of the producer's newest batch when {@link #comparison} was started. */
    private long comparedOffset;

    /** The last complete comparison. */
    private @Nullable ReusedSequenceComparison comparison;

    /** The digest of this batch, if its admission has added that to the displaced ones. */
    private @Nullable BatchDigest admittedDigest;

    GuardedAppend(Key key, long baseTimestamp, SequenceReuse reuse, AppendListener listener) {
      this.baseTimestamp = baseTimestamp;
      this.key = key;
      this.reuse = reuse;
      this.listener = listener;
    }

    @Override
    public @Nullable SequenceStatus reviseSequenceStatus(
        int tag,
        LeaderRange range,
        BatchView batch,
        SequenceStatus status,
        ProducerTable producers) {
      // A batch that waits for a new segment is checked again.
      revokeAdmission();
      if (!producers.repeatsSequence(batch)) {
        return equalsDisplacedBatch(key, reuse.digest()) ? refuseBatch(tag) : status;
      }
      long[] offsets = producers.listRetainedOffsets(key.producerId());
      long newestOffset = findNewestOffset(offsets);
      if (newestOffset >= range.getCommitOffset()) {
        requestRetry(tag, "an earlier batch is still pending");
        return null;
      }
      long overlappedOffset =
          producers.findOverlappedOffset(batch).orElse(ReusedSequenceComparison.NOT_RETAINED);
      // A delayed batch may have been stored during the comparison.
      if (comparison == null || newestOffset != comparedOffset) {
        startComparison(tag, range, batch, offsets, overlappedOffset);
        return null;
      }
      boolean displacesNewest = overlappedOffset == newestOffset;
      boolean isEqual = comparison.getOutcome() == Outcome.EQUAL && status == SequenceStatus.RETRY;
      // The batch of a failed send can stand for a new send only while it ends the range.
      boolean mayBeNewSend =
          reuse.repetition() != Repetition.NO_REPETITION
              && displacesNewest
              && (comparison.displacesRemovedBatch()
                  || range.getCommitOffset() > newestOffset + batch.getRecordCount());
      if (isEqual && !mayBeNewSend) {
        return status;
      }
      if (equalsDisplacedBatch(key, reuse.digest())) {
        return refuseBatch(tag);
      }
      if (isEqual) {
        // The producer may have ignored the first error. Refusing every repetition would stop it.
        return reuse.repetition() == Repetition.OF_REFUSED_REPETITION
            ? SequenceStatus.NEXT
            : refuseBatch(tag);
      }
      if (displacesNewest && newestOffset == reuse.failedSendOffset()) {
        // The producer has stored nothing since a send that it does not retry.
        return SequenceStatus.NEXT;
      }
      boolean isNewer = comparison.isNewerThan(producers.findMaxTimestamp(key.producerId()));
      return admitBatch(comparison, displacesNewest, isNewer)
          ? SequenceStatus.NEXT
          : refuseBatch(tag);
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
      addCommittedBatch(key, new CommittedBatch(baseOffset, reuse.digest(), baseTimestamp));
      listener.onAppendCommitted(tag, baseOffset, range);
    }

    @Override
    public void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
      listener.onAppendUncommitted(tag, epoch, baseOffset, failure);
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      if (!Failures.isOutcomeUnknown(failure)) {
        revokeAdmission();
      }
      listener.onAppendFailed(tag, failure);
    }

    /** Returns whether a repeated sequence must be stored, and adds the digests for its retries. */
    private boolean admitBatch(
        ReusedSequenceComparison comparison, boolean displacesNewest, boolean isNewer) {
      // A delayed request can follow a failed send too. If a later attempt has stored its records,
      // they are in a displaced batch or after the overlapped one, and the request is not newer.
      boolean isAdmitted =
          comparison.getOutcome() == Outcome.DIFFERENT
              || (reuse.followsFailedSend() && (displacesNewest || isNewer));
      if (isAdmitted) {
        addDisplacedBatches(key, comparison.getDisplacedDigests());
        admittedDigest = reuse.digest();
      }
      // If this attempt has timed out, the next one must not be stored as a new send.
      if (isAdmitted || isNewer || comparison.displacesRemovedBatch()) {
        addDisplacedBatches(key, List.of(reuse.digest()));
      }
      return isAdmitted;
    }

    /** Lets another attempt store a batch that was admitted but not stored. */
    private void revokeAdmission() {
      if (admittedDigest != null) {
        removeDisplacedBatches(key, (digest, _) -> digest.equals(admittedDigest));
        admittedDigest = null;
      }
    }

    private void startComparison(
        int tag, LeaderRange range, BatchView batch, long[] offsets, long overlappedOffset) {
      var copy = new BatchView();
      copy.wrapBuffer(Unpooled.buffer(batch.getSizeBytes()), 0);
      batch.copyBytesTo(copy.getBuffer());
      var started =
          new ReusedSequenceComparison(
              loop.reader(),
              range,
              copy,
              reuse.digest(),
              listCommittedBatches(key),
              offsets,
              overlappedOffset);
      Consumer<Result<Outcome>> callback =
          result -> {
            if (result.isFailure()) {
              requestRetry(tag, result.getFailure().getMessage());
              return;
            }
            comparedOffset = findNewestOffset(offsets);
            comparison = started;
            loop.leaders().appendBatch(key.rangeId(), copy, this, tag);
          };
      loop.getEventLoop().execute(() -> started.compareBatches(callback));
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
