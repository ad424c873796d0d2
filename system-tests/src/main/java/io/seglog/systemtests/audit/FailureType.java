package io.seglog.systemtests.audit;

import io.seglog.client.common.SeglogException;
import io.seglog.systemtests.audit.Event.Outcome;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** What an exception of either client library means. */
enum FailureType {
  TOPIC_EXISTS,
  UNKNOWN_TOPIC,
  QUOTA_EXCEEDED,
  RETRYABLE,
  PERMANENT;

  static FailureType classifyFailure(Throwable failure) {
    return switch (failure) {
      case SeglogException exception -> classifyNativeFailure(exception);
      case PolicyViolationException _ -> QUOTA_EXCEEDED;
      case TopicExistsException _ -> TOPIC_EXISTS;
      case UnknownTopicOrPartitionException _ -> UNKNOWN_TOPIC;
      case RetriableException _, CommitFailedException _, RebalanceInProgressException _ ->
          RETRYABLE;
      default -> isSequenceFailure(failure) ? RETRYABLE : PERMANENT;
    };
  }

  /**
   * Kafka's client reports only the last attempt, so its failures exclude no effect. A storage
   * quota promises more.
   */
  static Outcome getOutcome(Throwable failure) {
    if (failure instanceof PolicyViolationException
        || (failure instanceof SeglogException exception && !exception.isOutcomeUnknown())) {
      return Outcome.REFUSED;
    }
    return isSequenceFailure(failure) ? Outcome.SEQUENCE_GAP : Outcome.UNKNOWN;
  }

  private static FailureType classifyNativeFailure(SeglogException exception) {
    return switch (exception.getCode()) {
      case TOPIC_EXISTS -> TOPIC_EXISTS;
      case UNKNOWN_TOPIC -> UNKNOWN_TOPIC;
      case STORAGE_QUOTA_EXCEEDED -> QUOTA_EXCEEDED;
      case UNKNOWN_MEMBER -> RETRYABLE;
      default -> exception.isRetryable() ? RETRYABLE : PERMANENT;
    };
  }

  private static boolean isSequenceFailure(Throwable failure) {
    return failure instanceof OutOfOrderSequenceException
        || (failure instanceof UnknownServerException
            && String.valueOf(failure.getMessage()).startsWith("the outcome is unknown"));
  }
}
