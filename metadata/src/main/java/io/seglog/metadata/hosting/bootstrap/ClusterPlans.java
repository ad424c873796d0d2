package io.seglog.metadata.hosting.bootstrap;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.membership.Member;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.ClusterPlan;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import java.util.List;

/** Creates a {@link ClusterPlan}, in which each group's context is the interval of its shard. */
public final class ClusterPlans {
  static final int MAX_SHARD_COUNT = 1024;

  public static final int MIN_DEFAULT_SHARD_COUNT = 16;
  private static final int BROKERS_PER_DEFAULT_SHARD = 8;
  private static final long NAME_HASH_COUNT = 1L << 31;

  private ClusterPlans() {}

  /** Returns the id and the interval of the shard that has {@code configuration}. */
  public static ShardInfo decodeInterval(Configuration configuration) {
    try {
      return ShardInfo.parseFrom(configuration.getGroupContext());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("group_context is not a ShardInfo", e);
    }
  }

  public static int computeDefaultShardCount(int brokerCount) {
    return Math.clamp(
        brokerCount / BROKERS_PER_DEFAULT_SHARD, MIN_DEFAULT_SHARD_COUNT, MAX_SHARD_COUNT);
  }

  /** A {@code requestedShardCount} of 0 selects the default. */
  static ClusterPlan createPlan(List<Member> brokers, int requestedShardCount) {
    int shardCount =
        requestedShardCount > 0 ? requestedShardCount : computeDefaultShardCount(brokers.size());
    ClusterPlan.Builder plan = ClusterPlan.newBuilder();
    brokers.forEach(broker -> plan.addFounderIncarnations(broker.identity().getIncarnation()));
    for (List<MemberId> voters : ShardPlacement.assignInitialVoters(brokers, shardCount)) {
      int shardId = plan.getShardsCount();
      ShardInfo interval =
          ShardInfo.newBuilder()
              .setShardId(shardId)
              .setFirstHash((int) (NAME_HASH_COUNT * shardId / shardCount))
              .setLastHash((int) (NAME_HASH_COUNT * (shardId + 1) / shardCount - 1))
              .build();
      plan.addShards(
          Configuration.newBuilder().addAllVoters(voters).setGroupContext(interval.toByteString()));
    }
    return plan.build();
  }
}
