package io.seglog.kafka.produce;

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
import io.seglog.replication.AppendOptions;
import io.seglog.replication.AppendOptions.RecordCheck;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.SequenceConflict;
import io.seglog.runtime.limits.LruCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches to the ranges of one loop, and acknowledges a repeated sequence of a gateway
 * client only if its records are the stored ones. Confined to that loop.
 *
 * <p>KafkaJS rewinds the sequences of every request that fails, also of its stored batches, and the
 * next send takes them. kafka-python and Java before 2.4 do so for a batch that fails. A batch with
 * other records is stored, which restarts the producer's state at its sequence on every replica,
 * and displaces the batch that had the sequence.
 *
 * <p>A batch that may be a copy fails with an unknown outcome, as in {@link EpochGuard}. That error
 * fails the send, so the producer's next batch {@link SequenceReuse#followsFailedSend}, and can be
 * stored. KafkaJS ignores the response to an attempt that has timed out, so no refusal proves that
 * the attempts of a send have ended.
 */
final class SequenceReuseGuard {
  /** {@link ProduceResponder} reports it as {@link EpochGuard#POSSIBLE_DUPLICATE}. */
  private static final Failure POSSIBLE_COPY =
      Failures.create(ErrorCode.DUPLICATE_SEQUENCE, "an earlier attempt may have stored the batch");

  private static final long DISPLACED_RETENTION_NANOS =
      TimeUnit.SECONDS.toNanos(Range.MIN_PRODUCER_RETENTION_SECONDS);

  private static final int DISPLACED_CACHE_BYTES = 1 << 20;
  private static final int COMMITTED_CACHE_BYTES = 4 << 20;
  private static final int BYTES_PER_DIGEST = 256;

  /** What a batch with a repeated sequence is. */
  private enum Identity {
    RETRY,
    NEW_BATCH,
    UNKNOWN
  }

  private record Key(RangeId rangeId, long producerId) {}

  private final RangeServices loop;

  /**
   * The batches that have competed for a sequence and may be stored, with the time of that. Their
   * sends may still retry them under any sequence. The maps are immutable and not empty.
   */
  private final LruCache<Key, Map<BatchDigest, Long>> displacedNanosByProducer;

  /** The last batches that this loop has committed for each producer, oldest first. */
  private final LruCache<Key, List<CommittedBatch>> committedBatchesByProducer;

  SequenceReuseGuard(RangeServices loop) {
    this.loop = loop;
    displacedNanosByProducer =
        new LruCache<>(
            loop.context().environment(),
            DISPLACED_CACHE_BYTES,
            batches -> (batches.size() + 1L) * BYTES_PER_DIGEST);
    committedBatchesByProducer =
        new LruCache<>(
            loop.context().environment(),
            COMMITTED_CACHE_BYTES,
            batches -> (batches.size() + 1L) * BYTES_PER_DIGEST);
  }

  /** As {@link LocalAppender#appendBatch}. */
  void appendBatch(
      RangeId rangeId,
      BatchView batch,
      AppendOptions options,
      SequenceReuse reuse,
      KafkaAppendListener listener,
      int tag) {
    var key = new Key(rangeId, batch.getProducerId());
    new GuardedAppend(key, batch.getBaseTimestamp(), options, reuse, listener)
        .submitBatch(tag, batch);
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

  private long getNanoTime() {
    return loop.context().environment().clock().getNanoTime();
  }

  private final class GuardedAppend extends ComparingListener {
    private final Key key;
    private final long baseTimestamp;
    private final SequenceReuse reuse;
    private final AppendOptions options;

    /** The base offset of the producer's newest batch when {@link #comparison} was started. */
    private long comparedOffset;

    /** The last complete comparison. */
    private @Nullable ReusedSequenceComparison comparison;

    /** The digest of this batch, if its admission has added that to the displaced ones. */
    private @Nullable BatchDigest admittedDigest;

    GuardedAppend(
        Key key,
        long baseTimestamp,
        AppendOptions options,
        SequenceReuse reuse,
        KafkaAppendListener listener) {
      super(listener);
      this.baseTimestamp = baseTimestamp;
      this.key = key;
      this.options = options;
      this.reuse = reuse;
    }

    /** A displaced batch may be a copy under any sequence. */
    void submitBatch(int tag, BatchView batch) {
      RecordCheck check =
          equalsDisplacedBatch(key, reuse.digest())
              ? RecordCheck.EVERY_BATCH
              : RecordCheck.REPEATED_SEQUENCE;
      loop.leaders().appendBatch(key.rangeId(), batch, options.withRecordCheck(check), this, tag);
    }

    @Override
    public void onComparisonRequired(
        int tag, LeaderRange range, BatchView batch, SequenceConflict conflict) {
      // The verdict of an admitted batch can lapse while it waits for a new segment.
      revokeAdmission();
      long newestOffset = conflict.retained().getNewestOffset();
      if (!conflict.repeatsSequence()) {
        if (equalsDisplacedBatch(key, reuse.digest())) {
          listener.onAppendFailed(tag, POSSIBLE_COPY);
        } else {
          submitBatch(tag, batch);
        }
      } else if (newestOffset >= range.getCommitOffset()) {
        requestRetry(tag, "an earlier batch is still pending");
      } else if (comparison == null || newestOffset != comparedOffset) {
        // A delayed batch may have been stored during the last comparison.
        startComparison(tag, range, batch.copyBatch(), conflict);
      } else {
        Identity identity = identifyBatch(range, batch, conflict, comparison);
        if (identity == Identity.UNKNOWN) {
          listener.onAppendFailed(tag, POSSIBLE_COPY);
          return;
        }
        AppendOptions decided =
            options
                .withRecordCheck(RecordCheck.EVERY_BATCH)
                .withVerdict(newestOffset, identity == Identity.NEW_BATCH);
        loop.leaders().appendBatch(key.rangeId(), batch, decided, this, tag);
      }
    }

    @Override
    public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
      addCommittedBatch(key, new CommittedBatch(baseOffset, reuse.digest(), baseTimestamp));
      super.onAppendCommitted(tag, baseOffset, range);
    }

    @Override
    public void onResendRequired(int tag, LeaderRange range) {
      revokeAdmission();
      super.onResendRequired(tag, range);
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      if (!Failures.isOutcomeUnknown(failure)) {
        revokeAdmission();
      }
      super.onAppendFailed(tag, failure);
    }

    private Identity identifyBatch(
        LeaderRange range,
        BatchView batch,
        SequenceConflict conflict,
        ReusedSequenceComparison comparison) {
      long newestOffset = conflict.retained().getNewestOffset();
      boolean displacesNewest = conflict.overlappedOffset().equals(OptionalLong.of(newestOffset));
      // Without the original, only the timestamps can show that an unchanged retry is none.
      boolean isEqual =
          conflict.isRetry()
              && (comparison.getOutcome() == Outcome.EQUAL
                  || (!reuse.mayBeKafkaJs()
                      && comparison.lacksOriginal()
                      && !comparison.isNewerThan(conflict.retained())));
      // The batch of a failed send can stand for a new send only while it ends the range.
      boolean mayBeNewSend =
          reuse.repetition() != Repetition.NO_REPETITION
              && displacesNewest
              && (comparison.displacesRemovedBatch()
                  || range.getCommitOffset() > newestOffset + batch.getRecordCount());
      if (isEqual && !mayBeNewSend) {
        return Identity.RETRY;
      }
      if (equalsDisplacedBatch(key, reuse.digest())) {
        return Identity.UNKNOWN;
      }
      if (isEqual) {
        // The producer may have ignored the first error. Refusing every repetition would stop it.
        return reuse.repetition() == Repetition.OF_REFUSED_REPETITION
            ? Identity.NEW_BATCH
            : Identity.UNKNOWN;
      }
      if (displacesNewest && newestOffset == reuse.failedSendOffset()) {
        // The producer has stored nothing since a send that it does not retry.
        return Identity.NEW_BATCH;
      }
      return admitBatch(comparison, displacesNewest, comparison.isNewerThan(conflict.retained()))
          ? Identity.NEW_BATCH
          : Identity.UNKNOWN;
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
        int tag, LeaderRange range, BatchView copy, SequenceConflict conflict) {
      var started =
          new ReusedSequenceComparison(
              loop.reader(),
              range,
              copy,
              reuse.digest(),
              listCommittedBatches(key),
              conflict.retained().baseOffsets(),
              conflict.overlappedOffset().orElse(ReusedSequenceComparison.NOT_RETAINED));
      Consumer<Result<Outcome>> callback =
          result -> {
            if (result.isFailure()) {
              requestRetry(tag, result.getFailure().getMessage());
              return;
            }
            comparedOffset = conflict.retained().getNewestOffset();
            comparison = started;
            submitBatch(tag, copy);
          };
      loop.getEventLoop().execute(() -> started.compareBatches(callback));
    }
  }
}
