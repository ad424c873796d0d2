package io.seglog.replication.maintenance;

import io.seglog.membership.ShardMap;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ListReplicas;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ReplicaPage;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.EventLoop;
import io.seglog.storage.StoredSegment;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares the store with the shards in both directions, after a restart and then periodically. The
 * store may hold replicas whose deletion it missed, and an old disk lacks replicas that it is
 * listed for.
 */
final class InventoryAudit {
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_RUNNING_CHECK_COUNT = 2048;

  private final DataLoopContext context;
  private final EventLoop eventLoop;
  private final ShardMap shardMap;
  private final ReconciliationQueue queue;
  private final long intervalNanos;
  private final LongAdder missingCount;
  private final Queue<ListReplicas> pageRequests = new ArrayDeque<>();

  InventoryAudit(DataLoopContext context, ShardMap shardMap, ReconciliationQueue queue) {
    this.context = context;
    this.shardMap = shardMap;
    this.queue = queue;
    eventLoop = context.environment().eventLoop();
    intervalNanos = context.settings().getValue(MaintenanceSettings.RECONCILE_INTERVAL);
    missingCount =
        context
            .environment()
            .metrics()
            .registerCounter(
                "replicas_missing", "Sealed replicas that a shard listed and the store lacked.");
  }

  void scheduleAudit() {
    eventLoop.schedule(
        context.environment().random().nextLong(intervalNanos / 2, intervalNanos),
        this::startAudit);
  }

  void startAudit() {
    if (shardMap.listShards().isEmpty()) {
      eventLoop.schedule(STEP_DELAY_NANOS, this::startAudit);
    } else {
      // Segment ids sort by name hash, so the checks go to one shard at a time.
      checkStoredReplicas(
          context.store().listSegments().stream()
              .map(StoredSegment::getSegmentId)
              .sorted()
              .iterator());
    }
  }

  private void checkStoredReplicas(Iterator<SegmentId> segmentIds) {
    while (segmentIds.hasNext() && queue.getRunningCount() < MAX_RUNNING_CHECK_COUNT) {
      queue.addSegment(segmentIds.next());
    }
    if (segmentIds.hasNext()) {
      eventLoop.schedule(STEP_DELAY_NANOS, () -> checkStoredReplicas(segmentIds));
      return;
    }
    for (ShardInfo shard : shardMap.listShards()) {
      pageRequests.add(
          ListReplicas.newBuilder()
              .setShardId(shard.getShardId())
              .setStorageId(context.identity().getStorageId())
              .build());
    }
    requestNextPage();
  }

  private void requestNextPage() {
    ListReplicas request = pageRequests.poll();
    if (request == null) {
      scheduleAudit();
      return;
    }
    context
        .metadata()
        .submitOperation(
            Operation.newBuilder().setListReplicas(request).build(),
            PAGE_TIMEOUT_NANOS,
            result -> {
              if (result.isSuccess()) {
                checkListedReplicas(request, result.getValue().getReplicaPage());
              } else {
                pageRequests.add(request);
              }
              eventLoop.schedule(STEP_DELAY_NANOS, this::requestNextPage);
            });
  }

  private void checkListedReplicas(ListReplicas request, ReplicaPage page) {
    for (SegmentKey key : page.getSegmentsList()) {
      SegmentId segmentId = SegmentId.fromKey(key);
      if (context.ownsRange(segmentId.rangeId())
          && context.store().findSegment(segmentId) == null) {
        missingCount.increment();
        queue.addSegment(segmentId);
      }
    }
    if (page.hasNext()) {
      pageRequests.add(request.toBuilder().setStart(page.getNext()).build());
    }
  }
}
