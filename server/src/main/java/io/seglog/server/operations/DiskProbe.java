package io.seglog.server.operations;

import io.seglog.runtime.EventLoop;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.server.Broker;
import io.seglog.server.BrokerContext;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Reads one block from each volume every few seconds, because an idle store notices no failure. */
final class DiskProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_PROBED_FILE_COUNT = 16;

  /** The catalogs and origin marker of an empty store can be on bad sectors of a working volume. */
  private static final int MIN_CONCLUSIVE_FILE_COUNT = 4;

  /** Some may be absent or on bad sectors. Files in subdirectories may be on another volume. */
  private static final List<String> PROBED_PATHS =
      List.of("identity", "identity-copy", "membership.hints", "producers-0");

  private final Disk disk;

  /** Each may be a volume of its own. */
  private final List<String> subdirectories;

  /** The last readable file of each subdirectory, which saves a listing. Used on the worker. */
  private final Map<String, String> probedPathsByDirectory = new HashMap<>();

  private final EventLoop eventLoop;
  private final Executor worker;
  private final long hungTimeoutNanos;
  private final ByteBuffer block =
      ByteBuffer.allocateDirect(2 * Disk.BLOCK_SIZE_BYTES).alignedSlice(Disk.BLOCK_SIZE_BYTES);
  private long sinceStartNanos;
  private boolean reading;
  private boolean failed;

  DiskProbe(Broker broker) {
    disk = broker.context().disk();
    subdirectories = BrokerContext.listSubdirectories(broker.dataLoops().size());
    eventLoop = broker.getEventLoop();
    worker = broker.context().host().createWorker("disk-probe");
    hungTimeoutNanos = broker.context().settings().getValue(StorageSettings.HUNG_TIMEOUT);
  }

  /** Starts a read if one is due. Returns whether the last one has failed or hangs. */
  boolean sampleFailure(long elapsedNanos) {
    sinceStartNanos += elapsedNanos;
    if (!reading && sinceStartNanos >= INTERVAL_NANOS) {
      reading = true;
      sinceStartNanos = 0;
      worker.execute(() -> {
        boolean isReadable =
            PROBED_PATHS.stream().anyMatch(this::tryRead)
                && subdirectories.stream().allMatch(this::tryReadAnyFile);
        eventLoop.execute(() -> {
          reading = false;
          failed = !isReadable;
        });
      });
    }
    return getHealth() != SegmentStore.Health.HEALTHY;
  }

  SegmentStore.Health getHealth() {
    if (failed) {
      return SegmentStore.Health.FAILED;
    }
    return reading && sinceStartNanos > hungTimeoutNanos
        ? SegmentStore.Health.HUNG
        : SegmentStore.Health.HEALTHY;
  }

  private boolean tryReadAnyFile(String directory) {
    String lastPath = probedPathsByDirectory.get(directory);
    if (lastPath != null && tryRead(lastPath)) {
      return true;
    }
    try {
      List<String> names = disk.listDirectory(directory);
      // The catalogs sort last, and are never deleted.
      Optional<String> readablePath =
          names.reversed().stream()
              .limit(MAX_PROBED_FILE_COUNT)
              .map(name -> directory + "/" + name)
              .filter(this::tryRead)
              .findFirst();
      readablePath.ifPresent(path -> probedPathsByDirectory.put(directory, path));
      return readablePath.isPresent()
          || (names.size() < MIN_CONCLUSIVE_FILE_COUNT
              && tryWriteAndRead(directory + "/probe.tmp"));
    } catch (IOException e) {
      return false;
    }
  }

  private boolean tryWriteAndRead(String path) throws IOException {
    try (DiskFile file =
        disk.openFile(
            path, Disk.OpenOption.CREATE, Disk.OpenOption.DIRECT, Disk.OpenOption.SYNC_WRITES)) {
      file.write(block.clear().limit(Disk.BLOCK_SIZE_BYTES), 0);
      return tryRead(path);
    } finally {
      disk.deleteFile(path);
    }
  }

  private boolean tryRead(String path) {
    try (DiskFile file = disk.openFile(path, Disk.OpenOption.DIRECT)) {
      return file.read(block.clear().limit(Disk.BLOCK_SIZE_BYTES), 0) > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
