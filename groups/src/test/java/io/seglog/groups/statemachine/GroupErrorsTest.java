package io.seglog.groups.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;

class GroupErrorsTest {
  /** A rebalance is retried by the consumer's own logic. */
  @Test
  void mapsEveryOtherRetryableFailureToRetriableError() {
    assertThat(
            Stream.of(ErrorCode.values())
                .filter(code ->
                    code != ErrorCode.UNRECOGNIZED && code != ErrorCode.REBALANCE_IN_PROGRESS)
                .map(code -> Failures.create(code, ""))
                .filter(Failures::isRetryable)
                .map(GroupErrors::toException))
        .isNotEmpty()
        .hasOnlyElementsOfType(RetriableException.class);
  }
}
