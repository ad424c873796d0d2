package io.seglog.kafka.admin;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.PauseBacklog;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ChangeOrigin;
import io.seglog.protocol.message.ChangeTimes;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.loop.FanOut;
import io.seglog.security.TopicAuthorizer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps a late copy of one Kafka request from undoing later changes. Such a request has no id, but
 * it was sent after a known time of its connection. Each shard compares that time with the topic's
 * changes: for all topics before any is changed, and again when it orders each change.
 */
final class LateChangeCheck {
  /** One topic, or one partition of a trim. {@code contentHash} is equal in all copies. */
  record Change(String topicName, int partitionIndex, int contentHash) {
    Change(String topicName, int contentHash) {
      this(topicName, 0, contentHash);
    }
  }

  private record Target(int nameHash, int partitionIndex) {}

  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Lets the rest of a late backlog arrive before a response advances the connection's time. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Failure POSSIBLY_LATE =
      Failures.create(
          ErrorCode.OUTCOME_UNKNOWN,
          "the topic was changed concurrently, and the request may be a late copy; repeat it");

  private final AdapterContext context;
  private final KafkaCall<?> call;
  private final ChangeOrigin.Kind kind;
  private final ChangeSession session;
  private final long notBeforeNanos;

  /** The time after {@code notBeforeNanos} in which the request had not reached this machine. */
  private final long idleNanos;

  private final boolean followsPause;
  private final Map<Target, Result<ChangeOrigin>> originsByTarget = new HashMap<>();
  private final Map<Integer, Long> shardMillisByNameHash = new HashMap<>();
  private boolean isLate;

  LateChangeCheck(AdapterContext context, KafkaCall<?> call, ChangeOrigin.Kind kind) {
    this.context = context;
    this.call = call;
    this.kind = kind;
    session =
        call.getConnection()
            .getState(ChangeSession.class, connection -> new ChangeSession(context, connection));
    OptionalLong pauseStartNanos = context.pauseBacklog().findPauseStartNanos(call.getConnection());
    long arrivalNanos = pauseStartNanos.orElse(context.getNanoTime());
    notBeforeNanos = Math.min(call.getConnection().getNotBeforeNanos(), arrivalNanos);
    followsPause = pauseStartNanos.isPresent();
    long idleEndNanos = arrivalNanos + (followsPause ? PauseBacklog.TICK_NANOS : 0);
    // A client that retries does not show a refusal, so it can also be refused for a delay in the
    // network.
    idleNanos = session.isRetryingClient() ? 0 : idleEndNanos - notBeforeNanos;
  }

  /**
   * Runs {@code handler}, whose possibly late changes fail retryably. For a client that retries by
   * itself, it closes the connection instead: only one that still waits repeats the request.
   */
  void admitChanges(List<Change> changes, long timeoutNanos, Runnable handler) {
    FanOut.<Change, Change>collectValues(
        changes,
        (change, done) ->
            checkChange(
                createOrigin(change),
                MAX_ATTEMPT_COUNT,
                timeoutNanos,
                origin -> {
                  originsByTarget.put(
                      new Target(TopicNames.hashName(change.topicName()), change.partitionIndex()),
                      origin);
                  done.accept(change);
                }),
        _ -> {
          if (isLate && session.isRetryingClient()) {
            call.closeConnection();
          } else if (isLate) {
            context.getEventLoop().schedule(REFUSAL_DELAY_NANOS, handler);
          } else {
            handler.run();
          }
        });
  }

  /** Returns a service that adds its origin to each admitted change. */
  MetadataService wrapMetadata(MetadataService metadata) {
    return (operation, timeoutNanos, callback) -> {
      Result<ChangeOrigin> origin =
          originsByTarget.get(
              new Target(
                  Operations.getNameHash(operation),
                  operation.getTrimRange().getRange().getIndex()));
      if (origin == null || !OperationClass.classifyOperation(operation).isWrite()) {
        metadata.submitOperation(operation, timeoutNanos, callback);
      } else {
        if (isTrimAfterPause()) {
          isLate = true;
          origin = Result.ofFailure(POSSIBLY_LATE);
        }
        submitChange(
            metadata, addIssueTime(operation), origin, MAX_ATTEMPT_COUNT, timeoutNanos, callback);
      }
    };
  }

  /** Its offset may include appends that followed its call, which the shard does not see. */
  private boolean isTrimAfterPause() {
    return kind == ChangeOrigin.Kind.TRIM && isAfterPause();
  }

  /** A pause may also begin after this call has started. */
  private boolean isAfterPause() {
    return followsPause
        || context.pauseBacklog().findPauseStartNanos(call.getConnection()).isPresent();
  }

  private ChangeOrigin addPauseFlag(ChangeOrigin origin) {
    return origin.toBuilder().setFollowsPause(isAfterPause()).build();
  }

  /** Replaces this broker's time, with which a wrong clock would be refused, by the shard's. */
  private Operation addIssueTime(Operation operation) {
    Long timeMillis = shardMillisByNameHash.get(Operations.getNameHash(operation));
    Operation.Builder builder = operation.toBuilder();
    if (timeMillis != null && operation.hasCreateTopic()) {
      builder.setCreateTopic(operation.getCreateTopic().toBuilder().setIssuedAtMillis(timeMillis));
    } else if (timeMillis != null && operation.hasAlterTopic()) {
      builder.setAlterTopic(operation.getAlterTopic().toBuilder().setIssuedAtMillis(timeMillis));
    }
    return builder.build();
  }

  private void submitChange(
      MetadataService metadata,
      Operation operation,
      Result<ChangeOrigin> origin,
      int attemptCount,
      long timeoutNanos,
      Consumer<Result<OperationResult>> callback) {
    if (origin.isFailure() || attemptCount == 0) {
      if (isLate && session.isRetryingClient() && isRepeatable()) {
        call.getConnection().close();
      }
      Failure failure = origin.isFailure() ? origin.getFailure() : POSSIBLY_LATE;
      context.getEventLoop().execute(() -> callback.accept(Result.ofFailure(failure)));
    } else {
      metadata.submitOperation(
          operation.toBuilder().setOrigin(addPauseFlag(origin.getValue())).build(),
          timeoutNanos,
          result -> {
            if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
              // A new leader has another clock.
              checkChange(
                  origin.getValue(),
                  MAX_ATTEMPT_COUNT,
                  timeoutNanos,
                  next ->
                      submitChange(
                          metadata, operation, next, attemptCount - 1, timeoutNanos, callback));
            } else {
              callback.accept(result);
            }
          });
    }
  }

  /** Returns whether a repetition would give the right answer for the topics that were changed. */
  private boolean isRepeatable() {
    return originsByTarget.size() == 1 || kind == ChangeOrigin.Kind.TRIM;
  }

  private ChangeOrigin createOrigin(Change change) {
    ChangeOrigin.Builder origin =
        session
            .createOrigin()
            .setKind(kind)
            .setIdleNanos(idleNanos)
            .setNameHash(TopicNames.hashName(change.topicName()));
    TopicAuthorizer authorizer = call.getConnection().getAuthorizer();
    // Java numbers its instances in the client id, and an application may repeat a trim on another.
    int senderHash =
        Objects.hash(
            kind.getNumber(),
            authorizer == null ? "" : authorizer.getPrincipal().getName(),
            session.isRetryingClient() && kind == ChangeOrigin.Kind.TRIM
                ? ""
                : call.getHeader().clientId());
    long contentBits = ((long) origin.getNameHash() << Integer.SIZE) + change.contentHash();
    return origin.setFingerprint(Hashes.mixBits(contentBits) + senderHash).build();
  }

  /** Reports {@code origin} with the request's earliest time on the clock of the shard's leader. */
  private void checkChange(
      ChangeOrigin origin,
      int attemptCount,
      long timeoutNanos,
      Consumer<Result<ChangeOrigin>> callback) {
    long ageNanos = context.getNanoTime() - notBeforeNanos;
    context
        .getMetadata()
        .submitOperation(
            Operation.newBuilder().setCheckChange(addPauseFlag(origin)).build(),
            timeoutNanos,
            Result.forwardFailure(
                callback,
                result -> {
                  ChangeTimes times = result.getChangeTimes();
                  if (attemptCount > 1
                      && times.getConflictNanos() >= computeLeaderNanos(times)
                      && times.getConflictNanos() < times.getNowNanos() - ageNanos) {
                    // The conflict is within the error of the conversion, the round-trip time.
                    checkChange(origin, attemptCount - 1, timeoutNanos, callback);
                  } else {
                    callback.accept(addTime(origin, times));
                  }
                }));
  }

  /** The leader read its clock before now, so a delayed response only makes the result earlier. */
  private long computeLeaderNanos(ChangeTimes times) {
    return times.getNowNanos() - (context.getNanoTime() - notBeforeNanos);
  }

  private Result<ChangeOrigin> addTime(ChangeOrigin origin, ChangeTimes times) {
    shardMillisByNameHash.putIfAbsent(origin.getNameHash(), times.getEpochMillis());
    long leaderNanos = computeLeaderNanos(times);
    if (times.getConflictNanos() >= leaderNanos) {
      isLate = true;
      return Result.ofFailure(POSSIBLY_LATE);
    }
    return Result.ofValue(
        origin.toBuilder().setClockId(times.getClockId()).setNotBeforeNanos(leaderNanos).build());
  }
}
