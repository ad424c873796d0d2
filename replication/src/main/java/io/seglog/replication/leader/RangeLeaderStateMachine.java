package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.membership.Member;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeLoad;
import io.seglog.replication.RollTarget;
import io.seglog.replication.peer.Routes;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.replication.recovery.SegmentEnd;
import io.seglog.storage.StoredSegment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One range, from its load or recovery until this broker stops leading it.
 *
 * <p>An instance is the loop's only proposer for the range, and it ends only after the shard has
 * sealed each segment that it wrote. A newer active segment that names this incarnation as leader
 * has therefore never been written, so the instance may open it, also if the reply to its proposal
 * was lost.
 */
final class RangeLeaderStateMachine extends RangeView {
  enum Phase {
    /** Reading the range from its shard, or recovering its active segment. */
    ACQUIRING,
    /** Leading the range, which has no active segment. */
    IDLE,
    WRITING,
    /** Queueing new appends until those in flight have committed. */
    DRAINING,
    /** Awaiting the result of a {@code SealAndOpen}. */
    PROPOSING,
    ENDED
  }

  /** Covers the return of the clients that waited for a recovery. */
  private static final int RECENT_RECOVERY_SECONDS = 5;

  /** A seal opens no successor for a range that has been idle for this long. */
  private static final int INACTIVE_SECONDS = 30;

  private final LeaderContext context;
  private final WaitQueue queue;
  private final RangeActivity activity;
  private final ShardReadTracker shardReads;
  private final RangeMaintainer.MaintenanceTask task = new RangeMaintainer.MaintenanceTask(this);
  private final RollRateMonitor rollRate = new RollRateMonitor();
  private Phase phase = Phase.ACQUIRING;

  private @Nullable RangeAcquisition acquisition;
  private @Nullable ActiveSegment segment;

  /** Equal to {@code segment} while appends bypass the queue, and otherwise null. */
  private @Nullable ActiveSegment writableSegment;

  /** Set while requests are refused at once, since the last attempt to serve them failed. */
  private @Nullable Failure refusal;

  private @Nullable SealProposal sealProposal;
  private @Nullable RollTarget rollTarget;

  /** Null until the range has a transaction. */
  private @Nullable RangeParticipant participant;

  /** Null until the range's state names this broker. */
  private PrefixTable.@Nullable Usage prefixUsage;

  private int lastUseSeconds;
  private int recentRecoveryEndSeconds;
  private boolean leading;
  private boolean rollPending;

  /** Whether the last seal failed appends, whose successors must be refused too. */
  private boolean hasFailedAppends;

  /** The activity whose {@code transitionCount} includes this range. */
  private @Nullable ShardActivity countingActivity;

  private boolean followersRequested;

  /** A proposal to open a segment has failed, and the shard may still apply it. */
  private boolean hasUnknownProposal;

  /** The next segment may be one that was proposed for markers only. */
  private boolean hasMarkerProposal;

  private int nextMarkerProposalSeconds;

  RangeLeaderStateMachine(LeaderContext context, RangeId rangeId) {
    super(rangeId, context.peers().ticker());
    this.context = context;
    queue = new WaitQueue(context);
    activity = new RangeActivity(context.getNanoTime());
    shardReads = new ShardReadTracker(context, rangeId);
    acquisition = new RangeAcquisition(context, this, rangeId);
  }

  @Override
  public void confirmCommitOffset(Consumer<Result<Long>> callback) {
    if (!isCommitting()) {
      confirmWithShard(callback);
      return;
    }
    requireNonNull(segment)
        .confirmLeadership(confirmed -> {
          if (confirmed) {
            callback.accept(Result.ofValue(getCommitOffset()));
          } else {
            confirmWithShard(callback);
          }
        });
  }

  /**
   * Also rolls an active segment whose records are all trimmed, because only a sealed one is
   * deleted. A trim is acknowledged after this call, so later appends go to the successor.
   */
  @Override
  public void raiseStartOffset(long newStartOffset) {
    super.raiseStartOffset(newStartOffset);
    if (phase == Phase.WRITING
        && getActiveBytes() > 0
        && newStartOffset >= getCommitOffset()
        && !requireNonNull(segment).hasPendingAppends()) {
      context.counters().plannedRolls.increment();
      startRoll();
    }
  }

  @Override
  public boolean isRecentlyRecovered() {
    return context.getSeconds() < recentRecoveryEndSeconds;
  }

  @Override
  public @Nullable StoredSegment findLocalSegment(long offset) {
    return findLeasedSegment(segment == null ? null : segment.getStored(), offset);
  }

  @Override
  public void addListener(Listener listener) {
    super.addListener(listener);
    if (phase == Phase.ENDED) {
      context.peers().getEventLoop().execute(this::reportLeadershipEnd);
    }
  }

  @Override
  public void removeListener(Listener listener) {
    super.removeListener(listener);
    lastUseSeconds = context.getSeconds();
  }

  @Override
  public @Nullable TransactionTable getTransactions() {
    return participant == null ? null : participant.getTable();
  }

  @Override
  public void resolveTransactions(Runnable callback) {
    if (participant == null) {
      callback.run();
    } else {
      participant.resolveTransactions(callback);
    }
  }

  @Override
  public boolean isAwaitingMarker() {
    long stableOffset = getLastStableOffset();
    return participant != null
        && stableOffset < getCommitOffset()
        && participant.getOpenTransactions().stream()
            .takeWhile(open -> open.getTransaction().getFirstOffset() <= stableOffset)
            .noneMatch(open -> open.getWatch().getOutcome() == TransactionOutcome.TRANSACTION_OPEN);
  }

  @Override
  public void abortTransaction(TransactionKey key, Consumer<Result<TransactionOutcome>> callback) {
    getOrCreateParticipant().abortTransaction(key, callback);
  }

  @Nullable RangeParticipant getParticipant() {
    return participant;
  }

  RangeParticipant getOrCreateParticipant() {
    if (participant == null) {
      participant = new RangeParticipant(context, this);
    }
    return participant;
  }

  /** Returns an empty string until the topic's name is known. */
  String getTopicPrefix() {
    return prefixUsage == null ? "" : prefixUsage.getPrefix();
  }

  PrefixTable.@Nullable Usage getPrefixUsage() {
    return prefixUsage;
  }

  Phase getPhase() {
    return phase;
  }

  @Nullable RangeAcquisition getAcquisition() {
    return acquisition;
  }

  @Override
  @Nullable ActiveSegment getSegment() {
    return segment;
  }

  /** Returns whether this instance writes, seals or recovers the segment with {@code epoch}. */
  boolean hasSegment(int epoch) {
    return acquisition != null
        ? acquisition.isRecovering(epoch)
        : getState().hasActiveSegment() && getState().getEpoch() == epoch;
  }

  boolean isAtSegmentLimit() {
    return context.admission().isAtSegmentLimit(getState());
  }

  long getMaxSegmentAgeNanos() {
    return SegmentAgeLimit.computeMaxAgeNanos(context, this);
  }

  RangeLoad getLoad() {
    return activity.describeLoad(
        getRangeId(), getRoute(), getState().getConfig().getPlacementGroup());
  }

  int getUnusedSeconds() {
    return hasListeners() || (participant != null && participant.isActive())
        ? 0
        : context.getSeconds() - lastUseSeconds;
  }

  int getSecondsSinceShardRead() {
    return shardReads.getSecondsSinceRead();
  }

  /** Returns 0 once the seal is proposed. */
  long getActiveBytes() {
    return isCommitting() ? requireNonNull(segment).getStored().getSizeBytes() : 0;
  }

  long getBytesPerSecond() {
    return activity.getBytesPerSecond();
  }

  /** Returns whether load balancing chose the followers of the active segment. */
  boolean hasRequestedFollowers() {
    return followersRequested;
  }

  void sampleActivity() {
    activity.addSample(context.getNanoTime());
  }

  long getIdleNanos() {
    return activity.getIdleNanos(context.getNanoTime());
  }

  RangeMaintainer.MaintenanceTask getMaintenanceTask() {
    return task;
  }

  boolean isInactive() {
    return task.isInactive();
  }

  /** A shard lifts the limit on small segments without a notice. */
  boolean mayHaveMissedNotice() {
    return shardReads.mayHaveMissedNotice() || getState().getRequiresFullSegments();
  }

  /** Returns whether appends currently bypass the queue. */
  boolean isWritable() {
    return writableSegment != null;
  }

  void appendBatch(BatchView batch, AppendOptions options, AppendListener listener, int tag) {
    activity.recordWriter(options);
    if (writableSegment != null && writableSegment.tryAppend(batch, options, listener, tag)) {
      return;
    }
    prioritizeSeal();
    if (refusal != null && !mayAwaitSeal()) {
      listener.onAppendFailed(tag, refusal);
      return;
    }
    writableSegment = null;
    queue.addAppend(batch, options, listener, tag);
    context.table().addWaitingRange(this);
    // A running transfer continues with this append. A nested one would grow the stack per append.
    if (!queue.isTransferring()) {
      processQueue();
    }
  }

  void load(Consumer<Result<LeaderRange>> callback) {
    lastUseSeconds = context.getSeconds();
    if (leading) {
      callback.accept(Result.ofValue(this));
    } else if (refusal != null) {
      prioritizeSeal();
      callback.accept(Result.ofFailure(refusal));
    } else {
      awaitNextState(callback);
    }
  }

  /** Runs {@code callback} when the running acquisition or proposal succeeds or fails. */
  void awaitNextState(Consumer<Result<LeaderRange>> callback) {
    queue.addLoad(callback);
    context.table().addWaitingRange(this);
    processQueue();
  }

  /** Records that a client waits for the result of the seal, if one is being proposed. */
  void prioritizeSeal() {
    if (sealProposal != null) {
      sealProposal.markAwaited();
    }
  }

  /**
   * Returns whether an append waits although the segment has lost its quorum. A refusal would cost
   * the client a lookup and a request to a follower, which is probably the broker that is silent.
   */
  private boolean mayAwaitSeal() {
    return sealProposal != null && !hasFailedAppends && sealProposal.isExpectedToSucceed();
  }

  /** Expires waiting requests. Returns whether this range needs the next tick too. */
  boolean onWaitTick() {
    // Such a call fails by itself if the shard is silent, and then refuses the waiting requests.
    boolean awaitsShard =
        acquisition != null
            ? acquisition.isReading()
            : phase == Phase.PROPOSING && (sealProposal == null || sealProposal.isSent());
    if (!queue.hasAppends()
        && (awaitsShard || (acquisition != null && acquisition.isRecoveryQueued()))) {
      // Refused subscribers would look their topics up and return, which delays the queue further.
      queue.restartTimeout();
    }
    redirectToFormerRoute();
    if (queue.isExpired(awaitsShard)) {
      context.counters().expiredWaits.increment();
      String message = "rangeId=%s is still in phase=%s".formatted(getRangeId(), phase);
      if (awaitsShard) {
        queue.failAppends(Failures.createOverloaded(message + ", because its shard is busy", 0));
      } else {
        queue.failAll(Failures.create(ErrorCode.RANGE_UNAVAILABLE, message));
      }
    }
    return (acquisition != null && acquisition.checkDeferral()) || !queue.isEmpty();
  }

  /** Answers the waiting requests, if they await only the shard and the range has moved away. */
  void redirectToFormerRoute() {
    Route formerRoute = acquisition == null ? null : acquisition.findFormerRoute();
    if (formerRoute != null) {
      queue.failAll(Routes.createRedirect(formerRoute));
    }
  }

  void onCommit(long newCommitOffset, int sizeBytes) {
    scheduleMaintenanceIfInactive();
    activity.recordCommit(sizeBytes);
    context.getLoop().traffic().countAppend(this, sizeBytes);
    publishCommitOffset(newCommitOffset);
  }

  void onAllCommitted() {
    if (phase == Phase.DRAINING) {
      sealSegment();
    }
  }

  /** Keeps committing on the remaining replicas if possible, until the sweeper rolls the range. */
  void onReplicaLoss() {
    if (segment != null && !segment.canCommit()) {
      sealSegment();
      // This broker may be isolated. A refusal sends clients to the range's new leader, if any.
      refuseRequests(
          Failures.create(ErrorCode.RANGE_UNAVAILABLE, "the active segment lost its quorum"));
    } else {
      context.table().postponeRolls();
    }
  }

  /** Freezes the commit offset and proposes it as the end, unless that has happened already. */
  void sealSegment() {
    if (isCommitting()) {
      boolean urgent =
          phase == Phase.DRAINING || activity.wasRecentlyWritten(context.getNanoTime());
      enterPhase(Phase.PROPOSING);
      startReadLease();
      context.counters().leaderSeals.increment();
      ActiveSegment frozen = requireNonNull(segment);
      boolean failsAppends = frozen.hasPendingAppends();
      hasFailedAppends = failsAppends;
      proposeEnd(frozen.freezeEnd(), urgent || failsAppends);
      if (failsAppends) {
        // The successor would refuse these as out of order, which is not a retryable error.
        failWaitingRequests(
            Failures.create(ErrorCode.RANGE_UNAVAILABLE, "the active segment failed"));
      }
    }
  }

  /**
   * Rolls the active segment, or hands over an idle range. It first reads the range, and stops
   * taking appends only once the shard has answered, so that an election does not stall them.
   * Returns false if the range is already in a transition.
   */
  boolean startPlannedRoll(@Nullable RollTarget target) {
    return startPlannedRoll(target, /* isOptional= */ target != null);
  }

  /** With {@code isOptional}, a slow shard cancels the roll, and the caller plans it again. */
  boolean startPlannedRoll(@Nullable RollTarget target, boolean isOptional) {
    if (isInTransition() || (isOptional && context.shard().defersRolls(getRangeId()))) {
      return false;
    }
    rollPending = true;
    updateTransitionCount();
    int epoch = getState().getEpoch();
    // The deferrable reads pace the seals, which would otherwise crowd out those of recoveries.
    boolean deferrable = !activity.wasRecentlyWritten(context.getNanoTime());
    refreshState(
        deferrable,
        result -> {
          rollPending = false;
          updateTransitionCount();
          if (result.isFailure()
              || getState().getEpoch() != epoch
              || (isOptional && context.shard().defersRolls(getRangeId()))) {
            return;
          }
          if (phase == Phase.WRITING) {
            context.counters().plannedRolls.increment();
            rollTarget = target;
            startRoll();
          } else if (phase == Phase.IDLE) {
            proposeWithoutSeal(queue.hasAppends());
          }
        });
    return true;
  }

  boolean hasUnknownProposal() {
    return hasUnknownProposal;
  }

  void openSegmentIfIdle() {
    if (phase == Phase.IDLE) {
      proposeWithoutSeal(/* needsSegment= */ true);
    }
  }

  /** Returns whether the range is being loaded, recovered or rolled. */
  boolean isInTransition() {
    return rollPending || (phase != Phase.WRITING && phase != Phase.IDLE);
  }

  /** Reads the range from its shard and applies what has changed, then runs {@code callback}. */
  void refreshState(Consumer<Result<RangeState>> callback) {
    refreshState(/* deferrable= */ false, callback);
  }

  void refreshState(boolean deferrable, Consumer<Result<RangeState>> callback) {
    ShardReadTracker.Read read = shardReads.beginRead();
    context
        .shard()
        .getRange(
            getRangeId(),
            deferrable,
            result -> {
              if (phase == Phase.IDLE || isCommitting()) {
                if (result.isSuccess()) {
                  shardReads.completeRead(read);
                }
                applyRefresh(result);
              }
              callback.accept(result);
            });
  }

  void proposeRecoveredEnd(RangeState recoveredState, SegmentEnd end) {
    recentRecoveryEndSeconds = context.getSeconds() + RECENT_RECOVERY_SECONDS;
    setState(recoveredState);
    startReadLease();
    enterPhase(Phase.PROPOSING);
    context
        .table()
        .getRecentSeals()
        .recordSeal(getRangeId(), getTopicName(), end.seal().getSizeBytes(), /* recovered= */ true);
    // Recoveries have a window of their own.
    proposeEnd(end, /* urgent= */ true);
  }

  /**
   * Continues from a state in which no segment that this instance has written is active. {@code
   * producers} is the decoded producer state of {@code newState}, if the caller has it.
   */
  void adoptState(RangeState newState, @Nullable ProducerTable producers) {
    retainSealedSegment();
    context.followers().releaseOlderSegment(getRangeId(), newState.getEpoch());
    boolean local =
        newState.hasActiveSegment()
            ? newState.getActiveSegment().getReplicas(0).equals(context.getLoop().identity())
            : context.peers().isLocalBroker(newState.getLeaderId());
    if (!local) {
      if (!newState.hasActiveSegment()
          && (rollTarget != null
              || getBytesPerSecond() > 0
              || newState.getTransactions().getOpenEntriesCount() > 0)) {
        context.peers().requests().announceHandover(newState.getLeaderId(), getRangeId());
      }
      RangeAcquisition.requestRecoveryIfSuspected(context, getRangeId(), newState);
      Route route = Routes.createRoute(newState);
      if (leading || context.table().getFormerRoutes().findRoute(getRangeId()) != null) {
        context.table().getFormerRoutes().addRoute(getRangeId(), route);
      }
      if (leading) {
        context.table().getMoveLog().addMove(getRangeId(), route);
      }
      endLeadership(Routes.createRedirect(route));
      return;
    }
    context.table().getFormerRoutes().removeRoute(getRangeId());
    setState(newState);
    hasUnknownProposal = false;
    leading = true;
    refusal = null;
    followersRequested = rollTarget != null && !rollTarget.followerIds().isEmpty();
    rollTarget = null;
    if (participant != null || newState.hasTransactions()) {
      // Only appends need the closed entries, and only an active segment accounts for their memory.
      RangeTransactions transactions = newState.getTransactions();
      getOrCreateParticipant()
          .restoreTable(
              newState.hasActiveSegment()
                  ? transactions
                  : transactions.toBuilder().clearClosedEntries().build());
    }
    if (newState.hasActiveSegment()) {
      openSegment(newState, producers);
    } else {
      rollRate.recordIdleRange();
      enterPhase(Phase.IDLE);
    }
    hasMarkerProposal = false;
    if (newState.getSealedEndOffset() != getCommitOffset()) {
      onCommit(newState.getSealedEndOffset(), 0);
    }
    if (phase == Phase.IDLE && context.table().isExcessRange(getRangeId()) && !placeExcessRange()) {
      return;
    }
    context.table().clearExcessRange(getRangeId());
    queue.completeLoads(Result.ofValue(this));
    if (participant != null) {
      participant.continueAll();
    }
    if (phase == Phase.WRITING && requireNonNull(segment).markersOnly) {
      startRoll();
    }
    processQueue();
  }

  void refuseRequests(Failure failure) {
    refusal = failure;
    updateTransitionCount();
    failWaitingRequests(failure);
    if (segment != null && !segment.canCommit()) {
      // To a reader at the end, an isolated leader would look like that of an inactive range.
      publishEnd(failure);
    }
  }

  /** Makes the readers look the range up and subscribe again. */
  void failReaders(Failure failure) {
    publishEnd(failure);
  }

  /** Removes this instance from the table. It must have no segment that can still commit. */
  void endLeadership(Failure cause) {
    enterPhase(Phase.ENDED);
    leading = false;
    context.table().removeRange(this);
    if (prefixUsage != null) {
      context.admission().getPrefixes().removeRange(prefixUsage);
      prefixUsage = null;
    }
    if (segment != null) {
      segment.getProducers().detachUsage();
    }
    if (!Failures.isRetryable(cause)) {
      context.followers().releaseOlderSegment(getRangeId(), Integer.MAX_VALUE);
      // It would otherwise answer before each later read of a slow shard.
      context.table().getFormerRoutes().removeRoute(getRangeId());
    }
    refuseRequests(cause);
    reportLeadershipEnd();
  }

  boolean isCommitting() {
    return phase == Phase.WRITING || phase == Phase.DRAINING;
  }

  private void failWaitingRequests(Failure failure) {
    if (participant != null) {
      participant.failWaitingAppends(failure);
    }
    queue.failAll(failure);
  }

  private void enterPhase(Phase newPhase) {
    if (acquisition != null) {
      acquisition = null;
      context.recoveries().clearBlockedRecovery(getRangeId());
    }
    context.table().addIdleRanges((newPhase == Phase.IDLE ? 1 : 0) - (phase == Phase.IDLE ? 1 : 0));
    phase = newPhase;
    sealProposal = null;
    writableSegment = null;
    updateTransitionCount();
  }

  /**
   * Called once the table holds this range, and after each change of {@link #isInTransition} and
   * each refusal.
   */
  void updateTransitionCount() {
    if (countingActivity != null) {
      countingActivity.transitionCount--;
      countingActivity = null;
    }
    // A recovery that has failed may stay blocked until a replica returns.
    boolean blocked = phase == Phase.ACQUIRING && refusal != null;
    if (phase != Phase.ENDED && isInTransition() && !blocked) {
      countingActivity = context.shard().getActivity(getRangeId());
      countingActivity.transitionCount++;
    }
  }

  void scheduleMaintenanceIfInactive() {
    if (task.isInactive()) {
      sampleActivity();
      context.table().scheduleMaintenance(this);
    }
  }

  private void setState(RangeState newState) {
    publishState(newState);
    if (prefixUsage == null && phase != Phase.ENDED) {
      prefixUsage = context.admission().getPrefixes().addRange(getTopicName());
    }
    scheduleMaintenanceIfInactive();
    shardReads.recordReadTime();
  }

  private void processQueue() {
    while (phase == Phase.WRITING && queue.hasAppends()) {
      if (!queue.transferAppend(requireNonNull(segment)::tryAppend)) {
        rollRate.recordFullSegment(context.getNanoTime());
        startRoll();
      }
    }
    if (phase == Phase.WRITING) {
      writableSegment = segment;
      rollRate.recordEmptyQueue();
    } else if (phase == Phase.IDLE && queue.hasAppends()) {
      proposeWithoutSeal(/* needsSegment= */ true);
    } else if (acquisition != null) {
      acquisition.startForClient(queue.hasAppends());
    }
  }

  /** Requires the phase {@code WRITING}. */
  void startRoll() {
    enterPhase(Phase.DRAINING);
    ActiveSegment draining = requireNonNull(segment);
    rollRate.recordRollStart(context.getNanoTime(), draining.countNominalRolls());
    if (!draining.hasPendingAppends() || !draining.canCommit()) {
      sealSegment();
    }
  }

  private void openSegment(RangeState newState, @Nullable ProducerTable producers) {
    List<FollowerLink> links =
        context.pipeline().connectFollowers(getRangeId(), newState.getActiveSegment());
    if (!links.isEmpty()
        && context.followers().checkOpenAllowed(new SegmentId(getRangeId(), newState.getEpoch()))) {
      segment = new ActiveSegment(context, this, newState, producers, links, hasMarkerProposal);
      segment.getProducers().attachUsage(requireNonNull(prefixUsage).getProducers());
      // The config of newState may be outdated.
      segment.applyLimits(getState());
      segment.setMinSizeLimit(
          rollRate.recordOpenedSegment(context.getNanoTime(), newState.getProducerState().size()));
      context.counters().openedSegments.increment();
      enterPhase(Phase.WRITING);
    } else {
      enterPhase(Phase.PROPOSING);
      proposeEnd(
          SegmentEnd.createEmpty(newState, /* unclean= */ false, context.getSeconds()),
          /* urgent= */ true);
    }
  }

  private void proposeEnd(SegmentEnd end, boolean urgent) {
    sealProposal = new SealProposal(context, this, getState().getActiveSegment(), segment, end);
    if (queue.hasAppends()) {
      sealProposal.markAwaited();
    } else if (urgent) {
      sealProposal.markUrgent();
    }
    sealProposal.submitCommand();
  }

  /**
   * Returns the command for the next state, without a seal. A successor opens if appends wait, or
   * if the range was written within {@code INACTIVE_SECONDS} and half of the age limit. Without
   * spare memory, that write must be recent.
   */
  SealAndOpen.Builder planNextState(boolean sealsRecords) {
    var segmentId = new SegmentId(getRangeId(), getState().getEpoch());
    boolean busy =
        sealsRecords
            && getIdleNanos()
                <= Math.min(getMaxSegmentAgeNanos() / 2, TimeUnit.SECONDS.toNanos(INACTIVE_SECONDS))
            && !context
                .followers()
                .isInactive(segmentId, INACTIVE_SECONDS * Ticker.TICKS_PER_SECOND)
            && (activity.wasRecentlyWritten(context.getNanoTime())
                || context.admission().isBelowMemoryThreshold(context.table().countLoadedRanges()));
    return planNextState(sealsRecords, busy || queue.hasAppends())
        .setMarkersOnly(segment != null && segment.markersOnly);
  }

  private SealAndOpen.Builder planNextState(boolean sealsRecords, boolean needsSegment) {
    boolean sealsEmptySegment = getState().hasActiveSegment() && !sealsRecords;
    // A handover by size waits for the end of a backlog, which the next leader would measure anew.
    long ledBytes =
        rollRate.hasBacklog(getState().getConfig().getSegmentBytes())
            ? 0
            : activity.getCommittedBytes();
    return addRangeAndEpoch(
        context.planner().planSuccessor(needsSegment, sealsEmptySegment, ledBytes, rollTarget));
  }

  private SealAndOpen.Builder addRangeAndEpoch(SealAndOpen.Builder command) {
    return command.setRange(getRangeId().toKey()).setExpectedEpoch(getState().getEpoch());
  }

  /** Opens a segment for an idle range, or hands the range over. */
  private void proposeWithoutSeal(boolean needsSegment) {
    SealAndOpen command = planNextState(/* sealsRecords= */ false, needsSegment).build();
    if (keepsRangeIdle(command)) {
      proposeMarkerSegment();
      queue.failAll(context.planner().describeMissingReplicas());
      return;
    }
    proposeIdleTransition(command, /* unloadsOnFailure= */ false);
  }

  private boolean keepsRangeIdle(SealAndOpen command) {
    return command.getSuccessorReplicasCount() == 0
        && context.peers().isLocalBroker(command.getIdleLeaderId());
  }

  /**
   * Ends the decided transactions of an idle range that gets no segment for records. It proposes at
   * most once per second, because a segment whose replicas refuse it would otherwise repeat at
   * once.
   */
  private void proposeMarkerSegment() {
    if (participant == null || context.getSeconds() < nextMarkerProposalSeconds) {
      return;
    }
    nextMarkerProposalSeconds = context.getSeconds() + 1;
    if (participant.getOpenTransactions().stream().noneMatch(OpenTransaction::isDecided)) {
      return;
    }
    SealAndOpen command = addRangeAndEpoch(context.planner().planMarkerSegment()).build();
    if (!keepsRangeIdle(command)) {
      hasMarkerProposal |= command.getMarkersOnly();
      proposeIdleTransition(command, /* unloadsOnFailure= */ false);
    }
  }

  /**
   * Redirects the waiting requests to a broker with memory for this idle range. Without one,
   * returns true if the range has a transaction to end or may use the reserve, and otherwise
   * refuses them.
   */
  private boolean placeExcessRange() {
    Member nextLeader = context.planner().selectLeaderWithCapacity();
    if (nextLeader == null
        && (getState().getTransactions().getOpenEntriesCount() > 0
            || context
                .admission()
                .admitsReservedRange(
                    requireNonNull(prefixUsage), context.table().countAdmittedRanges()))) {
      return true;
    }
    if (nextLeader == null) {
      context.counters().recordRefusedRange();
      endLeadership(context.admission().refuseRange(context.table().countLoadedRanges()));
      return false;
    }
    proposeIdleTransition(
        addRangeAndEpoch(context.planner().planHandover(nextLeader)).build(),
        /* unloadsOnFailure= */ true);
    return false;
  }

  /** {@code unloadsOnFailure} requires a {@code command} that opens no segment. */
  private void proposeIdleTransition(SealAndOpen command, boolean unloadsOnFailure) {
    enterPhase(Phase.PROPOSING);
    context
        .shard()
        .sealAndOpen(
            command,
            result -> {
              if (result.isSuccess()) {
                adoptState(result.getValue(), /* producers= */ null);
              } else if (Failures.isRetryable(result.getFailure()) && !unloadsOnFailure) {
                // If the command was applied, the next proposal or refresh returns its result.
                hasUnknownProposal |= !result.hasErrorCode(ErrorCode.OVERLOADED);
                shardReads.invalidateState();
                enterPhase(Phase.IDLE);
                if (result.hasErrorCode(ErrorCode.RANGE_UNAVAILABLE) && !command.getMarkersOnly()) {
                  proposeMarkerSegment();
                }
                queue.failAll(result.getFailure());
              } else {
                endLeadership(result.getFailure());
              }
            });
  }

  private void applyRefresh(Result<RangeState> result) {
    boolean deleted = result.isFailure() && !Failures.isRetryable(result.getFailure());
    boolean superseded = result.isSuccess() && result.getValue().getEpoch() > getState().getEpoch();
    if (isCommitting() && (deleted || superseded)) {
      // The proposal cannot apply, and its result names the end that did.
      sealSegment();
    } else if (deleted) {
      endLeadership(result.getFailure());
    } else if (superseded) {
      adoptState(result.getValue(), /* producers= */ null);
    } else if (result.isSuccess()
        && result.getValue().getEpoch() == getState().getEpoch()
        && result.getValue().getStartOffset() >= getState().getStartOffset()) {
      setState(result.getValue());
      if (segment != null) {
        segment.applyLimits(getState());
      }
    }
  }

  private void confirmWithShard(Consumer<Result<Long>> callback) {
    refreshState(
        Result.forwardFailure(
            callback,
            current -> {
              if (phase == Phase.ENDED) {
                callback.accept(Result.ofFailure(requireNonNull(refusal)));
              } else if (current.getEpoch() <= getState().getEpoch()) {
                callback.accept(Result.ofValue(getCommitOffset()));
              } else {
                prioritizeSeal();
                awaitNextState(Result.forwardFailure(callback, _ -> confirmCommitOffset(callback)));
              }
            }));
  }

  private void retainSealedSegment() {
    if (segment != null) {
      segment.getProducers().detachUsage();
      context
          .table()
          .getRecentSeals()
          .recordSeal(
              getRangeId(),
              getTopicName(),
              segment.getStored().getSizeBytes(),
              /* recovered= */ false);
    }
    segment = null;
    lastUseSeconds = context.getSeconds();
    StoredSegment stored =
        context.getLoop().store().findSegment(new SegmentId(getRangeId(), getState().getEpoch()));
    retireActiveSegment(getState().hasActiveSegment() ? stored : null);
  }

  private void reportLeadershipEnd() {
    publishEnd(requireNonNull(refusal));
  }
}
