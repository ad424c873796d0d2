package io.seglog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PendingReadsTest {
  private final PendingReads<String> reads = new PendingReads<>();

  @Test
  void waitsForNewestPendingRead() {
    reads.addPartition("first", 0);
    reads.addPartition("second", 10);
    assertThat(reads.getRemainingNanos(10)).isEqualTo(PendingReads.TIMEOUT_NANOS);

    reads.removePartition("second");
    assertThat(reads.getRemainingNanos(10)).isEqualTo(PendingReads.TIMEOUT_NANOS - 10);

    reads.removePartition("first");
    assertThat(reads.getRemainingNanos(10)).isZero();
  }

  @Test
  void waitsOnlyOnceForPartitionThatStaysPending() {
    reads.addPartition("unavailable", 0);
    reads.addPartition("unavailable", PendingReads.TIMEOUT_NANOS);

    assertThat(reads.getRemainingNanos(PendingReads.TIMEOUT_NANOS)).isZero();
  }
}
