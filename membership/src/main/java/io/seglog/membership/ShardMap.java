package io.seglog.membership;

import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gossiped and persisted hint about where each shard runs. Reads are thread-safe. */
public interface ShardMap {
  int NO_SHARD_ID = -1;

  /**
   * Returns all shards in id order, or an empty list until their intervals cover every hash. A
   * child counts only while its parent lists it, so no intervals overlap. The ids may have gaps.
   */
  List<ShardInfo> listShards();

  @Nullable ShardInfo findShard(int shardId);

  @Nullable ShardInfo findShardByHash(int nameHash);

  /** Returns the shard that owns {@code nameHash}, or {@link #NO_SHARD_ID} if it is unknown. */
  default int getShardId(int nameHash) {
    ShardInfo shard = findShardByHash(nameHash);
    return shard == null ? NO_SHARD_ID : shard.getShardId();
  }

  /** Returns 0 while {@link #listShards} is empty. */
  default int countInitialShards() {
    return (int) listShards().stream().filter(shard -> !shard.hasParentShardId()).count();
  }

  /** Stores and gossips {@code shard} if it is newer than the known value. Control loop only. */
  void mergeShard(ShardInfo shard);

  /** Runs {@code listener} on {@code eventLoop} with each newer value. */
  void addListener(EventLoop eventLoop, Consumer<ShardInfo> listener);

  /** As {@link #addListener}, but only for the first value of each generation that starts later. */
  default void addGenerationListener(EventLoop eventLoop, Consumer<ShardInfo> listener) {
    var generationsByShard = new HashMap<Integer, Integer>();
    listShards()
        .forEach(shard -> generationsByShard.put(shard.getShardId(), shard.getGeneration()));
    addListener(
        eventLoop,
        shard -> {
          if (shard.getGeneration() > generationsByShard.getOrDefault(shard.getShardId(), 0)) {
            generationsByShard.put(shard.getShardId(), shard.getGeneration());
            listener.accept(shard);
          }
        });
  }
}
