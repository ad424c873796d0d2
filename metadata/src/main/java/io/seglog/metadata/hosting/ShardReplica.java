package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.hosting.bootstrap.ClusterPlans;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import io.seglog.protocol.message.raft.ShardMessage;
import io.seglog.raft.Configurations;
import io.seglog.raft.Leader;
import io.seglog.raft.LogPositions;
import io.seglog.raft.RaftDriver;
import io.seglog.raft.RaftEvent;
import io.seglog.raft.RaftNode;
import io.seglog.raft.RaftSnapshot;
import io.seglog.raft.StoredState;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one {@link RaftNode} to its application and to the broker's shared storage and network.
 * An exception from the node or the application stops this replica only. A stopped replica is
 * silent, so its group replaces it.
 */
final class ShardReplica<R> implements ShardGroup<R> {
  private static final int OVERLOAD_RETRY_DELAY_MILLIS = 20;

  /** A ReadIndex round that its quorum has not confirmed in this time goes to all followers. */
  private static final long PARTIAL_ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

  private final int shardId;
  private final HostingContext context;
  private final ShardApplication.Factory<R> factory;
  private final RaftNode node;
  private final CoalescedTask flushTask;
  private final SnapshotDecoder<R> snapshotDecoder;
  private final ShardView view = new ShardView();

  /** Created with the first applied entry or snapshot, which supplies the shard's interval. */
  private @Nullable ShardApplication<R> application;

  /** Present while the application is told that it leads. */
  private @Nullable LeaderRequests<R> leaderRequests;

  private @Nullable RetainedChild retainedChild;
  private @Nullable String stopReason;
  private long publishedRevision;
  private @Nullable Cancellable partialRoundTimer;
  private long confirmedReadRound;

  private ShardReplica(
      int shardId,
      StoredState stored,
      HostingContext context,
      ShardApplication.Factory<R> factory) {
    this.shardId = shardId;
    this.context = context;
    this.factory = factory;
    snapshotDecoder = new SnapshotDecoder<>(shardId, context, factory);
    Environment environment = context.environment();
    node =
        new RaftNode(
            context.localId(), stored, context.options(), environment.random(), new Driver());
    flushTask =
        new CoalescedTask(environment.eventLoop(), () -> runUnlessStopped(this::flushOutput));
  }

  /** {@code restorer} has the state of the stored snapshot, or is null if that must be decoded. */
  static <R> ShardReplica<R> start(
      int shardId,
      StoredState stored,
      ShardApplication.@Nullable Restorer restorer,
      HostingContext context,
      ShardApplication.Factory<R> factory) {
    var replica = new ShardReplica<>(shardId, stored, context, factory);
    if (restorer != null) {
      replica.snapshotDecoder.setDecodedState(stored.snapshot().lastPosition(), restorer);
    }
    if (stored.snapshot().getLastIndex() > 0) {
      replica.runGuarded(() -> replica.restoreApplication(stored.snapshot()));
    }
    replica.runGuarded(replica::restoreShardInfo);
    return replica;
  }

  @Override
  public ShardInfo getShardInfo() {
    return view.getShardInfo(node.getTerm(), node.findLeaderId());
  }

  @Override
  public List<ShardMemberStatus> describeMembers() {
    return node.describeMembers();
  }

  @Override
  public boolean isLeader() {
    return leaderRequests != null;
  }

  @Override
  public void proposeCommand(ByteString command, Consumer<Result<R>> callback) {
    Leader leader = findLeader();
    if (command.size() > MAX_COMMAND_BYTES) {
      refuseRequest(
          callback,
          Failures.create(
              ErrorCode.INVALID_REQUEST,
              "command has sizeBytes=%d; the limit is %d"
                  .formatted(command.size(), MAX_COMMAND_BYTES)));
    } else if (leader == null || leaderRequests == null || !leader.acceptsProposals()) {
      refuseRequest(callback, createNotLeaderFailure());
    } else if (leader.isBacklogFull()) {
      refuseRequest(callback, createOverloadedFailure("commands"));
    } else {
      leaderRequests.addProposal(leader.proposeCommand(command), callback);
      flushTask.requestRun();
    }
  }

  @Override
  public void awaitReadIndex(Consumer<Result<Empty>> callback) {
    Leader leader = findLeader();
    if (leader == null || leaderRequests == null) {
      refuseRequest(callback, createNotLeaderFailure());
    } else if (leaderRequests.isReadQueueFull()) {
      refuseRequest(callback, createOverloadedFailure("reads"));
    } else {
      leaderRequests.addRead(leader.requestReadRound(), callback);
      flushTask.requestRun();
    }
  }

  @Override
  public Result<Empty> proposeSplit() {
    flushTask.requestRun();
    return (application == null ? Result.DONE : application.checkSplitAllowed())
        .flatMap(_ -> ShardSplitter.proposeSplit(context, node));
  }

  boolean needsSplit() {
    return application != null && application.needsSplit();
  }

  /** Includes a retained child. */
  long getLogSizeBytes() {
    return node.getLogSizeBytes() + (retainedChild == null ? 0 : retainedChild.getSizeBytes());
  }

  int getShardId() {
    return shardId;
  }

  /** Returns the node for queries. Changes belong in {@link #updateNode}. */
  RaftNode getNode() {
    return node;
  }

  CapturedLog captureLog() {
    long provenIndex = node.findProvenIndex();
    return new CapturedLog(
        Optional.ofNullable(application).map(ShardApplication::captureSnapshot),
        node.listCommands(node.getAppliedIndex(), provenIndex),
        node.listCommands(provenIndex, node.getLastIndex()));
  }

  /** Captures a state with every command that was committed before this call. */
  void captureState(Consumer<Result<CapturedState>> callback) {
    // The applied entry is of the leader's own term, because a leader serves no read before that.
    awaitReadIndex(result ->
        callback.accept(
            result.map(_ ->
                new CapturedState(
                    getShardInfo(),
                    LogPositions.create(node.getTerm(), node.getAppliedIndex()),
                    getApplication().captureSnapshot()))));
  }

  @Nullable String findStopReason() {
    return stopReason;
  }

  /** Returns whether this replica runs and knows a leader. */
  boolean hasLeader() {
    return stopReason == null && node.findLeaderId() != null;
  }

  /** Runs {@code update} unless this replica has stopped, and flushes its effects later. */
  void updateNode(Consumer<RaftNode> update) {
    runUnlessStopped(() -> update.accept(node));
    flushTask.requestRun();
  }

  /** Hands over leadership, fails the pending requests and closes the application. */
  void stopReplica(String reason) {
    if (stopReason != null) {
      return;
    }
    stopReason = reason;
    snapshotDecoder.discardState();
    node.stepDown();
    endLeadership();
    if (application != null) {
      runGuarded(application::close);
      application = null;
    }
    retainedChild = null;
  }

  /** Returns the leader of the term for which the application was told that it leads. */
  private @Nullable Leader findLeader() {
    return leaderRequests != null && leaderRequests.getTerm() == node.getTerm()
        ? node.findReadyLeader()
        : null;
  }

  private void flushOutput() {
    // The application must learn of a lost leadership before it applies another leader's entries.
    endLeadershipIfDeposed();
    if (stopReason != null) {
      return;
    }
    node.flushOutput();
    endLeadershipIfDeposed();
    publishShardInfo();
    Leader leader = node.findReadyLeader();
    if (leader != null && leaderRequests != null) {
      updatePartialRoundTimer(leader);
      leaderRequests.completeReads(leader.getConfirmedReadRound());
    } else if (leader != null) {
      LOG.info("Leading shard {} in term {}", shardId, node.getTerm());
      leaderRequests = new LeaderRequests<>(node.getTerm());
      getApplication().onLeadershipChange(true);
    }
  }

  private void updatePartialRoundTimer(Leader leader) {
    if (partialRoundTimer != null && confirmedReadRound != leader.getConfirmedReadRound()) {
      partialRoundTimer.cancel();
      partialRoundTimer = null;
    }
    confirmedReadRound = leader.getConfirmedReadRound();
    if (partialRoundTimer == null && leader.hasPartialReadRound()) {
      partialRoundTimer =
          context
              .environment()
              .eventLoop()
              .schedule(PARTIAL_ROUND_TIMEOUT_NANOS, this::widenReadRound);
    }
  }

  private void widenReadRound() {
    partialRoundTimer = null;
    Leader leader = findLeader();
    if (leader != null) {
      updateNode(_ -> leader.widenReadRound());
    }
  }

  /**
   * The hint file may predate the initialization, and the next leader may need an exclusion that
   * needs the shard map. Any published value supersedes this one.
   */
  private void restoreShardInfo() {
    // Only a leader appends to the founding entry.
    if (node.getLastIndex() > 1 && context.shardMap().findShard(shardId) == null) {
      Configuration configuration = node.getConfiguration();
      ShardInfo newest = ClusterPlans.decodeInterval(configuration);
      // The last split may be uncommitted.
      ShardInfo.Builder info =
          (newest.getRetainsChild() ? ShardIntervals.revertSplit(newest) : newest).toBuilder();
      configuration.getVotersList().forEach(voter -> info.addVoterIds(voter.getBrokerId()));
      context.shardMap().mergeShard(info.build());
    }
  }

  private void publishShardInfo() {
    ShardInfo info = getShardInfo();
    if (info.getRevision() > publishedRevision) {
      publishedRevision = info.getRevision();
      context.shardMap().mergeShard(info);
    }
  }

  private void endLeadershipIfDeposed() {
    if (findLeader() == null) {
      endLeadership();
    }
  }

  private void endLeadership() {
    LeaderRequests<R> endedRequests = leaderRequests;
    if (endedRequests == null) {
      return;
    }
    leaderRequests = null;
    endedRequests.failAll("the leadership of shard " + shardId + " ended", this::runGuarded);
    ShardApplication<R> deposedApplication = application;
    if (deposedApplication != null) {
      runGuarded(() -> deposedApplication.onLeadershipChange(false));
    }
  }

  private void restoreApplication(RaftSnapshot snapshot) {
    endLeadership();
    view.applyConfiguration(snapshot.lastPosition(), snapshot.configuration());
    RetainedChild child =
        getShardInfo().getRetainsChild() ? new RetainedChild(snapshot.chunks()) : null;
    retainedChild = null;
    snapshotDecoder.restoreApplication(
        getApplication(), snapshot.lastPosition(), listApplicationChunks(snapshot));
    if (child != null) {
      retainChild(child);
    }
    publishSplits();
  }

  private static List<ByteString> listApplicationChunks(RaftSnapshot snapshot) {
    List<ByteString> chunks = snapshot.chunks();
    return ClusterPlans.decodeInterval(snapshot.configuration()).getRetainsChild()
        ? new RetainedChild(chunks).removeFrom(chunks)
        : chunks;
  }

  /** Moves the upper half of the state to a child at the first configuration that names it. */
  private void applyInterval(LogPosition position, Configuration configuration) {
    ShardInfo shard = getShardInfo();
    if (!shard.getRetainsChild()) {
      retainedChild = null;
    } else if (retainedChild == null) {
      ShardInfo child = ShardIntervals.describeChild(shard, shard.getSplitsList().getLast());
      retainChild(
          new RetainedChild(position, configuration, child, getApplication().splitState(child)));
      publishSplits();
    }
  }

  /** A replica without a leader publishes nothing else, although its children may run. */
  private void publishSplits() {
    ShardInfo known = context.shardMap().findShard(shardId);
    if (getShardInfo().getRevision() == 0
        && getShardInfo().getIntervalEpoch() > (known == null ? 0 : known.getIntervalEpoch())) {
      context.shardMap().mergeShard(view.describeAppliedState());
    }
  }

  private void retainChild(RetainedChild child) {
    retainedChild = child;
    context
        .childFounder()
        .foundChild(child, node.hasRecoveredBefore(child.getPosition().getIndex()));
  }

  private ShardApplication<R> getApplication() {
    if (stopReason != null) {
      throw new IllegalStateException("the replica of shard " + shardId + " has stopped");
    }
    if (application == null) {
      application = factory.createApplication(this);
    }
    return application;
  }

  /** Lets removed members delete their state now, instead of after their next query. */
  private void notifyRemovedMembers(long index, RaftEntry entry) {
    for (MemberId member : Configurations.listMembers(view.getAppliedConfiguration())) {
      if (!Configurations.isMember(entry.getConfiguration(), member)
          && !member.equals(context.localId())) {
        LogPosition position = LogPositions.create(entry.getTerm(), index);
        context
            .transport()
            .sendMessage(member, shardId, ShardMessage.newBuilder().setRemovedAt(position));
      }
    }
  }

  private Failure createNotLeaderFailure() {
    return Failures.create(
        ErrorCode.NOT_LEADER,
        "broker %d does not lead shard %d".formatted(context.localId().getBrokerId(), shardId));
  }

  private Failure createOverloadedFailure(String requestKind) {
    return Failures.createOverloaded(
        "shard %d has too many pending %s".formatted(shardId, requestKind),
        OVERLOAD_RETRY_DELAY_MILLIS);
  }

  private <T> void refuseRequest(Consumer<Result<T>> callback, Failure failure) {
    context
        .environment()
        .eventLoop()
        .execute(() -> runGuarded(() -> callback.accept(Result.ofFailure(failure))));
  }

  private void runUnlessStopped(Runnable action) {
    if (stopReason == null) {
      runGuarded(action);
    }
  }

  /** Also contains an AssertionError, since one command would raise it on all members' brokers. */
  @Override
  public void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | AssertionError e) {
      LOG.error("The replica of shard {} stops after an exception", shardId, e);
      if (stopReason == null) {
        context.metrics().replicaFailureCount.increment();
        stopReplica("it threw " + e);
      }
    }
  }

  private final class Driver implements RaftDriver {
    @Override
    public void sendMessage(MemberId receiver, RaftMessage message) {
      context
          .transport()
          .sendMessage(receiver, shardId, ShardMessage.newBuilder().setRaft(message));
    }

    @Override
    public void writeRecord(RaftRecord record) {
      context.store().writeRecord(shardId, record, () -> updateNode(RaftNode::onRecordDurable));
    }

    @Override
    public void writeSnapshot(RaftSnapshot snapshot) {
      context.store().writeSnapshot(shardId, snapshot);
    }

    @Override
    public void applyEntry(long index, RaftEntry entry) {
      if (entry.hasConfiguration() && isLeader()) {
        notifyRemovedMembers(index, entry);
      }
      snapshotDecoder.discardState();
      view.applyEntry(index, entry);
      ShardApplication<R> currentApplication = getApplication();
      if (entry.hasConfiguration()) {
        applyInterval(LogPositions.create(entry.getTerm(), index), entry.getConfiguration());
      }
      if (entry.hasCommand()) {
        R result = currentApplication.applyCommand(entry.getCommand());
        if (leaderRequests != null) {
          leaderRequests.completeProposal(index, result);
        }
      }
    }

    @Override
    public void encodeSnapshot(Consumer<List<ByteString>> callback) {
      Supplier<List<ByteString>> encoder = getApplication().captureSnapshot();
      RetainedChild child = retainedChild;
      EventLoop eventLoop = context.environment().eventLoop();
      context
          .snapshotWorker()
          .execute(() -> {
            try {
              List<ByteString> chunks =
                  child == null ? encoder.get() : child.prependTo(encoder.get());
              eventLoop.execute(() -> updateNode(_ -> callback.accept(chunks)));
            } catch (RuntimeException | AssertionError e) {
              // On the worker, the exception would stop the broker instead of this replica only.
              eventLoop.execute(() ->
                  updateNode(_ -> {
                    throw e;
                  }));
            }
          });
    }

    @Override
    public boolean prepareSnapshot(RaftSnapshot snapshot) {
      return snapshotDecoder.prepareSnapshot(
          snapshot.lastPosition(), listApplicationChunks(snapshot));
    }

    @Override
    public void restoreSnapshot(RaftSnapshot snapshot) {
      restoreApplication(snapshot);
    }

    @Override
    public boolean isLost(MemberId member) {
      return context.membership().isLost(ShardPlacement.toBrokerIdentity(member));
    }

    @Override
    public LogPosition getKnownCommitPosition() {
      return ShardView.getCommitPosition(context.shardMap().findShard(shardId));
    }

    @Override
    public List<MemberId> listKnownVoters() {
      return Stream.ofNullable(context.shardMap().findShard(shardId))
          .flatMap(shard -> shard.getVoterIdsList().stream())
          .map(context.membership()::findMember)
          .filter(Objects::nonNull)
          .map(member -> ShardPlacement.toMemberId(member.identity()))
          .toList();
    }

    @Override
    public void countEvent(RaftEvent event) {
      context.metrics().countEvent(event);
    }
  }
}
