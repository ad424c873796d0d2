package io.seglog.server;

import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.metadata.MetadataSettings;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.storage.StorageSettings;
import java.util.List;

/** Lowers the default memory budgets so that they fit a small heap. */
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

  private static final List<Budget> BUDGETS =
      List.of(
          new Budget(StorageSettings.CACHE_BYTES, 4, Kind.BUFFERS),
          new Budget(StorageSettings.FILE_BYTES, 8, Kind.BUFFERS_PER_LOOP),
          new Budget(ReplicationSettings.BUFFER_BYTES, 8, Kind.BUFFERS_PER_LOOP),
          new Budget(ReplicationSettings.PRODUCER_STATE_BYTES, 8, Kind.BUFFERS_PER_LOOP),
          new Budget(ReplicationSettings.RANGE_STATE_BYTES, 2, Kind.STATE),
          new Budget(MetadataSettings.STATE_BYTES, 3, Kind.STATE),
          new Budget(GroupSettings.MEMORY_BYTES, 8, Kind.STATE),
          new Budget(KafkaSettings.MEMORY_BYTES, 8, Kind.BUFFERS),
          new Budget(MetadataSettings.QUEUE_BYTES, 32, Kind.BUFFERS),
          new Budget(MetadataSettings.CACHE_BYTES, 64, Kind.BUFFERS));

  private MemoryBudgets() {}

  /** Returns {@code settings} with a value for each budget that it does not set. */
  static Settings applyDefaults(Settings settings, long maxHeapBytes) {
    Settings result = settings;
    for (Budget budget : BUDGETS) {
      if (!settings.valuesByKey().containsKey(budget.setting.key())) {
        long shareBytes = maxHeapBytes / budget.heapDivisor;
        long limitBytes =
            switch (budget.kind) {
              case BUFFERS -> Long.highestOneBit(shareBytes);
              case BUFFERS_PER_LOOP ->
                  Long.highestOneBit(shareBytes / BrokerConfig.getDataLoopCount(settings));
              case STATE -> shareBytes;
            };
        result =
            result.withValue(
                budget.setting, Math.min(settings.getValue(budget.setting), limitBytes));
      }
    }
    return result;
  }
}
