package io.seglog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.kafka.produce.ReportedOutcomes.OffsetInterval;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ReportedOutcomesTest {
  private static final long PRODUCER_ID = 7;
  private static final Errors OUT_OF_ORDER = Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;

  private final ReportedOutcomes outcomes = new ReportedOutcomes();

  @Test
  void reportsSequenceErrorOnlyIfPredecessorIsNotRetried() {
    outcomes.recordFailure(createBatch(0), Errors.NOT_ENOUGH_REPLICAS, ClientLibrary.JAVA);
    assertThat(recordSequenceError(2, ClientLibrary.JAVA)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(recordSequenceError(4, ClientLibrary.JAVA)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(recordSequenceError(2, ClientLibrary.JAVA)).isEqualTo(OUT_OF_ORDER);
  }

  @Test
  void letsOnlyOldestRetryOfLibrdkafkaStartProducerState() {
    assertThat(recordSequenceError(4, ClientLibrary.LIBRDKAFKA))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(recordSequenceError(6, ClientLibrary.LIBRDKAFKA))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(outcomes.recordSubmission(createBatch(4))).isTrue();
    assertThat(outcomes.recordSubmission(createBatch(6))).isFalse();

    assertThat(outcomes.recordSubmission(createBatch(2))).isFalse();
    assertThat(outcomes.recordSubmission(createBatch(4))).isFalse();
  }

  @Test
  void countsOnlyGapFreeRunOfAcknowledgementsAsCompleted() {
    outcomes.recordAcknowledgement(createBatch(0), 10);
    outcomes.recordAcknowledgement(createBatch(4), 30);
    outcomes.recordAcknowledgement(createBatch(6), 40);
    assertThat(outcomes.getCompletedOffsets(PRODUCER_ID)).isEqualTo(new OffsetInterval(30, 42));
    assertThat(outcomes.getCompletedOffsets(PRODUCER_ID + 1)).isEqualTo(OffsetInterval.EMPTY);
  }

  /** A producer whose records are all equal would otherwise be refused forever. */
  @Test
  void stopsSuspectingDuplicatesAfterFiveRefusals() {
    for (int count = 0; count < 5; count++) {
      assertThat(outcomes.getCompletedOffsets(PRODUCER_ID)).isEqualTo(OffsetInterval.EMPTY);
      outcomes.recordFailure(
          createBatch(0), EpochGuard.POSSIBLE_DUPLICATE_ERROR, ClientLibrary.JAVA);
    }
    assertThat(outcomes.getCompletedOffsets(PRODUCER_ID)).isEqualTo(OffsetInterval.ALL);
  }

  private Errors recordSequenceError(int baseSequence, ClientLibrary library) {
    return outcomes.recordFailure(createBatch(baseSequence), OUT_OF_ORDER, library);
  }

  private static BatchSequence createBatch(int baseSequence) {
    return new BatchSequence(PRODUCER_ID, (short) 0, baseSequence, 2);
  }
}
