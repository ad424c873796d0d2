package io.seglog.metadata.state;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.OperationResult;

/**
 * The value of an applied command. It is lazy because only the leader needs it, so it may reflect
 * later commands of the same batch.
 */
@FunctionalInterface
public interface Reply {
  Result<Reply> EMPTY = Result.ofValue(OperationResult::getDefaultInstance);

  OperationResult buildResult();
}
