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
  private static final Cost SHARD_STATE = new Cost("shard_state_bytes", 1);
  private static final Cost FOLLOWED_PRODUCERS = new Cost("replication_followed_producer_bytes", 1);

  /** State that only retention, a trim or a delete frees. Each new segment adds to it. */
  private static final List<Cost> PERSISTENT_COSTS = List.of(STORED_SEGMENTS, SHARD_STATE);

  /** The logs and copies that make that state durable. */
  private static final List<Cost> OVERHEAD_COSTS =
      List.of(
          new Cost("storage_checkpoint_reserve_bytes", 1),
          new Cost("shard_log_bytes", 1),
          new Cost("shard_snapshot_reserve_bytes", 1));

  private static final List<Cost> TRANSIENT_COSTS =
      List.of(
          new Cost("replication_loaded_ranges", HeapEstimates.LED_RANGE_BYTES),
          new Cost("replication_followed_segments", HeapEstimates.FOLLOWED_SEGMENT_BYTES),
          // All led segments can await their seals at once.
          new Cost("replication_producers", HeapEstimates.ENCODED_PRODUCER_BYTES),
          new Cost("replication_led_producer_bytes", 1),
          FOLLOWED_PRODUCERS,
          new Cost("client_connections", HeapEstimates.CONNECTION_BYTES),
          new Cost("native_subscriptions", HeapEstimates.SUBSCRIPTION_BYTES),
          new Cost("kafka_fetched_partitions", HeapEstimates.FETCHED_PARTITION_BYTES),
          new Cost("group_memory_bytes", 1));

  /** Classes and buffers that no gauge counts, which matter only in a small heap. */
  private static final long FIXED_HEAP_BYTES = 12 << 20;

  private static final int SAMPLES_PER_WARNING = 120;

  /** Covers several retries of a refused client. */
  private static final int REFUSAL_SAMPLE_COUNT = 60;

  /** Tracks whether a counter of refusals has grown in the last half minute. */
  private final class RecentRefusals {
    private final String counterName;
    private long refusalCount;
    private long samplesSinceRefusal = REFUSAL_SAMPLE_COUNT;

    RecentRefusals(String counterName) {
      this.counterName = counterName;
    }

    boolean sampleCounter() {
      long count = metrics.getValue(counterName);
      samplesSinceRefusal = count > refusalCount ? 0 : samplesSinceRefusal + 1;
      refusalCount = count;
      return samplesSinceRefusal < REFUSAL_SAMPLE_COUNT;
    }
  }

  private final Metrics metrics;
  private final long limitBytes;

  /**
   * The heap beyond {@code state.bytes} for overhead and followers' tables. A small one has none.
   */
  private final long spareBytes;

  /** Existing ranges may raise the persistent state by this much beyond {@code state.bytes}. */
  private final long segmentReserveBytes;

  private final RecentRefusals producerRefusals =
      new RecentRefusals("replication_throttled_producers");
  private final RecentRefusals rangeRefusals = new RecentRefusals("replication_refused_ranges");
  private long exhaustedSampleCount;

  StateMemory(Metrics metrics, long limitBytes) {
    this.metrics = metrics;
    this.limitBytes = limitBytes;
    spareBytes = Math.clamp(limitBytes / 2 - 2 * FIXED_HEAP_BYTES, 0, limitBytes / 10);
    segmentReserveBytes = Math.max(limitBytes / 16, limitBytes / 4 - FIXED_HEAP_BYTES);
    metrics.registerGauge(
        "state_bytes", "Estimated heap that counts toward state.bytes.", this::estimateTotalBytes);
  }

  /** Returns whether the broker should refuse new topics, ranges, producers and connections. */
  boolean sampleExhaustion() {
    long copyBytes = sumBytes(OVERHEAD_COSTS) + estimateBytes(FOLLOWED_PRODUCERS);
    long totalBytes = estimateTotalBytes() - Math.min(copyBytes, spareBytes);
    boolean exhausted = totalBytes >= limitBytes || isAtSegmentLimit() || isAtLimit(SHARD_STATE);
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
    return producerRefusals.sampleCounter();
  }

  /** Returns whether this broker has found no leader for a range in the last half minute. */
  boolean sampleRangeRefusals() {
    return rangeRefusals.sampleCounter();
  }

  /**
   * Stored segments cannot be unloaded, so at this limit the broker acts as if its disk were full.
   */
  boolean isAtSegmentLimit() {
    return isAtLimit(STORED_SEGMENTS)
        || sumBytes(PERSISTENT_COSTS) + sumBytes(OVERHEAD_COSTS) - limitBytes
            >= segmentReserveBytes;
  }

  /**
   * A follower cannot refuse a command, so at this limit the leaders of its shards do. New topics
   * are refused an eighth of {@code state.bytes} earlier, which leaves that eighth to offsets.
   */
  boolean isAtShardStateLimit() {
    return estimateBytes(SHARD_STATE) >= limitBytes / 8 * 7;
  }

  private boolean isAtLimit(Cost cost) {
    return estimateBytes(cost) >= limitBytes / 4 * 3;
  }

  private long estimateTotalBytes() {
    return sumBytes(PERSISTENT_COSTS) + sumBytes(TRANSIENT_COSTS) + sumBytes(OVERHEAD_COSTS);
  }

  private long sumBytes(List<Cost> costs) {
    return costs.stream().mapToLong(this::estimateBytes).sum();
  }

  private long estimateBytes(Cost cost) {
    return metrics.getValue(cost.gaugeName) * cost.unitBytes;
  }
}
