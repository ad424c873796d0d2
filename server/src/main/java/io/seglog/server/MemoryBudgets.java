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
  private record Budget(Setting<Long> setting, int heapDivisor) {}

  private static final List<Budget> BUDGETS =
      List.of(
          new Budget(StorageSettings.CACHE_BYTES, 4),
          new Budget(StorageSettings.FILE_BYTES, 8),
          new Budget(ReplicationSettings.BUFFER_BYTES, 8),
          new Budget(ReplicationSettings.PRODUCER_STATE_BYTES, 8),
          new Budget(GroupSettings.MEMORY_BYTES, 8),
          new Budget(KafkaSettings.MEMORY_BYTES, 8),
          new Budget(MetadataSettings.QUEUE_BYTES, 32),
          new Budget(MetadataSettings.CACHE_BYTES, 64));

  private MemoryBudgets() {}

  /** Returns {@code settings} with a value for each budget that it does not set. */
  static Settings applyDefaults(Settings settings, long maxHeapBytes) {
    Settings result = settings;
    for (Budget budget : BUDGETS) {
      if (!settings.valuesByKey().containsKey(budget.setting.key())) {
        long limitBytes = Long.highestOneBit(maxHeapBytes / budget.heapDivisor);
        result =
            result.withValue(
                budget.setting, Math.min(settings.getValue(budget.setting), limitBytes));
      }
    }
    return result;
  }
}
