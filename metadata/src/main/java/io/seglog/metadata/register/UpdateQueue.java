package io.seglog.metadata.register;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.seglog.metadata.operation.Registers;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterValue;
import io.seglog.runtime.Cancellable;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One proposer's updates of one key. Each round applies all waiting functions in their order. */
final class UpdateQueue {
  private final class Update<R> {
    final RegisterFunction<R> function;
    final String account;
    final boolean usesReserve;
    final Consumer<Result<R>> callback;
    Cancellable timeoutTimer = Cancellable.NONE;
    @Nullable Result<R> proposedResult;

    /** The class of the last proposed change, or of the prepare that precedes it. */
    WorkClass workClass = WorkClass.GROW;

    Update(
        RegisterFunction<R> function,
        String account,
        boolean usesReserve,
        Consumer<Result<R>> callback) {
      this.account = account;
      this.function = function;
      this.usesReserve = usesReserve;
      this.callback = callback;
    }

    Optional<ByteString> applyFunction(Optional<ByteString> value) {
      RegisterFunction.Change<R> change = function.computeChange(value);
      int sizeBytes = change.value().map(ByteString::size).orElse(0);
      workClass = classifyChange(value, change);
      if (sizeBytes > Registers.MAX_VALUE_BYTES) {
        proposedResult =
            Result.ofFailure(
                ErrorCode.INVALID_REQUEST,
                "register value sizeBytes=%d must be at most %d"
                    .formatted(sizeBytes, Registers.MAX_VALUE_BYTES));
        return value;
      }
      proposedResult = Result.ofValue(change.result());
      return change.value();
    }

    /** Only the creation of an absent register needs room for its promise. */
    void classifyPrepare() {
      workClass =
          usesReserve ? WorkClass.FINISH : function.computeChange(Optional.empty()).workClass();
    }

    /** A null {@code failure} means that the proposed value is chosen. */
    void completeUpdate(@Nullable Failure failure) {
      if (updates.remove(this)) {
        timeoutTimer.cancel();
        callback.accept(
            failure == null ? requireNonNull(proposedResult) : Result.ofFailure(failure));
      }
    }
  }

  private final Proposer proposer;
  private final Acceptors acceptors;
  private final RegisterKey key;
  private final ValueCache cache;
  private final Runnable idleListener;
  private final Set<Update<?>> updates = new LinkedHashSet<>();
  private @Nullable Failure lastFailure;
  private int retryCount;

  /** Starts in a later task, and ends with {@code idleListener} once no update is left. */
  UpdateQueue(
      Proposer proposer,
      Acceptors acceptors,
      RegisterKey key,
      ValueCache cache,
      Runnable idleListener) {
    this.proposer = proposer;
    this.acceptors = acceptors;
    this.key = key;
    this.cache = cache;
    this.idleListener = idleListener;
    proposer.environment().eventLoop().execute(this::startRound);
  }

  <R> void addUpdate(
      RegisterFunction<R> function,
      String account,
      boolean usesReserve,
      long timeoutNanos,
      Consumer<Result<R>> callback) {
    var update = new Update<>(function, account, usesReserve, callback);
    updates.add(update);
    update.timeoutTimer =
        proposer
            .environment()
            .eventLoop()
            .schedule(
                timeoutNanos, () -> update.completeUpdate(Retries.createTimeout(lastFailure)));
  }

  private void startRound() {
    if (updates.isEmpty()) {
      idleListener.run();
      return;
    }
    RegisterValue cached = cache.takeValue(key);
    if (cached != null) {
      proposeValue(cached, /* isCached= */ true);
      return;
    }
    List<Update<?>> batch = List.copyOf(updates);
    batch.forEach(Update::classifyPrepare);
    proposer.prepareBallot(
        acceptors,
        key,
        batch.stream().anyMatch(update -> update.workClass != WorkClass.GROW),
        result -> {
          if (result.isSuccess()) {
            proposeValue(result.getValue(), /* isCached= */ false);
          } else {
            handleFailure(batch, result.getFailure());
          }
        });
  }

  private void proposeValue(RegisterValue previous, boolean isCached) {
    List<Update<?>> batch = List.copyOf(updates);
    Optional<ByteString> data = Proposer.getData(previous);
    RegisterValue.Builder base = previous.toBuilder();
    for (Update<?> update : batch) {
      if (data.isEmpty()) {
        base.setAccount(update.account);
      }
      data = update.applyFunction(data);
    }
    RegisterValue value = Proposer.createNextValue(base.build(), data);
    WorkClass strictestClass =
        batch.stream()
            .map(update -> update.workClass)
            .min(Comparator.naturalOrder())
            .orElse(WorkClass.FINISH);
    proposer.acceptValue(
        acceptors,
        key,
        value,
        strictestClass,
        result -> {
          if (result.isSuccess()) {
            cache.addValue(key, value);
            retryCount = 0;
            lastFailure = null;
            batch.forEach(update -> update.completeUpdate(null));
            startRound();
          } else if (isCached && result.hasErrorCode(QuorumCall.PREEMPTED)) {
            // The other proposer may have finished long ago.
            startRound();
          } else {
            // The limit of the strictest class does not apply to the other updates.
            handleFailure(
                result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED)
                    ? batch.stream().filter(update -> update.workClass == strictestClass).toList()
                    : batch,
                result.getFailure());
          }
        });
  }

  private static WorkClass classifyChange(
      Optional<ByteString> previous, RegisterFunction.Change<?> change) {
    if (change.value().map(ByteString::size).orElse(-1)
        <= previous.map(ByteString::size).orElse(-1)) {
      return WorkClass.FINISH;
    }
    return previous.isPresent() && change.workClass() == WorkClass.GROW
        ? WorkClass.CONTINUE
        : change.workClass();
  }

  private void handleFailure(List<Update<?>> batch, Failure failure) {
    lastFailure = failure;
    if (Retries.isRetryable(failure)) {
      Retries.scheduleRetry(proposer.environment(), retryCount++, this::startRound);
    } else {
      batch.forEach(update -> update.completeUpdate(failure));
      startRound();
    }
  }
}
