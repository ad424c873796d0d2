package io.seglog.metadata.leader;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.CountPrefix;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.PrefixCount;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.loop.FanOut;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Counts the topics and ranges of one prefix in the other shards. No topic may depend on another
 * shard, so one that does not answer counts as at its last answer, and is not awaited again until
 * it has answered.
 */
final class PrefixCounter {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ShardContext context;
  private final String prefix;
  private final Map<Integer, PrefixCount> countsByShardId = new HashMap<>();
  private final Set<Integer> silentShardIds = new HashSet<>();
  private final Set<Integer> queriedShardIds = new HashSet<>();

  PrefixCounter(ShardContext context, String prefix) {
    this.context = context;
    this.prefix = prefix;
  }

  /** Reports one count for each known shard but {@code localShardId}. */
  void countOtherShards(int localShardId, Consumer<List<PrefixCount>> callback) {
    FanOut.collectValues(
        context.shardLister().get().stream()
            .filter(shard -> shard.getShardId() != localShardId)
            .toList(),
        this::countShard,
        callback);
  }

  /** Returns false if a shard has split, and no longer counts topics that no other count has. */
  static boolean coversAllHashes(List<PrefixCount> counts) {
    return counts.stream().mapToLong(PrefixCount::getHashCount).sum() == Integer.MAX_VALUE + 1L;
  }

  static long countHashes(ShardInfo shard) {
    return (long) shard.getLastHash() - shard.getFirstHash() + 1;
  }

  private void countShard(ShardInfo shard, Consumer<PrefixCount> callback) {
    int shardId = shard.getShardId();
    boolean isAwaited = !silentShardIds.contains(shardId);
    if (queriedShardIds.add(shardId)) {
      var request = CountPrefix.newBuilder().setShardId(shardId).setPrefix(prefix);
      context.submitOperation(
          Operation.newBuilder().setCountPrefix(request).build(),
          TIMEOUT_NANOS,
          result -> {
            recordAnswer(shardId, result);
            if (isAwaited) {
              callback.accept(
                  result.isSuccess() ? result.getValue().getPrefixCount() : getLastCount(shard));
            }
          });
    }
    if (!isAwaited) {
      callback.accept(getLastCount(shard));
    }
  }

  private void recordAnswer(int shardId, Result<OperationResult> result) {
    queriedShardIds.remove(shardId);
    if (result.isSuccess()) {
      silentShardIds.remove(shardId);
      countsByShardId.put(shardId, result.getValue().getPrefixCount());
    } else {
      silentShardIds.add(shardId);
    }
  }

  private PrefixCount getLastCount(ShardInfo shard) {
    return countsByShardId
        .getOrDefault(shard.getShardId(), PrefixCount.getDefaultInstance())
        .toBuilder()
        .clearClaimedTopicCount()
        .clearClaimedRangeCount()
        .setHashCount(countHashes(shard))
        .build();
  }
}
