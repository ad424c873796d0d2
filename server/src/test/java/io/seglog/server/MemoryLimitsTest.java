package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryPressure;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryLimitsTest {
  private final MemoryTree memory = new MemoryTree(new Metrics());

  @ParameterizedTest
  @CsvSource({"80, 12, NORMAL", "80, 14, FULL", "32, 3, FULL"})
  void countsOnlyCopiesBeyondSpareHeap(long limitMiB, long copyMiB, MemoryPressure expected) {
    long limitBytes = limitMiB << 20;
    memory.addSource(MemoryKind.GROUPS, () -> limitBytes / 100 * 93);
    memory.addSource(MemoryKind.SHARD_LOGS, () -> (copyMiB << 20) / 2);
    memory.addSource(MemoryKind.FOLLOWED_PRODUCERS, () -> (copyMiB << 20) / 2);
    MemoryLimits.applyLimits(memory, limitBytes);

    memory.sampleUsage();

    assertThat(memory.getPressure(MemoryKind.STATE)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "STORED_SEGMENTS, 95, NORMAL, NORMAL",
    "STORED_SEGMENTS, 96, CRITICAL, FULL",
    "SHARD_STATE, 96, FULL, FULL",
    "SHARD_STATE, 112, CRITICAL, FULL",
    "DURABLE_STATE, 147, NORMAL, FULL",
    "DURABLE_STATE, 148, CRITICAL, FULL",
    "HISTORIES, 128, FULL, NORMAL",
    "REQUESTS, 128, NORMAL, NORMAL"
  })
  void derivesPressureFromStateBytes(
      MemoryKind kind, long usedMiB, MemoryPressure expected, MemoryPressure expectedForState) {
    memory.addSource(kind, () -> usedMiB << 20);
    MemoryLimits.applyLimits(memory, 128 << 20);

    memory.sampleUsage();

    assertThat(memory.getPressure(kind)).isEqualTo(expected);
    assertThat(memory.getPressure(MemoryKind.STATE)).isEqualTo(expectedForState);
  }

  @ParameterizedTest
  @CsvSource({"0, 68", "64, 36", "128, 4", "140, 4"})
  void lendsHalfOfTheUnusedStateToCaches(long usedMiB, long expectedMiB) {
    memory.addSource(MemoryKind.GROUPS, () -> usedMiB << 20);
    MemoryLimits.applyLimits(memory, 128 << 20);

    assertThat(memory.getLimitBytes(MemoryKind.CACHES)).isEqualTo(expectedMiB << 20);
  }
}
