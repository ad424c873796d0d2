package io.seglog.metadata.hosting;

import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.RetainedChild.FirstState;
import io.seglog.metadata.hosting.bootstrap.ClusterPlans;
import io.seglog.metadata.hosting.store.RaftStore;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.raft.Configurations;
import io.seglog.raft.RaftSnapshot;
import io.seglog.raft.StoredState;
import io.seglog.runtime.EventLoop;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the local voter of each child that a local replica retains, unless it has had a log. */
final class ChildFounder {
  private static final Logger LOG = LoggerFactory.getLogger(ChildFounder.class);

  private final ReplicaTable replicas;
  private final Set<Integer> pendingShardIds = new HashSet<>();

  ChildFounder(ReplicaTable replicas) {
    this.replicas = replicas;
  }

  /** Returns whether the first snapshot of a child is being encoded. */
  boolean isFounding(int shardId) {
    return pendingShardIds.contains(shardId);
  }

  /**
   * Returns whether the local replica of the parent has yet to apply the split. An empty replica
   * would meanwhile count as a lost voter, and make a {@code declare-lost} look unsafe.
   */
  boolean expectsSplit(int shardId) {
    ShardMap shardMap = replicas.getContext().shardMap();
    ShardInfo child = shardMap.findShard(shardId);
    if (child == null) {
      // The shard map has every initial shard, and gossip will add this one.
      return !shardMap.listShards().isEmpty();
    }
    ShardReplica<?> parent =
        child.getNeedsParent() ? replicas.findReplica(child.getParentShardId()) : null;
    return parent != null
        && parent.findStopReason() == null
        && parent.getNode().getLastIndex() > 0
        && parent.getShardInfo().getIntervalEpoch() < child.getIntervalEpoch();
  }

  /**
   * Has no effect if it is repeated, as after a restart.
   *
   * @param predatesSplit no earlier process can have voted or acknowledged as this member
   */
  void foundChild(RetainedChild child, boolean predatesSplit) {
    HostingContext context = replicas.getContext();
    int shardId = ClusterPlans.decodeInterval(child.getConfiguration()).getShardId();
    if (!Configurations.isVoter(child.getConfiguration(), context.localId())
        || !pendingShardIds.add(shardId)) {
      return;
    }
    EventLoop eventLoop = context.environment().eventLoop();
    context
        .snapshotWorker()
        .execute(() -> {
          try {
            FirstState state = child.encodeState();
            eventLoop.execute(() -> startChild(shardId, state, predatesSplit));
          } catch (RuntimeException | AssertionError e) {
            LOG.error("The first snapshot of shard {} cannot be encoded", shardId, e);
            context.metrics().replicaFailureCount.increment();
          }
          eventLoop.execute(() -> pendingShardIds.remove(shardId));
        });
  }

  private void startChild(int shardId, FirstState state, boolean predatesSplit) {
    RaftSnapshot snapshot = state.snapshot();
    long foundingTerm = FoundingTerms.getFoundingTerm(snapshot.lastPosition().getTerm());
    replicas.discardOlderLog(shardId, foundingTerm);
    RaftStore store = replicas.getContext().store();
    StoredState previous = replicas.findUnusedState(shardId);
    if (previous == null
        || store.hasFailed()
        || replicas.getNewestFoundingTerm(shardId) > foundingTerm) {
      return;
    }
    LOG.info("Starting shard {} from the split of its parent", shardId);
    StoredState founding = previous.withFoundingSnapshot(snapshot);
    // After a crash, a snapshot without this hard state would count toward no quorum.
    store.writeRecord(
        shardId,
        RaftRecord.newBuilder().setHardState(founding.checkpoint().getHardState()).build(),
        () -> {});
    replicas
        .replaceReplica(shardId, "a split replaced it", founding, state.restorer(), () -> {})
        .updateNode(node -> {
          if (predatesSplit) {
            node.skipRecovery();
          }
          node.startCampaign(node.getTerm());
        });
    replicas.getContext().metrics().foundedChildCount.increment();
  }
}
