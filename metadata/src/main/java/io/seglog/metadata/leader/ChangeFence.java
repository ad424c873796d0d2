package io.seglog.metadata.leader;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.ChangeOrigin;
import io.seglog.protocol.message.ChangeTimes;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.runtime.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

  /**
   * A change this soon after the connection's time counts only if the request was repeated. A Java
   * client reconnects and then backs off for up to 1.2 s, so a busy topic would otherwise starve
   * it.
   */
  private static final long MIN_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * Forgotten changes this soon after a check are ignored, so that churn fails no checked change.
   */
  private static final long CHECK_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Clock clock;

  /** A check returns this random value plus its time, so that a change identifies both. */
  private final long clockId;

  private final long startNanos;
  private final ChangeLog creations = new ChangeLog();
  private final ChangeLog deletions = new ChangeLog();
  private final ChangeLog configChanges = new ChangeLog();
  private final ChangeLog requests = new ChangeLog();

  ChangeFence(ShardContext context) {
    clock = context.rpc().getEnvironment().clock();
    startNanos = clock.getNanoTime();
    clockId =
        Hashes.mixBits(
            startNanos + context.membership().getLocalMember().identity().getIncarnation());
  }

  /** Also records the request, because one that then changes nothing can still have a copy. */
  ChangeTimes checkChange(ChangeOrigin origin, long epochMillis) {
    long nowNanos = getNowNanos();
    var times =
        ChangeTimes.newBuilder()
            .setClockId(clockId + nowNanos)
            .setNowNanos(nowNanos)
            .setEpochMillis(epochMillis);
    times.setConflictNanos(computeConflictNanos(origin, ChangeLog.NEVER));
    recordRequest(origin, nowNanos);
    return times.build();
  }

  /** Returns why the leader must not propose {@code operation}, or null if it may. */
  @Nullable Failure checkOperation(Operation operation) {
    if (!operation.hasOrigin()) {
      return null;
    }
    ChangeOrigin origin = operation.getOrigin();
    long checkedNanos = origin.getClockId() - clockId;
    if (checkedNanos < 0 || checkedNanos > getNowNanos()) {
      // Another replica made the check.
      return REFUSAL;
    }
    boolean isLate =
        computeConflictNanos(origin, checkedNanos + CHECK_VALIDITY_NANOS)
            >= origin.getNotBeforeNanos();
    return isLate ? REFUSAL : null;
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
    requests.recordUse(origin.getFingerprint(), origin.getSessionId(), nowNanos);
  }

  /** Takes no change as forgotten while the horizon of its log is below {@code minHorizonNanos}. */
  private long computeConflictNanos(ChangeOrigin origin, long minHorizonNanos) {
    List<ChangeLog> conflictingLogs =
        switch (origin.getKind()) {
          case CREATE -> List.of(deletions);
          case CONFIGURE -> List.of(creations, configChanges);
          case DELETE, EXPAND, TRIM, UNRECOGNIZED -> List.of(creations);
        };
    long changeNanos = ChangeLog.NEVER;
    for (ChangeLog log : conflictingLogs) {
      changeNanos =
          Math.max(changeNanos, log.getKnownUseNanos(origin.getNameHash(), origin.getSessionId()));
      if (log.getHorizonNanos() >= minHorizonNanos) {
        changeNanos = Math.max(changeNanos, log.getHorizonNanos());
      }
    }
    long repeatNanos = requests.getKnownUseNanos(origin.getFingerprint(), origin.getSessionId());
    // A trim conflicts with appends, which the shard does not see.
    boolean conflictsAfterRepeat =
        origin.getKind() == ChangeOrigin.Kind.TRIM || changeNanos > repeatNanos;
    return Math.max(
        conflictsAfterRepeat ? repeatNanos : ChangeLog.NEVER,
        // Any other client's application would see the refusal.
        origin.getClientRetries() ? changeNanos - MIN_CALL_NANOS : ChangeLog.NEVER);
  }

  private long getNowNanos() {
    return clock.getNanoTime() - startNanos;
  }
}
