package io.seglog.server.operations;

import io.seglog.membership.ShardMap;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.storage.StoredSegment;
import java.util.List;
import java.util.function.Consumer;

/** Finds what may be the last copies of records on a broker that no shard lists any more. */
final class UnlistedReplicas {
  /** Bounds the checks that one poll of a decommission starts on a data loop. */
  private static final int MAX_CHECK_COUNT = 1024;

  private UnlistedReplicas() {}

  /**
   * Counts the replicas with records from before a recovery of their shard, and starts their
   * checks. A check deletes one whose records are served, so repeated calls count only the others.
   */
  static void checkReplicas(Broker broker, Consumer<Integer> callback) {
    ShardMap shardMap = broker.controlLoop().membership().getShardMap();
    broker.<Integer>queryDataLoops(
        (loop, done) -> done.accept(checkLoop(loop, shardMap)),
        counts -> callback.accept(counts.stream().mapToInt(Integer::intValue).sum()));
  }

  private static int checkLoop(DataLoop loop, ShardMap shardMap) {
    List<SegmentId> segmentIds =
        loop.context().store().listSegments().stream()
            .filter(replica -> replica.getEndOffset() > replica.getBaseOffset())
            .map(StoredSegment::getSegmentId)
            .filter(segmentId -> predatesRecovery(segmentId, shardMap))
            .toList();
    segmentIds.stream().limit(MAX_CHECK_COUNT).forEach(loop.maintenance()::reconcileReplica);
    return segmentIds.size();
  }

  private static boolean predatesRecovery(SegmentId segmentId, ShardMap shardMap) {
    ShardInfo shard = shardMap.findShardByHash(segmentId.rangeId().getTopicId().getNameHash());
    return shard != null && Math.abs(segmentId.epoch()) < shard.getFirstEpoch();
  }
}
