package io.seglog.server.operations;

import io.seglog.runtime.EventLoop;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.server.Broker;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Reads one block from the device every few seconds, because an idle store notices no failure. */
final class DiskProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Some may be absent or on bad sectors. Files in subdirectories may be on another volume. */
  private static final List<String> PROBED_PATHS =
      List.of("identity", "identity-copy", "membership.hints", "producers-0");

  private final Disk disk;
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
        boolean isReadable = PROBED_PATHS.stream().anyMatch(this::tryRead);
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

  private boolean tryRead(String path) {
    try (DiskFile file = disk.openFile(path, Disk.OpenOption.DIRECT)) {
      return file.read(block.clear().limit(Disk.BLOCK_SIZE_BYTES), 0) > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
