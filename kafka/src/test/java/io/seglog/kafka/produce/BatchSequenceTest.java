package io.seglog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSequenceTest {

  /** The previous batch has producer id 1, epoch 0 and 5 records. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the next batch, 10, 1, 0, 15, true, false",
    "a gap, 10, 1, 0, 16, false, false",
    "the same batch, 10, 1, 0, 10, false, true",
    "an earlier batch, 10, 1, 0, 5, false, true",
    "the next batch across the wrap, 2147483645, 1, 0, 2, true, false",
    "an earlier batch across the wrap, 2, 1, 0, 2147483645, false, true",
    "the next sequence of another epoch, 10, 1, 1, 15, false, false",
    "an earlier sequence of another epoch, 10, 1, 1, 5, false, false",
    "the next sequence of another producer, 10, 2, 0, 15, false, false",
    "an earlier sequence of another producer, 10, 2, 0, 5, false, false"
  })
  void ordersBatchesOfOneEpoch(
      String description,
      int previousSequence,
      long producerId,
      short epoch,
      int baseSequence,
      boolean isSuccessor,
      boolean isAtOrBefore) {
    var previous = new BatchSequence(1, (short) 0, previousSequence, 5);
    var batch = new BatchSequence(producerId, epoch, baseSequence, 1);

    assertThat(batch.isSuccessorOf(previous)).isEqualTo(isSuccessor);
    assertThat(batch.isAtOrBefore(previous)).isEqualTo(isAtOrBefore);
    assertThat(batch.isSuccessorOf(null)).isFalse();
    assertThat(batch.isAtOrBefore(null)).isFalse();
  }
}
