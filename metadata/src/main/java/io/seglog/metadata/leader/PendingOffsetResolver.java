package io.seglog.metadata.leader;

import static java.util.Objects.requireNonNullElse;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.EndPendingOffsets;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.shard.Command;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Learns the outcomes of a shard's pending offsets, as a range's leader does for its batches. */
final class PendingOffsetResolver {
  private static final int MAX_INTERVAL_TICK_COUNT = 10;
  private static final int MAX_RUNNING_COUNT = 1024;

  /** A fetch then fails, so that it does not hold the other operations of its request. */
  private static final long FETCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Failure UNRESOLVED =
      Failures.create(
          ErrorCode.SHARD_UNAVAILABLE,
          "the outcome of a transaction with pending offsets could not be read or stored");

  private record Participant(GroupTopic key, TransactionKey transaction) {}

  private static final class Schedule {
    final long firstSeenNanos;
    int intervalTickCount = 1;

    /** A busy producer ends its transaction sooner, by its next write. */
    int remainingTickCount = 2;

    boolean isRunning;

    Schedule(long firstSeenNanos) {
      this.firstSeenNanos = firstSeenNanos;
    }
  }

  private final ShardContext context;
  private final ShardState state;
  private final CommandProposer proposer;
  private final Clock clock;
  private final ConcurrencyLimiter checks;
  private Map<Participant, Schedule> schedules = Map.of();
  private boolean isClosed;

  PendingOffsetResolver(ShardContext context, ShardState state, CommandProposer proposer) {
    this.context = context;
    this.state = state;
    this.proposer = proposer;
    checks = new ConcurrencyLimiter(context.getEventLoop(), MAX_RUNNING_COUNT);
    clock = context.rpc().getEnvironment().clock();
  }

  void runTick() {
    var nextSchedules = new HashMap<Participant, Schedule>();
    for (GroupTopic key : state.listPendingEntries()) {
      for (TransactionKey transaction : state.listPendingTransactions(key)) {
        var participant = new Participant(key, transaction);
        Schedule schedule =
            requireNonNullElse(schedules.get(participant), new Schedule(clock.getNanoTime()));
        nextSchedules.put(participant, schedule);
        if (!schedule.isRunning && --schedule.remainingTickCount <= 0) {
          startCheck(participant, schedule);
        }
      }
    }
    schedules = nextSchedules;
  }

  /**
   * Succeeds once the entry reflects every outcome that was decided before this call. Otherwise it
   * fails retryably, because a pending offset may have committed.
   */
  void resolveEntry(GroupTopic key, Consumer<Result<Empty>> callback) {
    List<TransactionKey> transactions = state.listPendingTransactions(key);
    if (transactions.isEmpty()) {
      callback.accept(Result.DONE);
      return;
    }
    var pendingCallback = new ArrayDeque<>(List.of(callback));
    Consumer<Result<Empty>> answer =
        result -> Optional.ofNullable(pendingCallback.poll()).ifPresent(it -> it.accept(result));
    Cancellable timer =
        context
            .getEventLoop()
            .schedule(FETCH_DELAY_NANOS, () -> answer.accept(Result.ofFailure(UNRESOLVED)));
    FanOut.<TransactionKey, Boolean>collectValues(
        transactions,
        (transaction, done) ->
            resolveParticipant(new Participant(key, transaction), /* ageMillis= */ 0, done),
        results -> {
          timer.cancel();
          answer.accept(results.contains(false) ? Result.ofFailure(UNRESOLVED) : Result.DONE);
        });
  }

  void close() {
    isClosed = true;
  }

  private void startCheck(Participant participant, Schedule schedule) {
    schedule.isRunning = true;
    schedule.remainingTickCount = schedule.intervalTickCount;
    schedule.intervalTickCount = Math.min(2 * schedule.intervalTickCount, MAX_INTERVAL_TICK_COUNT);
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - schedule.firstSeenNanos);
    checks.<Boolean>submitTask(
        done -> resolveParticipant(participant, ageMillis, done), _ -> schedule.isRunning = false);
  }

  /** Reports whether the entry agrees with the transaction's register. */
  private void resolveParticipant(
      Participant participant, long ageMillis, Consumer<Boolean> callback) {
    context
        .transactions()
        .get()
        .resolveOutcome(
            participant.transaction(),
            ageMillis,
            result -> context.guard().execute(() -> applyOutcome(participant, result, callback)));
  }

  private void applyOutcome(
      Participant participant, Result<TransactionOutcome> result, Consumer<Boolean> callback) {
    if (isClosed || result.isFailure()) {
      callback.accept(false);
      return;
    }
    TransactionOutcome outcome = result.getValue();
    boolean commits = outcome == TransactionOutcome.TRANSACTION_COMMITTED;
    if (!commits && outcome != TransactionOutcome.TRANSACTION_ABORTED) {
      callback.accept(true);
      return;
    }
    proposer.proposeCommand(
        OperationClass.OFFSET_CHANGE,
        Command.newBuilder()
            .setEndPendingOffsets(
                EndPendingOffsets.newBuilder()
                    .setKey(participant.key())
                    .setTransaction(participant.transaction())
                    .setCommits(commits))
            .build(),
        ended -> callback.accept(ended.isSuccess()));
  }
}
