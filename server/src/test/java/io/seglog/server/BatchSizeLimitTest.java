package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.BatchView;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.config.Settings;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BatchSizeLimitTest {
  @Test
  void acceptsLargestBatchWithHeapOf128MiB() {
    // The serial collector reports the heap without one survivor space.
    assertThat(computeMaxBatchBytes(124L << 20)).isEqualTo(BatchView.MAX_SIZE_BYTES);
  }

  @Test
  void acceptsDefaultBatchWithSmallestHeap() {
    assertThat(computeMaxBatchBytes(48L << 20)).isBetween(2L << 20, 4L << 20);
  }

  @Test
  @ExpectedToFail("replication needs more copies of the batch than the memory holds")
  void acceptsLargestBatchWithSmallestHeap() {
    assertThat(computeMaxBatchBytes(48L << 20)).isEqualTo(BatchView.MAX_SIZE_BYTES);
  }

  private static long computeMaxBatchBytes(long heapBytes) {
    return MemoryBudgets.applyDefaults(Settings.DEFAULTS, heapBytes, Long.MAX_VALUE)
        .getValue(ReplicationSettings.MAX_BATCH_BYTES);
  }
}
