package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.metadata.health.RepairPolicy;
import io.seglog.metadata.state.ReplicaSet;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends repair orders for sealed segments. It scans after a change or the end of a grace period,
 * and then for as long as it finds something to order. It keeps no record of its orders: the
 * destination is a hash of the segment, so a repeated order, also from the next shard leader,
 * reaches the broker that is already copying.
 */
final class RepairPlanner {
  /** Lets a replica that was only slow at the seal report itself complete. */
  private static final int SCAN_DELAY_TICKS = 2;

  /** Keeps the count of degraded sets current while retention deletes their segments. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int MAX_ORDERS_PER_PAGE = 32;
  private static final long PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * A destination shares its shard requests and its fsyncs among the orders that arrive together.
   */
  private static final int ORDERS_PER_BATCH = 16;

  /**
   * Applies while most orders of a scan repeat those of the last one, because their copies are long
   * or blocked. Otherwise the destinations limit the rate, by their append latency.
   */
  private static final long REPEATED_ORDER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  // In a large cluster, copies share few connections, requests and fsyncs, so each costs far more.
  private static final long ORDER_INTERVAL_NANOS_PER_BROKER = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long MAX_ORDER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Segments share destinations by bucket, which bounds the connections that a repair opens. */
  private static final int NAME_HASH_BUCKET_SHIFT = 22;

  private static final int BUCKETS_PER_TOPIC = 8;

  private record DestinationKey(RepairPolicy.Replace step, long bucket) {}

  private final ShardContext context;
  private final SealedSegments segments;
  private final ReplicaBatcher<RepairOrder> orders;
  private final RepairPolicy policy;
  private final LongAdder scanCount;
  private final Map<Integer, List<RepairOrder>> unsentOrdersByBrokerId = new TreeMap<>();
  private Optional<SegmentCursor> cursor = Optional.empty();
  private Cancellable stepTimer = Cancellable.NONE;
  private long orderCount;
  private long previousOrderCount;
  private boolean repeatsOrders;
  private boolean scanning;
  private boolean scanRequested = true;

  // Other scans skip the sets of three complete copies, which all have a suspect in an outage.
  private boolean fullScanRequested = true;
  private boolean isFullScan;

  private OptionalLong rescanNanos = OptionalLong.empty();
  private int degradedSetCount;
  private int nextDegradedSetCount;
  private int ticksUntilScan = SCAN_DELAY_TICKS;

  RepairPlanner(ShardContext context, TopicTable topics) {
    this.context = context;
    scanCount =
        context.registerCounter(
            "repair_full_scans", "Scans of all sealed segments by shard leaders.");
    policy = new RepairPolicy(context.replicaClassifier());
    segments = new SealedSegments(topics);
    orders =
        ReplicaBatcher.ofNotices(
            context,
            ReplicaMethods.REPAIR,
            items -> RepairRequest.newBuilder().addAllOrders(items).build());
  }

  /** Returns the replica sets without three healthy copies in the last full scan, by page. */
  int getDegradedSetCount() {
    return degradedSetCount;
  }

  void scheduleScan() {
    scanRequested = true;
    fullScanRequested = true;
  }

  /** A late seal can list a complete copy on a broker that failed before the last scan. */
  void checkReplicas(ReplicaSet replicaSet) {
    if (replicaSet.completeMask() != ReplicaSet.FULL_MASK) {
      scanRequested = true;
    } else if (replicaSet.replicas().stream().anyMatch(policy::isSuspect)) {
      selectStep(replicaSet);
    }
  }

  void runTick() {
    if (rescanNanos.isPresent() && getNanoTime() - rescanNanos.getAsLong() >= 0) {
      rescanNanos = OptionalLong.empty();
      scheduleScan();
    }
    if (!scanning && scanRequested && --ticksUntilScan == 0) {
      scanRequested = false;
      isFullScan = fullScanRequested;
      scanCount.add(isFullScan ? 1 : 0);
      fullScanRequested = false;
      nextDegradedSetCount = 0;
      ticksUntilScan = SCAN_DELAY_TICKS;
      repeatsOrders = previousOrderCount > 0 && orderCount > previousOrderCount * 9 / 10;
      previousOrderCount = orderCount;
      orderCount = 0;
      cursor = Optional.of(SegmentCursor.getDefaultInstance());
      runStep();
    }
  }

  void close() {
    stepTimer.cancel();
  }

  /** Scans a page unless a full batch is waiting, and sends at most one batch. */
  private void runStep() {
    boolean expectsMoreOrders =
        cursor.isPresent()
            && findLargestBatch(ORDERS_PER_BATCH).isEmpty()
            && scanPage(cursor.get()) == MAX_ORDERS_PER_PAGE;
    int sentCount =
        findLargestBatch(expectsMoreOrders ? ORDERS_PER_BATCH : 1).map(this::sendBatch).orElse(0);
    scanning = cursor.isPresent() || !unsentOrdersByBrokerId.isEmpty();
    if (scanning) {
      stepTimer =
          context
              .getEventLoop()
              .schedule(
                  Math.max(PAGE_INTERVAL_NANOS, sentCount * computeOrderIntervalNanos()),
                  this::runStep);
    }
  }

  private long computeOrderIntervalNanos() {
    return Math.clamp(
        context.membership().getMemberCount() * ORDER_INTERVAL_NANOS_PER_BROKER,
        repeatsOrders ? REPEATED_ORDER_INTERVAL_NANOS : 0,
        MAX_ORDER_INTERVAL_NANOS);
  }

  /** Returns the broker with the most unsent orders, if they are at least {@code minCount}. */
  private Optional<Integer> findLargestBatch(int minCount) {
    return unsentOrdersByBrokerId.entrySet().stream()
        .filter(entry -> entry.getValue().size() >= minCount)
        .max(Comparator.comparingInt(entry -> entry.getValue().size()))
        .map(Map.Entry::getKey);
  }

  private int sendBatch(int brokerId) {
    List<RepairOrder> batch = Objects.requireNonNull(unsentOrdersByBrokerId.remove(brokerId));
    batch.forEach(
        order -> orders.addItem(brokerId, SegmentId.fromKey(order.getSegment()).rangeId(), order));
    orderCount += batch.size();
    return batch.size();
  }

  /** Returns the number of segments that need an order. */
  private int scanPage(SegmentCursor start) {
    SealedSegments.Page<RepairPolicy.Step> page =
        segments.findSegments(
            start,
            MAX_ORDERS_PER_PAGE,
            replica -> isFullScan && policy.isSuspect(replica),
            this::selectStep);
    createOrders(page.matches());
    cursor = page.next();
    if (cursor.isEmpty() && isFullScan) {
      degradedSetCount = nextDegradedSetCount;
    }
    return page.matches().size();
  }

  /** Returns the step to order, and schedules the scan that examines {@code replicaSet} again. */
  private Optional<RepairPolicy.Step> selectStep(ReplicaSet replicaSet) {
    Optional<RepairPolicy.Step> step = policy.selectStep(replicaSet);
    if (step.isEmpty()) {
      return step;
    }
    nextDegradedSetCount++;
    scheduleRescan(MAX_WAIT_NANOS);
    if (step.get() instanceof RepairPolicy.Wait) {
      replicaSet.replicas().stream()
          .mapToLong(context.replicaClassifier()::computeRemainingGraceNanos)
          .filter(remainingNanos -> remainingNanos > 0)
          .forEach(this::scheduleRescan);
      return Optional.empty();
    }
    scanRequested = true;
    fullScanRequested |= replicaSet.completeMask() == ReplicaSet.FULL_MASK;
    return step;
  }

  private void scheduleRescan(long delayNanos) {
    long dueNanos = getNanoTime() + delayNanos;
    if (rescanNanos.isEmpty() || dueNanos - rescanNanos.getAsLong() < 0) {
      rescanNanos = OptionalLong.of(dueNanos);
    }
  }

  private long getNanoTime() {
    return context.replicaClassifier().clock().getNanoTime();
  }

  private void createOrders(List<SealedSegments.Match<RepairPolicy.Step>> matches) {
    var destinations = new HashMap<DestinationKey, Optional<Member>>();
    for (SealedSegments.Match<RepairPolicy.Step> match : matches) {
      SegmentId segmentId = match.segmentId();
      var order = RepairOrder.newBuilder().setSegment(segmentId.toKey());
      if (match.value() instanceof RepairPolicy.Complete(int brokerId)) {
        addOrder(brokerId, order.build());
      } else if (match.value() instanceof RepairPolicy.Replace step) {
        order.setReplacedStorageId(step.replacedStorageId());
        destinations
            .computeIfAbsent(
                new DestinationKey(step, computeBucket(segmentId)), this::selectDestination)
            .ifPresent(member -> addOrder(member.getBrokerId(), order.build()));
      }
    }
  }

  private void addOrder(int brokerId, RepairOrder order) {
    unsentOrdersByBrokerId.computeIfAbsent(brokerId, _ -> new ArrayList<>()).add(order);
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
