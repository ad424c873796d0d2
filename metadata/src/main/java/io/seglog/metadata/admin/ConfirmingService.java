package io.seglog.metadata.admin;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ChangeConfirmation;
import io.seglog.protocol.message.ChangeOrigin;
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
record ConfirmingService(MetadataService metadata, RpcCall<?, ?> call) implements MetadataService {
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
                      } else if (attemptCount > 1) {
                        submitWrite(write, attemptCount - 1, timeoutNanos, callback);
                      } else {
                        // The client repeats the request, which it would not do for STALE_EPOCH.
                        callback.accept(
                            Result.ofFailure(
                                ErrorCode.OVERLOADED, result.getFailure().getMessage()));
                      }
                    })));
  }

  private void fetchConfirmation(
      Operation write, long timeoutNanos, Consumer<Result<ChangeConfirmation>> callback) {
    var check = ChangeOrigin.newBuilder().setNameHash(Operations.getNameHash(write));
    metadata.submitOperation(
        Operation.newBuilder().setCheckChange(check).build(),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            result -> {
              long readNanos = call.getChannel().getEnvironment().clock().getNanoTime();
              call.confirmSender(sender ->
                  callback.accept(
                      sender.map(
                          value -> convertTimes(value, result.getChangeTimes(), readNanos))));
            }));
  }

  /** The leader read its clock before {@code readNanos}, so both results are lower bounds. */
  private static ChangeConfirmation convertTimes(
      SenderCheck.Confirmation sender, ChangeTimes times, long readNanos) {
    long awaitedNanos = times.getNowNanos() + Math.min(0, sender.awaitedNanos() - readNanos);
    return ChangeConfirmation.newBuilder()
        .setClockId(times.getClockId())
        .setAwaitedNanos(awaitedNanos)
        .setDeadlineNanos(awaitedNanos + Math.min(sender.remainingNanos(), MAX_VALIDITY_NANOS))
        .build();
  }
}
