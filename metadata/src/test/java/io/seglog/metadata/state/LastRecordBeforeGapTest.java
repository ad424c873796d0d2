package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.buildSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.StartCompaction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LastRecordBeforeGapTest {
  /** Each unclean seal after the first leaves an empty segment and another gap. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void protectsLastRecordOfRangeThatEndsInGap(int uncleanSealCount) {
    var shard = new TestShard();
    RangeId rangeId = shard.createRange(1, "cleanup.policy=compact");
    long endOffset = 15;
    for (int count = 0; count < uncleanSealCount; count++) {
      endOffset =
          shard
              .rollRange(
                  rangeId,
                  buildSeal(endOffset).toBuilder().setUnclean(true).build(),
                  TestShard.REPLICAS)
              .getSealedEndOffset();
    }
    var request =
        StartCompaction.newBuilder()
            .setRange(rangeId.toKey())
            .setMaxEndOffset(endOffset)
            .setCompactor(TestShard.REPLICAS.getFirst());

    var result = shard.executeOperation(Operation.newBuilder().setStartCompaction(request).build());

    assertThat(result.getValue().getCompactionPass().getLastOffset()).isEqualTo(14);
  }
}
