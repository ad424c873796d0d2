package io.seglog.replication.maintenance;

import io.seglog.membership.ShardIntervals;
import io.seglog.membership.ShardMap;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.loop.SlicedIteration;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** One data loop's part of an {@link InventoryAudit}. Its methods are thread-safe. */
final class LoopInventory {
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_RUNNING_CHECK_COUNT = 2048;

  /** The complete, sealed replicas of one shard's segments. */
  static final class Summary {
    final List<SegmentId> segmentIds = new ArrayList<>();
    long digest;

    void addSegment(SegmentId segmentId) {
      segmentIds.add(segmentId);
      digest ^= segmentId.computeDigest();
    }

    Summary selectShard(ShardInfo shard) {
      var part = new Summary();
      segmentIds.stream()
          .filter(id -> ShardIntervals.ownsHash(shard, id.rangeId().getTopicId().getNameHash()))
          .forEach(part::addSegment);
      return part;
    }
  }

  private final DataLoopContext context;
  private final ActiveReplicas activeReplicas;
  private final EventLoop eventLoop;
  private final ReconciliationQueue queue;
  private final ReplicaReconciler reconciler;
  private final LongAdder missingCount;

  /** A set, so that audits cannot accumulate while long copies fill the queue. */
  private final SequencedSet<SegmentId> uncheckedIds = new LinkedHashSet<>();

  LoopInventory(
      DataLoopContext context,
      ActiveReplicas activeReplicas,
      ReconciliationQueue queue,
      ReplicaReconciler reconciler) {
    this.activeReplicas = activeReplicas;
    this.reconciler = reconciler;
    this.context = context;
    this.queue = queue;
    eventLoop = context.environment().eventLoop();
    missingCount =
        context
            .environment()
            .metrics()
            .registerCounter(
                "replicas_missing", "Sealed replicas that a shard listed and the store lacked.");
  }

  DataLoopContext getContext() {
    return context;
  }

  /**
   * Reports a summary by shard id, on this loop. It first checks each replica that no summary
   * covers, because appends may be waiting for the recovery of an unsealed one. With {@code
   * trustsLinks}, it omits the intact replicas whose link would have reported any change.
   */
  void summarizeReplicas(
      ShardMap shardMap, boolean trustsLinks, Consumer<Map<Integer, Summary>> callback) {
    eventLoop.execute(() -> {
      List<StoredSegment> replicas = context.store().listSegments();
      // Segment ids sort by name hash, so the checks go to one shard at a time.
      addChecks(
          replicas.stream()
              .filter(replica -> !isComplete(replica) && !(trustsLinks && isReplicating(replica)))
              .map(StoredSegment::getSegmentId)
              .sorted()
              .toList());
      var summariesByShard = new HashMap<Integer, Summary>();
      SlicedIteration.visitItems(
          eventLoop,
          replicas.iterator(),
          replica -> {
            addReplica(replica, shardMap, summariesByShard);
            return 1;
          },
          () -> callback.accept(summariesByShard));
    });
  }

  /** Checks the replicas that this loop owns. The caller must not change the list. */
  void checkUnlistedReplicas(List<SegmentId> segmentIds) {
    eventLoop.execute(() -> addChecks(selectOwnedIds(segmentIds)));
  }

  /**
   * Takes segments for which a shard lists this broker, and which no summary covers. Tells the
   * shard which are incomplete, and reports on this loop those for which that failed. It does not
   * wait for the copies, which can take hours. The caller must not change the list.
   */
  void reportMissingReplicas(
      List<SegmentId> segmentIds, boolean isRetry, Consumer<List<SegmentId>> callback) {
    eventLoop.execute(() -> {
      List<SegmentId> ownedIds = selectOwnedIds(segmentIds);
      if (!isRetry) {
        missingCount.add(
            ownedIds.stream().filter(id -> context.store().findSegment(id) == null).count());
      }
      FanOut.<SegmentId, Optional<SegmentId>>collectValues(
          ownedIds,
          (segmentId, done) ->
              reconciler.reportIfIncomplete(
                  segmentId,
                  result -> {
                    if (result.isSuccess() && result.getValue()) {
                      addChecks(List.of(segmentId));
                    }
                    done.accept(result.isSuccess() ? Optional.empty() : Optional.of(segmentId));
                  }),
          failedIds -> callback.accept(failedIds.stream().flatMap(Optional::stream).toList()));
    });
  }

  private List<SegmentId> selectOwnedIds(List<SegmentId> segmentIds) {
    return segmentIds.stream().filter(id -> context.ownsRange(id.rangeId())).toList();
  }

  private boolean isReplicating(StoredSegment replica) {
    return !replica.isDamaged() && activeReplicas.isReplicating(replica.getSegmentId());
  }

  private static boolean isComplete(StoredSegment replica) {
    return replica.getSealedEndOffset() != StoredSegment.NOT_SEALED
        && replica.getEndOffset() >= replica.getSealedEndOffset()
        && !replica.isDamaged();
  }

  private static void addReplica(
      StoredSegment replica, ShardMap shardMap, Map<Integer, Summary> summariesByShard) {
    SegmentId segmentId = replica.getSegmentId();
    ShardInfo shard = shardMap.findShardByHash(segmentId.rangeId().getTopicId().getNameHash());
    if (shard != null && isComplete(replica) && !replica.isDeleted()) {
      summariesByShard
          .computeIfAbsent(shard.getShardId(), _ -> new Summary())
          .addSegment(segmentId);
    }
  }

  private void addChecks(Collection<SegmentId> segmentIds) {
    boolean wasIdle = uncheckedIds.isEmpty();
    uncheckedIds.addAll(segmentIds);
    if (wasIdle) {
      startChecks();
    }
  }

  private void startChecks() {
    while (!uncheckedIds.isEmpty() && queue.getRunningCount() < MAX_RUNNING_CHECK_COUNT) {
      queue.addSegment(uncheckedIds.removeFirst());
    }
    if (!uncheckedIds.isEmpty()) {
      eventLoop.schedule(STEP_DELAY_NANOS, this::startChecks);
    }
  }
}
