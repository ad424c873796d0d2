package io.seglog.kafka.produce;

import static io.seglog.replication.BatchOrder.MAY_OVERTAKE;
import static io.seglog.replication.BatchOrder.OLDEST;
import static io.seglog.replication.BatchOrder.WITHIN_WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.produce.SequenceTracker.CompletedOffsets;
import io.seglog.replication.BatchOrder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceTrackerTest {
  private static final long PRODUCER_ID = 7;
  private static final Errors OUT_OF_ORDER = Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;

  private final SequenceTracker tracker = new SequenceTracker(createProfile("apache-kafka-java"));

  @Test
  void reportsSequenceErrorOnlyIfPredecessorIsNotRetried() {
    tracker.recordFailure(createBatch(0), Errors.NOT_ENOUGH_REPLICAS);
    assertThat(
            Stream.of(2, 4, 2)
                .map(sequence -> tracker.recordFailure(createBatch(sequence), OUT_OF_ORDER)))
        .containsExactly(Errors.NOT_ENOUGH_REPLICAS, Errors.NOT_ENOUGH_REPLICAS, OUT_OF_ORDER);
  }

  @Test
  void admitsJavaBatchesOnlyInRunThatStartsWithResend() {
    assertThat(submitBatches(tracker, 4, 6, 4, 6, 8, 12))
        .containsExactly(MAY_OVERTAKE, MAY_OVERTAKE, OLDEST, OLDEST, WITHIN_WINDOW, MAY_OVERTAKE);
  }

  @Test
  void endsRunAtFailure() {
    submitBatches(tracker, 0, 2);
    tracker.recordFailure(createBatch(0), Errors.REQUEST_TIMED_OUT);
    assertThat(submitBatches(tracker, 4)).containsExactly(MAY_OVERTAKE);
  }

  @Test
  void recognizesResendAcrossSequenceWrap() {
    int lastSequence = Integer.MAX_VALUE;
    assertThat(submitBatches(tracker, lastSequence, 1, lastSequence, 1))
        .containsExactly(MAY_OVERTAKE, MAY_OVERTAKE, OLDEST, OLDEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"librdkafka", "kgo", ""})
  void letsOnlyOldestResendStartProducerState(String softwareName) {
    var otherTracker = new SequenceTracker(createProfile(softwareName));
    for (int sequence : List.of(4, 6)) {
      otherTracker.recordResendRequest(createBatch(sequence));
      otherTracker.recordFailure(createBatch(sequence), Errors.NOT_ENOUGH_REPLICAS);
    }
    assertThat(submitBatches(otherTracker, 4, 6, 2, 4))
        .containsExactly(OLDEST, WITHIN_WINDOW, WITHIN_WINDOW, WITHIN_WINDOW);
  }

  @Test
  void reportsSequenceErrorToLibrdkafkaOnlyForItsResend() {
    var librdkafka = new SequenceTracker(createProfile("librdkafka"));
    assertThat(
            Stream.of(4, 4)
                .map(sequence -> librdkafka.recordFailure(createBatch(sequence), OUT_OF_ORDER)))
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, OUT_OF_ORDER);
  }

  /** With {@code retries=1}, a second counted error would fail the batch and move the gap on. */
  @Test
  void reportsGapToLibrdkafkaAfterOneCountedRetry() {
    var librdkafka = new SequenceTracker(createProfile("librdkafka"));
    librdkafka.recordFailure(createBatch(2), Errors.NOT_ENOUGH_REPLICAS);
    assertThat(
            Stream.of(4, 4, 4)
                .map(sequence -> librdkafka.recordFailure(createBatch(sequence), OUT_OF_ORDER)))
        .containsExactly(Errors.NOT_ENOUGH_REPLICAS, Errors.NOT_LEADER_OR_FOLLOWER, OUT_OF_ORDER);
  }

  @Test
  void doesNotAssumeThatLibrdkafkaHasReadAcknowledgement() {
    var librdkafka = new SequenceTracker(createProfile("librdkafka"));
    librdkafka.recordAcknowledgement(createBatch(4), 30);
    assertThat(librdkafka.getCompletedOffsets(PRODUCER_ID)).isEqualTo(new CompletedOffsets(32, 0));
  }

  @Test
  void countsOffsetsThroughLastAcknowledgementAsCompleted() {
    tracker.recordAcknowledgement(createBatch(4), 30);
    tracker.recordAcknowledgement(createBatch(6), 40);
    assertThat(tracker.getCompletedOffsets(PRODUCER_ID).readEndOffset()).isEqualTo(42);
    assertThat(tracker.getCompletedOffsets(PRODUCER_ID + 1).readEndOffset()).isZero();
  }

  /** A producer whose records are all equal would otherwise be refused forever. */
  @Test
  void stopsSuspectingDuplicatesAfterFiveRefusals() {
    for (int count = 0; count < 5; count++) {
      assertThat(tracker.getCompletedOffsets(PRODUCER_ID).readEndOffset()).isZero();
      tracker.recordPossibleDuplicate(PRODUCER_ID, 30);
    }
    assertThat(tracker.getCompletedOffsets(PRODUCER_ID).readEndOffset()).isEqualTo(31);
  }

  private static List<BatchOrder> submitBatches(SequenceTracker tracker, int... baseSequences) {
    return IntStream.of(baseSequences)
        .mapToObj(
            sequence -> tracker.recordSubmission(createBatch(sequence), /* mayOvertake= */ true))
        .toList();
  }

  private static BatchSequence createBatch(int baseSequence) {
    return new BatchSequence(PRODUCER_ID, (short) 0, baseSequence, 2);
  }

  private static ClientProfile createProfile(String softwareName) {
    return ClientProfile.fromHandshake(
        new RequestHeader(ApiKeys.API_VERSIONS, (short) 3, "", 0),
        new ApiVersionsRequestData().setClientSoftwareName(softwareName));
  }
}
