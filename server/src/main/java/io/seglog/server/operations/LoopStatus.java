package io.seglog.server.operations;

import io.seglog.replication.Replication;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.storage.SegmentStore;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A snapshot of one data loop, taken on that loop. */
record LoopStatus(
    SegmentStore.Health health,
    boolean atRangeLimit,
    long freeBytes,
    long totalBytes,
    int activeReplicaCount,
    int pendingReplicaCount,
    long leaderBytes,
    long followerBytes,
    long twoCopyBytes) {

  static void collectStatuses(Broker broker, Consumer<List<LoopStatus>> callback) {
    broker.queryDataLoops((loop, done) -> done.accept(captureStatus(loop)), callback);
  }

  static int sumActiveReplicas(List<LoopStatus> statuses) {
    return statuses.stream().mapToInt(LoopStatus::activeReplicaCount).sum();
  }

  static SegmentStore.Health findWorstHealth(List<LoopStatus> statuses) {
    return Collections.max(statuses.stream().map(LoopStatus::health).toList());
  }

  private static LoopStatus captureStatus(DataLoop loop) {
    SegmentStore store = loop.context().store();
    Replication replication = loop.replication();
    return new LoopStatus(
        store.getHealth(),
        replication.isAtRangeLimit(),
        store.getFreeBytes(),
        store.getTotalBytes(),
        replication.getActiveReplicaCount(),
        loop.maintenance().getPendingReplicaCount(),
        replication.getLeaderBytes(),
        replication.getFollowerBytes(),
        replication.getTwoCopyBytes());
  }
}
