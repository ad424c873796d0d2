package io.seglog.server.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.metrics.Metrics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateMemoryTest {
  @ParameterizedTest
  @CsvSource({"80, 12, false", "80, 14, true", "32, 3, true"})
  void countsOnlyOverheadBeyondSpareHeap(long limitMiB, long copyMiB, boolean expectedExhaustion) {
    var metrics = new Metrics();
    long limitBytes = limitMiB << 20;
    metrics.registerGauge("group_memory_bytes", "State.", () -> limitBytes / 100 * 93);
    metrics.registerGauge("shard_log_bytes", "Overhead.", () -> (copyMiB << 20) / 2);
    metrics.registerGauge(
        "replication_followed_producer_bytes", "Followers' tables.", () -> (copyMiB << 20) / 2);

    assertThat(new StateMemory(metrics, limitBytes).sampleExhaustion())
        .isEqualTo(expectedExhaustion);
  }
}
