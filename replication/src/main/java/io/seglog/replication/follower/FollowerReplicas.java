package io.seglog.replication.follower;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.AppliedSeal;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ProbeLeaderRequest;
import io.seglog.protocol.message.ProbeLeaderResponse;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.ResumeLinkRequest;
import io.seglog.protocol.message.ResumeLinkResponse;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.ReadableRange;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.ProducerUsage;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The active segments that one data loop follows, at most one per range, and its fences.
 *
 * <p>A leader never repeats an opening that the follower may have processed. A replica that was
 * opened and then dropped is thus fenced for good at no cost in memory. Only a fence that finds no
 * open replica needs an entry, because the opening may still be in flight.
 */
public final class FollowerReplicas {
  /** Connects followers to the code that seals segments. */
  public interface Listener {
    /** A replica has no leader. Repeated until the replica is released. */
    void onRecoveryDue(SegmentId segmentId);

    /** The shard has sealed or deleted a segment. {@code nextRoute} is null if unknown. */
    void onSegmentEnd(SegmentId segmentId, @Nullable Route nextRoute);
  }

  private final PeerContext context;
  private final Listener listener;
  private final AdaptiveTimeout failureTimeout;
  private final RecoverySchedule schedule;
  private final FollowedRanges followedRanges;
  private final LongAdder rejectedOpenCount;
  private final Map<RangeId, FollowerReplica> replicasByRange = new HashMap<>();
  private final Map<RangeId, Integer> fencedEpochsByRange = new HashMap<>();
  private final Map<LeaderStream, LeaderMonitor> monitorsByStream = new LinkedHashMap<>();

  /**
   * Replicas whose successor opened before the notice of their seal arrived, with the tick at which
   * each is passed to maintenance. After a recovery, the two use different connections.
   */
  private final SequencedMap<SegmentId, Long> sealNoticeDeadlineTicks = new LinkedHashMap<>();

  private final ProducerUsage producerUsage = new ProducerUsage();
  private Consumer<SegmentId> unresolvedListener = _ -> {};
  private Predicate<SegmentId> openFilter = _ -> true;
  private long receivedBytes;

  public FollowerReplicas(PeerContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
    failureTimeout = new AdaptiveTimeout(context.timeouts().failureTicks());
    schedule = new RecoverySchedule(context, listener::onRecoveryDue);
    followedRanges = new FollowedRanges(context);
    rejectedOpenCount =
        context.registerCounter(
            "replication_fenced_opens", "Segments that were fenced before they were opened.");
    DataLoopContext loop = context.loop();
    loop.rpc().registerMessage(MessageType.REPLICATE, this::handleFrame);
    loop.rpc().registerMethod(PeerRequests.RESUME_LINK, this::handleResume);
    loop.rpc().registerMethod(PeerRequests.PROBE_LEADER, this::handleProbe);

    loop.store()
        .addCommitListener(() -> monitorsByStream.keySet().forEach(LeaderStream::onStoreChange));
    loop.environment().memory().addSource(MemoryKind.FOLLOWED_SEGMENTS, replicasByRange::size);
    loop.environment()
        .memory()
        .addSource(MemoryKind.FOLLOWED_PRODUCERS, producerUsage::getHeapBytes);
    loop.environment().memory().addSource(MemoryKind.SEGMENT_FENCES, fencedEpochsByRange::size);
    context.ticker().addTask(this::onTick);
  }

  public int getReplicaCount() {
    return replicasByRange.size();
  }

  /** Returns the total size of the frames that leaders have sent. */
  public long getReceivedBytes() {
    return receivedBytes;
  }

  public void setUnresolvedListener(Consumer<SegmentId> unresolvedListener) {
    this.unresolvedListener = unresolvedListener;
  }

  /** Refuses the opening of each segment that fails {@code openFilter}. */
  public void setOpenFilter(Predicate<SegmentId> openFilter) {
    this.openFilter = openFilter;
  }

  public boolean hasReplica(SegmentId segmentId) {
    return findReplica(segmentId) != null;
  }

  /** Returns whether the leader can still write the local replica, and shows signs of life. */
  public boolean isFollowing(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica != null && replica.isFollowing();
  }

  /** As {@link #isFollowing}, but tolerates the silence for which a leader keeps a link. */
  public boolean hasHeardLeaderRecently(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica != null
        && !replica.fenced
        && replica.stream.getSilentTicks() < context.timeouts().getFollowerSilenceTicks();
  }

  /** Returns whether the local replica has had no write, and no waiting client, for a long time. */
  public boolean isInactive(SegmentId segmentId, long inactiveTicks) {
    FollowerReplica replica = findReplica(segmentId);
    return replica != null
        && !replica.urgent
        && context.ticker().getTick() - replica.lastWriteTick > inactiveTicks;
  }

  /** Returns, once, the other follower's reply to the fence of the whole link. */
  public PeerRequests.@Nullable FenceReply takeLinkFenceReply(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    if (replica == null) {
      return null;
    }
    PeerRequests.FenceReply reply = replica.linkFenceReply;
    replica.linkFenceReply = null;
    return reply;
  }

  public long getPublishedCommitOffset(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica == null ? -1 : replica.getPublishedCommitOffset();
  }

  /** See {@link io.seglog.replication.ActiveReplicas#openFollowedRange}. */
  public void openRange(RangeId rangeId, Consumer<@Nullable ReadableRange> callback) {
    FollowerReplica replica = replicasByRange.get(rangeId);
    // After a long pause, this broker serves no local replica for a while. The leader can.
    if (replica != null && replica.isFollowing() && !context.ticker().hasRecentPause()) {
      followedRanges.openRange(replica, callback);
    } else {
      callback.accept(null);
    }
  }

  /** Returns the route of a range whose leader currently replicates it to this broker. */
  public @Nullable Route findFollowedRoute(RangeId rangeId) {
    FollowerReplica replica = replicasByRange.get(rangeId);
    return replica != null && replica.isFollowing() ? replica.route : null;
  }

  /** Returns the state with which a followed segment opened. */
  public @Nullable RangeState findSegmentState(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica == null ? null : replica.decodeState();
  }

  /** Returns the state with which a segment opened, if the failure of its leader is confirmed. */
  public @Nullable RangeState findFailedSegmentState(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica != null && replica.failureConfirmed ? replica.decodeState() : null;
  }

  /** Returns whether this broker has lost contact with the leader of a range that it follows. */
  public boolean isRecoveryExpected(RangeId rangeId) {
    FollowerReplica replica = replicasByRange.get(rangeId);
    if (replica == null || replica.isFollowing()) {
      return false;
    }
    LeaderMonitor monitor = monitorsByStream.get(replica.stream);
    return replica.fenced || monitor == null || !monitor.isLeaderResponding();
  }

  /** Returns whether this broker will recover the range unless another broker does so first. */
  public boolean isRecoveryScheduled(RangeId rangeId) {
    FollowerReplica replica = replicasByRange.get(rangeId);
    return replica != null && schedule.containsReplica(replica);
  }

  /** Returns whether a segment was written just before its leader failed, or a client waits. */
  public boolean isRecoveryUrgent(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica != null && replica.urgent;
  }

  /** Returns whether this loop is still working through the segments of a failed leader. */
  public boolean hasRecoveryBacklog() {
    return schedule.hasBacklog();
  }

  /** Returns whether a reader at {@code offset} would find no record in the followed segment. */
  public boolean isAtReplicaEnd(RangeId rangeId, long offset) {
    FollowerReplica replica = replicasByRange.get(rangeId);
    return replica != null && offset == replica.stored.getEndOffset();
  }

  /** Records that a client waits for the recovery of a range. */
  public void prioritizeRecovery(RangeId rangeId) {
    FollowerReplica replica = replicasByRange.get(rangeId);
    if (replica != null) {
      schedule.prioritizeReplica(replica);
    }
  }

  /** Returns the producer state at the end of a replica that this incarnation has followed. */
  public @Nullable ProducerTable computeProducerState(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica == null ? null : replica.computeProducerState();
  }

  /** Summarizes the estimated producer counts of the replicas that have batches. */
  public IntSummaryStatistics summarizeProducerCounts() {
    return replicasByRange.values().stream()
        .filter(replica -> replica.stored.getSizeBytes() > 0)
        .mapToInt(FollowerReplica::estimateProducerCount)
        .summaryStatistics();
  }

  public List<SegmentId> listSegmentIds() {
    return replicasByRange.values().stream().map(replica -> replica.segmentId).toList();
  }

  /** Returns null unless this incarnation follows the segment, and has a batch of it. */
  public @Nullable ProducerCheckpoint captureCheckpoint(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    if (replica == null || replica.stored.getSizeBytes() == 0) {
      return null;
    }
    return ProducerSnapshots.createCheckpoint(
        segmentId,
        replica.stored.getEndOffset(),
        replica.computeProducerState(),
        context.ticker().getSeconds());
  }

  /** Returns whether this incarnation may start to write a segment, as leader or as follower. */
  public boolean checkOpenAllowed(SegmentId segmentId) {
    FollowerReplica replica = replicasByRange.get(segmentId.rangeId());
    boolean allowed =
        segmentId.epoch() > fencedEpochsByRange.getOrDefault(segmentId.rangeId(), -1)
            && (replica == null || segmentId.epoch() > replica.segmentId.epoch())
            && context.loop().store().findSegment(segmentId) == null
            && openFilter.test(segmentId);
    if (!allowed) {
      rejectedOpenCount.increment();
    }
    return allowed;
  }

  /** Ensures that this incarnation accepts no further batch from the segment's leader. */
  public void fenceSegment(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    if (replica != null) {
      replica.stream.fenceReplica(replica);
      schedule.addDelayedReplica(replica);
      return;
    }
    // Whatever allowed an applied seal, a frozen leader or earlier fences, still prevents commits.
    StoredSegment stored = context.loop().store().findSegment(segmentId);
    if (stored == null || stored.getSealedEndOffset() == StoredSegment.NOT_SEALED) {
      fencedEpochsByRange.merge(segmentId.rangeId(), segmentId.epoch(), Math::max);
    }
  }

  /** Returns whether the leader of a fenced segment commits only with the local replica. */
  public boolean isSoleFollower(SegmentId segmentId) {
    FollowerReplica replica = findReplica(segmentId);
    return replica != null && replica.isSole();
  }

  /**
   * Returns whether a fenced segment has never opened on this incarnation, which is its sole
   * follower from the start. The leader can then neither commit a batch nor revoke that role.
   */
  public boolean isUnopenedSoleFollower(SegmentId segmentId, SegmentInfo segment) {
    return opensAsSoleFollower(segment) && context.loop().store().findSegment(segmentId) == null;
  }

  /** Adds a batch that recovery has copied to a fenced replica. */
  public void appendCopiedBatch(StoredSegment stored, BatchView batch) {
    FollowerReplica replica = findReplica(stored.getSegmentId());
    if (replica == null) {
      stored.appendBatch(batch);
    } else {
      // The leader may not have synced a batch that comes from the other follower.
      replica.sole = false;
      replica.appendBatch(batch, context.ticker());
    }
  }

  /** Records an applied seal in the local replica, whichever role this broker had. */
  public void applySeal(AppliedSeal seal) {
    SegmentId segmentId = SegmentId.fromKey(seal.getSegment());
    dropReplica(findReplica(segmentId));
    SegmentStore store = context.loop().store();
    StoredSegment stored = store.findSegment(segmentId);
    if (stored != null && seal.getEndOffset() == stored.getBaseOffset()) {
      // The shard deletes a segment that is sealed empty.
      store.deleteSegment(stored);
    } else if (stored != null && stored.getSealedEndOffset() == StoredSegment.NOT_SEALED) {
      stored.markSealed(seal.getEndOffset());
      sealNoticeDeadlineTicks.remove(segmentId);
      if (!seal.getListedAsComplete() || stored.getEndOffset() < seal.getEndOffset()) {
        reportUnresolved(segmentId);
      }
    } else if (stored == null && seal.getListedAsComplete()) {
      // The disk was restored since it acknowledged the batches, or this replica rejected them.
      reportUnresolved(segmentId);
    }
    followedRanges.applySeal(segmentId.rangeId(), seal);
    listener.onSegmentEnd(segmentId, seal.getRoute());
  }

  /** Drops a fenced replica whose stored batches the caller has replaced. The fence remains. */
  public void discardReplica(SegmentId segmentId) {
    dropReplica(findReplica(segmentId));
  }

  /** Drops a replica whose seal or deletion the caller handles. */
  public void releaseSegment(SegmentId segmentId) {
    dropReplica(findReplica(segmentId));
    listener.onSegmentEnd(segmentId, null);
  }

  /** Drops the range's replica if it is older than {@code epoch}, which the shard has reached. */
  public void releaseOlderSegment(RangeId rangeId, int epoch) {
    FollowerReplica replica = replicasByRange.get(rangeId);
    if (replica != null && replica.segmentId.epoch() < epoch) {
      dropReplica(replica);
      sealNoticeDeadlineTicks.put(
          replica.segmentId, context.ticker().getTick() + context.timeouts().failureTicks());
    }
  }

  /** Passes a local replica that is no longer active to maintenance. */
  public void reportUnresolved(SegmentId segmentId) {
    context.getEventLoop().execute(() -> unresolvedListener.accept(segmentId));
  }

  /** Returns null if the segment is fenced. */
  @Nullable FollowerReplica openReplica(
      SegmentId segmentId, RangeState state, LeaderStream stream, int slot, boolean catchingUp) {
    if (!checkOpenAllowed(segmentId)) {
      return null;
    }
    releaseOlderSegment(segmentId.rangeId(), segmentId.epoch());
    StoredSegment stored =
        context.loop().store().createSegment(segmentId, state.getSealedEndOffset());
    context.topicLog().recordName(segmentId.rangeId().getTopicId(), state);
    var replica = new FollowerReplica(state, stored, stream, slot, context.ticker());
    replica.catchingUp = catchingUp;
    replica.sole = opensAsSoleFollower(state.getActiveSegment());
    replicasByRange.put(segmentId.rangeId(), replica);
    replica.producers.attachUsage(producerUsage);
    producerUsage.addSnapshotBytes(replica.snapshotBytes);
    followedRanges.addReplica(replica);
    return replica;
  }

  private boolean opensAsSoleFollower(SegmentInfo segment) {
    return segment.getOpensWithSoleFollower()
        && segment.getReplicas(1).equals(context.loop().identity());
  }

  private @Nullable FollowerReplica findReplica(SegmentId segmentId) {
    FollowerReplica replica = replicasByRange.get(segmentId.rangeId());
    return replica != null && replica.segmentId.epoch() == segmentId.epoch() ? replica : null;
  }

  private void dropReplica(@Nullable FollowerReplica replica) {
    if (replica != null) {
      replica.stream.fenceReplica(replica);
      replicasByRange.remove(replica.segmentId.rangeId());
      replica.producers.detachUsage();
      producerUsage.addSnapshotBytes(-replica.snapshotBytes);
      schedule.removeReplica(replica);
    }
  }

  private void handleFrame(RpcChannel channel, ByteBuf payload) {
    LeaderStream stream =
        channel.getState(
            LeaderStream.class,
            _ -> {
              throw new MalformedDataException("REPLICATE must follow a RESUME_LINK call");
            });
    failureTimeout.recordSilence(stream.getAdjustedSilentTicks());
    receivedBytes += payload.readableBytes();
    stream.handleFrame(payload);
  }

  private void handleResume(RpcCall<ResumeLinkRequest, ResumeLinkResponse> call) {
    ResumeLinkRequest request = call.getRequest();
    RpcChannel channel = call.getChannel();
    BrokerIdentity leader = channel.getPeerBroker();
    if (leader == null) {
      throw new MalformedDataException("RESUME_LINK must come from the broker that connected");
    }
    if (!request.getFollower().equals(context.loop().identity())) {
      call.sendFailure(
          Failures.create(ErrorCode.REPLICA_UNAVAILABLE, "the link names another incarnation"));
    } else if (!findStream(leader, request.getLinkId())
        .map(LeaderStream::isStoreWritable)
        .orElseGet(context::isStoreWritableForMarkers)) {
      call.sendFailure(
          Failures.create(
              ErrorCode.REPLICA_UNAVAILABLE,
              "the follower's store has health=" + context.loop().store().getHealth()));
    } else {
      LeaderStream stream =
          channel.getState(
              LeaderStream.class, _ -> attachStream(channel, leader, request.getLinkId()));
      call.sendResponse(stream.describeReplicas(request.getLastOpenSequence()));
    }
  }

  private Optional<LeaderStream> findStream(BrokerIdentity leader, long linkId) {
    return monitorsByStream.keySet().stream()
        .filter(known -> known.getLinkId() == linkId && known.getLeader().equals(leader))
        .findAny();
  }

  /** Returns the stream of a link, which from now on receives only from {@code channel}. */
  private LeaderStream attachStream(RpcChannel channel, BrokerIdentity leader, long linkId) {
    LeaderStream stream = findStream(leader, linkId).orElse(null);
    if (stream == null) {
      stream = new LeaderStream(context, this, followedRanges, channel, leader, linkId);
    } else {
      stream.replaceChannel(channel);
      stream.streamReplicas().forEach(schedule::removeReplica);
    }
    var monitor = new LeaderMonitor(context, stream, failureTimeout, schedule);
    monitorsByStream.put(stream, monitor);
    channel.addCloseListener(_ -> {
      if (monitorsByStream.containsValue(monitor)) {
        monitor.onConnectionClose();
      }
    });
    context.ticker().requestTick();
    return stream;
  }

  private void handleProbe(RpcCall<ProbeLeaderRequest, ProbeLeaderResponse> call) {
    BrokerIdentity leader = call.getRequest().getLeader();
    boolean receiving =
        monitorsByStream.keySet().stream()
            .anyMatch(stream -> stream.isReceiving() && stream.getLeader().equals(leader));
    call.sendResponse(
        ProbeLeaderResponse.newBuilder()
            .setBroker(context.loop().identity())
            .setReceivesFromLeader(receiving)
            .build());
  }

  private boolean onTick() {
    failureTimeout.onTick(context.ticker().getTickDuration());
    monitorsByStream
        .keySet()
        .removeIf(stream -> !stream.isOpen() && stream.streamReplicas().findAny().isEmpty());
    monitorsByStream.forEach((stream, monitor) -> {
      stream.onTick();
      monitor.onTick();
    });
    schedule.onTick();
    while (!sealNoticeDeadlineTicks.isEmpty()
        && sealNoticeDeadlineTicks.firstEntry().getValue() <= context.ticker().getTick()) {
      reportUnresolved(sealNoticeDeadlineTicks.pollFirstEntry().getKey());
    }
    return !monitorsByStream.isEmpty()
        || !replicasByRange.isEmpty()
        || !sealNoticeDeadlineTicks.isEmpty();
  }
}
