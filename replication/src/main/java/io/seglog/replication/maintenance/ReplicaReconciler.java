package io.seglog.replication.maintenance;

import io.seglog.metadata.health.ReplicaClassifier;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RepairOrder;
import io.seglog.protocol.message.ReplicaStatus;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.BackgroundBudget;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.read.ReplicaChecker;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one step that brings a local replica and its shard's record of it into agreement. */
final class ReplicaReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);
  private static final long UPDATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * After an outage, most replicas must report that they are complete, and no copy paces them. The
   * limit is per shard, so that one without a quorum does not hold up the reports to the others.
   */
  private static final int MAX_COMPLETION_REPORT_COUNT = 16;

  /** What remains after a step. */
  enum Outcome {
    RECONCILED,
    CONTINUE,
    RETRY_LATER
  }

  private final DataLoopContext context;
  private final SegmentStore store;
  private final ActiveReplicas activeReplicas;
  private final ReplicaChecker checker;
  private final SegmentCopier copier;
  private final ReplicaClassifier classifier;
  private final ShardRequestLimiter shardRequests;
  private final Map<Integer, ConcurrencyLimiter> completionReportsByShard = new HashMap<>();

  /** A subset of the store's replicas. */
  private final Set<SegmentId> keptIds = new HashSet<>();

  private final LongAdder deletionCount;
  private final LongAdder replacementCount;
  private final LongAdder failedStepCount;

  ReplicaReconciler(
      DataLoopContext context,
      ActiveReplicas activeReplicas,
      ReplicaChecker checker,
      SegmentCopier copier) {
    this.context = context;
    this.activeReplicas = activeReplicas;
    this.checker = checker;
    store = context.store();
    this.copier = copier;
    classifier =
        new ReplicaClassifier(
            context.membership(), context.environment().clock(), context.settings());
    shardRequests = new ShardRequestLimiter(context.environment().eventLoop());
    Metrics metrics = context.environment().metrics();
    metrics.registerGauge(
        "replicas_unlisted",
        "Replicas that are kept, because the recovery of their shard did not see their records.",
        keptIds::size);
    deletionCount =
        metrics.registerCounter(
            "replicas_deleted", "Replicas deleted on the answer of their shard.");
    replacementCount =
        metrics.registerCounter(
            "repair_replacements",
            "Sealed segments copied to this broker to replace another broker's replica.");
    failedStepCount =
        metrics.registerCounter(
            "repair_retries", "Copies and shard updates that failed or were cancelled.");
  }

  /** Deletes a replica. Only an explicit answer of the owning shard justifies this call. */
  void deleteReplica(SegmentId segmentId) {
    keptIds.remove(segmentId);
    activeReplicas.releaseSegment(segmentId);
    StoredSegment replica = store.findSegment(segmentId);
    if (replica != null) {
      store.deleteSegment(replica);
      deletionCount.increment();
    }
  }

  /** Runs a step. The caller must not run two steps for one segment at a time. */
  void runStep(RepairOrder order, Consumer<Outcome> callback) {
    SegmentId segmentId = SegmentId.fromKey(order.getSegment());
    BackgroundBudget budget = activeReplicas.getBackgroundBudget();
    budget.chargeWork(BackgroundBudget.READ_COST_NANOS);
    shardRequests.<ReplicaStatus>submitRequest(
        getShardId(segmentId),
        done -> checker.checkReplica(segmentId, /* deferrable= */ true, done),
        result -> {
          if (result.isSuccess()) {
            applyStatus(segmentId, order, result.getValue(), callback);
          } else {
            // Retries for an unavailable shard must not use the budget of the others.
            budget.chargeWork(-BackgroundBudget.READ_COST_NANOS);
            callback.accept(Outcome.RETRY_LATER);
          }
        });
  }

  /**
   * Makes sure that the shard does not list a replica as complete that is not, and copies nothing.
   * The result says whether the replica needs further steps.
   */
  void reportIfIncomplete(SegmentId segmentId, Consumer<Result<Boolean>> callback) {
    shardRequests.<ReplicaStatus>submitRequest(
        getShardId(segmentId),
        done -> checker.checkReplica(segmentId, done),
        Result.forwardFailure(
            callback,
            status -> {
              SegmentInfo segment = status.getSegment();
              if (!segment.hasEndOffset()
                  || !ReplicaSet.fromSegment(segment).isComplete(context.identity())) {
                callback.accept(Result.ofValue(true));
              } else if (SegmentCopier.isComplete(store.findSegment(segmentId), segment)) {
                callback.accept(Result.ofValue(false));
              } else {
                // Unlike a claim of completeness, this holds even if the store has failed.
                submitUpdate(
                    segmentId,
                    UpdateReplica.newBuilder().setComplete(false),
                    /* deferrable= */ false,
                    result -> callback.accept(result.map(_ -> true)));
              }
            }));
  }

  private void applyStatus(
      SegmentId segmentId, RepairOrder order, ReplicaStatus status, Consumer<Outcome> callback) {
    SegmentInfo segment = status.getSegment();
    int localIndex = ReplicaSet.fromSegment(segment).findIndex(context.identity().getStorageId());
    StoredSegment replica = store.findSegment(segmentId);
    if (segment.hasEndOffset() && localIndex >= 0) {
      completeListedReplica(segmentId, segment, /* followsCopy= */ false, callback);
    } else if (segment.hasEndOffset() && isReplacementNeeded(order, segment)) {
      replaceOtherReplica(segmentId, order, segment, callback);
    } else if (status.getUnexamined() && hasUnlistedRecords(replica, status)) {
      if (keptIds.add(segmentId)) {
        LOG.warn(
            "keeping segment={}, whose records the recovery of its shard did not see", segmentId);
      }
      activeReplicas.releaseSegment(segmentId);
      callback.accept(Outcome.RECONCILED);
    } else if (status.getDeletable()) {
      deleteReplica(segmentId);
      callback.accept(Outcome.RECONCILED);
    } else if (replica == null) {
      callback.accept(Outcome.RECONCILED);
    } else if (activeReplicas.isActive(segmentId)) {
      if (replica.isDamaged()) {
        // Only a sealed segment is repaired, and an inactive one would stay active for its age
        // limit.
        activeReplicas.requestSeal(segmentId);
      }
      callback.accept(replica.isDamaged() ? Outcome.RETRY_LATER : Outcome.RECONCILED);
    } else {
      // A former follower leaves the seal to the leader, whose roll is cheaper than a recovery.
      if (localIndex == 0) {
        activeReplicas.recoverSegment(segmentId.rangeId(), segment);
      }
      callback.accept(Outcome.RETRY_LATER);
    }
  }

  private static boolean hasUnlistedRecords(@Nullable StoredSegment replica, ReplicaStatus status) {
    SegmentInfo segment = status.getSegment();
    return replica != null
        && replica.getEndOffset() > replica.getBaseOffset()
        && (!status.hasSegment()
            || (segment.hasEndOffset()
                && (segment.getUnclean()
                    || replica.getEndOffset() > segment.getEndOffset()
                    || replica.getBaseOffset() != segment.getBaseOffset())));
  }

  private void completeListedReplica(
      SegmentId segmentId, SegmentInfo segment, boolean followsCopy, Consumer<Outcome> callback) {
    boolean isComplete = SegmentCopier.isComplete(store.findSegment(segmentId), segment);
    if (isComplete != ReplicaSet.fromSegment(segment).isComplete(context.identity())) {
      UpdateReplica.Builder update = UpdateReplica.newBuilder().setComplete(isComplete);
      Consumer<Result<ReplicaStatus>> stepCallback =
          createStepCallback(
              segmentId, isComplete ? Outcome.RECONCILED : Outcome.CONTINUE, callback);
      if (isComplete && !followsCopy) {
        store.awaitDurability(
            Result.forwardFailure(
                stepCallback,
                _ ->
                    getCompletionLimiter(segmentId)
                        .startOrQueueTask(
                            done -> submitUpdate(segmentId, update, /* deferrable= */ true, done),
                            stepCallback)));
      } else {
        sendUpdate(segmentId, update, stepCallback);
      }
    } else if (isComplete) {
      callback.accept(Outcome.RECONCILED);
    } else {
      copier.copySegment(
          segmentId,
          segment,
          () -> true,
          createStepCallback(segmentId, Outcome.CONTINUE, callback));
    }
  }

  /** Copies first, so that the replaced replica stays listed until this one can serve. */
  private void replaceOtherReplica(
      SegmentId segmentId, RepairOrder order, SegmentInfo segment, Consumer<Outcome> callback) {
    Consumer<Result<Empty>> stepCallback =
        createStepCallback(segmentId, Outcome.CONTINUE, callback);
    if (!SegmentCopier.isComplete(store.findSegment(segmentId), segment)) {
      copier.copySegment(
          segmentId, segment, () -> isReplacementNeeded(order, segment), stepCallback);
      return;
    }
    if (order.getReplacedStorageId() != ReplicaSet.VACANT_STORAGE_ID) {
      replacementCount.increment();
    }
    sendUpdate(
        segmentId,
        UpdateReplica.newBuilder().setReplacedStorageId(order.getReplacedStorageId()),
        result -> {
          // The reply has the new status, which saves the next step's read.
          SegmentInfo updated = result.isSuccess() ? result.getValue().getSegment() : segment;
          if (ReplicaSet.fromSegment(updated).findIndex(context.identity().getStorageId()) >= 0) {
            completeListedReplica(segmentId, updated, /* followsCopy= */ true, callback);
          } else {
            stepCallback.accept(result.map(_ -> Empty.getDefaultInstance()));
          }
        });
  }

  /** Returns false once the replica to replace has returned, or another broker has replaced it. */
  private boolean isReplacementNeeded(RepairOrder order, SegmentInfo segment) {
    ReplicaSet replicaSet = ReplicaSet.fromSegment(segment);
    int index =
        order.hasReplacedStorageId() ? replicaSet.findIndex(order.getReplacedStorageId()) : -1;
    return index >= 0
        && context.membership().isReady()
        && context.membership().getLocalMember().acceptsSegments()
        && !replicaSet
            .listOtherBrokerIds(order.getReplacedStorageId())
            .contains(context.identity().getBrokerId())
        && (index == segment.getReplicasCount()
            || !classifier.isHealthy(segment.getReplicas(index), replicaSet));
  }

  private void sendUpdate(
      SegmentId segmentId, UpdateReplica.Builder update, Consumer<Result<ReplicaStatus>> callback) {
    store.awaitDurability(
        Result.forwardFailure(
            callback, _ -> submitUpdate(segmentId, update, /* deferrable= */ false, callback)));
  }

  int getShardId(SegmentId segmentId) {
    return context.metadata().getShardId(segmentId.rangeId().getTopicId().getNameHash());
  }

  private ConcurrencyLimiter getCompletionLimiter(SegmentId segmentId) {
    return completionReportsByShard.computeIfAbsent(
        getShardId(segmentId),
        _ ->
            new ConcurrencyLimiter(context.environment().eventLoop(), MAX_COMPLETION_REPORT_COUNT));
  }

  private void submitUpdate(
      SegmentId segmentId,
      UpdateReplica.Builder update,
      boolean deferrable,
      Consumer<Result<ReplicaStatus>> callback) {
    update.getReplicaBuilder().setSegment(segmentId.toKey()).setBroker(context.identity());
    Operation operation =
        Operation.newBuilder()
            .setUpdateReplica(update)
            .setDeferrable(deferrable)
            .setWaitsForBacklog(deferrable)
            .build();
    activeReplicas.getBackgroundBudget().chargeWork(BackgroundBudget.UPDATE_COST_NANOS);
    shardRequests.<OperationResult>submitRequest(
        getShardId(segmentId),
        done -> context.metadata().submitOperation(operation, UPDATE_TIMEOUT_NANOS, done),
        result -> callback.accept(result.map(OperationResult::getReplicaStatus)));
  }

  private <T> Consumer<Result<T>> createStepCallback(
      SegmentId segmentId, Outcome successOutcome, Consumer<Outcome> callback) {
    return result -> {
      if (result.isFailure()) {
        failedStepCount.increment();
        LOG.debug("repair of segment={} is postponed: {}", segmentId, result);
      }
      callback.accept(result.isSuccess() ? successOutcome : Outcome.RETRY_LATER);
    };
  }
}
