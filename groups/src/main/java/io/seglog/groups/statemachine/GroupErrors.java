package io.seglog.groups.statemachine;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** Translates between failures and the errors that Kafka clients expect from a coordinator. */
public final class GroupErrors {
  private record Translation(ErrorCode code, Errors error) {}

  /** The first match wins in each direction. */
  private static final List<Translation> TRANSLATIONS =
      List.of(
          new Translation(ErrorCode.NOT_COORDINATOR, Errors.NOT_COORDINATOR),
          new Translation(ErrorCode.OVERLOADED, Errors.COORDINATOR_NOT_AVAILABLE),
          new Translation(ErrorCode.REBALANCE_IN_PROGRESS, Errors.REBALANCE_IN_PROGRESS),
          new Translation(ErrorCode.UNKNOWN_GROUP, Errors.GROUP_ID_NOT_FOUND),
          new Translation(ErrorCode.UNKNOWN_MEMBER, Errors.UNKNOWN_MEMBER_ID),
          new Translation(ErrorCode.STALE_MEMBER_EPOCH, Errors.STALE_MEMBER_EPOCH),
          new Translation(ErrorCode.STALE_MEMBER_EPOCH, Errors.FENCED_MEMBER_EPOCH),
          new Translation(ErrorCode.STALE_GENERATION, Errors.ILLEGAL_GENERATION),
          new Translation(ErrorCode.FENCED_INSTANCE, Errors.FENCED_INSTANCE_ID),
          new Translation(ErrorCode.GROUP_NOT_EMPTY, Errors.NON_EMPTY_GROUP),
          new Translation(ErrorCode.TOPIC_SUBSCRIBED, Errors.GROUP_SUBSCRIBED_TO_TOPIC),
          new Translation(ErrorCode.UNKNOWN_TOPIC, Errors.UNKNOWN_TOPIC_OR_PARTITION),
          new Translation(ErrorCode.UNKNOWN_RANGE, Errors.UNKNOWN_TOPIC_OR_PARTITION),
          new Translation(ErrorCode.INVALID_TOPIC_NAME, Errors.UNKNOWN_TOPIC_OR_PARTITION),
          new Translation(ErrorCode.NOT_AUTHORIZED, Errors.GROUP_AUTHORIZATION_FAILED));

  private GroupErrors() {}

  /** An unavailable shard becomes the error that every client retries on the same coordinator. */
  public static Errors toKafkaError(Failure failure) {
    return TRANSLATIONS.stream()
        .filter(translation -> translation.code() == failure.getCode())
        .map(Translation::error)
        .findFirst()
        .orElse(
            Failures.isRetryable(failure)
                ? Errors.COORDINATOR_LOAD_IN_PROGRESS
                : Errors.INVALID_REQUEST);
  }

  public static Failure toFailure(ApiException exception) {
    Errors error = Errors.forException(exception);
    ErrorCode code =
        TRANSLATIONS.stream()
            .filter(translation -> translation.error() == error)
            .map(Translation::code)
            .findFirst()
            .orElse(
                exception instanceof RetriableException
                    ? ErrorCode.REBALANCE_IN_PROGRESS
                    : ErrorCode.INVALID_REQUEST);
    return Failures.create(code, String.valueOf(exception.getMessage()));
  }

  public static ApiException toException(Failure failure) {
    return toKafkaError(failure).exception(failure.getMessage());
  }
}
