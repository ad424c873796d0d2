package io.seglog.replication.leader;

import com.google.protobuf.ByteString;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.AppliedSeal;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.BackgroundBudget;
import io.seglog.replication.peer.Routes;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.replication.recovery.SegmentEnd;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes one end of a segment until the shard has applied some end, then tells the replicas which
 * one. It never gives up, because a segment that is frozen or fenced cannot be written again.
 */
final class SealProposal {
  private static final Logger LOG = LoggerFactory.getLogger(SealProposal.class);

  /**
   * Covers an election and its backlog. A repeated command would wait behind that backlog again.
   */
  private static final long RECOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A shard that is silent for longer is down, and not only slow. */
  private static final int MAX_URGENT_RETRY_COUNT = 2;

  private final LeaderContext context;
  private final RangeLeaderStateMachine range;
  private final SegmentId segmentId;
  private final List<BrokerIdentity> replicas;
  private final @Nullable ActiveSegment writer;
  private final ProducerTable producers;
  private final boolean empty;
  private final long startTick;
  private final long initialSuccessCount;
  private Seal seal;
  private SealWindow window;
  private int sealedProducerCount;
  private int retryCount;
  private boolean refusalLogged;
  private boolean urgent;

  /** The command or the read that awaits the answer of the shard. */
  private ShardCalls.@Nullable Call call;

  /** Whether a client has waited for this seal, and not only for its turn in a window. */
  private boolean isAwaited;

  /** Set while the shard has not answered. Another broker may seal the segment meanwhile. */
  private boolean mayBeSuperseded;

  /** {@code writer} is null if this incarnation did not lead the segment. */
  SealProposal(
      LeaderContext context,
      RangeLeaderStateMachine range,
      SegmentInfo segment,
      @Nullable ActiveSegment writer,
      SegmentEnd end) {
    this.context = context;
    this.range = range;
    this.writer = writer;
    startTick = context.getTick();
    initialSuccessCount = context.shard().getSuccessCount();
    window = context.sealWindow();
    segmentId = new SegmentId(range.getRangeId(), segment.getEpoch());
    replicas = segment.getReplicasList();
    producers = end.producers();
    context
        .producerExpiry()
        .evictExpiredProducers(
            producers,
            context.admission().isAtProducerLimit(range, producers),
            context.getSeconds());
    sealedProducerCount = producers.getProducerCount();
    seal = addProducerState(context, addTransactions(end, segment.getBaseOffset()), producers);
    empty = seal.getEndOffset() == segment.getBaseOffset();
  }

  /** Returns whether a command awaits the answer of the shard. */
  boolean isSent() {
    return call != null;
  }

  /**
   * Returns whether no attempt has failed, and this loop has reached a shard since the proposal
   * began. The broker is then not isolated, and the seal takes one round trip.
   */
  boolean isExpectedToSucceed() {
    return retryCount == 0
        && context.shard().getSuccessCount() > initialSuccessCount
        && !context.shard().getActivity(range.getRangeId()).availability.isUnavailable();
  }

  boolean isUrgent() {
    return urgent;
  }

  /** Exempts this proposal from the limit of the {@link SealWindow}. */
  void markUrgent() {
    urgent = true;
    window.prioritizeProposal(this);
  }

  /** Records that a client waits for the result. */
  void markAwaited() {
    isAwaited = true;
    markUrgent();
    if (call != null) {
      call.prioritize();
    }
  }

  /** Returns the window that limits the next command. */
  SealWindow selectWindow() {
    ShardActivity activity = context.shard().getActivity(range.getRangeId());
    return activity.availability.isUnavailable() ? activity.outageSealWindow : context.sealWindow();
  }

  void submitCommand() {
    window = selectWindow();
    window.submitProposal(this);
  }

  void chargeCommand(BackgroundBudget budget) {
    if (mayBeSuperseded()) {
      budget.chargeWorkAtMinimumShare(BackgroundBudget.READ_COST_NANOS);
    } else {
      budget.chargeWork(BackgroundBudget.COMMAND_COST_NANOS);
    }
  }

  /**
   * After a shard was unreachable, this first reads the range. A leader that was cut off would
   * otherwise add a command that has no effect to the Raft log for each of its segments.
   */
  void sendCommand() {
    if (mayBeSuperseded()) {
      call = context.shard().getAppliedSeal(segmentId, isDeferrable(), this::onRangeRead);
    } else {
      proposeSeal();
    }
  }

  private void onRangeRead(Result<RangeState> result) {
    // A successor on this broker is probably this proposal's, whose result lists complete replicas.
    if (result.isSuccess()
        && (result.getValue().getEpoch() <= segmentId.epoch()
            || context.peers().isLocalBroker(result.getValue().getLeaderId()))) {
      mayBeSuperseded = false;
      proposeSeal();
    } else {
      window.onCommandCompleted();
      onResult(SealAndOpen.getDefaultInstance(), result);
    }
  }

  /** The followers may have recovered a segment whose proposal has waited for its turn. */
  private boolean mayBeSuperseded() {
    return mayBeSuperseded
        || (retryCount == 0
            && !urgent
            && context.getTick() - startTick
                >= context.peers().timeouts().getUnconfirmedFailureTicks());
  }

  /** A recovery is exempt from the window even if nobody waits for it. */
  private boolean isDeferrable() {
    return writer == null ? !isAwaited && !isUrgentRecovery() : !urgent;
  }

  private boolean isUrgentRecovery() {
    return context.followers().isRecoveryUrgent(segmentId);
  }

  private void proposeSeal() {
    SealAndOpen command = range.planNextState(!empty).setSeal(seal).build();
    call =
        context
            .shard()
            .sealAndOpen(
                command,
                isDeferrable(),
                isUrgentRecovery() ? RECOVERY_TIMEOUT_NANOS : ShardCalls.TIMEOUT_NANOS,
                result -> {
                  window.onCommandCompleted();
                  onResult(command, result);
                });
  }

  /** A scan cannot find the aborts whose markers an unclean seal has lost, so it lists all. */
  private Seal addTransactions(SegmentEnd end, long baseOffset) {
    TransactionTable table = end.producers().getTransactions();
    if (table == null) {
      return end.seal();
    }
    RangeTransactions snapshot =
        table.createSnapshot(end.seal().getEndOffset(), context.getSeconds());
    return end.seal().toBuilder()
        .setTransactions(
            end.seal().getUnclean()
                ? snapshot
                : AbortedIntervals.summarizeAborts(snapshot, baseOffset))
        .build();
  }

  private static Seal addProducerState(LeaderContext context, Seal seal, ProducerTable producers) {
    return seal.toBuilder()
        .setProducerState(ProducerSnapshots.encodeSnapshot(producers, context.getSeconds()))
        .setProducerStateLifetimeMillis(
            TimeUnit.NANOSECONDS.toMillis(context.producerExpiry().expiryNanos()))
        .build();
  }

  private void onResult(SealAndOpen command, Result<RangeState> result) {
    call = null;
    if (result.isSuccess()) {
      context.peers().recentSeals().addEvent();
      RangeState state = result.getValue();
      announceAppliedEnd(command, state);
      boolean sameProducers = state.getProducerState().equals(seal.getProducerState());
      range.adoptState(state, sameProducers ? producers : null);
      return;
    }
    Failure failure = result.getFailure();
    if (failure.getCode() == ErrorCode.REPLICA_UNAVAILABLE && seal.hasAddedReplica()) {
      // The broker with the second copy is leaving, so the next recovery selects another.
      abandonSegment();
      range.endLeadership(Failures.create(ErrorCode.RANGE_UNAVAILABLE, failure.getMessage()));
      return;
    }
    boolean invalid = failure.getCode() == ErrorCode.INVALID_REQUEST;
    if (!invalid && !Failures.isRetryable(failure)) {
      abandonSegment();
      range.endLeadership(failure);
      return;
    }
    // The followers may be able to reach the shard.
    detachFollowers();
    if (invalid) {
      String message =
          "the shard refused the seal of segmentId=%s: %s"
              .formatted(segmentId, failure.getMessage());
      if (!refusalLogged) {
        refusalLogged = true;
        LOG.error("{}", message);
      }
      scheduleReplacement(command);
      range.refuseRequests(Failures.create(ErrorCode.RANGE_UNAVAILABLE, message));
    } else {
      // The waiting clients are refused. One that returns makes the retry urgent again, but those
      // of a recovery go on to wait at the other follower.
      urgent = retryCount < MAX_URGENT_RETRY_COUNT && isUrgentRecovery();
      mayBeSuperseded = !urgent && failure.getCode() == ErrorCode.SHARD_UNAVAILABLE;
      context.scheduleRetry(retryCount++, () -> retryCommand(failure));
      range.refuseRequests(failure);
    }
  }

  private void retryCommand(Failure failure) {
    if (failure.getCode() == ErrorCode.RANGE_UNAVAILABLE) {
      // The shard lacks memory for this much producer state.
      shrinkSeal();
    }
    submitCommand();
  }

  /**
   * The shard would refuse {@code refused} again, so this waits until the seal is smaller, or until
   * another broker has sealed the segment. Only a seal that replaces a replica is repeated as it
   * is, because the shard accepts it once its leader knows that every member supports that.
   */
  private void scheduleReplacement(SealAndOpen refused) {
    Consumer<Result<RangeState>> onRead =
        result -> {
          boolean resolved =
              result.isSuccess()
                  ? result.getValue().getEpoch() > segmentId.epoch()
                  : !Failures.isRetryable(result.getFailure());
          if (resolved) {
            onResult(refused, result);
          } else if (shrinkSeal() || seal.hasReplacedReplicaIndex()) {
            submitCommand();
          } else {
            scheduleReplacement(refused);
          }
        };
    context.scheduleRetry(retryCount++, () -> context.shard().getRange(range.getRangeId(), onRead));
  }

  /** Removes the state that is past the minimum retention. Returns whether there was any. */
  private boolean shrinkSeal() {
    boolean removedProducers = removeIdleProducers();
    return removeClosedTransactions() || removedProducers;
  }

  private boolean removeClosedTransactions() {
    TransactionTable table = producers.getTransactions();
    if (table == null) {
      return false;
    }
    ByteString closedEntries =
        table
            .createSnapshot(
                seal.getEndOffset(),
                context.getSeconds(),
                context.producerExpiry().computeRetentionSeconds(/* atLimit= */ true))
            .getClosedEntries();
    if (closedEntries.size() >= seal.getTransactions().getClosedEntries().size()) {
      return false;
    }
    Seal.Builder shrunk = seal.toBuilder();
    shrunk.getTransactionsBuilder().setClosedEntries(closedEntries);
    seal = shrunk.build();
    return true;
  }

  private boolean removeIdleProducers() {
    context
        .producerExpiry()
        .evictExpiredProducers(producers, /* atLimit= */ true, context.getSeconds());
    if (producers.getProducerCount() == sealedProducerCount) {
      return false;
    }
    sealedProducerCount = producers.getProducerCount();
    seal = addProducerState(context, seal, producers);
    return true;
  }

  private void announceAppliedEnd(SealAndOpen command, RangeState state) {
    if (!state.hasAppliedEndOffset()) {
      abandonSegment();
      return;
    }
    if (state.getAppliedEndOffset() != seal.getEndOffset()) {
      context.counters().supersededSeals.increment();
    }
    int completeMask = wasApplied(command, state) ? reportLateReplicas() : 0;
    if (seal.hasReplacedReplicaIndex()) {
      completeMask &= ~(1 << seal.getReplacedReplicaIndex());
    }
    var notice =
        AppliedSeal.newBuilder()
            .setSegment(segmentId.toKey())
            .setEndOffset(state.getAppliedEndOffset())
            .setRoute(Routes.createRoute(state));
    for (int i = 0; i < replicas.size(); i++) {
      AppliedSeal applied = notice.setListedAsComplete((completeMask & (1 << i)) != 0).build();
      int brokerId = replicas.get(i).getBrokerId();
      if (context.peers().isLocalBroker(brokerId)) {
        context.followers().applySeal(applied);
      } else if (writer == null || !writer.trySendSeal(i, applied)) {
        context.peers().requests().announceSeal(brokerId, applied);
      }
    }
    if (seal.hasAddedReplica()) {
      context
          .peers()
          .requests()
          .announceSeal(
              seal.getAddedReplica().getBrokerId(), notice.clearListedAsComplete().build());
    }
  }

  /**
   * Reports a replica whose last acknowledgement arrived during the proposal, which is cheaper than
   * leaving that to the replica. Returns the mask of all complete replicas.
   */
  private int reportLateReplicas() {
    int lateMask =
        writer == null ? 0 : writer.getCompleteReplicaMask() & ~seal.getCompleteReplicaMask();
    if (lateMask != 0) {
      context
          .shard()
          .markReplicaComplete(segmentId, replicas.get(Integer.numberOfTrailingZeros(lateMask)));
    }
    return seal.getCompleteReplicaMask() | lateMask;
  }

  /** Returns whether {@code state} is what {@code command} produces. */
  private boolean wasApplied(SealAndOpen command, RangeState state) {
    return state.getEpoch() == command.getExpectedEpoch() + 1
        && state.getAppliedEndOffset() == seal.getEndOffset()
        && state.getLeaderId() == command.getIdleLeaderId();
  }

  /** Leaves it to each replica to ask the shard what became of the segment. */
  private void abandonSegment() {
    detachFollowers();
    context.followers().reportUnresolved(segmentId);
  }

  private void detachFollowers() {
    if (writer != null) {
      writer.detachFollowers();
    }
  }
}
