package io.seglog.kafka.produce;

import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.LookupTopic;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds out whether a request that waits for its shard delays available topics of its connection.
 * It does not if the connection has no topic in another shard, or if this broker is isolated.
 */
final class ShardOutageProbe {
  private final ShardMonitor shards;
  private final Map<Integer, TopicId> topicIdsByShard = new HashMap<>();

  ShardOutageProbe(ShardMonitor shards) {
    this.shards = shards;
  }

  void addTopic(TopicId topicId) {
    topicIdsByShard.put(shards.getShardId(topicId.getNameHash()), topicId);
  }

  /**
   * Runs {@code outageListener} later if another shard of the connection answers, and then that of
   * {@code topicId} does not. In the opposite order, the end of an isolation would look the same.
   */
  void probeShard(TopicId topicId, Runnable outageListener) {
    int shardId = shards.getShardId(topicId.getNameHash());
    topicIdsByShard.entrySet().stream()
        .filter(entry -> entry.getKey() != shardId)
        .map(Map.Entry::getValue)
        .filter(otherId -> !shards.checkUnavailable(otherId.getNameHash()))
        .findFirst()
        .ifPresent(otherId ->
            shards.lookUpTopic(
                LookupTopic.newBuilder().setTopicId(otherId.toKey()).build(),
                result -> {
                  if (result.isSuccess() || !Failures.isRetryable(result.getFailure())) {
                    shards.probeShard(topicId, outageListener);
                  }
                }));
  }
}
