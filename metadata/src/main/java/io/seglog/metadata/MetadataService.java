package io.seglog.metadata;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import java.util.function.Consumer;

/** Executes linearizable operations on the shard that owns them. Each loop has its own instance. */
public interface MetadataService {
  /**
   * Sends {@code operation} to its shard's leader, in one request with the other operations for
   * that shard, and retries until {@code timeoutNanos} has passed. Operations may complete in any
   * order.
   *
   * <p>{@code callback} runs exactly once on the caller's loop, never inline. If any attempt may
   * have taken effect, a retryable failure has an {@linkplain
   * io.seglog.protocol.Failures#isOutcomeUnknown unknown outcome}.
   */
  void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback);
}
