package io.seglog.metadata.leader;

import io.seglog.metadata.health.ReplicaClassifier;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.RecoverRequest;
import io.seglog.protocol.message.SegmentDescription;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.SlicedIteration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Requests the recovery of active segments whose leader is gone and that no follower has recovered.
 * It scans only after a membership change, and then for as long as it finds such segments.
 */
final class FallbackRecoveryScanner {
  /** Lets the followers go first, and lets gossip deliver a new incarnation. */
  private static final int SCAN_DELAY_TICKS = 3;

  private final ReplicaClassifier classifier;
  private final TopicTable topics;

  /** A segment with a lower epoch is from an earlier generation, whose leader may have left it. */
  private final int firstEpoch;

  private final EventLoop eventLoop;
  private final ReplicaBatcher<SegmentDescription> recoverRequests;
  private final LongAdder requestCount;

  /** 0 if no scan is scheduled. */
  private int ticksUntilScan;

  private int scanCount;
  private boolean scanning;

  // Active segments without a live replica, found by the last scan and by the running one.
  private int blockedCount;
  private int nextBlockedCount;

  FallbackRecoveryScanner(ShardContext context, TopicTable topics, int firstEpoch) {
    this.firstEpoch = firstEpoch;
    this.topics = topics;
    eventLoop = context.getEventLoop();
    classifier = context.replicaClassifier();
    recoverRequests =
        ReplicaBatcher.ofNotices(
            context,
            ReplicaMethods.RECOVER,
            segments ->
                RecoverRequest.newBuilder().addAllSegments(segments).setBackground(true).build());
    requestCount =
        context.registerCounter(
            "shard_recovery_requests", "Segment recoveries requested by shard leaders.");
    scheduleScan();
  }

  /** Returns the number of active segments that no broker can try to recover. */
  int getBlockedCount() {
    return blockedCount;
  }

  void scheduleScan() {
    if (ticksUntilScan == 0) {
      ticksUntilScan = SCAN_DELAY_TICKS;
    }
  }

  /** Covers a segment whose opening commits after the scan that followed its leader's death. */
  void checkLeader(BrokerIdentity leader) {
    if (!classifier.isRunning(leader)) {
      scheduleScan();
    }
  }

  void runTick() {
    if (!scanning && ticksUntilScan > 0 && --ticksUntilScan == 0) {
      scanning = true;
      SlicedIteration.visitItems(
          eventLoop,
          List.copyOf(topics.listTopics()).iterator(),
          topic -> {
            topic.listActiveSegments().forEach(this::checkSegment);
            return topic.getRangeCount();
          },
          () -> {
            scanning = false;
            scanCount++;
            blockedCount = nextBlockedCount;
            nextBlockedCount = 0;
          });
    }
  }

  private void checkSegment(SegmentDescription description) {
    List<BrokerIdentity> replicas = description.getSegment().getReplicasList();
    if (classifier.isRunning(replicas.getFirst())
        && description.getSegment().getEpoch() >= firstEpoch) {
      return;
    }
    scheduleScan();
    List<BrokerIdentity> candidates = replicas.stream().filter(classifier::isLive).toList();
    if (candidates.isEmpty()) {
      nextBlockedCount++;
    } else {
      // Each scan asks another replica, in case the last one could not reach its peers.
      BrokerIdentity target =
          candidates.get(
              Math.floorMod(scanCount + description.getRange().getIndex(), candidates.size()));
      recoverRequests.addItem(
          target.getBrokerId(), RangeId.fromKey(description.getRange()), description);
      requestCount.increment();
    }
  }
}
