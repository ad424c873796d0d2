package io.seglog.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.metrics.Metrics;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryTreeTest {
  private final Metrics metrics = new Metrics();
  private final MemoryTree memory = new MemoryTree(metrics);

  @Test
  void sharesAddUpToTheHeap() {
    long heapBytes = 96 << 20;

    assertThat(Arrays.stream(HeapShare.values()).mapToLong(s -> s.computeBytes(heapBytes)).sum())
        .isEqualTo(heapBytes);
  }

  @Test
  void derivesGaugesInTheUnitsOfEachKind() {
    memory.addSource(MemoryKind.CONNECTIONS, () -> 2);
    memory.addSource(MemoryKind.CONNECTIONS, () -> 3);
    memory.addSource(MemoryKind.SHARD_LOGS, () -> 100);
    memory.addSource(MemoryKind.REQUESTS, () -> 7);
    long stateBytes = 5 * HeapEstimates.CONNECTION_BYTES + 100;

    assertThat(metrics.getValue("client_connections")).isEqualTo(5);
    assertThat(metrics.getValue("state_bytes")).isEqualTo(stateBytes);
    assertThat(metrics.getValue("accounted_heap_bytes")).isEqualTo(stateBytes + 7);
  }

  @ParameterizedTest
  @CsvSource({"9, NORMAL, NORMAL", "10, FULL, FULL", "20, CRITICAL, FULL"})
  void passesPressureToAncestorsOnly(
      long usedBytes, MemoryPressure expected, MemoryPressure expectedForAncestors) {
    memory.addSource(MemoryKind.SHARD_STATE, () -> usedBytes);
    memory.setLimit(MemoryKind.SHARD_STATE, () -> 10);
    memory.setCriticalLimit(MemoryKind.SHARD_STATE, () -> 20);

    memory.sampleUsage();

    assertThat(memory.getPressure(MemoryKind.SHARD_STATE)).isEqualTo(expected);
    assertThat(memory.getPressure(MemoryKind.STATE)).isEqualTo(expectedForAncestors);
    assertThat(memory.getPressure(MemoryKind.GROUPS)).isEqualTo(MemoryPressure.NORMAL);
  }

  @ParameterizedTest
  @CsvSource({"160, 10, 50, 100", "130, 10, 50, 70", "70, 10, 30, 30", "15, 5, 5, 5"})
  void shrinksTheLargestCachesFirst(long limitBytes, long small, long medium, long large) {
    List<LruCache<Integer, Boolean>> caches = Stream.of(10, 50, 100).map(this::fillCache).toList();
    memory.setLimit(MemoryKind.CACHES, () -> limitBytes);

    memory.sampleUsage();

    assertThat(caches).map(LruCache::getSizeBytes).containsExactly(small, medium, large);
    assertThat(caches.getLast().findValue(99)).isTrue();
  }

  @Test
  void reportsRefusalForGivenSampleCount() {
    assertThat(memory.hasRecentRefusal(MemoryKind.LED_RANGES, 1)).isFalse();
    memory.recordRefusal(MemoryKind.LED_RANGES);
    memory.sampleUsage();
    assertThat(memory.hasRecentRefusal(MemoryKind.LED_RANGES, 1)).isTrue();
    memory.sampleUsage();
    assertThat(memory.hasRecentRefusal(MemoryKind.LED_RANGES, 1)).isFalse();
  }

  private LruCache<Integer, Boolean> fillCache(int entryCount) {
    var cache = new LruCache<Integer, Boolean>(memory, Runnable::run, 1000, _ -> 1);
    IntStream.range(0, entryCount).forEach(key -> cache.putValue(key, true));
    return cache;
  }
}
