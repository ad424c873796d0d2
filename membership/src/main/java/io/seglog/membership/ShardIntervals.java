package io.seglog.membership;

import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardSplit;
import java.util.List;

/** Computes how splits divide the hashes and the shard ids. */
public final class ShardIntervals {
  /** Keeps a {@link ShardInfo} within the size limit of a gossiped item. */
  public static final int MAX_INTERVAL_EPOCH = 10;

  private ShardIntervals() {}

  public static boolean ownsHash(ShardInfo shard, int nameHash) {
    return nameHash >= shard.getFirstHash() && nameHash <= shard.getLastHash();
  }

  /** In an epoch, all ids are below {@code initialShardCount << epoch}, so this one is unique. */
  public static int computeChildId(ShardInfo shard, int initialShardCount) {
    return shard.getShardId() + (initialShardCount << shard.getIntervalEpoch());
  }

  /** Returns {@code shard} after a split in {@code term}. */
  public static ShardInfo splitShard(ShardInfo shard, int initialShardCount, long term) {
    int middleHash = computeMiddleHash(shard);
    return shard.toBuilder()
        .setLastHash(middleHash)
        .setIntervalEpoch(shard.getIntervalEpoch() + 1)
        .setRetainsChild(true)
        .addSplits(
            ShardSplit.newBuilder()
                .setChildId(computeChildId(shard, initialShardCount))
                .setFirstHash(middleHash + 1)
                .setLastHash(shard.getLastHash())
                .setIntervalEpoch(shard.getIntervalEpoch() + 1)
                .setTerm(term)
                .setGeneration(shard.getGeneration())
                .setFirstEpoch(shard.getFirstEpoch()))
        .build();
  }

  /** Returns the last hash that {@code shard} keeps in its next split. */
  public static int computeMiddleHash(ShardInfo shard) {
    return shard.getFirstHash() + (shard.getLastHash() - shard.getFirstHash()) / 2;
  }

  /** Returns {@code shard} before its last split. */
  public static ShardInfo revertSplit(ShardInfo shard) {
    return shard.toBuilder()
        .setLastHash(shard.getSplitsList().getLast().getLastHash())
        .setIntervalEpoch(shard.getIntervalEpoch() - 1)
        .clearRetainsChild()
        .removeSplits(shard.getSplitsCount() - 1)
        .build();
  }

  /** Returns the first value of a child, without a term and voters. */
  public static ShardInfo describeChild(ShardInfo parent, ShardSplit split) {
    return ShardInfo.newBuilder()
        .setShardId(split.getChildId())
        .setFirstHash(split.getFirstHash())
        .setLastHash(split.getLastHash())
        .setIntervalEpoch(split.getIntervalEpoch())
        .setGeneration(split.getGeneration())
        .setFirstEpoch(split.getFirstEpoch())
        .setParentShardId(parent.getShardId())
        .setSplitTerm(split.getTerm())
        .setNeedsParent(true)
        .build();
  }

  /** Returns the splits of {@code shard} since it had {@code intervalEpoch}, oldest first. */
  public static List<ShardSplit> listSplitsAfter(ShardInfo shard, int intervalEpoch) {
    return shard.getSplitsList().stream()
        .filter(split -> split.getIntervalEpoch() > intervalEpoch)
        .toList();
  }
}
