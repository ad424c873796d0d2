package io.seglog.replication.peer;

import io.seglog.protocol.Result;
import java.util.function.Consumer;

/**
 * Whether one shard answers, judged by the results of its operations. Work for a shard without a
 * quorum only times out, so it must not use the limits that all shards share.
 */
public final class ShardAvailability {
  private long answerCount;
  private boolean unavailable;

  /**
   * Returns whether the shard has answered nothing since the start of an operation that timed out.
   * Only another operation can change that.
   */
  public boolean isUnavailable() {
    return unavailable;
  }

  /** Wraps the {@code callback} of an operation that starts now. */
  public <T> Consumer<Result<T>> trackOperation(Consumer<Result<T>> callback) {
    long initialAnswerCount = answerCount;
    return result -> {
      if (result.isSuccess()) {
        recordAnswer();
      } else {
        switch (result.getFailure().getCode()) {
          case SHARD_UNAVAILABLE, TIMEOUT -> unavailable |= answerCount == initialAnswerCount;
          // The local router also reports these.
          case OVERLOADED, OUTCOME_UNKNOWN -> {}
          default -> recordAnswer();
        }
      }
      callback.accept(result);
    };
  }

  private void recordAnswer() {
    answerCount++;
    unavailable = false;
  }
}
