package io.seglog.metadata.leader;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ChangeOrigin;
import io.seglog.protocol.message.ChangeTimes;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a topic change without a request id if it may be a late copy that would undo another
 * change. Each replica notes the changes on its own monotonic clock, so no wall clock is involved
 * and nothing is replicated. It counts every change before its creation as made at that moment.
 */
final class ChangeFence {
  private static final Failure REFUSAL =
      Failures.create(
          ErrorCode.STALE_EPOCH,
          "the topic or its shard's leader has changed since the request may have been sent");

  private final Clock clock;
  private final long clockId;
  private final long startNanos;
  private final ChangeLog creations = new ChangeLog();
  private final ChangeLog deletions = new ChangeLog();
  private final ChangeLog configChanges = new ChangeLog();
  private final ChangeLog requests = new ChangeLog();

  ChangeFence(ShardContext context) {
    clock = context.rpc().getEnvironment().clock();
    startNanos = clock.getNanoTime();
    clockId = startNanos + context.membership().getLocalMember().identity().getIncarnation();
  }

  /** Also records the request, because one that then changes nothing can still have a copy. */
  ChangeTimes checkChange(ChangeOrigin origin, long epochMillis) {
    var times =
        ChangeTimes.newBuilder()
            .setClockId(clockId)
            .setNowNanos(getNowNanos())
            .setEpochMillis(epochMillis);
    long conflictNanos = computeConflictNanos(origin);
    if (conflictNanos != ChangeLog.NEVER) {
      times.setConflictNanos(conflictNanos);
    }
    recordRequest(origin, times.getNowNanos());
    return times.build();
  }

  /** Returns why the leader must not propose {@code operation}, or null if it may. */
  @Nullable Failure checkOperation(Operation operation) {
    if (!operation.hasOrigin()) {
      return null;
    }
    ChangeOrigin origin = operation.getOrigin();
    long conflictNanos = computeConflictNanos(origin);
    boolean isLate =
        conflictNanos != ChangeLog.NEVER && conflictNanos >= origin.getNotBeforeNanos();
    return origin.getClockId() != clockId || isLate ? REFUSAL : null;
  }

  /**
   * Records a proposed or applied operation.
   *
   * @param hasSucceeded false for a proposal. Other changes name a topic by id, so they cannot undo
   *     a creation that is not yet applied.
   */
  void recordOperation(Operation operation, boolean hasSucceeded) {
    ChangeLog log =
        switch (operation.getKindCase()) {
          case CREATE_TOPIC -> hasSucceeded ? creations : null;
          case DELETE_TOPIC -> deletions;
          case ALTER_TOPIC ->
              operation.getAlterTopic().getConfigChangesCount() > 0 ? configChanges : null;
          default -> null;
        };
    long nowNanos = getNowNanos();
    if (log != null) {
      log.recordUse(
          Operations.getNameHash(operation), operation.getOrigin().getSessionId(), nowNanos);
    }
    if (operation.hasOrigin()) {
      recordRequest(operation.getOrigin(), nowNanos);
    }
  }

  private void recordRequest(ChangeOrigin origin, long nowNanos) {
    if (!origin.getClientRetries() || origin.getKind() == ChangeOrigin.Kind.TRIM) {
      requests.recordUse(origin.getFingerprint(), origin.getSessionId(), nowNanos);
    }
  }

  private long computeConflictNanos(ChangeOrigin origin) {
    long changeNanos =
        switch (origin.getKind()) {
          case CREATE -> getChangeNanos(deletions, origin);
          case CONFIGURE ->
              Math.max(getChangeNanos(creations, origin), getChangeNanos(configChanges, origin));
          case DELETE, EXPAND, TRIM, UNRECOGNIZED -> getChangeNanos(creations, origin);
        };
    long repeatNanos = requests.getKnownUseNanos(origin.getFingerprint(), origin.getSessionId());
    // A trim conflicts with appends, which the shard does not see.
    boolean isTrim = origin.getKind() == ChangeOrigin.Kind.TRIM;
    if (origin.getClientRetries()) {
      return isTrim ? Math.max(changeNanos, repeatNanos) : changeNanos;
    }
    // The application would see a refusal, so it must have repeated the request elsewhere.
    return isTrim || changeNanos > repeatNanos ? repeatNanos : ChangeLog.NEVER;
  }

  private static long getChangeNanos(ChangeLog log, ChangeOrigin origin) {
    return log.getPossibleUseNanos(origin.getNameHash(), origin.getSessionId());
  }

  private long getNowNanos() {
    return clock.getNanoTime() - startNanos;
  }
}
