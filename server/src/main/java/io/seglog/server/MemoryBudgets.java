package io.seglog.server;

import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.metadata.MetadataSettings;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.HeapShare;
import io.seglog.security.SecuritySettings;
import io.seglog.storage.StorageSettings;
import java.util.List;

/**
 * Lowers the default memory budgets for a small heap, and raises the tail cache for a large one.
 */
final class MemoryBudgets {
  /** Limits a default to the maximum heap size divided by {@code heapDivisor}. */
  private record Budget(Setting<Long> setting, int heapDivisor, Kind kind) {}

  private enum Kind {
    /** Sizes buffers, and is rounded down to a power of two. */
    BUFFERS,
    /** The same, but each data loop takes the whole value. */
    BUFFERS_PER_LOOP,
    /** Limits the state that clients may create. */
    STATE
  }

  private static final int CACHE_HEAP_DIVISOR = 4;

  /** Holds the largest pack file of a loop twice. */
  private static final long MAX_CACHE_BYTES_PER_LOOP = 1L << 30;

  private static final int MIN_CACHE_LOOP_COUNT = 4;

  /** For jars, event loops, data files, HTTP clients and the connections of other brokers. */
  private static final int OWN_DESCRIPTOR_COUNT = 640;

  private static final List<Budget> BUDGETS =
      List.of(
          // Direct memory, whose limit equals that of the heap. Connections take another quarter.
          new Budget(StorageSettings.CACHE_BYTES, CACHE_HEAP_DIVISOR, Kind.BUFFERS),
          new Budget(StorageSettings.FILE_BYTES, 8, Kind.BUFFERS_PER_LOOP),
          new Budget(ReplicationSettings.BUFFER_BYTES, 8, Kind.BUFFERS_PER_LOOP),
          new Budget(KafkaSettings.MEMORY_BYTES, 8, Kind.BUFFERS),
          new Budget(ReplicationSettings.MAX_BATCH_BYTES, 15, Kind.STATE),
          // Caps on single kinds. They overlap, and the shares of the memory tree limit their sums.
          new Budget(ReplicationSettings.PRODUCER_STATE_BYTES, 8, Kind.BUFFERS_PER_LOOP),
          new Budget(ReplicationSettings.RANGE_STATE_BYTES, 2, Kind.STATE),
          new Budget(MetadataSettings.STATE_BYTES, 3, Kind.STATE),
          new Budget(MetadataSettings.SPLIT_BYTES, 16, Kind.STATE),
          new Budget(GroupSettings.MEMORY_BYTES, 8, Kind.STATE),
          new Budget(CompactionSettings.INDEX_BYTES, 6, Kind.STATE),
          new Budget(MetadataSettings.QUEUE_BYTES, 32, Kind.BUFFERS),
          new Budget(MetadataSettings.CACHE_BYTES, 64, Kind.BUFFERS));

  private MemoryBudgets() {}

  /** Returns {@code settings} with a value for each budget that it does not set. */
  static Settings applyDefaults(Settings settings, long maxHeapBytes, long maxDescriptorCount) {
    Settings result = settings;
    for (Budget budget : BUDGETS) {

      long shareBytes = maxHeapBytes / budget.heapDivisor;
      long limitBytes =
          switch (budget.kind) {
            case BUFFERS -> Long.highestOneBit(shareBytes);
            case BUFFERS_PER_LOOP ->
                Long.highestOneBit(shareBytes / BrokerConfig.getDataLoopCount(settings));
            case STATE -> shareBytes;
          };
      result = limitDefault(result, budget.setting, limitBytes);
    }
    if (maxHeapBytes / CACHE_HEAP_DIVISOR > settings.getValue(StorageSettings.CACHE_BYTES)
        && !settings.valuesByKey().containsKey(StorageSettings.CACHE_BYTES.key())) {
      long maxCacheBytes =
          MAX_CACHE_BYTES_PER_LOOP
              * Math.max(MIN_CACHE_LOOP_COUNT, BrokerConfig.getDataLoopCount(settings));
      result =
          result.withValue(
              StorageSettings.CACHE_BYTES,
              Math.min(maxHeapBytes / CACHE_HEAP_DIVISOR, maxCacheBytes));
    }
    result = StorageSettings.resolveReservedBytes(result, BrokerConfig.getDataLoopCount(settings));
    result =
        limitDefault(
            result, BrokerSettings.STATE_BYTES, HeapShare.STATE.computeBytes(maxHeapBytes));
    result =
        limitDefault(
            result,
            BrokerSettings.REQUEST_MEMORY_BYTES,
            HeapShare.REQUESTS.computeBytes(maxHeapBytes));
    int connectionSizeBytes =
        settings.getValue(SecuritySettings.DIRECTORY).isEmpty()
            ? HeapEstimates.CONNECTION_BYTES
            : HeapEstimates.TLS_CONNECTION_BYTES;
    result =
        limitDefault(
            result,
            BrokerSettings.MAX_CONNECTIONS,
            Math.min(
                maxHeapBytes / 4 / connectionSizeBytes, computeMaxClientCount(maxDescriptorCount)));
    return limitDefault(
        result,
        BrokerSettings.MAX_SUBSCRIPTIONS,
        maxHeapBytes / 8 / HeapEstimates.SUBSCRIPTION_BYTES);
  }

  /** Connections that have not identified themselves may add an eighth to the result. */
  private static long computeMaxClientCount(long maxDescriptorCount) {
    long freeCount =
        maxDescriptorCount - Math.min(OWN_DESCRIPTOR_COUNT, maxDescriptorCount / 8 * 7);
    return Math.min(maxDescriptorCount / 4 * 3, freeCount / 9 * 8);
  }

  private static Settings limitDefault(
      Settings settings, Setting<? extends Number> setting, long limit) {
    return settings.valuesByKey().containsKey(setting.key())
        ? settings
        : settings.withValue(setting, Math.min(settings.getValue(setting).longValue(), limit));
  }
}
