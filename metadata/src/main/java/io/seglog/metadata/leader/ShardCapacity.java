package io.seglog.metadata.leader;

import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.state.RegisterTable;
import io.seglog.metadata.state.RequestHistory;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.message.RegisterLimits;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import java.util.Collection;
import java.util.function.IntSupplier;

/**
 * The limits that a leader sets on the growth of its shard. Every member holds the same state, so a
 * shard that outgrew the heap would stop all of them, again at each restart.
 */
final class ShardCapacity {

  static final long RANGE_SIZE_BYTES = 96;

  /** Committed offsets may add this fraction of a shard's share to its topics and ranges. */
  private static final int OFFSET_SHARE_DIVISOR = 2;

  private static final int RESERVE_DIVISOR = 16;
  private static final int FULL_VOTER_RESERVE_DIVISOR = 64;

  /** Registers may add this fraction of a shard's share. */
  private static final int REGISTER_SHARE_DIVISOR = 4;

  /** Enough for a typical transactional id or user. */
  private static final int NEW_REGISTER_BYTES = 1024;

  private final MemoryTree memory;
  private final long stateBytes;
  private final long maxRangeCount;
  private final long maxOffsetBytes;
  private final long maxRegisterBytes;
  private final int principalPercent;
  private final long splitRangeCount;
  private final long splitBytes;
  private final Settings settings;
  private final Collection<HostedShard> hostedShards;
  private final IntSupplier intervalEpoch;

  /** {@code hostedShards} is a live view. */
  ShardCapacity(
      Settings settings,
      MemoryTree memory,
      Collection<HostedShard> hostedShards,
      IntSupplier intervalEpoch) {
    this.settings = settings;
    this.intervalEpoch = intervalEpoch;
    splitRangeCount = settings.getValue(MetadataSettings.SPLIT_RANGES);
    splitBytes = settings.getValue(MetadataSettings.SPLIT_BYTES);
    this.memory = memory;
    stateBytes = settings.getValue(MetadataSettings.STATE_BYTES);
    maxRangeCount = settings.getValue(MetadataSettings.SHARD_MAX_RANGES);
    maxOffsetBytes = settings.getValue(MetadataSettings.SHARD_MAX_OFFSET_BYTES);
    maxRegisterBytes = settings.getValue(MetadataSettings.SHARD_MAX_REGISTER_BYTES);
    principalPercent = settings.getValue(MetadataSettings.REGISTER_PRINCIPAL_PERCENT);
    this.hostedShards = hostedShards;
  }

  ShardCapacity forShard(IntSupplier shardIntervalEpoch) {
    return new ShardCapacity(settings, memory, hostedShards, shardIntervalEpoch);
  }

  long getSplitRangeCount() {
    return splitRangeCount;
  }

  long getSplitBytes() {
    return splitBytes;
  }

  /** Returns the heap of the topics with their ranges, segments and producer state. */
  static long estimateStateBytes(TopicTable topics) {
    return topics.getTopicBytes()
        + topics.getRangeCount() * RANGE_SIZE_BYTES
        + topics.getRangeMemory().getTotalBytes();
  }

  long computeMaxRangeCount(TopicTable topics, long addedTopicBytes) {
    long freeBytes =
        computeShareBytes()
            - addedTopicBytes
            - topics.getTopicBytes()
            - topics.getRangeMemory().getSegmentBytes();
    return Math.clamp(freeBytes / RANGE_SIZE_BYTES, 0, maxRangeCount);
  }

  /**
   * Returns the budget for segments, and for producer state. It includes a quarter of the share
   * that no topic can take, so a shard that refuses topics still accepts appends.
   */
  long computeRangeBudgetBytes(TopicTable topics) {
    return computeRangeBudgetBytes(topics, computeShareBytes());
  }

  private static long computeRangeBudgetBytes(TopicTable topics, long shareBytes) {
    long usedBytes = estimateStateBytes(topics) - topics.getRangeMemory().getTotalBytes();
    return shareBytes / 4 + Math.max(0, shareBytes - usedBytes);
  }

  /** Returns the budget of a broker's only shard, which no change of membership lowers. */
  long computeMaxRangeBudgetBytes(TopicTable topics) {
    return computeRangeBudgetBytes(topics, stateBytes);
  }

  /**
   * Returns whether existing topics may get more configs. They may exceed the share by an eighth,
   * so that an operator can still set retention on a full shard.
   */
  boolean admitsConfigGrowth(TopicTable topics) {
    return topics.getTopicBytes() + topics.getRangeCount() * RANGE_SIZE_BYTES
        < computeShareBytes() / 8 * 9;
  }

  /** Returns the size of the {@link RangeReserve}. */
  long computeReservedRangeCount() {
    return Math.ceilDiv(
        Math.min(computeShareBytes() / RANGE_SIZE_BYTES, maxRangeCount), RESERVE_DIVISOR);
  }

  /** Returns the size of the {@link FullVoterReserve}. */
  long computeFullVoterReserveBytes() {
    return computeShareBytes() / FULL_VOTER_RESERVE_DIVISOR;
  }

  /**
   * The last eighth is a reserve for existing keys. A share can halve when the leader comes to host
   * more shards, so they may take twice the share while every voter has memory for that.
   */
  RegisterLimits computeRegisterLimits(boolean isVoterAtLimit) {
    long shareBytes = computeRegisterShareBytes() / REGISTER_SHARE_DIVISOR;
    long maxBytes = Math.min(shareBytes, maxRegisterBytes);
    return RegisterLimits.newBuilder()
        .setNewKeyBytes(isVoterAtLimit ? 0 : maxBytes / 8 * 7)
        .setExistingKeyBytes(isVoterAtLimit ? maxBytes : Math.min(2 * shareBytes, maxRegisterBytes))
        .setAccountBytes(maxBytes * principalPercent / 100)
        .build();
  }

  /** Ignores full voters, which the cluster's status names by themselves. */
  boolean areRegistersFull(RegisterTable registers) {
    return registers.getSizeBytes() + NEW_REGISTER_BYTES
            > computeRegisterLimits(/* isVoterAtLimit= */ false).getNewKeyBytes()
        && registers.getSizeBytes() > 0;
  }

  long computeMaxOffsetBytes() {
    return Math.min(computeShareBytes() / OFFSET_SHARE_DIVISOR, maxOffsetBytes);
  }

  /** Returns {@link #computeMaxOffsetBytes} of each half, until a voter moves after a split. */
  long computeMaxOffsetBytesAfterSplit() {
    return Math.min(computeShareBytes() / 2 / OFFSET_SHARE_DIVISOR, maxOffsetBytes);
  }

  /**
   * Returns the heap for Raft logs and a snapshot beside {@code usedBytes} of shard state. Together
   * they get twice {@code metadata.state.bytes}, which by default is at most {@code state.bytes}.
   */
  long computeLogBudgetBytes(long usedBytes) {
    return 2 * Math.min(stateBytes, Long.MAX_VALUE / 2) - usedBytes;
  }

  /** Returns the entry limit of each {@link RequestHistory}, which every voter must hold. */
  long computeMaxHistoryEntryCount(long voterLimitBytes) {
    long limitBytes = Math.min(voterLimitBytes, memory.getLimitBytes(MemoryKind.HISTORIES));
    return Math.max(1, divideHistoryBytes(limitBytes) / RequestHistory.BYTES_PER_ENTRY_LIMIT);
  }

  /** Returns the heap for the {@link LateChangeGuard} of a shard. */
  long computeChangeLogBytes() {
    return divideHistoryBytes(memory.getLimitBytes(MemoryKind.HISTORIES));
  }

  /** The request histories of each shard take as much as its change logs. */
  private long divideHistoryBytes(long limitBytes) {
    return limitBytes / 2 / Math.max(1, hostedShards.size());
  }

  /** Shares follow the lengths of the intervals, so that a split changes no other shard's share. */
  private long computeShareBytes() {
    double weight = computeWeight(intervalEpoch.getAsInt());
    return (long) (stateBytes / Math.max(1, sumWeights() / weight));
  }

  /** A split moves no register, so it leaves an initial shard its whole share for them. */
  private long computeRegisterShareBytes() {
    double initialShardCount =
        (double)
            hostedShards.stream().filter(shard -> !shard.getShardInfo().hasParentShardId()).count();
    return (long) (stateBytes / Math.max(1, Math.max(initialShardCount, sumWeights())));
  }

  private double sumWeights() {
    double sum = 0;
    for (HostedShard shard : hostedShards) {
      sum += computeWeight(shard.getShardInfo().getIntervalEpoch());
    }
    return sum;
  }

  private static double computeWeight(int intervalEpoch) {
    return 1.0 / (1 << intervalEpoch);
  }
}
