package io.seglog.replication.maintenance;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.SegmentId;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RepairThrottle;
import io.seglog.replication.read.ReplicaChecker;
import io.seglog.replication.read.SegmentReader;

/** Starts the maintenance of one data loop, and feeds it every event that may concern a replica. */
public final class ReplicaMaintenance {
  private final ReconciliationQueue queue;
  private final LoopInventory inventory;
  private volatile AuditProgress auditProgress = AuditProgress.NONE;

  public ReplicaMaintenance(
      DataLoopContext context,
      ActiveReplicas activeReplicas,
      ReplicaChecker checker,
      SegmentReader reader,
      RepairThrottle throttle) {
    var reconciler =
        new ReplicaReconciler(
            context,
            activeReplicas,
            checker,
            new SegmentCopier(context, activeReplicas, reader, throttle));
    queue =
        new ReconciliationQueue(
            context.environment(), activeReplicas.getBackgroundBudget(), reconciler);
    activeReplicas.setUnresolvedReplicaListener(queue::addSegment);
    context.store().addDamageListener(segment -> queue.addSegment(segment.getSegmentId()));
    context
        .rpc()
        .registerNotice(
            ReplicaMethods.REPAIR,
            request ->
                request.getOrdersList().stream()
                    .filter(
                        order -> context.ownsRange(RangeId.fromKey(order.getSegment().getRange())))
                    .forEach(queue::addOrder));
    context
        .rpc()
        .registerNotice(
            ReplicaMethods.DELETE_REPLICAS,
            request -> {
              // A replaced generation may delete what its successor lists.
              request.getSegmentsList().stream()
                  .map(SegmentId::fromKey)
                  .filter(id ->
                      request.getShardGeneration()
                          >= context.metadata().getShardGeneration(id.rangeId().getTopicId()))
                  .forEach(reconciler::deleteReplica);
              request.getTombstonesList().forEach(activeReplicas.getTopicLog()::recordDeletion);
            });
    inventory = new LoopInventory(context, activeReplicas, queue, reconciler);
    new Scrubber(context).scheduleFirstScrub();
  }

  /** Checks a replica against its shard until it is listed or deleted. */
  public void reconcileReplica(SegmentId segmentId) {
    queue.addSegment(segmentId);
  }

  /** Returns how many replicas are being checked against their shard, or copied. */
  public int getPendingReplicaCount() {
    return queue.getSize();
  }

  /** Thread-safe. All data loops of a broker return the same. */
  public AuditProgress getAuditProgress() {
    return auditProgress;
  }

  void setAuditProgress(AuditProgress progress) {
    auditProgress = progress;
  }

  LoopInventory getInventory() {
    return inventory;
  }
}
