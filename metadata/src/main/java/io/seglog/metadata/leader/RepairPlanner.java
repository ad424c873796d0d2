package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.metadata.health.RepairPolicy;
import io.seglog.metadata.state.SealedSegments;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.RepairOrder;
import io.seglog.protocol.message.RepairRequest;
import io.seglog.protocol.message.SegmentCursor;
import io.seglog.runtime.Cancellable;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends repair orders for sealed segments. It scans after a change, and then for as long as a
 * segment needs repair. It keeps no record of its orders: the destination is a hash of the segment,
 * so a repeated order, also from the next shard leader, reaches the broker that is already copying.
 */
final class RepairPlanner {
  /** Lets a replica that was only slow at the seal report itself complete. */
  private static final int SCAN_DELAY_TICKS = 2;

  private static final int MAX_ORDERS_PER_PAGE = 24;
  private static final long PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Each order costs this leader about six operations, on a thread that may also serve appends. */
  private static final long ORDER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Segments share destinations by bucket, which bounds the connections that a repair opens. */
  private static final int NAME_HASH_BUCKET_SHIFT = 22;

  private static final int BUCKETS_PER_TOPIC = 8;

  private record DestinationKey(RepairPolicy.Replace step, long bucket) {}

  private final ShardContext context;
  private final SealedSegments segments;
  private final ReplicaBatcher<RepairOrder> orders;
  private final LongAdder degradedSetCount;
  private Cancellable pageTimer = Cancellable.NONE;
  private boolean scanning;
  private boolean scanRequested = true;
  private int ticksUntilScan = SCAN_DELAY_TICKS;

  RepairPlanner(ShardContext context, TopicTable topics) {
    this.context = context;
    degradedSetCount =
        context.registerCounter(
            "repair_degraded_sets",
            "Replica sets without three healthy copies, counted in each scan of a shard leader.");
    segments = new SealedSegments(topics);
    orders =
        ReplicaBatcher.ofNotices(
            context,
            ReplicaMethods.REPAIR,
            items -> RepairRequest.newBuilder().addAllOrders(items).build());
  }

  void scheduleScan() {
    scanRequested = true;
  }

  void runTick() {
    if (!scanning && scanRequested && --ticksUntilScan == 0) {
      scanRequested = false;
      ticksUntilScan = SCAN_DELAY_TICKS;
      scanPage(SegmentCursor.getDefaultInstance());
    }
  }

  void close() {
    pageTimer.cancel();
  }

  private void scanPage(SegmentCursor start) {
    var policy = new RepairPolicy(context.replicaClassifier());
    SealedSegments.Page<RepairPolicy.Step> page =
        segments.findSegments(
            start,
            MAX_ORDERS_PER_PAGE,
            policy::isSuspect,
            replicaSet -> {
              Optional<RepairPolicy.Step> step = policy.selectStep(replicaSet);
              if (step.isPresent()) {
                scanRequested = true;
                degradedSetCount.increment();
              }
              return step.filter(value -> !(value instanceof RepairPolicy.Wait));
            });
    sendOrders(page.matches());
    scanning = page.next().isPresent();
    if (scanning) {
      pageTimer =
          context
              .getEventLoop()
              .schedule(
                  PAGE_INTERVAL_NANOS + page.matches().size() * ORDER_INTERVAL_NANOS,
                  () -> scanPage(page.next().orElseThrow()));
    }
  }

  private void sendOrders(List<SealedSegments.Match<RepairPolicy.Step>> matches) {
    var destinations = new HashMap<DestinationKey, Optional<Member>>();
    for (SealedSegments.Match<RepairPolicy.Step> match : matches) {
      SegmentId segmentId = match.segmentId();
      var order = RepairOrder.newBuilder().setSegment(segmentId.toKey());
      if (match.value() instanceof RepairPolicy.Complete(int brokerId)) {
        orders.addItem(brokerId, segmentId.rangeId(), order.build());
      } else if (match.value() instanceof RepairPolicy.Replace step) {
        order.setReplacedStorageId(step.replacedStorageId());
        destinations
            .computeIfAbsent(
                new DestinationKey(step, computeBucket(segmentId)), this::selectDestination)
            .ifPresent(
                member -> orders.addItem(member.getBrokerId(), segmentId.rangeId(), order.build()));
      }
    }
  }

  private Optional<Member> selectDestination(DestinationKey key) {
    long seed = Hashes.mixBits(key.bucket());
    return Optional.ofNullable(
        context
            .placement()
            .selectAdditionalReplica(
                key.step().holderIds(),
                _ -> false,
                member -> Hashes.mixBits(seed + member.getBrokerId())));
  }

  private static long computeBucket(SegmentId segmentId) {
    RangeId rangeId = segmentId.rangeId();
    long topicBucket = (long) rangeId.getTopicId().getNameHash() >>> NAME_HASH_BUCKET_SHIFT;
    return topicBucket * BUCKETS_PER_TOPIC
        + Math.floorMod(rangeId.index() + segmentId.epoch(), BUCKETS_PER_TOPIC);
  }
}
