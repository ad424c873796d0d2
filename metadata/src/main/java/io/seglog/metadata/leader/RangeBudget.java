package io.seglog.metadata.leader;

import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.RangeMemory;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's segments and producer state within the limits of {@link ShardCapacity}.
 *
 * <p>Once either takes half of the budget, range leaders are told to restrict the ranges that hold
 * more than an equal share of that half, or of the current size while a voter lacks memory. Only at
 * {@link #computeHardLimitBytes} does the shard refuse anything. The leader decides before it
 * proposes, so the members' heap sizes cannot make them diverge.
 */
final class RangeBudget {
  /** Encoded size of a producer with five batches. */
  private static final int PRODUCER_SIZE_BYTES = 48;

  private static final int MIN_PRODUCER_SHARE = 16;
  private static final int MIN_SEGMENT_SHARE = 16;
  private static final int MIN_RESTRICTED_BYTES = 256 << 10;

  /** Covers several retries of a refused seal. */
  private static final long SEAL_REFUSAL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ShardCapacity capacity;
  private final TopicTable topics;
  private final RangeMemory memory;
  private final VoterMemory voters;
  private final LongAdder refusalCount;
  private final Clock clock;
  private long sealRefusalExpiryNanos;

  RangeBudget(ShardContext context, TopicTable topics, VoterMemory voters) {
    this.voters = voters;
    this.topics = topics;
    capacity = context.capacity();
    memory = topics.getRangeMemory();
    clock = context.rpc().getEnvironment().clock();
    sealRefusalExpiryNanos = clock.getNanoTime();
    refusalCount =
        context.registerCounter(
            "shard_memory_refusals",
            "Segment openings and seals refused at the limit of metadata.state.bytes.");
  }

  /** Returns whether the shard opens no segment, or refuses seals for their producer state. */
  boolean isFull() {
    long limitBytes = computeHardLimitBytes();
    return memory.getSegmentBytes() >= limitBytes
        || (memory.getProducerStateBytes() >= limitBytes
            && clock.getNanoTime() - sealRefusalExpiryNanos < 0);
  }

  boolean isProducerStateRestricted() {
    return isRestricted(memory.getProducerStateBytes());
  }

  private boolean isRestricted(long usedBytes) {
    return usedBytes >= computeSoftLimitBytes(usedBytes);
  }

  private long computeSoftLimitBytes(long usedBytes) {
    long limitBytes = computeBudgetBytes() / 2;
    // A restriction of a small part of the state would save the voter nothing.
    return usedBytes >= MIN_RESTRICTED_BYTES && voters.isAnyAtDurableStateLimit()
        ? Math.min(limitBytes, usedBytes)
        : limitBytes;
  }

  /**
   * The budget falls when the leader comes to host more shards, but the state does not shrink with
   * it. Existing ranges may therefore exceed it while every voter is below {@code state.bytes}.
   */
  private long computeHardLimitBytes() {
    return voters.isAnyExhausted()
        ? computeBudgetBytes()
        : capacity.computeMaxRangeBudgetBytes(topics);
  }

  /**
   * Returns the command to propose, which lacks the successor at the hard limit.
   *
   * @param queuedBytes size of the admitted commands that are not yet proposed
   */
  Result<SealAndOpen> admitCommand(SealAndOpen request, long queuedBytes) {
    Range range = findRange(request.getRange());
    if (range == null || request.getExpectedEpoch() < range.getEpoch()) {
      // The command changes nothing, and its proposer needs the reply.
      return Result.ofValue(request);
    }
    long budgetBytes = computeHardLimitBytes();
    long newStateBytes =
        (long) request.getSeal().getProducerState().size()
            + request.getSeal().getTransactions().getClosedEntries().size();
    long growthBytes = newStateBytes - range.getProducerStateBytes();
    // Sealing without the state would store a retry twice, so the seal waits for an eviction.
    if (growthBytes > 0
        && !finishesTransactions(request)
        && newStateBytes > (long) computeProducerShare() * PRODUCER_SIZE_BYTES
        && memory.getProducerStateBytes() - range.getProducerStateBytes() + queuedBytes
            >= budgetBytes) {
      sealRefusalExpiryNanos = clock.getNanoTime() + SEAL_REFUSAL_REPORT_NANOS;
      return refuseCommand(budgetBytes);
    }
    if (request.getSuccessorReplicasCount() == 0 || memory.getSegmentBytes() < budgetBytes) {
      return Result.ofValue(request);
    }
    if (!request.hasSeal()) {
      return request.getMarkersOnly() ? Result.ofValue(request) : refuseCommand(budgetBytes);
    }
    return Result.ofValue(
        request.toBuilder()
            .setIdleLeaderId(request.getSuccessorReplicas(0).getBrokerId())
            .clearSuccessorReplicas()
            .build());
  }

  /**
   * Returns whether a refusal of the seal would delay a marker. Nothing bounds the producer state
   * of segments with records across all leaders, so those still wait while a voter could not hold
   * it.
   */
  private boolean finishesTransactions(SealAndOpen request) {
    return request.getMarkersOnly()
        || (request.getSeal().getTransactions().getOpenEntriesCount() > 0
            && !voters.isAnyAtShardStateLimit());
  }

  /**
   * Returns why a topic's config may not grow. The refusal is retryable, because an earlier attempt
   * may still apply.
   */
  @Nullable Failure checkConfigChange(TopicKey topicKey, List<ConfigEntry> changes) {
    Result<Topic> topic = topics.resolveTopic(topicKey);
    if (topic.isFailure()
        || capacity.admitsConfigGrowth(topics)
        || topic.getValue().estimateHeapBytes(changes)
            <= topic.getValue().estimateHeapBytes(List.of())) {
      return null;
    }
    return Failures.create(
        ErrorCode.RANGE_UNAVAILABLE,
        "the topic's shard holds topicBytes=%d, and metadata.state.bytes leaves no memory for more configs"
            .formatted(topics.getTopicBytes()));
  }

  /** Adds the current restrictions to the result of {@code operation}, if it is a range's state. */
  OperationResult addRestrictions(Operation operation, OperationResult result) {
    if (!result.hasRange() || !isRestricted(memory.getTotalBytes())) {
      return result;
    }
    Range range =
        findRange(
            operation.hasGetRange()
                ? operation.getGetRange().getRange()
                : operation.getSealAndOpen().getRange());
    boolean requiresFullSegments =
        isRestricted(memory.getSegmentBytes())
            && range != null
            && range.getSealedSegmentCount()
                >= computeShare(
                    memory.getSegmentBytes(),
                    RangeMemory.SEALED_SEGMENT_SIZE_BYTES,
                    MIN_SEGMENT_SHARE);

    OperationResult.Builder restricted = result.toBuilder();
    restricted
        .getRangeBuilder()
        .setRequiresFullSegments(requiresFullSegments)
        .setMaxProducerCount(isProducerStateRestricted() ? computeProducerShare() : 0);
    return restricted.build();
  }

  /**
   * A router would retry {@code OVERLOADED} in its queue, and so block the seals of other ranges.
   */
  private Result<SealAndOpen> refuseCommand(long budgetBytes) {
    refusalCount.increment();
    return Result.ofFailure(
        ErrorCode.RANGE_UNAVAILABLE,
        "the topic's shard holds segmentBytes=%d and producerStateBytes=%d, and metadata.state.bytes and state.bytes leave %d for each"
            .formatted(memory.getSegmentBytes(), memory.getProducerStateBytes(), budgetBytes));
  }

  private @Nullable Range findRange(RangeKey key) {
    Result<Topic> topic = topics.resolveTopic(key);
    return topic.isSuccess() ? topic.getValue().getRange(key.getIndex()) : null;
  }

  private int computeProducerShare() {
    return computeShare(memory.getProducerStateBytes(), PRODUCER_SIZE_BYTES, MIN_PRODUCER_SHARE);
  }

  /** Returns the items per range with which all ranges together would reach the soft limit. */
  private int computeShare(long usedBytes, int itemSizeBytes, int minCount) {
    long shareBytes = computeSoftLimitBytes(usedBytes) / Math.max(1, topics.getRangeCount());
    return Math.clamp(shareBytes / itemSizeBytes, minCount, Integer.MAX_VALUE);
  }

  private long computeBudgetBytes() {
    return capacity.computeRangeBudgetBytes(topics);
  }
}
