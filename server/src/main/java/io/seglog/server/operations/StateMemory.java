package io.seglog.server.operations;

import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.metrics.Metrics;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Estimates the heap of all state that clients create. Each kind has a budget that lets it use much
 * of the heap alone, so their sum needs a limit too.
 */
final class StateMemory {
  private static final Logger LOG = LoggerFactory.getLogger(StateMemory.class);

  /** A gauge, and the measured heap of each of its units. */
  private record Cost(String gaugeName, int unitBytes) {}

  private static final Cost STORED_SEGMENTS = new Cost("storage_state_bytes", 1);
  private static final List<Cost> COSTS =
      List.of(
          STORED_SEGMENTS,
          new Cost("replication_loaded_ranges", HeapEstimates.LED_RANGE_BYTES),
          new Cost("replication_followed_segments", HeapEstimates.FOLLOWED_SEGMENT_BYTES),
          new Cost("replication_producers", HeapEstimates.REPLICATED_PRODUCER_BYTES),
          new Cost("client_connections", HeapEstimates.CONNECTION_BYTES),
          new Cost("native_subscriptions", HeapEstimates.SUBSCRIPTION_BYTES),
          new Cost("kafka_fetched_partitions", HeapEstimates.FETCHED_PARTITION_BYTES),
          new Cost("shard_state_bytes", 1),
          new Cost("group_memory_bytes", 1));
  private static final int SAMPLES_PER_WARNING = 120;

  /** Covers several retries of a refused producer. */
  private static final int PRODUCER_REFUSAL_SAMPLE_COUNT = 60;

  private final Metrics metrics;
  private final long limitBytes;
  private long exhaustedSampleCount;
  private long refusedProducerCount;
  private long samplesSinceProducerRefusal = PRODUCER_REFUSAL_SAMPLE_COUNT;

  StateMemory(Metrics metrics, long limitBytes) {
    this.metrics = metrics;
    this.limitBytes = limitBytes;
    metrics.registerGauge(
        "state_bytes", "Estimated heap that counts toward state.bytes.", this::estimateTotalBytes);
  }

  /** Returns whether the broker should refuse new topics, ranges, producers and connections. */
  boolean sampleExhaustion() {
    long totalBytes = estimateTotalBytes();
    boolean exhausted = totalBytes >= limitBytes || isAtSegmentLimit();
    if (exhausted && exhaustedSampleCount++ % SAMPLES_PER_WARNING == 0) {
      LOG.warn(
          "refusing new state: estimatedBytes={} is near or above state.bytes={}; raise the heap or"
              + " add brokers",
          totalBytes,
          limitBytes);
    }
    return exhausted;
  }

  /** Returns whether a range of this broker has refused a new producer in the last half minute. */
  boolean sampleProducerRefusals() {
    long count = metrics.getValue("replication_throttled_producers");
    samplesSinceProducerRefusal =
        count > refusedProducerCount ? 0 : samplesSinceProducerRefusal + 1;
    refusedProducerCount = count;
    return samplesSinceProducerRefusal < PRODUCER_REFUSAL_SAMPLE_COUNT;
  }

  /**
   * Stored segments cannot be unloaded, so at this limit the broker acts as if its disk were full.
   */
  boolean isAtSegmentLimit() {
    return estimateBytes(STORED_SEGMENTS) >= limitBytes / 4 * 3;
  }

  private long estimateTotalBytes() {
    return COSTS.stream().mapToLong(this::estimateBytes).sum();
  }

  private long estimateBytes(Cost cost) {
    return metrics.getValue(cost.gaugeName) * cost.unitBytes;
  }
}
