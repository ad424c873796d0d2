package io.seglog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.TrimRange;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.protocol.message.shard.EvictProducerState;
import io.seglog.protocol.message.shard.MoveLeaders;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that change the ranges of an existing topic. */
final class RangeCommands {
  /** Leaves headroom below the 31-bit limit for the seals and moves that cannot be refused. */
  private static final int MAX_SEGMENT_EPOCH = 2_000_000_000;

  /** The first command version with {@code Seal.replaced_replica_index}. */
  private static final int REPLACEMENT_COMMAND_VERSION = 3;

  /** The first command version in which an unclean seal leaves a gap. */
  private static final int GAP_COMMAND_VERSION = 3;

  /** The first version in which a seal deletes a segment that was trimmed to its end. */
  private static final int TRIMMED_SEAL_COMMAND_VERSION = 3;

  /** The first command version with {@code UpdateReplica.salvaged}. */
  private static final int UNCLEAN_REBUILD_COMMAND_VERSION = 4;

  private RangeCommands() {}

  static Result<Reply> sealAndOpen(
      Topic topic,
      SealAndOpen request,
      boolean successorIsLost,
      StorageTable storages,
      CommandContext context) {
    RangeId rangeId = RangeId.fromKey(request.getRange());
    Range range = topic.materializeRange(rangeId.index());
    Result<Reply> reply =
        Result.ofValue(() -> describeSealedRange(topic, request, context.generation()));
    boolean predatesRecovery =
        Generations.predatesRecovery(context.generation(), request.getExpectedEpoch());
    if (predatesRecovery && !range.isIdle() && request.getExpectedEpoch() > range.getEpoch()) {
      // The sender would take the active segment for one that was opened for it.
      return Result.ofFailure(
          ErrorCode.RANGE_UNAVAILABLE,
          "range %s: expected_epoch=%d is from the shard's lost log"
              .formatted(rangeId, request.getExpectedEpoch()));
    }
    if (range.getEpoch() != request.getExpectedEpoch()) {
      return reply;
    }
    String sealError = validateSeal(range, request, context.version());
    if (sealError != null) {
      return Result.ofFailure(ErrorCode.INVALID_REQUEST, "range " + rangeId + ": " + sealError);
    }
    List<BrokerIdentity> successor = request.getSuccessorReplicasList();
    String openError = successor.isEmpty() ? null : validateOpen(topic, range, successorIsLost);
    if (openError != null && !request.hasSeal()) {
      return Result.ofFailure(ErrorCode.RANGE_UNAVAILABLE, "range " + rangeId + ": " + openError);
    }
    context.rangeMemory().removeRange(range);
    if (request.hasSeal()) {
      range.sealSegment(
          storages,
          request.getSeal(),
          (request.getSeal().getUnclean() && context.version() >= GAP_COMMAND_VERSION)
              || (predatesRecovery && context.generation().getLeavesGaps()),
          context.timeMillis(),
          context.createDeletionReporter(rangeId));

      SegmentInfo sealed = requireNonNull(range.getChain()).findSegment(request.getExpectedEpoch());
      if (sealed != null) {
        storages.toggleDigests(rangeId, sealed);
        context.listener().onReplicasListed(ReplicaSet.fromSegment(sealed));
      }
    }
    range.skipEpochsBelow(context.generation().getFirstEpoch());
    if (successor.isEmpty()) {
      range.startIdleEpoch(request.getIdleLeaderId());
    } else if (openError != null) {
      range.startIdleEpoch(successor.getFirst().getBrokerId());
    } else {
      range.startActiveEpoch(storages, request, context.timeMillis());
      context.listener().onSegmentOpened(successor.getFirst());
    }
    if (context.version() >= TRIMMED_SEAL_COMMAND_VERSION
        && range.getStartOffset() > 0
        && request.hasSeal()
        && !request.getSeal().getUnclean()) {
      range.advanceStartOffset(range.getStartOffset(), context.createDeletionReporter(rangeId));
    }
    context.rangeMemory().addRange(range);
    topic.incrementVersion();
    context.reportRangeExpiry(topic, rangeId.index());
    return reply;
  }

  static Result<Reply> trimRange(Topic topic, TrimRange trim, CommandContext context) {
    RangeId rangeId = RangeId.fromKey(trim.getRange());
    Range range = topic.getRange(rangeId.index());
    if (range.isIdle() && trim.getStartOffset() > range.getSealedEndOffset()) {
      return Result.ofFailure(
          ErrorCode.OFFSET_OUT_OF_RANGE,
          "start_offset=%d exceeds endOffset=%d of range %s"
              .formatted(trim.getStartOffset(), range.getSealedEndOffset(), rangeId));
    }
    if (trim.getStartOffset() > range.getStartOffset()) {
      context
          .rangeMemory()
          .updateRange(
              range,
              () ->
                  range.advanceStartOffset(
                      trim.getStartOffset(), context.createDeletionReporter(rangeId)));
      context.reportRangeChange(topic, rangeId.index());
      reportDirtyRatio(topic, rangeId.index(), context);
    }
    return Result.ofValue(
        OperationResult.newBuilder().setStartOffset(range.getStartOffset())::build);
  }

  static Result<Reply> moveLeaders(Topic topic, MoveLeaders request, CommandContext context) {
    for (MoveLeaders.Move move : request.getMovesList()) {
      Range range = topic.materializeRange(move.getRangeIndex());
      if (range.isIdle() && range.getEpoch() == move.getExpectedEpoch()) {
        // The old and the new leader may both have cached the old route.
        context.reportRangeChange(topic, move.getRangeIndex());
        range.startIdleEpoch(move.getLeaderId());
        context.reportRangeChange(topic, move.getRangeIndex());
        topic.incrementVersion();
      }
    }
    return Reply.EMPTY;
  }

  static Result<Reply> evictProducerState(
      Topic topic, EvictProducerState request, CommandContext context) {
    for (EvictProducerState.IdleRange idleRange : request.getRangesList()) {
      Range range = topic.getRange(idleRange.getRangeIndex());
      if (range.isIdle() && range.getEpoch() == idleRange.getExpectedEpoch()) {
        context.rangeMemory().updateRange(range, range::clearProducerState);
      }
    }
    return Reply.EMPTY;
  }

  static void updateReplica(Topic topic, UpdateReplica update, CommandContext context) {
    SegmentKey key = update.getReplica().getSegment();
    SegmentChain chain = topic.getRange(key.getRange().getIndex()).getChain();
    SegmentInfo segment = chain == null ? null : chain.findSegment(key.getEpoch());
    if (chain != null && segment != null) {
      List<Long> lostStorageIds = update.getSalvaged().getLostStorageIdsList();
      if (update.hasSalvaged()
          && context.version() >= UNCLEAN_REBUILD_COMMAND_VERSION
          && ReplicaSet.fromSegment(segment)
              .hasLostAllCopies(replica -> lostStorageIds.contains(replica.getStorageId()))) {
        chain.markRebuiltUncleanly(key.getEpoch(), update.getSalvaged().getSizeBytes());
        context.reportRangeExpiry(topic, key.getRange().getIndex());
      }
      ReplicaSet replicaSet = ReplicaSet.fromSegment(segment).applyUpdate(update);
      chain.setReplicaSet(key.getEpoch(), replicaSet);
      RangeId rangeId = RangeId.fromKey(key.getRange());
      context.storages().toggleDigests(rangeId, segment);
      context.storages().toggleDigests(rangeId, requireNonNull(chain.findSegment(key.getEpoch())));
      context.listener().onReplicasListed(replicaSet);
    }
  }

  static void applyRetention(Topic topic, CommandContext context) {
    for (int index = 0; index < topic.getRangeCount(); index++) {
      Range range = topic.getRange(index);
      long oldStartOffset = range.getStartOffset();
      var onDeleted = context.createDeletionReporter(topic.getId().getRangeId(index));
      context
          .rangeMemory()
          .updateRange(
              range,
              () ->
                  range.applyRetention(
                      topic.getRetentionConfig(), context.timeMillis(), onDeleted));
      if (range.getStartOffset() != oldStartOffset) {
        context
            .listener()
            .onRetentionApplied(
                topic.getId().getRangeId(index), range.getLeaderId(), range.getStartOffset());
        reportDirtyRatio(topic, index, context);
      }
    }
  }

  /** The deletion of clean segments can make a pass of compaction due. */
  private static void reportDirtyRatio(Topic topic, int rangeIndex, CommandContext context) {
    if (topic.isCompacted()) {
      context.listener().onCompactedRangeChanged(topic.getId().getRangeId(rangeIndex));
    }
  }

  private static @Nullable String validateSeal(Range range, SealAndOpen request, int version) {
    if (request.hasSeal() == range.isIdle()) {
      return "seal must be %s at epoch=%d"
          .formatted(range.isIdle() ? "absent" : "present", range.getEpoch());
    }
    Seal seal = request.getSeal();
    if (request.hasSeal() && seal.getEndOffset() < range.getSealedEndOffset()) {
      return "end_offset=%d is below base_offset=%d"
          .formatted(seal.getEndOffset(), range.getSealedEndOffset());
    }
    if (!seal.hasAddedReplica()) {
      return null;
    }
    int replicaCount = range.findActiveSegment().orElseThrow().getReplicasCount();
    if (replicaCount < ReplicaSet.FULL_SIZE) {
      return null;
    }
    if (!seal.hasReplacedReplicaIndex() || version < REPLACEMENT_COMMAND_VERSION) {
      return "added_replica requires a vacant replica at command version=" + version;
    }
    int index = seal.getReplacedReplicaIndex();
    return index >= 0 && index < replicaCount
        ? null
        : "replaced_replica_index=%d must be in [0, %d)".formatted(index, replicaCount);
  }

  private static @Nullable String validateOpen(Topic topic, Range range, boolean successorIsLost) {
    if (topic.isDeleting()) {
      return "the topic is being deleted";
    }
    if (successorIsLost) {
      return "successor_replicas names a storage id that may be lost or removed";
    }
    return range.getEpoch() < MAX_SEGMENT_EPOCH ? null : "epoch has reached " + MAX_SEGMENT_EPOCH;
  }

  private static OperationResult describeSealedRange(
      Topic topic, SealAndOpen request, ShardGeneration generation) {
    int rangeIndex = request.getRange().getIndex();
    RangeState.Builder state =
        request.hasSeal()
            ? describeAppliedSeal(topic, rangeIndex, request.getExpectedEpoch(), generation)
            : topic.describeRange(rangeIndex);
    return OperationResult.newBuilder().setRange(state).build();
  }

  /** Describes a range, with the end of the segment with {@code epoch} if that is known. */
  static RangeState.Builder describeAppliedSeal(
      Topic topic, int rangeIndex, int epoch, ShardGeneration generation) {
    RangeState.Builder state = topic.describeRange(rangeIndex);
    Range range = topic.getRange(rangeIndex);
    // An earlier generation's segment that the chain lacks need not have been empty.
    if (epoch < state.getEpoch()
        && (!Generations.predatesRecovery(generation, epoch)
            || range.findSegment(epoch).isPresent())) {
      range.findEndOffset(epoch).ifPresent(state::setAppliedEndOffset);
    }
    return state;
  }
}
