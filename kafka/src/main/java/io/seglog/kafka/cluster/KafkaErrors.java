package io.seglog.kafka.cluster;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Translates failures. A retryable failure always becomes an error that Kafka clients retry. */
public final class KafkaErrors {
  private KafkaErrors() {}

  /** Returns the error of a request that a partition's leader serves. */
  public static Errors toPartitionError(Failure failure, TopicSelector topic) {
    return toError(failure, topic, Errors.NOT_LEADER_OR_FOLLOWER);
  }

  /** As {@link #toPartitionError}, but tells a producer whether its batch may have been stored. */
  public static Errors toProduceError(Failure failure, TopicSelector topic) {
    return switch (failure.getCode()) {
      case TIMEOUT, OUTCOME_UNKNOWN -> Errors.REQUEST_TIMED_OUT;
      // Clients retry this error after a delay, without adding a metadata request to the load.
      case OVERLOADED, DISK_FULL -> Errors.NOT_ENOUGH_REPLICAS;
      case UNSUPPORTED -> Errors.INVALID_RECORD;
      case PRODUCER_FENCED, INVALID_TRANSACTION_STATE, UNKNOWN_TRANSACTIONAL_ID ->
          toTransactionError(failure, /* knowsProducerFenced= */ false);
      default -> toPartitionError(failure, topic);
    };
  }

  /** Returns the error of a request that a transaction's coordinator serves. */
  public static Errors toTransactionError(Failure failure, boolean knowsProducerFenced) {
    return switch (failure.getCode()) {
      case PRODUCER_FENCED ->
          knowsProducerFenced ? Errors.PRODUCER_FENCED : Errors.INVALID_PRODUCER_EPOCH;
      case INVALID_TRANSACTION_STATE -> Errors.INVALID_TXN_STATE;
      case UNKNOWN_TRANSACTIONAL_ID -> Errors.INVALID_PRODUCER_ID_MAPPING;
      case INVALID_CONFIG -> Errors.INVALID_TRANSACTION_TIMEOUT;
      case STORAGE_QUOTA_EXCEEDED -> Errors.POLICY_VIOLATION;
      // The retry must use the same connection, which now has the expected number.
      case COORDINATOR_LOADING -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
      // This broker may be cut off, so the client asks for the coordinator again.
      default ->
          Failures.isRetryable(failure) ? Errors.COORDINATOR_NOT_AVAILABLE : Errors.INVALID_REQUEST;
    };
  }

  /** Returns the error of a topic in a description. An unavailable topic is never unknown. */
  public static Errors toLookupError(Failure failure, TopicSelector topic) {
    return toError(failure, topic, Errors.LEADER_NOT_AVAILABLE);
  }

  /** Returns the error of a request that Kafka's controller would serve. */
  public static ApiError toAdminError(Result<?> result, TopicSelector topic) {
    return result.isSuccess()
        ? ApiError.NONE
        : new ApiError(
            toError(result.getFailure(), topic, Errors.REQUEST_TIMED_OUT),
            result.getFailure().getMessage());
  }

  private static Errors toError(Failure failure, TopicSelector topic, Errors retriableError) {
    if (Failures.isRetryable(failure)) {
      return retriableError;
    }
    return switch (failure.getCode()) {
      case UNKNOWN_TOPIC ->
          topic.hasId() ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
      case UNKNOWN_RANGE -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      case TOPIC_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
      case INVALID_TOPIC_NAME -> Errors.INVALID_TOPIC_EXCEPTION;
      case INVALID_CONFIG -> Errors.INVALID_CONFIG;
      case INVALID_BATCH -> Errors.INVALID_RECORD;
      case BATCH_TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
      case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
      case OUT_OF_ORDER_SEQUENCE -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case DUPLICATE_SEQUENCE -> Errors.DUPLICATE_SEQUENCE_NUMBER;
      case STALE_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
      case STORAGE_QUOTA_EXCEEDED -> Errors.POLICY_VIOLATION;
      case NOT_AUTHORIZED -> Errors.TOPIC_AUTHORIZATION_FAILED;
      default -> Errors.INVALID_REQUEST;
    };
  }
}
