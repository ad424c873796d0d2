package io.seglog.kafka.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KafkaErrorsTest {
  /** An idempotent producer treats any other error as fatal, or starts a new epoch. */
  @ParameterizedTest
  @MethodSource("listRetryableFailures")
  void mapsRetryableFailureToRetriableError(Failure failure) {
    var topic = TopicSelector.ofName("clicks");
    assertThat(
            List.of(
                KafkaErrors.toProduceError(failure, topic),
                KafkaErrors.toPartitionError(failure, topic),
                KafkaErrors.toLookupError(failure, topic),
                KafkaErrors.toAdminError(Result.ofFailure(failure), topic).error()))
        .doesNotContain(Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.UNKNOWN_TOPIC_ID)
        .allMatch(error -> error.exception() instanceof RetriableException);
  }

  static Stream<Failure> listRetryableFailures() {
    return Arrays.stream(ErrorCode.values())
        .filter(code -> code != ErrorCode.UNRECOGNIZED)
        .map(code -> Failures.create(code, ""))
        .filter(Failures::isRetryable);
  }
}
