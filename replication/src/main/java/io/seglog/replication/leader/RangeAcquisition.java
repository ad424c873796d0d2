package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.peer.Routes;
import io.seglog.replication.recovery.SegmentEnd;
import io.seglog.runtime.Cancellable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a {@link RangeLeaderStateMachine}. It reads the range from its shard and, if
 * the active segment has no live writer, runs recovery attempts until one finds an end or the
 * segment is sealed elsewhere. Unless the failure of the leader is confirmed, an attempt starts
 * with a read, so that no working segment is fenced while its shard is down.
 */
final class RangeAcquisition {
  private static final int NO_EPOCH = -1;

  /** How long the first requests wait for the shard before they get a former route. */
  private static final long FORMER_ROUTE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final LeaderContext context;
  private final RangeLeaderStateMachine range;
  private final RangeId rangeId;
  private int recoveryEpoch = NO_EPOCH;
  private int uncleanEpoch = NO_EPOCH;
  private int retryCount;
  private long deferralEndTick;
  private boolean deferred;
  private boolean started;
  private boolean appendHasWaited;
  private ShardCalls.@Nullable Call read;
  private @Nullable Cancellable retryTimer;

  RangeAcquisition(LeaderContext context, RangeLeaderStateMachine range, RangeId rangeId) {
    this.context = context;
    this.range = range;
    this.rangeId = rangeId;
  }

  /**
   * Names the active segment to one of its followers if gossip suspects its leader. A leader that
   * failed just after the opening committed has not told them, and clients would wait until the
   * shard sees that leader as dead. A follower that has the segment ignores the request.
   */
  static void requestRecoveryIfSuspected(LeaderContext context, RangeId rangeId, RangeState state) {
    Member leader = context.getLoop().membership().findMember(state.getLeaderId());
    if (state.hasActiveSegment() && leader != null && leader.liveness() != Liveness.ALIVE) {
      SegmentInfo segment = state.getActiveSegment();
      context
          .peers()
          .requests()
          .requestRecoveryIfAbsent(segment.getReplicas(1).getBrokerId(), rangeId, segment);
    }
  }

  /** Returns whether the recovery waits for its turn. */
  boolean isRecoveryQueued() {
    return deferred && context.followers().isRecoveryScheduled(rangeId);
  }

  boolean isReading() {
    return read != null;
  }

  /** Returns where the range went from this broker, if only its shard's answer is awaited. */
  @Nullable Route findFormerRoute() {
    return started && recoveryEpoch == NO_EPOCH
        ? context.table().getFormerRoutes().findRoute(rangeId)
        : null;
  }

  boolean isRecovering(int epoch) {
    return recoveryEpoch == epoch;
  }

  /**
   * Starts on behalf of a client. If this broker follows the range and has lost contact with its
   * leader, the shard would only name that leader, so the read is deferred until the recovery.
   */
  void startForClient(boolean appendWaits) {
    appendHasWaited |= appendWaits;
    if (appendWaits && read != null) {
      read.prioritize();
    }
    if (!started && !deferred) {
      deferred = context.followers().isRecoveryExpected(rangeId);
      deferralEndTick = context.getTick() + context.peers().timeouts().getRecoveryDelayTicks();
      if (!deferred) {
        readRange();
        if (findFormerRoute() != null) {
          // A pass over all waiting ranges takes a second during a failover.
          context
              .peers()
              .getEventLoop()
              .schedule(FORMER_ROUTE_DELAY_NANOS, range::redirectToFormerRoute);
        }
      }
    }
    if (deferred && appendWaits) {
      context.followers().prioritizeRecovery(rangeId);
    }
  }

  /** Recovers the segment with {@code epoch} if the shard reports that it is active. */
  void startRecovery(int epoch, boolean uncleanAllowed) {
    recoveryEpoch = Math.max(recoveryEpoch, epoch);
    if (uncleanAllowed) {
      uncleanEpoch = epoch;
      skipDelay();
    }
    if (started) {
      if (read != null) {
        read.prioritize();
      }
      return;
    }
    RangeState state = context.followers().findFailedSegmentState(new SegmentId(rangeId, epoch));
    if (state == null) {
      readRange();
    } else {
      started = true;
      deferred = false;
      startAttempt(state);
    }
  }

  void onSegmentEnd(@Nullable Route nextRoute) {
    if (deferred && nextRoute != null && !context.peers().isLocalBroker(nextRoute.getLeaderId())) {
      range.endLeadership(Routes.createRedirect(nextRoute));
    } else {
      skipDelay();
    }
  }

  /** Reads the range now, if it is waiting to do so. */
  private void skipDelay() {
    if (retryTimer != null) {
      retryTimer.cancel();
      readRange();
    } else if (deferred) {
      readRange();
    }
  }

  /** Ends a deferral that has expired or has lost its cause. Returns whether one continues. */
  boolean checkDeferral() {
    boolean expired =
        context.getTick() >= deferralEndTick && !context.followers().isRecoveryScheduled(rangeId);
    if (deferred && (expired || !context.followers().isRecoveryExpected(rangeId))) {
      Route followedRoute = context.followers().findFollowedRoute(rangeId);
      if (followedRoute == null) {
        readRange();
      } else {
        // The leader was only slow. New requests get this route without the shard too.
        deferred = false;
        range.endLeadership(Routes.createRedirect(followedRoute));
      }
    }
    return deferred;
  }

  private void readRange() {
    started = true;
    deferred = false;
    retryTimer = null;
    boolean deferrable = !appendHasWaited && recoveryEpoch == NO_EPOCH;
    read = context.shard().getRange(rangeId, deferrable, this::onRangeRead);
  }

  private void onRangeRead(Result<RangeState> result) {
    read = null;
    if (result.isFailure()) {
      if (recoveryEpoch != NO_EPOCH && Failures.isRetryable(result.getFailure())) {
        retryLater(result.getFailure());
      } else {
        range.endLeadership(result.getFailure());
      }
      return;
    }
    RangeState state = result.getValue();
    int epoch = state.getEpoch();
    // This instance has not opened the segment, so one that names this broker has no writer.
    if (state.hasActiveSegment()
        && (epoch == uncleanEpoch
            || !context.followers().isFollowing(new SegmentId(rangeId, epoch)))
        && (epoch == recoveryEpoch || context.peers().isLocalBroker(state.getLeaderId()))) {
      startAttempt(state);
    } else {
      range.adoptState(state, /* producers= */ null);
    }
  }

  private void startAttempt(RangeState state) {
    recoveryEpoch = state.getEpoch();
    boolean uncleanAllowed = recoveryEpoch == uncleanEpoch;
    context
        .recoveries()
        .findSegmentEnd(
            rangeId, state, uncleanAllowed, end -> onAttemptResult(state, uncleanAllowed, end));
  }

  private void onAttemptResult(
      RangeState state, boolean uncleanAllowed, Result<SegmentEnd> result) {
    if (result.isSuccess()) {
      range.proposeRecoveredEnd(state, result.getValue());
    } else if (!uncleanAllowed && uncleanEpoch == state.getEpoch()) {
      readRange();
    } else {
      retryLater(
          Failures.create(
              ErrorCode.RANGE_UNAVAILABLE,
              "range %d of topic %s is in recovery: %s"
                  .formatted(
                      rangeId.index(),
                      Failures.quoteText(state.getTopicName()),
                      result.getFailure().getMessage())));
    }
  }

  private void retryLater(Failure failure) {
    // The operator is told that the unclean seal failed, so it must not happen later.
    uncleanEpoch = NO_EPOCH;
    retryTimer = context.scheduleRetry(retryCount++, this::readRange);
    range.refuseRequests(failure);
  }
}
