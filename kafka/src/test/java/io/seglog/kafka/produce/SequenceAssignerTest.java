package io.seglog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceAssignerTest {

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the same slot, 5, 0, 5",
    "another slot, 5, 3, 5",
    "the last sequence of the ids, 1073741822, 0, 1073741822"
  })
  void continuesSequenceAcrossSlots(
      String description, int firstRecordCount, int slot, int expectedSequence) {
    var assigner = new SequenceAssigner(new Random(1));
    SequenceAssigner.Assignment first = assigner.assignSequence(0, firstRecordCount);

    assertThat(first.baseSequence()).isZero();
    assertThat(assigner.assignSequence(slot, 1))
        .isEqualTo(
            new SequenceAssigner.Assignment(slot, first.producerId() + slot, expectedSequence));
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE / 2, Integer.MAX_VALUE})
  void changesProducerIdBeforeGapCouldLookLikeWrap(int firstRecordCount) {
    var assigner = new SequenceAssigner(new Random(1));
    long firstProducerId = assigner.assignSequence(0, firstRecordCount).producerId();

    SequenceAssigner.Assignment next = assigner.assignSequence(0, 1);

    assertThat(next.producerId()).isNotNegative().isNotEqualTo(firstProducerId);
    assertThat(next.baseSequence()).isZero();
  }
}
