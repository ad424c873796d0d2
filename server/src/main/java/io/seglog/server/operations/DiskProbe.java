package io.seglog.server.operations;

import io.seglog.runtime.Clock;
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
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one block from each volume every few seconds, and writes one to the volumes in turn,
 * because an idle store notices no failure.
 */
final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_PROBED_FILE_COUNT = 16;

  /** The catalogs and markers of an empty store can be on bad sectors of a working volume. */
  private static final int MIN_CONCLUSIVE_FILE_COUNT = 5;

  /** On a fuller disk, the creation of a file could wait for space. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  /** Some may be absent or on bad sectors. Files in subdirectories may be on another volume. */
  private static final List<String> PROBED_PATHS =
      List.of("identity", "identity-copy", "membership.hints", "producers-0");

  /** Runs on the worker. */
  private interface Step {
    void run() throws IOException;
  }

  private final Disk disk;

  /** Each may be a volume of its own. */
  private final List<String> subdirectories;

  private final Executor eventLoop;
  private final Executor worker;
  private final Clock clock;
  private final long hungTimeoutNanos;

  /** Set at the start of each read or write, to which the timeout applies separately. */
  private final AtomicBoolean hasProgressed = new AtomicBoolean();

  // Used on the worker.
  private final ByteBuffer block =
      ByteBuffer.allocateDirect(2 * Disk.BLOCK_SIZE_BYTES).alignedSlice(Disk.BLOCK_SIZE_BYTES);
  private final Map<String, String> readablePathsByDirectory = new HashMap<>();
  private int writtenDirectoryIndex;
  private volatile boolean lacksSpace;

  /** The shorter of the last two write probes, which ignores a single slow one. */
  private long syncNanos;

  private long lastSyncNanos;
  private long sinceStartNanos;
  private long sinceProgressNanos;
  private boolean running;
  private boolean failed;

  DiskProbe(
      Disk disk,
      List<String> subdirectories,
      Executor eventLoop,
      Executor worker,
      Clock clock,
      long hungTimeoutNanos) {
    this.disk = disk;
    this.subdirectories = subdirectories;
    this.eventLoop = eventLoop;
    this.worker = worker;
    this.clock = clock;
    this.hungTimeoutNanos = hungTimeoutNanos;
  }

  static DiskProbe createForBroker(Broker broker) {
    return new DiskProbe(
        broker.context().disk(),
        BrokerContext.listSubdirectories(broker.dataLoops().size()),
        broker.getEventLoop(),
        broker.context().host().createWorker("disk-probe"),
        broker.controlLoop().environment().clock(),
        broker.context().settings().getValue(StorageSettings.HUNG_TIMEOUT));
  }

  /** Starts a probe if one is due. Returns whether the last one has failed or hangs. */
  boolean sampleFailure(long elapsedNanos) {
    sinceStartNanos += elapsedNanos;
    sinceProgressNanos = hasProgressed.getAndSet(false) ? 0 : sinceProgressNanos + elapsedNanos;
    if (!running && sinceStartNanos >= INTERVAL_NANOS) {
      running = true;
      sinceStartNanos = 0;
      sinceProgressNanos = 0;
      runStep(this::readVolumes, this::startWriteProbe);
    }
    return getHealth() != SegmentStore.Health.HEALTHY;
  }

  /** Returns the recent duration of a synced write, which is known even if the stores are idle. */
  long getSyncNanos() {
    return syncNanos;
  }

  /** Returns whether a file that grows would now wait for space, also on an idle broker. */
  boolean lacksSpace() {
    return lacksSpace;
  }

  SegmentStore.Health getHealth() {
    if (failed) {
      return SegmentStore.Health.FAILED;
    }
    return running && sinceProgressNanos > hungTimeoutNanos
        ? SegmentStore.Health.HUNG
        : SegmentStore.Health.HEALTHY;
  }

  private void startWriteProbe() {
    long startNanos = clock.getNanoTime();
    runStep(
        this::writeNextVolume,
        () -> {
          long durationNanos = clock.getNanoTime() - startNanos;
          syncNanos = Math.min(durationNanos, lastSyncNanos);
          lastSyncNanos = durationNanos;
          finishProbe(null);
        });
  }

  private void runStep(Step step, Runnable onSuccess) {
    worker.execute(() -> {
      try {
        step.run();
        eventLoop.execute(onSuccess);
      } catch (IOException e) {
        eventLoop.execute(() -> finishProbe(e));
      }
    });
  }

  private void finishProbe(@Nullable IOException error) {
    if (error != null && !failed) {
      LOG.warn("data directory {} has failed its probe: {}", disk, error.toString());
    }
    running = false;
    failed = error != null;
  }

  private void readVolumes() throws IOException {
    if (PROBED_PATHS.stream().noneMatch(this::tryRead)) {
      throw new IOException("none of paths=" + PROBED_PATHS + " is readable");
    }
    for (String directory : subdirectories) {
      readAnyFile(directory);
    }
  }

  /** The index stays at a directory that fails. */
  private void writeNextVolume() throws IOException {
    writeAndRead(subdirectories.get(writtenDirectoryIndex));
    writtenDirectoryIndex = (writtenDirectoryIndex + 1) % subdirectories.size();
  }

  private void readAnyFile(String directory) throws IOException {
    String lastPath = readablePathsByDirectory.get(directory);
    if (lastPath != null && tryRead(lastPath)) {
      return;
    }
    List<String> names =
        disk.listDirectory(directory).stream()
            .filter(name -> !name.equals(Disk.PROBE_FILE_NAME))
            .toList();
    // The catalogs sort last, and are never deleted.
    Optional<String> readablePath =
        names.reversed().stream()
            .limit(MAX_PROBED_FILE_COUNT)
            .map(name -> directory + "/" + name)
            .filter(this::tryRead)
            .findFirst();
    if (readablePath.isPresent()) {
      readablePathsByDirectory.put(directory, readablePath.get());
    } else if (names.size() < MIN_CONCLUSIVE_FILE_COUNT) {
      writeAndRead(directory);
    } else {
      throw new IOException("no probed file of directory=" + directory + " is readable");
    }
  }

  /** A full disk is no failure: it still serves reads and deletes. */
  private void writeAndRead(String directory) throws IOException {
    lacksSpace = disk.getFreeBytes() < MIN_FREE_BYTES;
    if (lacksSpace) {
      return;
    }
    String path = directory + "/" + Disk.PROBE_FILE_NAME;
    hasProgressed.set(true);
    try (DiskFile file =
        disk.openFile(
            path,
            Disk.OpenOption.CREATE,
            Disk.OpenOption.DIRECT,
            Disk.OpenOption.SYNC_WRITES,
            Disk.OpenOption.FAIL_IF_FULL)) {
      file.write(block.clear().limit(Disk.BLOCK_SIZE_BYTES), 0);
      if (!tryRead(path)) {
        throw new IOException("path=" + path + " is unreadable after a write");
      }
    } catch (IOException e) {
      if (!Disk.isExhaustion(e)) {
        throw e;
      }
      lacksSpace = true;
    } finally {
      hasProgressed.set(true);
      disk.deleteFile(path);
    }
  }

  private boolean tryRead(String path) {
    hasProgressed.set(true);
    try (DiskFile file = disk.openFile(path, Disk.OpenOption.DIRECT)) {
      return file.read(block.clear().limit(Disk.BLOCK_SIZE_BYTES), 0) > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
