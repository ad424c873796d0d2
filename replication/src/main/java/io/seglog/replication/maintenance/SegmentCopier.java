package io.seglog.replication.maintenance;

import io.netty.buffer.ByteBuf;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RepairThrottle;
import io.seglog.replication.read.SegmentReader;
import io.seglog.runtime.Clock;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the local replica of a sealed segment complete and intact, at the rate that appends allow.
 */
final class SegmentCopier {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final int MAX_COPY_COUNT = 8;
  private static final int SMALL_SEGMENT_BYTES = 32 << 10;
  private static final int MAX_COMPLETION_COUNT = 8;
  private static final long BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final DataLoopContext context;
  private final ActiveReplicas activeReplicas;
  private final SegmentStore store;
  private final EventLoop eventLoop;
  private final SegmentReader reader;
  private final RepairThrottle throttle;
  private final ConcurrencyLimiter copies;

  /** Round trips limit the copying of small segments, so more of them share the same memory. */
  private final ConcurrencyLimiter smallCopies;

  /** A replica that lacks only a tail does not queue behind whole segments. */
  private final ConcurrencyLimiter completions;

  private final BatchView batch = new BatchView();
  private final LongAdder copiedBytes;

  SegmentCopier(
      DataLoopContext context,
      ActiveReplicas activeReplicas,
      SegmentReader reader,
      RepairThrottle throttle) {
    this.activeReplicas = activeReplicas;
    this.context = context;
    this.reader = reader;
    store = context.store();
    eventLoop = context.environment().eventLoop();
    this.throttle = throttle;
    copies = new ConcurrencyLimiter(eventLoop, MAX_COPY_COUNT);
    smallCopies =
        new ConcurrencyLimiter(eventLoop, MAX_COPY_COUNT * CHUNK_BYTES / SMALL_SEGMENT_BYTES);
    completions = new ConcurrencyLimiter(eventLoop, MAX_COMPLETION_COUNT);
    copiedBytes =
        context
            .environment()
            .metrics()
            .registerCounter(
                "repair_copied_bytes",
                "Bytes of sealed segments copied to this broker, including the tails of replicas"
                    + " that lagged at the seal.");
  }

  static boolean isComplete(@Nullable StoredSegment replica, SegmentInfo segment) {
    return replica != null
        && replica.isIntactUpTo(segment.getEndOffset())
        && !needsReplacement(replica, segment);
  }

  /**
   * A replica that an unclean seal could not read may hold records where the others have empty
   * batches. An empty batch is smaller than any other, so the size shows that.
   */
  private static boolean isOutdated(StoredSegment replica, SegmentInfo segment) {
    return segment.getUnclean()
        && replica.getEndOffset() >= segment.getEndOffset()
        && replica.getSizeBytes() != segment.getSizeBytes();
  }

  private static boolean needsReplacement(StoredSegment replica, SegmentInfo segment) {
    // An earlier generation of the shard can have applied a lower end.
    boolean hasLowerSeal =
        replica.getSealedEndOffset() != StoredSegment.NOT_SEALED
            && replica.getSealedEndOffset() < segment.getEndOffset();
    return replica.isDamaged() || hasLowerSeal || isOutdated(replica, segment);
  }

  /** Copies what the local replica lacks, for as long as {@code isNeeded} holds. */
  void copySegment(
      SegmentId segmentId,
      SegmentInfo segment,
      BooleanSupplier isNeeded,
      Consumer<Result<Empty>> callback) {
    StoredSegment replica = store.findSegment(segmentId);
    ConcurrencyLimiter wholeCopies =
        segment.getSizeBytes() <= SMALL_SEGMENT_BYTES ? smallCopies : copies;
    (replica == null || needsReplacement(replica, segment) ? wholeCopies : completions)
        .submitTask(done -> new Copy(segmentId, segment, isNeeded, done).copyNextChunk(), callback);
  }

  /** The appends that this broker follows wait as long for the same group commit. */
  private void measureWriteLatency() {
    Clock clock = context.environment().clock();
    long startNanos = clock.getNanoTime();
    store.awaitDurability(_ -> throttle.recordLatency(clock.getNanoTime() - startNanos));
  }

  private final class Copy {
    private final SegmentId segmentId;
    private final SegmentInfo segment;
    private final BooleanSupplier isNeeded;
    private final Consumer<Result<Empty>> callback;
    private final boolean replacesDamagedReplica;
    private final StoredSegment target;

    /** Tokens taken for bytes that are not read yet. */
    private long reservedBytes;

    private boolean started;

    Copy(
        SegmentId segmentId,
        SegmentInfo segment,
        BooleanSupplier isNeeded,
        Consumer<Result<Empty>> callback) {
      this.segmentId = segmentId;
      this.segment = segment;
      this.isNeeded = isNeeded;
      this.callback = callback;
      // A delayed frame of the old leader may have opened the replica while this copy was queued.
      if (activeReplicas.isActive(segmentId)) {
        activeReplicas.releaseSegment(segmentId);
      }
      StoredSegment replica = store.findSegment(segmentId);
      replacesDamagedReplica = replica != null && needsReplacement(replica, segment);
      if (replica == null) {
        target = store.createSegment(segmentId, segment.getBaseOffset());
      } else {
        target =
            replacesDamagedReplica
                ? store.createReplacement(segmentId, segment.getBaseOffset())
                : replica;
      }
      if (target.getSealedEndOffset() == StoredSegment.NOT_SEALED) {
        target.markSealed(segment.getEndOffset());
      }
    }

    void copyNextChunk() {
      if (target.isDeleted() || !isNeeded.getAsBoolean()) {
        failCopy(Failures.create(ErrorCode.REPLICA_UNAVAILABLE, "the copy is no longer needed"));
      } else if (isOutdated(target, segment)) {
        failCopy(
            Failures.create(
                ErrorCode.DATA_DAMAGED,
                "the copy has sizeBytes=%d; the unclean segment has %d"
                    .formatted(target.getSizeBytes(), segment.getSizeBytes())));
      } else if (target.getEndOffset() >= segment.getEndOffset()) {
        if (replacesDamagedReplica) {
          store.publishReplacement(target);
        }
        callback.accept(Result.DONE);
      } else if (!store.getHealth().acceptsBatches()) {
        failCopy(Failures.create(ErrorCode.STORAGE_FAILED, "storage is " + store.getHealth()));
      } else if (reservedBytes < estimateChunkBytes()) {
        reserveChunk();
      } else if (store.isBacklogged()) {
        eventLoop.schedule(BACKLOG_DELAY_NANOS, this::copyNextChunk);
      } else {
        var request =
            ReadSegmentRequest.newBuilder()
                .setSegment(segmentId.toKey())
                .setOffset(target.getEndOffset())
                .setMaxBytes(estimateChunkBytes())
                .setRepair(true);
        reader.readBatches(request.build(), listSources(), this::handleChunk);
      }
    }

    private int estimateChunkBytes() {
      return Math.clamp(segment.getSizeBytes() - target.getSizeBytes(), 1, CHUNK_BYTES);
    }

    /** Waits before the read, because concurrent copies would each exceed the rate by a chunk. */
    private void reserveChunk() {
      long sizeBytes = estimateChunkBytes() - reservedBytes;
      reservedBytes += sizeBytes;
      throttle.recordLatency(activeReplicas.getAppendLatencyNanos());
      eventLoop.schedule(
          started ? throttle.reserveBytes(sizeBytes) : throttle.reserveSegment(sizeBytes),
          this::copyNextChunk);
      started = true;
    }

    /**
     * A damaged replica is a source too: it may hold the only good copy of its other batches. The
     * incomplete replicas of an unclean segment may be outdated, so they are a last resort.
     */
    private List<BrokerIdentity> listSources() {
      ReplicaSet replicaSet = ReplicaSet.fromSegment(segment);
      boolean needsCompleteSource =
          segment.getUnclean()
              && replicaSet.replicas().stream()
                  .anyMatch(replica ->
                      replicaSet.isComplete(replica) && !context.membership().isLost(replica));
      return segment.getReplicasList().stream()
          .filter(replica -> !needsCompleteSource || replicaSet.isComplete(replica))
          .filter(replica ->
              replacesDamagedReplica || replica.getBrokerId() != context.identity().getBrokerId())
          .toList();
    }

    private void handleChunk(Result<ByteBuf> result) {
      if (result.isFailure()) {
        failCopy(result.getFailure());
        return;
      }
      reservedBytes -= result.getValue().readableBytes();
      try {
        appendBatches(result.getValue());
        measureWriteLatency();
        eventLoop.execute(this::copyNextChunk);
      } catch (MalformedDataException e) {
        failCopy(Failures.create(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage())));
      }
    }

    private void appendBatches(ByteBuf batches) {
      while (batches.isReadable()) {
        Frames.readVerifiedBatch(batches, batch);
        // A recovery may have appended some of the same batches meanwhile.
        if (batch.getBaseOffset() == target.getEndOffset()) {
          target.appendBatch(batch);
          copiedBytes.add(batch.getSizeBytes());
        } else if (batch.getRecordCount() == 0
            && batch.getBaseOffset() < target.getEndOffset()
            && batch.getEndOffset() > target.getEndOffset()) {
          // A partial copy that an unclean seal did not know cannot be extended, only replaced.
          store.markDamaged(target);
          throw new MalformedDataException(
              "endOffset=%d of the copy is inside an empty batch".formatted(target.getEndOffset()));
        }
      }
    }

    private void failCopy(Failure failure) {
      if (replacesDamagedReplica && !target.isDeleted()) {
        store.deleteSegment(target);
      }
      callback.accept(Result.ofFailure(failure));
    }
  }
}
