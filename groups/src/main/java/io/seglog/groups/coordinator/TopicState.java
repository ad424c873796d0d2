package io.seglog.groups.coordinator;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a group knows of one topic name. It starts as {@link Loading}. Each lookup leads to {@link
 * Open}, {@link Unavailable} or {@link Absent}, from any state but {@link Closed}, which is final.
 */
sealed interface TopicState {
  record Loading() implements TopicState {}

  record Open(OpenTopic topic) implements TopicState {}

  /**
   * The shard does not answer, or it or the group has no memory for the topic.
   *
   * @param lastOpen the topic before these failures, whose session may still be valid
   */
  record Unavailable(Failure cause, int failureCount, @Nullable OpenTopic lastOpen)
      implements TopicState {}

  record Absent(Failure cause) implements TopicState {}

  record Closed() implements TopicState {}

  default TopicState applyLookup(Result<OpenTopic> result) {
    if (this instanceof Closed) {
      return this;
    }
    if (result.isSuccess()) {
      return new Open(result.getValue());
    }
    return result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)
        ? new Absent(result.getFailure())
        : new Unavailable(result.getFailure(), getFailureCount() + 1, findOpenTopic().orElse(null));
  }

  /** Returns the topic whose session the group holds, also during an outage. */
  default Optional<OpenTopic> findOpenTopic() {
    return switch (this) {
      case Open(OpenTopic topic) -> Optional.of(topic);
      case Unavailable unavailable -> Optional.ofNullable(unavailable.lastOpen());
      case Loading _, Absent _, Closed _ -> Optional.empty();
    };
  }

  default Result<OpenTopic> toResult() {
    return switch (this) {
      case Open(OpenTopic topic) -> Result.ofValue(topic);
      case Unavailable unavailable -> Result.ofFailure(unavailable.cause());
      case Absent(Failure cause) -> Result.ofFailure(cause);
      case Closed _ -> Result.ofFailure(HostedGroup.DISCARDED);
      case Loading _ -> Result.ofFailure(ErrorCode.COORDINATOR_LOADING, "the topic is loading");
    };
  }

  /** Returns the number of consecutive failed lookups. */
  default int getFailureCount() {
    return this instanceof Unavailable unavailable ? unavailable.failureCount() : 0;
  }

  default boolean isShardUnavailable() {
    return this instanceof Unavailable unavailable
        && Failures.isRetryable(unavailable.cause())
        && unavailable.cause().getCode() != ErrorCode.RANGE_UNAVAILABLE
        && !unavailable.cause().equals(CoordinatorContext.MEMORY_EXHAUSTED);
  }
}
