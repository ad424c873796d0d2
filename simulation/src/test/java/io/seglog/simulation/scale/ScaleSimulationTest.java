package io.seglog.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScaleSimulationTest {
  private final Map<String, Long> figures = new HashMap<>();

  /** The simulation itself fails on a failed operation, a wrong offset or a timeout. */
  @Test
  void boundsOperationCountsOfEachFailure() {
    var profile = new ScaleProfile(30, 6, 300, 200);

    new ScaleSimulation(1, profile, figures::put).runSimulation();

    assertThat(figures)
        .containsEntry("fill: ranges", 3750L)
        .containsEntry("status: problems", 0L)
        .containsEntry("expansion: repair_copied_bytes", 0L)
        .containsEntry("rack loss: shard_overload_refusals", 0L);
    assertThat(figures.get("idle: messages per broker and minute")).isLessThan(6000);
    assertThat(figures.get("expansion: shard_commands"))
        .isBetween(1L, (long) profile.brokerCount());
    assertThat(figures.get("expansion: ms until every new broker has stored an append"))
        .isLessThan(30_000);
    assertThat(figures.get("rack loss: quiet ranges that the rack leads")).isPositive();
    long segmentCount = figures.get("rack loss: active segments with a replica in the rack");
    assertThat(figures.get("rack loss: shard_commands")).isBetween(segmentCount, 2 * segmentCount);
    assertThat(figures.get("rack loss: shard_reads")).isLessThan(2 * segmentCount);
    // The observer's 200 lookups are sequential, and so each needs a read.
    assertThat(figures.get("stampede: shard_reads"))
        .isLessThan(200 + profile.stampedeClientCount() / 2);
  }
}
