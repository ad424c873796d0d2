package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The property {@code raft.seeds} sets the number of runs. */
class RaftSimulationTest {
  @Test
  void staysSafeDuringRandomFaultsAndProgressesAfterThem() {
    Map<RaftEvent, Long> eventCounts =
        LongStream.range(0, Long.getLong("raft.seeds", 300))
            .parallel()
            .mapToObj(RaftSimulationTest::runSeed)
            .flatMap(counts -> counts.entrySet().stream())
            .collect(
                Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

    System.out.println(eventCounts);
    assertThat(eventCounts).containsOnlyKeys(RaftEvent.values());
  }

  @Test
  void staysSafeWhenAnyMembersLoseEntries() {
    LongStream.range(0, Long.getLong("raft.seeds", 300))
        .parallel()
        .forEach(seed ->
            assertThatCode(new RaftSimulation(seed)::runWithDamageOnAnyMember)
                .as("seed=%d", seed)
                .doesNotThrowAnyException());
  }

  @Test
  void repeatsRunWithSameSeed() {
    assertThat(runSeed(1)).isEqualTo(runSeed(1)).isNotEqualTo(runSeed(3));
  }

  private static Map<RaftEvent, Long> runSeed(long seed) {
    try {
      return new RaftSimulation(seed).runSimulation();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed=" + seed + " failed: " + e, e);
    }
  }
}
