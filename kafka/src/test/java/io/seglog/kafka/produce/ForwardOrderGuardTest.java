package io.seglog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwardOrderGuardTest {

  private static final RangeId RANGE_ID = new TopicId(1, 2).getRangeId(0);
  private static final long WRITER_KEY = 7;

  private final Simulator simulator = new Simulator(1);
  private final ForwardOrderGuard guard =
      new ForwardOrderGuard(simulator.createEnvironment("leader"));
  private final List<Integer> appendedIndexes = new ArrayList<>();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a new backlog that has ended, 0, true, 300",
    "an old backlog that has ended, 1000, true, 1300",
    "the limit of the idle timeout, 10000, true, 2000",
    "a batch that stays pending, 0, false, 20000"
  })
  void releasesDelayedAppendsInOrder(
      String description, long ageMillis, boolean isAnswered, long expectedDelayMillis) {
    ForwardOrderGuard.Backlog backlog =
        guard.recordForwardedBatch(RANGE_ID, WRITER_KEY, Duration.ofMillis(ageMillis).toNanos());
    if (isAnswered) {
      backlog.recordResponse();
    }
    long startNanos = simulator.getNanoTime();
    backlog.delayAppend(() -> appendedIndexes.add(0));
    backlog.delayAppend(() -> appendedIndexes.add(1));

    simulator.runUntil(() -> !appendedIndexes.isEmpty(), Duration.ofSeconds(30));

    assertThat(Duration.ofNanos(simulator.getNanoTime() - startNanos).toMillis())
        .isBetween(expectedDelayMillis, expectedDelayMillis + 100);
    assertThat(appendedIndexes).containsExactly(0, 1);
    assertThat(guard.findBacklog(RANGE_ID, WRITER_KEY)).isNull();
  }

  /** One batch is answered every 100 ms, and the idle timeout starts at the last response. */
  @ParameterizedTest
  @CsvSource({"10, 1300", "300, 20000"})
  void delaysAppendWhileResponsesContinue(int batchCount, long expectedDelayMillis) {
    ForwardOrderGuard.Backlog backlog = guard.recordForwardedBatch(RANGE_ID, WRITER_KEY, 0);
    for (int count = 1; count < batchCount; count++) {
      var _ = guard.recordForwardedBatch(RANGE_ID, WRITER_KEY, 0);
    }
    long startNanos = simulator.getNanoTime();
    backlog.delayAppend(() -> appendedIndexes.add(0));

    for (int count = 0; count < batchCount && appendedIndexes.isEmpty(); count++) {
      simulator.runFor(Duration.ofMillis(100));
      backlog.recordResponse();
    }
    simulator.runUntil(() -> !appendedIndexes.isEmpty(), Duration.ofSeconds(30));

    assertThat(Duration.ofNanos(simulator.getNanoTime() - startNanos).toMillis())
        .isBetween(expectedDelayMillis, expectedDelayMillis + 100);
  }

  @ParameterizedTest
  @CsvSource({"0, 7, true", "1, 7, false", "0, 8, false"})
  void delaysOnlySameWriterAndRange(int rangeIndex, long writerKey, boolean isDelayed) {
    ForwardOrderGuard.Backlog backlog = guard.recordForwardedBatch(RANGE_ID, WRITER_KEY, 0);

    assertThat(guard.findBacklog(new TopicId(1, 2).getRangeId(rangeIndex), writerKey))
        .isEqualTo(isDelayed ? backlog : null);
  }
}
