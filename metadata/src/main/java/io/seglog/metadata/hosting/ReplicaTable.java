package io.seglog.metadata.hosting;

import io.netty.buffer.ByteBuf;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.ShardApplication.Restorer;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.metadata.hosting.store.RaftStore;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.ClusterPlan;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.protocol.message.raft.ShardMessage;
import io.seglog.protocol.message.raft.ShardMessageBatch;
import io.seglog.raft.Configurations;
import io.seglog.raft.RaftNode;
import io.seglog.raft.RaftOptions;
import io.seglog.raft.RaftSnapshot;
import io.seglog.raft.StoredState;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and deletes the shard replicas of one broker, and routes messages and ticks to them. */
final class ReplicaTable implements RaftStore.Owner {
  private static final long MAX_APPEND_BYTES = 512 << 10;

  /** The journal may grow by this multiple of the minimum log size before it is rewritten. */
  private static final int JOURNAL_SIZE_FACTOR = 16;

  /** Interval at which a replica without a leader asks whether it was removed. */
  private static final int MEMBERSHIP_QUERY_TICKS = 10;

  /** Delay per rank between the campaigns that follow a refused connection to the leader. */
  private static final long CAMPAIGN_STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaTable.class);

  private final HostingContext context;
  private final ShardApplication.Factory<?> factory;
  private final GenerationFences fences;
  private final OutageWitness witness;
  private final SortedMap<Integer, ShardReplica<?>> replicasByShard = new TreeMap<>();

  /** The hard state of shards without a replica. It keeps a removed member from voting anew. */
  private final Map<Integer, StoredState> tombstonesByShard = new TreeMap<>();

  ReplicaTable(
      RpcNode rpcNode,
      Host host,
      Disk disk,
      long minCompactionBytes,
      Membership membership,
      ShardMap shardMap,
      ShardApplication.Factory<?> factory) {
    this.factory = factory;
    Environment environment = rpcNode.getEnvironment();
    fences = new GenerationFences(environment.clock());
    witness = new OutageWitness(environment.clock().getNanoTime());
    context =
        new HostingContext(
            environment,
            ShardPlacement.toMemberId(membership.getLocalMember().identity()),
            new RaftOptions(minCompactionBytes, MAX_APPEND_BYTES),
            new RaftStore(
                environment,
                host.createWorker("raft-journal"),
                disk,
                JOURNAL_SIZE_FACTOR * minCompactionBytes,
                this),
            host.createWorker("raft-snapshot"),
            new PeerTransport(rpcNode, membership, this::onBrokerStopped),
            membership,
            shardMap,
            new HostingMetrics(environment.metrics()),
            new ChildFounder(this));
  }

  HostingContext getContext() {
    return context;
  }

  /** Returns a live view in shard id order. */
  Collection<ShardReplica<?>> getReplicas() {
    return replicasByShard.values();
  }

  @Nullable ShardReplica<?> findReplica(int shardId) {
    return replicasByShard.get(shardId);
  }

  OutageWitness getWitness() {
    return witness;
  }

  GenerationFences getFences() {
    return fences;
  }

  /** Returns the founding term of the local log, or 0 if there is none. */
  long getLogFoundingTerm(int shardId) {
    ShardReplica<?> replica = replicasByShard.get(shardId);
    return replica == null
        ? 0
        : FoundingTerms.getFoundingTerm(replica.getNode().getLastPosition().getTerm());
  }

  /** Returns the founding term of the latest generation that is known to have started. */
  long getNewestFoundingTerm(int shardId) {
    ShardInfo shard = context.shardMap().findShard(shardId);
    ShardReplica<?> replica = replicasByShard.get(shardId);
    long localTerm =
        replica != null
            ? replica.getNode().getTerm()
            : tombstonesByShard
                .getOrDefault(shardId, StoredState.EMPTY)
                .checkpoint()
                .getHardState()
                .getTerm();
    return FoundingTerms.getFoundingTerm(Math.max(localTerm, shard == null ? 0 : shard.getTerm()));
  }

  /** Replaces the local replica by a founding voter. The snapshot's rename is the atomic step. */
  void foundGeneration(int shardId, RaftSnapshot snapshot, Runnable onDurable) {
    // The request names this process, so no earlier one has acted in this generation.
    replaceReplica(
            shardId,
            "a recovery replaced it",
            StoredState.createFounding(snapshot),
            /* restorer= */ null,
            onDurable)
        .updateNode(RaftNode::skipRecovery);
  }

  ShardReplica<?> replaceReplica(
      int shardId,
      String reason,
      StoredState founding,
      @Nullable Restorer restorer,
      Runnable onDurable) {
    removeReplica(shardId, reason);
    tombstonesByShard.remove(shardId);
    context.store().writeSnapshot(shardId, founding.snapshot());
    context.store().writeRecord(shardId, founding.checkpoint(), onDurable);
    return startReplica(shardId, founding, restorer);
  }

  /** Returns the term and vote of a shard, or null if this broker has had its log. */
  @Nullable StoredState findUnusedState(int shardId) {
    ShardReplica<?> replica = replicasByShard.get(shardId);
    if (replica != null && replica.getNode().getLastIndex() > 0) {
      return null;
    }
    StoredState state =
        replica != null
            ? new StoredState(replica.getNode().createCheckpoint(), RaftSnapshot.EMPTY)
            : tombstonesByShard.getOrDefault(shardId, StoredState.EMPTY);
    return state.isUnused() ? state : null;
  }

  /** Starts the stored replicas. Blocks. */
  void recoverReplicas() throws IOException {
    for (Map.Entry<Integer, StoredState> stored : context.store().recoverStates().entrySet()) {
      if (stored.getValue().hasLog()) {
        startReplica(stored.getKey(), stored.getValue());
      } else {
        tombstonesByShard.put(stored.getKey(), stored.getValue());
      }
    }
  }

  /** Starts the replicas that {@code plan} assigns to this broker, unless they have existed. */
  void executePlan(ClusterPlan plan) {
    long incarnation = context.membership().getLocalMember().identity().getIncarnation();
    boolean predatesPlan = plan.getFounderIncarnationsList().contains(incarnation);
    for (int shardId = 0; shardId < plan.getShardsCount(); shardId++) {
      Configuration configuration = plan.getShards(shardId);
      if (Configurations.isVoter(configuration, context.localId())
          && !replicasByShard.containsKey(shardId)
          && !tombstonesByShard.containsKey(shardId)) {
        // The replica may start before this record is durable, since its first vote follows it.
        StoredState initial = StoredState.createInitial(configuration);
        context.store().writeRecord(shardId, initial.checkpoint(), () -> {});
        ShardReplica<?> replica = startReplica(shardId, initial);
        if (predatesPlan) {
          replica.updateNode(RaftNode::skipRecovery);
        }
        if (configuration.getVoters(0).equals(context.localId())) {
          replica.updateNode(node -> node.startCampaign(node.getTerm()));
        }
      }
    }
  }

  void handleFrame(RpcChannel channel, ByteBuf payload) {
    BrokerIdentity peer = channel.getPeerBroker();
    if (peer == null) {
      throw new MalformedDataException("shard messages need a connection that a broker opened");
    }
    ShardMessageBatch batch = Frames.readMessage(payload, ShardMessageBatch.parser());
    context.transport().onFrameReceived(peer.getBrokerId());
    witness.setBrokerStopped(peer.getBrokerId(), false);
    MemberId sender = ShardPlacement.toMemberId(peer);
    for (ShardMessage message : batch.getMessagesList()) {
      if (message.getReceiverStorageId() == context.localId().getStorageId()
          && !context.store().hasFailed()) {
        handleMessage(sender, message);
      }
    }
  }

  void onTick(long tick, boolean lowPriority) {
    context.store().onTick();
    context.transport().onTick();
    for (int shardId : List.copyOf(replicasByShard.keySet())) {
      discardOlderLog(shardId, getNewestFoundingTerm(shardId));
      discardOrphan(shardId);
    }
    // An election would add to the congestion that made the leader late.
    int slowdown = context.membership().getFailoverSlowdown();
    boolean isFollowerTick = tick % slowdown == 0;
    boolean lowMemory = estimatePeakLogBytes() > factory.computeLogBudgetBytes();
    for (ShardReplica<?> replica : getReplicas()) {
      replica.updateNode(node -> {
        node.setLowPriority(lowPriority);
        node.setLowMemory(lowMemory);
        // A leader that gave up before its followers would leave the shard to a slow election.
        node.setQuorumTimeoutFactor(slowdown);
        if (isFollowerTick || node.isLeader()) {
          node.onTick(tick);
        }
      });
      witness.observeReplica(
          replica.getShardId(),
          replica.hasLeader(),
          replica.getNode().getConfiguration().getVotersList(),
          context.environment().clock().getNanoTime());
      if (tick % MEMBERSHIP_QUERY_TICKS == 0
          && !replica.hasLeader()
          && !context.store().hasFailed()) {
        sendMembershipQueries(replica.getShardId(), tick / MEMBERSHIP_QUERY_TICKS);
      }
    }
  }

  /** Each log grows to at most 125% of its snapshot, and one snapshot is encoded at a time. */
  private long estimatePeakLogBytes() {
    LongSummaryStatistics snapshotBytes =
        getReplicas().stream()
            .mapToLong(replica -> replica.getNode().getSnapshotBytes())
            .summaryStatistics();
    return snapshotBytes.getSum() * 5 / 4 + Math.max(0, snapshotBytes.getMax());
  }

  @Override
  public SortedMap<Integer, RaftRecord> createCheckpoints() {
    SortedMap<Integer, RaftRecord> checkpoints = new TreeMap<>();
    tombstonesByShard.forEach(
        (shardId, tombstone) -> checkpoints.put(shardId, tombstone.checkpoint()));
    replicasByShard.forEach(
        (shardId, replica) -> checkpoints.put(shardId, replica.getNode().createCheckpoint()));
    return checkpoints;
  }

  @Override
  public void onStorageFailure(IOException cause) {
    getReplicas().forEach(replica -> replica.stopReplica("a Raft write failed with " + cause));
  }

  /** Returns whether the local replica may receive {@code message}, which names a generation. */
  private boolean admitRaftMessage(MemberId sender, int shardId, RaftMessage message) {
    long senderTerm = FoundingTerms.getFoundingTerm(message.getTerm());
    long newestTerm = getNewestFoundingTerm(shardId);
    if (senderTerm < newestTerm) {
      context
          .transport()
          .sendMessage(sender, shardId, ShardMessage.newBuilder().setSupersedingTerm(newestTerm));
      return false;
    }
    // Until the next generation has a leader, another recovery may need the old log.
    boolean hasHadLeader =
        message.hasAppendRequest()
            || message.getVoteRequest().getLastPosition().getTerm() > senderTerm;
    discardOlderLog(shardId, hasHadLeader ? senderTerm : newestTerm);
    return senderTerm >= fences.getFenceTerm(shardId) && !hasOlderLog(shardId, senderTerm);
  }

  private boolean hasOlderLog(int shardId, long foundingTerm) {
    ShardReplica<?> replica = replicasByShard.get(shardId);
    return replica != null
        && replica.getNode().getLastIndex() > 0
        && getLogFoundingTerm(shardId) < foundingTerm;
  }

  /** The logs of two generations share no entry, not even a committed one. */
  void discardOlderLog(int shardId, long foundingTerm) {
    if (hasOlderLog(shardId, foundingTerm) && !context.store().hasFailed()) {
      LOG.warn(
          "Deleting the replica of shard {}, which generation {} has replaced",
          shardId,
          FoundingTerms.getGeneration(foundingTerm));
      replaceByTombstone(
          shardId, "a recovery replaced it", StoredState.createSuperseded(foundingTerm));
    }
  }

  /** A recovery from a log that lacks a split gives the child's interval back to its ancestor. */
  private void discardOrphan(int shardId) {
    ShardReplica<?> replica = replicasByShard.get(shardId);
    if (replica == null || !replica.getShardInfo().hasParentShardId()) {
      return;
    }
    ShardInfo child = replica.getShardInfo();
    ShardInfo owner = context.shardMap().findShardByHash(child.getFirstHash());
    if (owner != null
        && owner.getShardId() != shardId
        && FoundingTerms.getFoundingTerm(owner.getTerm()) > child.getSplitTerm()) {
      discardOlderLog(shardId, FoundingTerms.getFoundingTerm(owner.getTerm()));
    }
  }

  private void handleMessage(MemberId sender, ShardMessage message) {
    if (message.hasRaft() && !admitRaftMessage(sender, message.getShardId(), message.getRaft())) {
      return;
    }
    ShardReplica<?> replica = replicasByShard.get(message.getShardId());
    if (replica == null
        && !context.childFounder().isFounding(message.getShardId())
        && startsReplica(message)) {
      StoredState tombstone = tombstonesByShard.remove(message.getShardId());
      replica =
          startReplica(message.getShardId(), tombstone != null ? tombstone : StoredState.EMPTY);
    }
    if (replica == null) {
      return;
    }
    switch (message.getBodyCase()) {
      case RAFT -> replica.updateNode(node -> deliverRaftMessage(node, sender, message.getRaft()));
      case MEMBERSHIP_QUERY -> answerMembershipQuery(sender, replica);
      case REMOVED_AT -> deleteReplica(replica, message.getRemovedAt());
      case SUPERSEDING_TERM ->
          fences.raiseFence(message.getShardId(), message.getSupersedingTerm());
      case BODY_NOT_SET -> {}
    }
  }

  /**
   * A replica without a log first enters the sender's generation. A pre-vote raises no term, so its
   * candidate would drop the response as one of an older generation.
   */
  private static void deliverRaftMessage(RaftNode node, MemberId sender, RaftMessage message) {
    long foundingTerm = FoundingTerms.getFoundingTerm(message.getTerm());
    if (node.getTerm() < foundingTerm) {
      node.handleMessage(sender, message.toBuilder().clearBody().setTerm(foundingTerm).build());
    }
    node.handleMessage(sender, message);
  }

  /**
   * A leader's request starts a learner. A vote request starts a voter whose state is missing,
   * because the fallback quorum needs its reply, except while the plan may still be on its way. A
   * log beyond the initial entry proves that the shard has had a leader.
   */
  private boolean startsReplica(ShardMessage message) {
    int shardId = message.getShardId();
    return message.getRaft().hasAppendRequest()
        || (message.getRaft().hasVoteRequest()
            && !context.childFounder().expectsSplit(shardId)
            && (tombstonesByShard.containsKey(shardId)
                || message.getRaft().getVoteRequest().getLastPosition().getIndex() > 1
                || context.shardMap().findShard(shardId) != null));
  }

  private ShardReplica<?> startReplica(int shardId, StoredState stored) {
    return startReplica(shardId, stored, /* restorer= */ null);
  }

  private ShardReplica<?> startReplica(
      int shardId, StoredState stored, @Nullable Restorer restorer) {
    ShardReplica<?> replica = ShardReplica.start(shardId, stored, restorer, context, factory);
    replicasByShard.put(shardId, replica);
    return replica;
  }

  /** A broker that is no longer a voter also asks the voters in turn, in case a link is down. */
  private void sendMembershipQueries(int shardId, long queryNumber) {
    ShardInfo shard = context.shardMap().findShard(shardId);
    if (shard == null || !shard.hasLeaderId()) {
      return;
    }
    sendMembershipQuery(shardId, shard.getLeaderId());
    List<Integer> voterIds = shard.getVoterIdsList();
    if (!voterIds.isEmpty() && !voterIds.contains(context.localId().getBrokerId())) {
      sendMembershipQuery(shardId, voterIds.get(Math.floorMod(queryNumber, voterIds.size())));
    }
  }

  private void sendMembershipQuery(int shardId, int brokerId) {
    Member receiver = context.membership().findMember(brokerId);
    if (receiver != null && brokerId != context.localId().getBrokerId()) {
      context
          .transport()
          .sendMessage(
              ShardPlacement.toMemberId(receiver.identity()),
              shardId,
              ShardMessage.newBuilder().setMembershipQuery(true));
    }
  }

  private void answerMembershipQuery(MemberId sender, ShardReplica<?> replica) {
    LogPosition position = replica.getNode().findRemovalPosition(sender);
    if (position != null) {
      context
          .transport()
          .sendMessage(
              sender, replica.getShardId(), ShardMessage.newBuilder().setRemovedAt(position));
    }
  }

  private void deleteReplica(ShardReplica<?> replica, LogPosition removalPosition) {
    StoredState tombstone = replica.getNode().createTombstone(removalPosition);
    if (tombstone == null) {
      return;
    }
    int shardId = replica.getShardId();
    LOG.info("Deleting the replica of shard {}, which has removed this broker", shardId);
    replaceByTombstone(shardId, "it was removed", tombstone);
  }

  private void removeReplica(int shardId, String reason) {
    ShardReplica<?> replica = replicasByShard.remove(shardId);
    if (replica != null) {
      replica.stopReplica(reason);
    }
  }

  private void replaceByTombstone(int shardId, String reason, StoredState tombstone) {
    removeReplica(shardId, reason);
    tombstonesByShard.put(shardId, tombstone);
    context.store().writeTombstone(shardId, tombstone);
    context.metrics().replicaRemovalCount.increment();
  }

  private void onBrokerStopped(int brokerId) {
    witness.setBrokerStopped(brokerId, true);
    for (ShardReplica<?> replica : getReplicas()) {
      replica.updateNode(node ->
          node.onBrokerStopped(brokerId).ifPresent(rank -> scheduleCampaign(replica, rank)));
    }
  }

  private void scheduleCampaign(ShardReplica<?> replica, int rank) {
    long term = replica.getNode().getTerm();
    context
        .environment()
        .eventLoop()
        .schedule(
            rank * CAMPAIGN_STAGGER_NANOS,
            () -> replica.updateNode(node -> node.startCampaign(term)));
  }
}
