package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.runtime.system.SystemHost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a store with real threads, direct buffers and direct I/O, which the simulator lacks. */
final class FileSystemStoreTest {
  private static final int SEGMENT_COUNT = 10;

  private final StoreFixture batchSource = new StoreFixture(1);

  /** The reserve exceeds the free space, so the cleaner starts at once to remove frame padding. */
  private final Settings settings =
      batchSource
          .settings
          .withValue(StorageSettings.FILE_BYTES, "16KiB")
          .withValue(StorageSettings.RESERVED_BYTES, Long.MAX_VALUE);

  private final CompletableFuture<Void> hostFailure = new CompletableFuture<>();
  private final SystemHost host = new SystemHost(hostFailure::completeExceptionally);
  private final Environment environment = host.createEnvironment("data");
  private final List<byte[]> batches = new ArrayList<>();

  @Test
  @Timeout(300)
  void readsLogAndPackFilesAfterReopening(@TempDir Path directory) throws Exception {
    try (host;
        var disk = new FileSystemDisk(directory)) {
      SegmentStore store = openStore(disk);
      while (host.getMetrics().getValue("storage_cleaner_passes") == 0) {
        Result<Empty> result = awaitResult(callback -> appendRound(store, callback));
        assertThat(result.isSuccess()).isTrue();
      }
      closeStore(store);

      SegmentStore reopenedStore = openStore(disk);

      for (int i = 0; i < batches.size(); i++) {
        assertThat(readBatch(reopenedStore, i % SEGMENT_COUNT, i / SEGMENT_COUNT))
            .isEqualTo(batches.get(i));
      }
      closeStore(reopenedStore);
    }
  }

  /** Only the first start after a restore reads the cataloged files. */
  @ParameterizedTest
  @CsvSource({
    "'chmod -R g+w data && mv data moved && mv moved data', false",
    "'rm -r data && cp -R backup data', true",
    "'rm -r data && cp -Rp backup data', true",
    "'cp -R backup/. data', true",
    "'touch -m -t 200001010000 data/segments-0/catalog', true"
  })
  @EnabledOnOs(OS.LINUX)
  @Timeout(300)
  void detectsRestore(String command, boolean isRestore, @TempDir Path directory) throws Exception {
    Path dataDirectory = directory.resolve("data");
    try (host) {
      try (var disk = new FileSystemDisk(dataDirectory)) {
        SegmentStore store = openStore(disk);
        this.<Result<Empty>>awaitResult(callback -> appendRound(store, callback));
        closeStore(store);
        Files.setLastModifiedTime(dataDirectory.resolve("lock"), FileTime.fromMillis(0));
        assumeTrue(
            !command.startsWith("touch") || disk.readOrigin("lock").isKnownCopy(),
            "the file system has no creation times");
      }
      measureRecoveryReadBytes(dataDirectory);

      var shell = new ProcessBuilder("sh", "-c", "sleep 0.1 && cp -Rp data backup && " + command);
      assertThat(shell.directory(directory.toFile()).start().waitFor()).isZero();

      assertThat(measureRecoveryReadBytes(dataDirectory) > 0).isEqualTo(isRestore);
      assertThat(measureRecoveryReadBytes(dataDirectory)).isZero();
    }
  }

  private long measureRecoveryReadBytes(Path directory) throws Exception {
    long initialBytes = host.getMetrics().getValue("storage_read_bytes");
    try (var disk = new FileSystemDisk(directory)) {
      closeStore(openStore(disk));
    }
    return host.getMetrics().getValue("storage_read_bytes") - initialBytes;
  }

  private void appendRound(SegmentStore store, Consumer<Result<Empty>> callback) {
    for (int i = store.listSegments().size(); i < SEGMENT_COUNT; i++) {
      store.createSegment(StoreFixture.createSegmentId(i), 0);
    }
    for (StoredSegment segment : store.listSegments()) {
      batches.add(batchSource.createBatch(segment.getEndOffset(), 1, 400, 0));
      segment.appendBatch(StoreFixture.wrapBatch(batches.getLast()));
    }
    store.awaitDurability(callback);
  }

  private byte[] readBatch(SegmentStore store, int rangeIndex, long offset) throws Exception {
    return awaitResult(callback ->
        store
            .findSegment(StoreFixture.createSegmentId(rangeIndex))
            .readBatches(
                offset,
                offset + 1,
                1,
                result -> callback.accept(ByteBufUtil.getBytes(result.getValue()))));
  }

  private SegmentStore openStore(FileSystemDisk disk) throws Exception {
    return this.<Result<SegmentStore>>awaitResult(
            callback -> SegmentStores.openStore(host, environment, disk, settings, 0, 1, callback))
        .getValue();
  }

  private void closeStore(SegmentStore store) throws Exception {
    awaitResult(callback -> store.close(() -> callback.accept(true)));
  }

  private <T> T awaitResult(Consumer<Consumer<T>> operation) throws Exception {
    var result = new CompletableFuture<T>();
    environment.eventLoop().execute(() -> operation.accept(result::complete));
    CompletableFuture.anyOf(result, hostFailure).get();
    return result.get();
  }
}
