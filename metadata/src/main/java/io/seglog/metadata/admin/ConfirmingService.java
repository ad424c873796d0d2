package io.seglog.metadata.admin;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ChangeConfirmation;
import io.seglog.protocol.message.ChangeTimes;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.SenderCheck;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Submits each write of one native call with the evidence that its caller waits. It reads the clock
 * of the shard's leader and then confirms the sender, so that reading precedes the call's return,
 * wherever the write is delayed afterwards.
 */
record ConfirmingService(MetadataService metadata, LeaderClockReader clocks, RpcCall<?, ?> call)
    implements MetadataService {
  /** Covers a round trip to the client, and the way back to the leader. */
  private static final long MAX_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_ATTEMPT_COUNT = 3;

  @Override
  public void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    if (OperationClass.classifyOperation(operation).isWrite()
        && OperationValidator.validateOperation(operation) == null) {
      submitWrite(operation, MAX_ATTEMPT_COUNT, timeoutNanos, callback);
    } else {
      // The router refuses an invalid operation without its shard.
      metadata.submitOperation(operation, timeoutNanos, callback);
    }
  }

  @Override
  public int getShardId(int nameHash) {
    return metadata.getShardId(nameHash);
  }

  private void submitWrite(
      Operation write,
      int attemptCount,
      long timeoutNanos,
      Consumer<Result<OperationResult>> callback) {
    fetchConfirmation(
        write,
        /* isRepeated= */ attemptCount < MAX_ATTEMPT_COUNT,
        timeoutNanos,
        Result.forwardFailure(
            callback,
            confirmation ->
                metadata.submitOperation(
                    write.toBuilder().setConfirmation(confirmation).build(),
                    timeoutNanos,
                    result -> {
                      if (!result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
                        callback.accept(result);
                      } else {
                        repeatWrite(write, attemptCount - 1, timeoutNanos, result, callback);
                      }
                    })));
  }

  /** The leader may have refused the router's resend of a write that it has already proposed. */
  private void repeatWrite(
      Operation write,
      int attemptCount,
      long timeoutNanos,
      Result<OperationResult> refusal,
      Consumer<Result<OperationResult>> callback) {
    Result<OperationResult> unknownOutcome =
        Result.ofFailure(ErrorCode.OUTCOME_UNKNOWN, refusal.getFailure().getMessage());
    if (attemptCount == 0) {
      callback.accept(unknownOutcome);
    } else {
      submitWrite(
          write,
          attemptCount,
          timeoutNanos,
          result ->
              callback.accept(
                  result.isFailure() && Failures.isRetryable(result.getFailure())
                      ? unknownOutcome
                      : result));
    }
  }

  private void fetchConfirmation(
      Operation write,
      boolean isRepeated,
      long timeoutNanos,
      Consumer<Result<ChangeConfirmation>> callback) {
    clocks.readClock(
        Operations.getNameHash(write),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            times -> {
              long readNanos = call.getChannel().getEnvironment().clock().getNanoTime();
              call.confirmSender(sender ->
                  callback.accept(
                      sender.map(value -> convertTimes(value, isRepeated, times, readNanos))));
            }));
  }

  /**
   * The leader read its clock before {@code readNanos}, so all results are lower bounds. A write
   * that was refused gets the longer lease, so that a backlog does not overtake it again.
   */
  private static ChangeConfirmation convertTimes(
      SenderCheck.Confirmation sender, boolean isRepeated, ChangeTimes times, long readNanos) {
    long offsetNanos = times.getNowNanos() - readNanos;
    long awaitedNanos = sender.awaitedNanos() + offsetNanos;
    return ChangeConfirmation.newBuilder()
        .setClockId(times.getClockId())
        .setAwaitedNanos(awaitedNanos)
        .setLeaseEndNanos(
            (isRepeated ? sender.maxLeaseEndNanos() : sender.leaseEndNanos()) + offsetNanos)
        .setDeadlineNanos(
            Math.min(sender.deadlineNanos() + offsetNanos, awaitedNanos + MAX_VALIDITY_NANOS))
        .build();
  }
}
