package io.seglog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TopicIdTest {
  private static final int ID_COUNT = 500;

  @ParameterizedTest(name = "rangeCount={0}, loopCount={1}")
  @CsvSource({"2, 2", "12, 4", "12, 8", "12, 16", "48, 8"})
  void reducesExcessOfBusiestLoop(int rangeCount, int loopCount) {
    List<TopicId> ids = generateIds();
    List<TopicId> balancedIds = ids.stream().map(id -> id.balanceLoops(rangeCount)).toList();

    assertThat(computeMeanExcess(balancedIds, rangeCount, loopCount))
        .isLessThan(0.55 * computeMeanExcess(ids, rangeCount, loopCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MIN_VALUE, 0, 1, 12, 2048, Integer.MAX_VALUE})
  void balancingIsRepeatableAndKeepsIdsDistinctInTheirShard(int rangeCount) {
    List<TopicId> ids = generateIds();

    assertThat(ids.stream().map(id -> id.balanceLoops(rangeCount).low())).doesNotHaveDuplicates();
    for (TopicId id : ids) {
      assertThat(id.balanceLoops(rangeCount)).isEqualTo(id.balanceLoops(rangeCount));
      assertThat(id.balanceLoops(rangeCount).getNameHash()).isEqualTo(id.getNameHash());
    }
  }

  private static List<TopicId> generateIds() {
    var random = new SplittableRandom(1);
    return Stream.generate(() -> TopicId.generate("orders", random)).limit(ID_COUNT).toList();
  }

  /** Returns the mean number of ranges that the busiest loop has above the possible minimum. */
  private static double computeMeanExcess(List<TopicId> ids, int rangeCount, int loopCount) {
    double excessSum = 0;
    for (TopicId id : ids) {
      int[] rangeCounts = new int[loopCount];
      for (int index = 0; index < rangeCount; index++) {
        rangeCounts[id.getRangeId(index).getLoopIndex(loopCount)]++;
      }
      excessSum +=
          Arrays.stream(rangeCounts).max().orElseThrow() - Math.ceilDiv(rangeCount, loopCount);
    }
    return excessSum / ids.size();
  }
}
