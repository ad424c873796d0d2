package io.seglog.metadata.leader;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.ChangeConfirmation;
import io.seglog.protocol.message.ChangeOrigin;
import io.seglog.protocol.message.ChangeTimes;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a topic change that may be late: a native one by its confirmation, and a Kafka one, whose
 * client confirms nothing, if it may be a copy that would undo another change. Each replica notes
 * the changes on its own monotonic clock, so no wall clock is involved and nothing is replicated.
 * It counts every change before its creation as made at that moment.
 */
final class LateChangeGuard {
  private static final Failure REFUSAL =
      Failures.create(
          ErrorCode.STALE_EPOCH,
          "the topic or its shard's leader has changed since the request may have been sent");

  private static final Failure UNCONFIRMED =
      Failures.create(
          ErrorCode.STALE_EPOCH,
          "the request's confirmation has expired, or a later change of the topic has overtaken"
              + " it");

  /**
   * A change this soon after the connection's time counts only if the request is known to have been
   * repeated or follows a pause. A Java client reconnects and then backs off for up to 1.2 s, so a
   * busy topic would otherwise starve it.
   */
  private static final long MIN_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * This soon after its check, a change is refused only for a known repetition, so that concurrent
   * changes and churn fail no checked change.
   */
  private static final long CHECK_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Clock clock;

  /** A check returns this random value plus its time, so that a change identifies both. */
  private final long clockId;

  private final long startNanos;
  private final ShardCapacity capacity;
  private final List<ChangeLog> logs = new ArrayList<>();
  private final ChangeLog creations = createLog();
  private final ChangeLog deletions = createLog();
  private final ChangeLog configChanges = createLog();
  private final ChangeLog requests = createLog();

  /** The replaced uses of {@code requests} that a conflicting change had followed. */
  private final ChangeLog supersededRequests = createLog();

  /** For each topic name, the latest time at which the caller of an admitted change waited. */
  private final ChangeLog awaitedChanges = createLog();

  private long leadershipStartNanos;

  LateChangeGuard(ShardContext context) {
    capacity = context.capacity();
    clock = context.rpc().getEnvironment().clock();
    startNanos = clock.getNanoTime();
    clockId =
        Hashes.mixBits(
            startNanos + context.membership().getLocalMember().identity().getIncarnation());
  }

  long getSizeBytes() {
    return logs.stream().mapToLong(ChangeLog::getSizeBytes).sum();
  }

  /** Only earlier leaders have seen the requests that changed nothing. */
  void startLeading() {
    requests.raiseHorizon(getNowNanos());
    leadershipStartNanos = getNowNanos();
  }

  /** Also records the request, because one that then changes nothing can still have a copy. */
  ChangeTimes checkChange(ChangeOrigin origin, long epochMillis) {
    long nowNanos = getNowNanos();
    var times =
        ChangeTimes.newBuilder()
            .setClockId(clockId + nowNanos)
            .setNowNanos(nowNanos)
            .setEpochMillis(epochMillis);
    if (origin.getSessionId() != 0) {
      times.setConflictNanos(computeConflictNanos(origin, ChangeLog.NEVER));
      recordRequest(origin, nowNanos);
    }
    return times.build();
  }

  /** Returns why the leader must not propose {@code operation}, or null if it may. */
  @Nullable Failure checkOperation(Operation operation) {
    if (operation.hasConfirmation()) {
      return isLate(operation) ? UNCONFIRMED : null;
    }
    if (!operation.hasOrigin()) {
      return null;
    }
    ChangeOrigin origin = operation.getOrigin();
    long checkedNanos = origin.getClockId() - clockId;
    if (!isLocalReading(origin.getClockId())) {
      return REFUSAL;
    }
    long expiryNanos = checkedNanos + CHECK_VALIDITY_NANOS;
    if (getNowNanos() >= expiryNanos) {
      // Its broker may have paused after submitting it. That broker repeats the check if refused.
      origin = origin.toBuilder().setFollowsPause(true).build();
    } else if (!origin.getFollowsPause()) {
      // Other topics of the request may be changed by now, so its client cannot repeat it.
      origin = origin.toBuilder().clearIdleNanos().build();
    }
    boolean isLate = computeConflictNanos(origin, expiryNanos) >= origin.getNotBeforeNanos();
    return isLate ? REFUSAL : null;
  }

  /** Records an operation that the leader proposes. */
  void recordProposal(Operation operation) {
    recordOperation(operation, /* hasSucceeded= */ false);
    if (operation.hasDeleteTopic() || operation.hasAlterTopic()) {
      awaitedChanges.recordUse(
          Operations.getNameHash(operation),
          /* sessionId= */ 0,
          operation.hasConfirmation()
              ? operation.getConfirmation().getAwaitedNanos()
              : getNowNanos());
    }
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
    if (operation.hasOrigin()) {
      recordRequest(operation.getOrigin(), nowNanos);
    }
    if (log != null) {
      log.recordUse(
          Operations.getNameHash(operation), operation.getOrigin().getSessionId(), nowNanos);
    }
  }

  /**
   * A change that started after this one's call had returned has a later {@code awaited_nanos}. A
   * trim has a fixed offset and topic id, so its order among other changes has no effect.
   */
  private boolean isLate(Operation operation) {
    ChangeConfirmation confirmation = operation.getConfirmation();
    return !isLocalReading(confirmation.getClockId())
        || getNowNanos() >= confirmation.getDeadlineNanos()
        || confirmation.getAwaitedNanos() < leadershipStartNanos
        || (!operation.hasTrimRange()
            && getNowNanos() >= confirmation.getLeaseEndNanos()
            && awaitedChanges.getLatestUseNanos(Operations.getNameHash(operation))
                > confirmation.getAwaitedNanos());
  }

  /** Returns false if another replica made the check that returned {@code checkId}. */
  private boolean isLocalReading(long checkId) {
    long checkedNanos = checkId - clockId;
    return checkedNanos >= 0 && checkedNanos <= getNowNanos();
  }

  private void recordRequest(ChangeOrigin origin, long nowNanos) {
    ChangeLog.Entry previous = requests.getUses(origin.getFingerprint());
    if (previous.nanos() != ChangeLog.NEVER
        && listConflictingLogs(origin).stream()
            .anyMatch(log -> log.getUses(origin.getNameHash()).nanos() > previous.nanos())) {
      supersededRequests.recordUse(origin.getFingerprint(), previous.sessionId(), previous.nanos());
    }
    requests.recordUse(origin.getFingerprint(), origin.getSessionId(), nowNanos);
  }

  private List<ChangeLog> listConflictingLogs(ChangeOrigin origin) {
    return switch (origin.getKind()) {
      case CREATE -> List.of(deletions);
      case CONFIGURE -> List.of(creations, configChanges);
      case DELETE, EXPAND, TRIM, UNRECOGNIZED -> List.of(creations);
    };
  }

  /**
   * Returns the latest time at which another session may have sent the same request before a
   * conflicting change. It ignores the horizons below {@code minHorizonNanos}.
   */
  private long computeConflictNanos(ChangeOrigin origin, long minHorizonNanos) {
    long sessionId = origin.getSessionId();
    long changeNanos = ChangeLog.NEVER;
    for (ChangeLog log : listConflictingLogs(origin)) {
      changeNanos = Math.max(changeNanos, log.getKnownUseNanos(origin.getNameHash(), sessionId));
      changeNanos = Math.max(changeNanos, getHorizonNanos(log, sessionId, minHorizonNanos));
    }
    // A trim conflicts with appends, which the shard does not see.
    long conflictNanos = origin.getKind() == ChangeOrigin.Kind.TRIM ? Long.MAX_VALUE : changeNanos;
    long repeatNanos = requests.getKnownUseNanos(origin.getFingerprint(), sessionId);
    long knownNanos =
        repeatNanos < conflictNanos
            ? repeatNanos
            : supersededRequests.getKnownUseNanos(origin.getFingerprint(), sessionId);
    long forgottenNanos =
        Math.min(getHorizonNanos(requests, sessionId, minHorizonNanos), conflictNanos);
    // A call that has timed out may never be repeated.
    long assumedNanos =
        origin.hasIdleNanos()
            ? Math.max(forgottenNanos, changeNanos - origin.getIdleNanos())
            : forgottenNanos;
    if (origin.getFollowsPause() && changeNanos != ChangeLog.NEVER) {
      knownNanos = Math.max(knownNanos, changeNanos - origin.getIdleNanos());
    }
    return Math.max(knownNanos, assumedNanos - MIN_CALL_NANOS);
  }

  private static long getHorizonNanos(ChangeLog log, long sessionId, long minHorizonNanos) {
    long horizonNanos = log.getHorizonNanos(sessionId);
    return horizonNanos >= minHorizonNanos ? horizonNanos : ChangeLog.NEVER;
  }

  private ChangeLog createLog() {
    logs.add(new ChangeLog(() -> capacity.computeChangeLogBytes() / logs.size()));
    return logs.getLast();
  }

  private long getNowNanos() {
    return clock.getNanoTime() - startNanos;
  }
}
