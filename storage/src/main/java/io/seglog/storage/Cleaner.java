package io.seglog.storage;

import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the extents that {@link CleaningPolicy} selects into pack files, one file at a time. */
final class Cleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(Cleaner.class);
  private static final int RETRY_TICK_COUNT = 40;

  private final StoreContext context;
  private final Inventory inventory;
  private final DiskSpace space;
  private final Runnable backlogListener;
  private final CleaningPolicy policy;
  private final Consumer<Replica> damageHandler;
  private final Consumer<IOException> errorHandler;
  private final DiskWorker worker;
  private boolean running;
  private boolean backlogged;
  private boolean closed;
  private int remainingRetryTicks;

  Cleaner(
      StoreContext context,
      Inventory inventory,
      DiskSpace space,
      Consumer<Replica> damageHandler,
      Consumer<IOException> errorHandler,
      Runnable backlogListener) {
    this.context = context;
    this.inventory = inventory;
    this.space = space;
    this.errorHandler = errorHandler;
    this.backlogListener = backlogListener;
    this.damageHandler = damageHandler;
    policy = new CleaningPolicy(context.limits(), inventory, space);
    worker = context.createWorker("cleaner");
  }

  /** {@code appendedBytes} is the payload that the log took since the previous tick. */
  void handleTick(long appendedBytes) {
    policy.handleTick(appendedBytes);
    if (remainingRetryTicks > 0) {
      remainingRetryTicks--;
    } else {
      startPass();
    }
  }

  /** Returns whether appends must wait for the running pass. */
  boolean isBacklogged() {
    return backlogged;
  }

  void close(Runnable callback) {
    closed = true;
    worker.awaitTasks(callback);
  }

  private void startPass() {
    List<Extent> sources = running || closed ? List.of() : policy.selectExtents();
    if (sources.isEmpty()) {
      return;
    }
    running = true;
    backlogged = policy.isBacklogged();
    sources.forEach(extent -> extent.file.readerCount++);
    DataFile packFile = inventory.allocateFile(FileType.PACK);
    worker.submitQuery(
        () -> new PackWriter(context, packFile, inventory.getFileTag(packFile)).writePack(sources),
        outcome -> {
          if (outcome.damagedSegmentNumbers().isEmpty()) {
            publishPack(packFile, outcome.extents(), sources);
          } else {
            reportDamage(outcome.damagedSegmentNumbers());
            finishPass(sources);
          }
        },
        error -> {
          scheduleRetry(error);
          finishPass(sources);
        });
  }

  /**
   * Makes the pack file visible to recovery. An error here stops the store: the file may exist, and
   * a retry could write extents that partly overlap its own.
   */
  private void publishPack(DataFile packFile, List<Extent> extents, List<Extent> sources) {
    worker.submitTask(
        () -> {
          context.directory().changeFileType(packFile.number, FileType.PARTIAL_PACK, FileType.PACK);
          context.directory().syncEntries();
        },
        () -> {
          attachExtents(packFile, extents);
          finishPass(sources);
        },
        errorHandler);
  }

  private void attachExtents(DataFile packFile, List<Extent> extents) {
    context.metrics().cleanerPasses.increment();
    inventory.checkpointedFiles.add(packFile);
    for (Extent extent : extents) {
      Replica replica = inventory.findReplica(extent.segmentNumber);
      if (replica != null) {
        replica.putExtent(extent);
      }
    }
  }

  private void reportDamage(Set<Long> segmentNumbers) {
    for (long segmentNumber : segmentNumbers) {
      Replica replica = inventory.findReplica(segmentNumber);
      if (replica != null) {
        damageHandler.accept(replica);
      }
    }
  }

  private void finishPass(List<Extent> sources) {
    running = false;
    backlogged = false;
    sources.forEach(extent -> extent.file.readerCount--);
    space.reclaimFiles();
    // With little space, the next pass waits for a tick, by which time the sources are deleted.
    if (remainingRetryTicks == 0 && !space.isLow()) {
      startPass();
    }
    backlogListener.run();
  }

  /** A failed pass changed no source, and its retry writes a new file, so the store continues. */
  private void scheduleRetry(IOException error) {
    LOGGER.warn(
        "The cleaner of {} failed and will retry: {}",
        context.directory().path(),
        error.toString());
    context.metrics().ioErrors.increment();
    remainingRetryTicks = RETRY_TICK_COUNT;
  }
}
