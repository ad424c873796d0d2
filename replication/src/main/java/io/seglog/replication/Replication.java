package io.seglog.replication;

import io.seglog.membership.ShardMap;
import io.seglog.metadata.TransactionResolver;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.CompareSegmentsRequest;
import io.seglog.protocol.message.CompareSegmentsResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeChangeNotice;
import io.seglog.protocol.message.RecoverRequest;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentDescription;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.fairness.BrokerTenants;
import io.seglog.replication.follower.FollowerReplicas;
import io.seglog.replication.leader.LeaderTable;
import io.seglog.replication.leader.RecentSeals;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.peer.TopicLog;
import io.seglog.replication.producer.LostMarkers;
import io.seglog.replication.read.ReplicaChecker;
import io.seglog.replication.recovery.ProducerCheckpoints;
import io.seglog.replication.recovery.Recoveries;
import io.seglog.replication.recovery.ShardInventoryService;
import io.seglog.replication.recovery.UncleanSegmentRebuilder;
import io.seglog.runtime.Host;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.rpc.RpcCall;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The write path of one data loop: leaders, followers and recovery. The constructor registers its
 * message handlers. Confined to that loop.
 */
public final class Replication {
  /** After a power loss every replica asks for a recovery. They start in replica order. */
  private static final long RESTART_STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final PeerContext context;
  private final FollowerReplicas followers;
  private final LostMarkers lostMarkers;
  private final Recoveries recoveries;
  private final LeaderTable leaders;
  private final UncleanSegmentRebuilder uncleanRebuilder;
  private final LocalReplicas localReplicas = new LocalReplicas();

  public Replication(DataLoopContext loop, Host host, Disk disk, BrokerTenants brokerTenants) {
    context = PeerContext.create(loop, brokerTenants, new TopicLog(loop, host, disk));
    followers = new FollowerReplicas(context, localReplicas);
    lostMarkers = new LostMarkers(context.getEventLoop(), this::getResolver);
    recoveries =
        new Recoveries(
            context,
            followers,
            new ProducerCheckpoints(context, host, disk),
            lostMarkers,
            this::fenceSegment);
    leaders = new LeaderTable(context, followers, recoveries);
    uncleanRebuilder =
        new UncleanSegmentRebuilder(recoveries, new ReplicaChecker(loop, localReplicas));
    loop.rpc().registerNotice(ReplicaMethods.RECOVER, this::handleRecoverRequest);
    loop.rpc().registerMethod(PeerRequests.COMPARE_SEGMENTS, this::handleComparison);
    loop.rpc().registerNotice(ReplicaMethods.RANGE_CHANGE, this::handleRangeChange);
    loop.rpc()
        .registerNotice(
            PeerRequests.SEAL_NOTICE,
            notice -> {
              notice.getSealsList().forEach(followers::applySeal);
              notice
                  .getHandoversList()
                  .forEach(key -> leaders.acceptHandover(RangeId.fromKey(key)));
            });
  }

  /** Starts to serve the recoveries of shards, and to fence what their old generations wrote. */
  public void watchShardGenerations(ShardMap shardMap) {
    var _ =
        new ShardInventoryService(
            recoveries, shardMap, this::fenceSegment, leaders::findRangeState);
  }

  /** Starts to serve coordinators, and to end the transactions of the led ranges. */
  public void serveTransactions(TransactionResolver resolver) {
    leaders.getParticipants().startService(resolver);
  }

  private TransactionResolver getResolver() {
    return leaders.getParticipants().getResolver();
  }

  public LostMarkers getLostMarkers() {
    return lostMarkers;
  }

  public RangeLeaders getRangeLeaders() {
    return leaders;
  }

  public ActiveReplicas getActiveReplicas() {
    return localReplicas;
  }

  /**
   * Returns how many segments this loop leads, follows, opens or recovers. Once the broker's state
   * is not {@code ACTIVE}, it falls to 0 if other brokers can take the segments.
   */
  public int getActiveReplicaCount() {
    return leaders.countActiveRanges() + followers.getReplicaCount();
  }

  /** Returns the total bytes that this loop has committed as a leader. */
  public long getLeaderBytes() {
    return leaders.getCommittedBytes();
  }

  /** Returns the bytes of the active segments that this loop leads that have no third replica. */
  public long getTwoCopyBytes() {
    return leaders.getTwoCopyBytes();
  }

  /** Returns the total bytes that this loop has received as a follower. */
  public long getFollowerBytes() {
    return followers.getReceivedBytes();
  }

  /** Returns whether this loop has no memory to lead another range. */
  public boolean isAtRangeLimit() {
    return leaders.isAtRangeLimit();
  }

  public List<RangeLoad> listRangeLoads() {
    return leaders.listRangeLoads();
  }

  public List<RecentSeals.Entry> listRecentSeals() {
    return leaders.getRecentSeals().listEntries();
  }

  /** Passes each led segment to {@code visitor}, over several tasks. */
  public void visitActiveSegments(ActiveSegmentVisitor visitor, Runnable callback) {
    leaders.visitActiveSegments(visitor, callback);
  }

  /** Returns the commit offset of a segment that this loop writes, or -1. */
  public long getCommitOffset(SegmentId segmentId) {
    return leaders.getCommitOffset(segmentId);
  }

  /** Returns why a storage quota refuses the batches of {@code range}, or null. */
  public @Nullable Failure findQuotaRefusal(LeaderRange range) {
    return leaders.findQuotaRefusal(range);
  }

  /** Refuses new batches of the topics with these name prefixes. The map must not change. */
  public void setQuotaRefusals(NavigableMap<String, Failure> refusalsByPrefix) {
    leaders.setQuotaRefusals(refusalsByPrefix);
  }

  /**
   * Returns how many ranges this loop is loading, recovering or rolling. It omits those that wait
   * for an unavailable shard or for a blocked recovery.
   */
  public long countRangesInTransition() {
    return leaders.countRangesInTransition();
  }

  /**
   * Starts a planned roll, which is abandoned if the shard or a new leader does not answer. Returns
   * false if this loop is not writing the range, is already rolling it, or has many recoveries.
   */
  public boolean rollRange(RangeId rangeId, RollTarget target) {
    return leaders.rollRange(rangeId, target);
  }

  /** Returns the bytes of the appends that wait for this loop to commit them. */
  public long getWaitingBytes() {
    return leaders.getWaitingBytes();
  }

  /** Names the brokers to which this loop hands ranges that no {@link RollTarget} directs. */
  public void setPreferredSuccessors(List<Integer> brokerIds) {
    leaders.setPreferredSuccessors(brokerIds);
  }

  /** Returns the segments that this loop cannot recover, with the brokers that they wait for. */
  public List<BlockedRecovery> listBlockedRecoveries() {
    return recoveries.listBlockedRecoveries();
  }

  /**
   * Seals a segment of which two or more replicas are lost, at the end of the surviving one. This
   * may lose acknowledged records, so only an operator may ask for it.
   *
   * <p>Call it on the surviving replica's broker, or on any broker if none survives. It seals
   * cleanly if that is possible, and otherwise fails while any broker neither responds nor is lost.
   */
  public void sealUncleanly(SegmentId segmentId, Consumer<Result<Empty>> callback) {
    leaders.sealUncleanly(segmentId, callback);
  }

  /**
   * Completes a sealed segment whose replicas are all lost or incomplete with empty batches. Only
   * an operator may ask for it. Call it on a surviving replica's broker, if there is one.
   */
  public void rebuildSegmentUncleanly(SegmentId segmentId, Consumer<Result<Empty>> callback) {
    uncleanRebuilder.rebuildSegment(segmentId, callback);
  }

  private void fenceSegment(SegmentId segmentId) {
    if (!leaders.fenceSegment(segmentId)) {
      followers.fenceSegment(segmentId);
    }
  }

  private void handleRangeChange(RangeChangeNotice notice) {
    for (int i = 0; i < notice.getRangesCount(); i++) {
      RangeId rangeId = RangeId.fromKey(notice.getRanges(i));
      if (notice.getRequiresLoad()) {
        leaders.loadRange(rangeId, _ -> {});
      } else if (notice.hasConfig()) {
        leaders.applyConfig(rangeId, notice.getConfig(), notice.getTopicVersion());
      } else if (i < notice.getRetentionStartOffsetsCount()
          && notice.getRetentionStartOffsets(i) > 0) {
        leaders.applyRetention(rangeId, notice.getRetentionStartOffsets(i));
      } else {
        leaders.refreshRange(rangeId);
      }
    }
  }

  private void handleRecoverRequest(RecoverRequest request) {
    for (SegmentDescription description : request.getSegmentsList()) {
      var segmentId =
          new SegmentId(
              RangeId.fromKey(description.getRange()), description.getSegment().getEpoch());
      boolean ignored =
          followers.hasReplica(segmentId)
              && (request.getOnlyIfAbsent()
                  || (request.getBackground()
                      && followers.isRecoveryScheduled(segmentId.rangeId())));
      if (!ignored) {
        recoverUnlessFollowing(segmentId);
      }
    }
  }

  private void handleComparison(RpcCall<CompareSegmentsRequest, CompareSegmentsResponse> call) {
    var response = CompareSegmentsResponse.newBuilder();
    for (int index = 0; index < call.getRequest().getSegmentsCount(); index++) {
      SegmentId segmentId = SegmentId.fromKey(call.getRequest().getSegments(index));
      // A leader that proposes a seal may be unable to reach the shard.
      if (context.loop().ownsRange(segmentId.rangeId())
          && !leaders.isWriting(segmentId)
          && !followers.hasHeardLeaderRecently(segmentId)) {
        response.addAbandonedIndexes(index);
      }
    }
    call.sendResponse(response.build());
  }

  /** The requester may rely on gossip, so the leader's own heartbeats take precedence. */
  private void recoverUnlessFollowing(SegmentId segmentId) {
    RangeId rangeId = segmentId.rangeId();
    if (context.loop().ownsRange(rangeId) && followers.findFollowedRoute(rangeId) == null) {
      leaders.recoverSegment(segmentId);
    }
  }

  private final class LocalReplicas implements ActiveReplicas, FollowerReplicas.Listener {
    @Override
    public boolean isActive(SegmentId segmentId) {
      return followers.hasReplica(segmentId) || leaders.hasSegment(segmentId);
    }

    @Override
    public boolean isReplicating(SegmentId segmentId) {
      return leaders.isWriting(segmentId) || followers.isFollowing(segmentId);
    }

    @Override
    public TopicLog getTopicLog() {
      return context.topicLog();
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
      return context.budget();
    }

    @Override
    public long getPublishedCommitOffset(SegmentId segmentId) {
      return Math.max(
          followers.getPublishedCommitOffset(segmentId), leaders.getCommitOffset(segmentId));
    }

    @Override
    public long getAppendLatencyNanos() {
      return leaders.getAppendLatencyNanos();
    }

    @Override
    public void releaseSegment(SegmentId segmentId) {
      followers.releaseSegment(segmentId);
    }

    @Override
    public void openFollowedRange(RangeId rangeId, Consumer<@Nullable ReadableRange> callback) {
      followers.openRange(rangeId, callback);
    }

    @Override
    public void requestSeal(SegmentId segmentId) {
      if (!leaders.rollSegment(segmentId) && followers.hasReplica(segmentId)) {
        // The leader rolls a segment that a follower rejects.
        followers.fenceSegment(segmentId);
      }
    }

    @Override
    public void recoverSegment(RangeId rangeId, SegmentInfo segment) {
      long replicaIndex =
          segment.getReplicasList().stream()
              .takeWhile(replica -> !context.isLocalBroker(replica.getBrokerId()))
              .count();
      var segmentId = new SegmentId(rangeId, segment.getEpoch());
      context
          .getEventLoop()
          .schedule(replicaIndex * RESTART_STAGGER_NANOS, () -> recoverUnlessFollowing(segmentId));
    }

    @Override
    public void setUnresolvedReplicaListener(Consumer<SegmentId> listener) {
      followers.setUnresolvedListener(listener);
    }

    @Override
    public void onRecoveryDue(SegmentId segmentId) {
      leaders.recoverSegment(segmentId);
    }

    @Override
    public void onSegmentEnd(SegmentId segmentId, @Nullable Route nextRoute) {
      leaders.onSegmentEnd(segmentId, nextRoute);
    }
  }
}
