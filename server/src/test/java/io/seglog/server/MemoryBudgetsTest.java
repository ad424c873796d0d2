package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetsTest {
  private static final long HEAP_BYTES = 1L << 30;

  @ParameterizedTest
  @CsvSource({"96, 16, 1024", "4000, 1000, 1024", "65536, 4096, 1280"})
  void sizesTailCacheAndDiskReserveByHeap(long heapMib, long cacheMib, long reservedMib) {
    Settings settings =
        MemoryBudgets.applyDefaults(
            Settings.DEFAULTS.withValue(BrokerSettings.DATA_LOOP_COUNT, 2),
            heapMib << 20,
            Long.MAX_VALUE);

    assertThat(settings.getValue(StorageSettings.CACHE_BYTES)).isEqualTo(cacheMib << 20);
    assertThat(settings.getValue(StorageSettings.RESERVED_BYTES)).isEqualTo(reservedMib << 20);
  }

  @Test
  void raisesTailCacheWithDataLoopCount() {
    Settings settings =
        MemoryBudgets.applyDefaults(
            Settings.DEFAULTS.withValue(BrokerSettings.CORE_COUNT, 32), 64L << 30, Long.MAX_VALUE);

    assertThat(settings.getValue(StorageSettings.CACHE_BYTES)).isEqualTo(8L << 30);
  }

  @Test
  void dividesPerLoopBudgetsAmongTheDataLoops() {
    Settings settings =
        MemoryBudgets.applyDefaults(
            Settings.DEFAULTS.withValue(BrokerSettings.DATA_LOOP_COUNT, 16),
            HEAP_BYTES,
            Long.MAX_VALUE);

    assertThat(16 * settings.getValue(ReplicationSettings.PRODUCER_STATE_BYTES))
        .isLessThan(HEAP_BYTES / 2);
  }

  @Test
  void lowersOnlyTheBudgetsThatAreNotConfigured() {
    Settings settings =
        MemoryBudgets.applyDefaults(
            Settings.DEFAULTS.withValue(ReplicationSettings.RANGE_STATE_BYTES, HEAP_BYTES),
            HEAP_BYTES,
            Long.MAX_VALUE);

    assertThat(settings.getValue(ReplicationSettings.RANGE_STATE_BYTES)).isEqualTo(HEAP_BYTES);
    assertThat(settings.getValue(MetadataSettings.STATE_BYTES)).isLessThan(HEAP_BYTES / 2);
  }

  @Test
  void limitsConnectionsByHeapAndByFileDescriptors() {
    assertThat(
            MemoryBudgets.applyDefaults(Settings.DEFAULTS, 128 << 20, 100_000)
                .getValue(BrokerSettings.MAX_CONNECTIONS))
        .isBetween(10_000, 20_000);
    assertThat(
            MemoryBudgets.applyDefaults(Settings.DEFAULTS, HEAP_BYTES, 4096)
                .getValue(BrokerSettings.MAX_CONNECTIONS))
        .isEqualTo(3072);
  }

  @Test
  void leavesDescriptorsForBrokerAtLowLimit() {
    int clientCount =
        MemoryBudgets.applyDefaults(Settings.DEFAULTS, HEAP_BYTES, 1024)
            .getValue(BrokerSettings.MAX_CONNECTIONS);

    // Connections that have not identified themselves may add an eighth.
    assertThat(1024 - clientCount - clientCount / 8).isBetween(600, 700);
  }

  @Test
  void usesTheDataLoopCountWithWhichTheDirectoryWasFormatted(@TempDir Path directory)
      throws IOException {
    try (var disk = new FileSystemDisk(directory)) {
      IdentityFile.loadIdentity(disk, StorageIdentity.newBuilder().setDataLoopCount(16).build());

      Settings settings =
          IdentityFile.applyDataLoopCount(
              disk, Settings.DEFAULTS.withValue(BrokerSettings.CORE_COUNT, 2));

      assertThat(BrokerConfig.getDataLoopCount(settings)).isEqualTo(16);
    }
  }
}
