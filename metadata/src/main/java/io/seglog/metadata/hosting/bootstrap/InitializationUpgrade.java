package io.seglog.metadata.hosting.bootstrap;

import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.placement.LedShard;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.rpc.Initialization;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Gives an id to a cluster that release 0.1 initialized. Shard 0 commits a random id in its
 * configuration, so that all brokers adopt the same one.
 */
public record InitializationUpgrade(
    Initialization initialization, ShardMap shardMap, RandomGenerator random) {
  private static final int DECIDING_SHARD_ID = 0;

  /** Adopts the committed id, or proposes one if {@code ledShards} has the deciding shard. */
  public void runStep(List<LedShard> ledShards) {
    ShardInfo committed = shardMap.findShard(DECIDING_SHARD_ID);
    if (initialization.getId() != Initialization.PENDING || committed == null) {
      return;
    }
    if (committed.getUpgradeInitializationId() != 0) {
      initialization.admitBroker(committed.getUpgradeInitializationId());
    } else {
      ledShards.stream()
          .filter(shard -> shard.shardId() == DECIDING_SHARD_ID)
          .forEach(this::proposeId);
    }
  }

  private void proposeId(LedShard shard) {
    ShardInfo interval = ClusterPlans.decodeInterval(shard.configuration());
    if (interval.getUpgradeInitializationId() == 0) {
      ShardInfo withId =
          interval.toBuilder()
              .setUpgradeInitializationId(Initialization.generateUpgradeId(random))
              .build();
      shard
          .leader()
          .proposeConfiguration(
              shard.configuration().toBuilder().setGroupContext(withId.toByteString()).build());
    }
  }
}
