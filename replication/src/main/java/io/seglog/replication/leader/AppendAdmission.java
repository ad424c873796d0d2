package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.membership.Membership;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeState;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.ProducerUsage;
import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.LabeledCounter;
import io.seglog.storage.SegmentStore;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Decides which batches a leader refuses, and bounds the memory of waiting appends, ranges and
 * producers.
 */
final class AppendAdmission {
  static final int OVERLOAD_RETRY_DELAY_MILLIS = 20;
  private static final int CAPACITY_RETRY_DELAY_MILLIS = 1000;

  /** A stored replica takes about 400 bytes, so at this limit replicas add 40% to range state. */
  private static final int MAX_SEGMENTS_PER_RANGE = 4;

  /** A broker at {@code state.bytes} still admits this fraction of its ranges and producers. */
  private static final int RESERVE_DIVISOR = 16;

  private static final int SPARE_MEMORY_DIVISOR = 4;
  private static final int MAX_SERIES_COUNT = 100;

  private final Membership membership;
  private final MemoryTree memory;
  private final SegmentStore store;
  private final WritePipeline pipeline;
  private final long brokerMaxBatchBytes;
  private final long maxRangeCount;
  private final long maxProducerCount;
  private final PrefixReserve rangeReserve;
  private final PrefixReserve producerReserve;
  private final AbortBudget abortBudget;
  private final LabeledCounter stateRefusalCounts;
  private final LongAdder overloadCount;
  private final LongAdder throttledProducerCount;
  private final LongAdder quotaRefusalCount;
  private final ProducerUsage producerUsage = new ProducerUsage();
  private final PrefixTable prefixes = new PrefixTable(producerUsage);
  private @Nullable NavigableMap<String, Failure> quotaRefusalsByPrefix;
  private long queuedBytes;

  AppendAdmission(PeerContext context, WritePipeline pipeline) {
    this.pipeline = pipeline;
    store = context.loop().store();
    membership = context.loop().membership();
    memory = context.loop().environment().memory();
    memory.addSource(MemoryKind.SEAL_RESERVE, producerUsage::getProducerCount);
    memory.addSource(MemoryKind.LED_PRODUCERS, producerUsage::getHeapBytes);
    maxRangeCount =
        context.loop().settings().getValue(ReplicationSettings.RANGE_STATE_BYTES)
            / context.loop().loopCount()
            / HeapEstimates.REPLICATED_RANGE_BYTES;
    brokerMaxBatchBytes = context.loop().settings().getValue(ReplicationSettings.MAX_BATCH_BYTES);
    maxProducerCount =
        context.loop().settings().getValue(ReplicationSettings.PRODUCER_STATE_BYTES)
            / HeapEstimates.PRODUCER_BYTES;
    rangeReserve = new PrefixReserve(maxRangeCount);
    producerReserve = new PrefixReserve(maxProducerCount);
    abortBudget = new AbortBudget(context.loop());
    stateRefusalCounts =
        context
            .loop()
            .environment()
            .metrics()
            .registerLabeledCounter(
                "fair_share_state_refusals",
                "Ranges and producers refused at a leader's memory limit, by topic prefix.",
                List.of("tenant"),
                MAX_SERIES_COUNT);
    quotaRefusalCount =
        context.registerCounter(
            "replication_quota_refusals", "Appends refused at a storage quota.");
    overloadCount =
        context.registerCounter(
            "replication_overloaded_appends", "Appends refused because a buffer was full.");
    throttledProducerCount =
        context.registerCounter(
            "replication_throttled_producers",
            "New producers refused at the limit on producer state.");
  }

  /** Returns why a batch that is not a retry must be refused, or null. */
  @Nullable Failure checkBatch(
      RangeLeaderStateMachine range,
      BatchView batch,
      boolean addsProducer,
      ProducerTable producers,
      int maxBatchBytes) {
    if (batch.getSizeBytes() > maxBatchBytes) {
      return Failures.create(
          ErrorCode.BATCH_TOO_LARGE,
          "batch has sizeBytes=%d, above max.message.bytes=%d"
              .formatted(batch.getSizeBytes(), maxBatchBytes));
    }
    if (batch.getSizeBytes() > brokerMaxBatchBytes) {
      return Failures.create(
          ErrorCode.BATCH_TOO_LARGE,
          "batch has sizeBytes=%d, above the leader's replication.max.batch.bytes=%d, which follows from its memory"
              .formatted(batch.getSizeBytes(), brokerMaxBatchBytes));
    }
    Failure quotaRefusal = findQuotaRefusal(range);
    if (quotaRefusal != null) {
      quotaRefusalCount.increment();
      return quotaRefusal;
    }
    if (pipeline.isOverloaded()) {
      return createOverloadFailure("too many bytes await replication");
    }
    Failure abortRefusal = batch.isTransactional() ? abortBudget.checkBatch(range, batch) : null;
    if (abortRefusal != null) {
      overloadCount.increment();
      memory.recordRefusal(MemoryKind.LED_PRODUCERS);
      return abortRefusal;
    }
    return addsProducer ? admitProducer(range, producers) : null;
  }

  /**
   * Accounts for an append that waits for a segment, or returns why it cannot. A range that has
   * waited for long may use only half of the budget, so a failed shard cannot exhaust it.
   */
  @Nullable Failure reserveQueuedBytes(int sizeBytes, boolean delayed) {
    if (queuedBytes > pipeline.getLimitBytes() / (delayed ? 4 : 2)) {
      return createOverloadFailure("too many bytes await a new segment");
    }
    queuedBytes += sizeBytes;
    return null;
  }

  /** Returns whether {@code rangeCount} loaded ranges leave no memory for more. */
  boolean isAtLoadLimit(int rangeCount) {
    return isAtLimit(rangeCount, maxRangeCount);
  }

  /**
   * Returns whether {@code prefix} may add a range to {@code rangeCount} loaded ones, although they
   * are at the limit.
   */
  boolean admitsReservedRange(PrefixTable.Usage prefix, int rangeCount) {
    boolean isAdmitted =
        rangeReserve.countFree(rangeCount) > 0
            && prefix.getRangeCount() <= computeRangeShare(rangeCount)
            && prefixes.countPrefixes() > 1;
    if (!isAdmitted) {
      stateRefusalCounts.getSeries(List.of(prefix.getPrefix())).increment();
    }
    return isAdmitted;
  }

  /** Returns how many ranges must unload until the reserve is free again. */
  long updateRangeReserve(int rangeCount) {
    if (!isAtLoadLimit(rangeCount)) {
      rangeReserve.clear();
      return 0;
    }
    return rangeReserve.countUsed(rangeCount);
  }

  /**
   * Returns an equal share of the loaded ranges, or the free part of the reserve if that is more.
   */
  long computeRangeShare(int rangeCount) {
    return Math.max(
        rangeCount / Math.max(1, prefixes.countPrefixes()), rangeReserve.countFree(rangeCount));
  }

  /**
   * Returns whether memory remains for segments that nobody has asked for. A failure rolls or
   * recovers most segments at once, and each successor keeps its range loaded and adds three stored
   * replicas.
   */
  boolean isBelowMemoryThreshold(int rangeCount) {
    return rangeCount <= maxRangeCount / SPARE_MEMORY_DIVISOR && !membership.isMemoryExhausted();
  }

  /** Counts and returns the refusal to add a range to {@code rangeCount} loaded ones. */
  Failure refuseRange(int rangeCount) {
    overloadCount.increment();
    return Failures.createOverloaded(
        "the leader has rangeCount=%d in use, the limit of replication.range.state.bytes or state.bytes"
            .formatted(rangeCount),
        CAPACITY_RETRY_DELAY_MILLIS);
  }

  /**
   * Returns whether the store or the shard holds so many segments that new ones must reach the
   * default size or age. A topic with tiny segments would otherwise fill the heap long before the
   * disk.
   */
  boolean isAtSegmentLimit(RangeState state) {
    return state.getRequiresFullSegments()
        || store.getSegmentCount() >= MAX_SEGMENTS_PER_RANGE * maxRangeCount;
  }

  void setQuotaRefusals(NavigableMap<String, Failure> refusalsByPrefix) {
    quotaRefusalsByPrefix = refusalsByPrefix.isEmpty() ? null : refusalsByPrefix;
  }

  /** Returns the refusal for a topic that has reached a storage quota, or null. */
  @Nullable Failure findQuotaRefusal(LeaderRange range) {
    if (quotaRefusalsByPrefix == null) {
      return null;
    }
    String prefix =
        TopicPrefixes.findLongestPrefix(
            quotaRefusalsByPrefix.navigableKeySet(), range.getTopicName());
    return prefix == null ? null : quotaRefusalsByPrefix.get(prefix);
  }

  void releaseQueuedBytes(int sizeBytes) {
    queuedBytes -= sizeBytes;
  }

  /** Returns whether a new producer of this range would be refused. */
  boolean isAtProducerLimit(RangeLeaderStateMachine range, ProducerTable producers) {
    return isAtLimit(producerUsage.getProducerCount(), maxProducerCount)
        || producers.isFull()
        || isAtFollowerLimit(range);
  }

  /** Returns whether the eviction of idle producers may soon decide the admission of a new one. */
  boolean isNearProducerLimit(ProducerTable producers) {
    return isNearProducerLimit(producerUsage.getProducerCount(), producers.getProducerCount());
  }

  boolean isNearProducerLimit(long loopProducerCount, int rangeProducerCount) {
    return isAtLimit(2 * loopProducerCount, maxProducerCount)
        || rangeProducerCount >= ProducerTable.SOFT_PRODUCER_LIMIT;
  }

  AbortBudget getAbortBudget() {
    return abortBudget;
  }

  PrefixTable getPrefixes() {
    return prefixes;
  }

  private boolean isAtLimit(long count, long maxCount) {
    return count >= maxCount
        || (count > maxCount / RESERVE_DIVISOR && membership.isMemoryExhausted());
  }

  /**
   * Applies the limits that a full follower would have as the leader, since it keeps a copy of each
   * producer. Only a prefix within the size of the reserve may add one.
   */
  private boolean isAtFollowerLimit(RangeLeaderStateMachine range) {
    OptionalDouble heapRatio = new FollowerMemory(membership).findFullHeapRatio(range);
    if (heapRatio.isEmpty()) {
      return false;
    }
    long maxCount = (long) (maxProducerCount * heapRatio.getAsDouble());
    PrefixTable.Usage prefix = range.getPrefixUsage();
    return producerUsage.getProducerCount() >= maxCount
        || (prefix != null
            && prefix.getProducers().getProducerCount() >= maxCount / RESERVE_DIVISOR);
  }

  private @Nullable Failure admitProducer(RangeLeaderStateMachine range, ProducerTable producers) {
    PrefixTable.Usage prefix = requireNonNull(range.getPrefixUsage());
    long loopCount = producerUsage.getProducerCount();
    if (!isAtLimit(loopCount, maxProducerCount)) {
      producerReserve.clear();
    }
    if (producers.isFull()
        || isAtFollowerLimit(range)
        || (isAtLimit(loopCount, maxProducerCount)
            && prefix.getProducers().getProducerCount() >= producerReserve.countFree(loopCount))) {
      stateRefusalCounts.getSeries(List.of(prefix.getPrefix())).increment();
      throttledProducerCount.increment();
      memory.recordRefusal(MemoryKind.LED_PRODUCERS);
      String limit =
          producers.isFull()
              ? "the range remembers producerCount=%d, which is its limit"
                  .formatted(producers.getProducerCount())
              : "the leader remembers producerCount=%d, the limit of producer.state.bytes or state.bytes on a replica"
                  .formatted(producerUsage.getProducerCount());
      return Failures.createOverloaded(
              "a new producer is refused until another has been idle for %d s: %s"
                  .formatted(Range.MIN_PRODUCER_RETENTION_SECONDS, limit),
              CAPACITY_RETRY_DELAY_MILLIS)
          .toBuilder()
          .setRefusesNewProducer(true)
          .build();
    }
    return null;
  }

  /** Counts {@code failure}, a refusal by {@link SequenceValidator}, if it is an overload. */
  void countRefusal(Failure failure) {
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      overloadCount.increment();
    }
  }

  private Failure createOverloadFailure(String message) {
    overloadCount.increment();
    return Failures.createOverloaded(message, OVERLOAD_RETRY_DELAY_MILLIS);
  }
}
