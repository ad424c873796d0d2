package io.seglog.metadata.hosting;

import io.seglog.membership.Member;
import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.hosting.bootstrap.ClusterPlans;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.raft.Leader;
import io.seglog.raft.RaftNode;
import io.seglog.runtime.config.Settings;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the entries of splits. Each changes only the {@link ShardInfo} in the configuration, so
 * a new leader resumes a split: the parent halves its interval, the child reports that all its
 * voters have its first state, and the parent releases that state.
 */
final class ShardSplitter {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSplitter.class);

  private final HostingContext context;
  private final boolean isAutomatic;
  private final long intervalTicks;
  private long nextSplitTick;

  ShardSplitter(HostingContext context, Settings settings, long tickNanos) {
    this.context = context;
    isAutomatic = settings.getValue(HostingSettings.AUTOMATIC_SPLITS);
    intervalTicks = Math.ceilDiv(settings.getValue(HostingSettings.SPLIT_INTERVAL), tickNanos);
    nextSplitTick = intervalTicks;
  }

  /** Appends the entry that splits the shard which {@code node} leads. */
  static Result<Empty> proposeSplit(HostingContext context, RaftNode node) {
    Configuration configuration = node.getConfiguration();
    ShardInfo shard = ClusterPlans.decodeInterval(configuration);
    Leader leader = node.findReadyLeader();
    int initialCount = context.shardMap().countInitialShards();
    if (shard.getIntervalEpoch() >= ShardIntervals.MAX_INTERVAL_EPOCH) {
      return Result.ofFailure(
          ErrorCode.INVALID_REQUEST,
          "shard %d has interval_epoch=%d, which is the maximum"
              .formatted(shard.getShardId(), shard.getIntervalEpoch()));
    }
    String obstacle;
    if (leader == null || initialCount == 0 || !leader.canChangeConfiguration()) {
      obstacle = "its leader or its configuration is changing";
    } else if (shard.getRetainsChild() || shard.getNeedsParent()) {
      obstacle = "its previous split has not reached every voter";
    } else if (configuration.getLearnersCount() > 0 || configuration.getVotersCount() % 2 == 0) {
      obstacle = "a voter is being moved";
    } else if (!configuration.getVotersList().stream().allMatch(leader::isInSync)) {
      obstacle = "a voter is down, draining or catching up";
    } else {
      LOG.info("Splitting shard {}", shard.getShardId());
      context.metrics().splitCount.increment();
      proposeInterval(
          leader, configuration, ShardIntervals.splitShard(shard, initialCount, node.getTerm()));
      return Result.DONE;
    }
    return Result.ofFailure(
        ErrorCode.SHARD_UNAVAILABLE,
        "shard %d cannot split while %s".formatted(shard.getShardId(), obstacle));
  }

  /** Advances the splits of the led {@code replicas}, and starts at most one per interval. */
  void superviseSplits(Collection<ShardReplica<?>> replicas, long tick) {
    for (ShardReplica<?> replica : replicas) {
      Leader leader = replica.getNode().findReadyLeader();
      if (leader == null || !leader.canChangeConfiguration()) {
        continue;
      }
      ShardInfo shard = replica.getShardInfo();
      if (shard.getNeedsParent() || shard.getRetainsChild()) {
        advanceSplit(leader, replica.getNode().getConfiguration());
      } else if (isAutomatic
          && tick >= nextSplitTick
          && shard.getIntervalEpoch() < ShardIntervals.MAX_INTERVAL_EPOCH
          && (hasTooManyBrokers(shard) || replica.needsSplit())) {
        // The jitter keeps a voter of several shards from splitting them all at once.
        if (context.environment().random().nextLong(intervalTicks) < ShardHost.SUPERVISION_TICKS
            && replica.proposeSplit().isSuccess()) {
          nextSplitTick = tick + intervalTicks;
        }
      }
    }
  }

  private void advanceSplit(Leader leader, Configuration configuration) {
    ShardInfo shard = ClusterPlans.decodeInterval(configuration);
    if (shard.getNeedsParent()) {
      // With only a majority, one old disk could leave the child without a quorum.
      if (configuration.getVotersList().stream().allMatch(leader::isCaughtUp)) {
        proposeInterval(leader, configuration, shard.toBuilder().clearNeedsParent().build());
      }
      return;
    }
    ShardInfo child = context.shardMap().findShard(shard.getSplitsList().getLast().getChildId());
    if (child != null && !child.getNeedsParent()) {
      proposeInterval(leader, configuration, shard.toBuilder().clearRetainsChild().build());
    }
  }

  /** Returns whether a new cluster of this size would have shards with shorter intervals. */
  private boolean hasTooManyBrokers(ShardInfo shard) {
    List<Member> members = context.membership().listMembers();
    int initialCount = context.shardMap().countInitialShards();
    int shardCount =
        Math.max(ClusterPlans.MIN_DEFAULT_SHARD_COUNT, initialCount << shard.getIntervalEpoch());
    return ClusterPlans.computeDefaultShardCount(members.size()) > shardCount
        && ClusterPlans.computeDefaultShardCount(
                (int) members.stream().filter(Member::acceptsSegments).count())
            > shardCount;
  }

  private static void proposeInterval(Leader leader, Configuration configuration, ShardInfo shard) {
    leader.proposeConfiguration(
        configuration.toBuilder().setGroupContext(shard.toByteString()).build());
  }
}
