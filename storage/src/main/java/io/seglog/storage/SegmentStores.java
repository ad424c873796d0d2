package io.seglog.storage;

import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreMetrics;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.recovery.StoreRecovery;
import io.seglog.storage.space.DiskSpace;
import java.io.IOException;
import java.util.function.Consumer;

/** Opens segment stores. */
public final class SegmentStores {
  private record RecoveredState(StoreRecovery.RecoveredStore store, DiskSpace.Reading reading) {}

  private SegmentStores() {}

  /**
   * Creates or recovers the store of one data loop, in the directory {@code segments-<loopIndex>}.
   * Call it on the loop of {@code environment}, where {@code callback} runs later. Fails with
   * {@code STORAGE_FAILED} after an I/O error, and with {@code DATA_DAMAGED} if damage makes it
   * unknown which replicas the store holds.
   */
  public static void openStore(
      Host host,
      Environment environment,
      Disk disk,
      Settings settings,
      int loopIndex,
      int loopCount,
      Consumer<Result<SegmentStore>> callback) {
    var directory = new StoreDirectory(disk, getDirectoryName(loopIndex));
    var context =
        new StoreContext(
            host,
            environment,
            directory,
            StorageSettings.deriveLimits(settings, loopCount),
            new StoreMetrics(environment.metrics()));
    long newSalt = environment.random().nextLong();
    DiskWorker worker = context.createWorker("maintenance");
    worker.submitQuery(
        () -> recoverState(context, newSalt),
        result ->
            callback.accept(
                result.map(state -> new LogStore(context, state.store, worker, state.reading))),
        error ->
            callback.accept(
                Result.ofFailure(
                    ErrorCode.STORAGE_FAILED,
                    "cannot open store %s: %s".formatted(directory.path(), error))));
  }

  /** Makes a closed store verify all its records when it opens, as after a restore. Blocks. */
  public static void markAsRestored(Disk disk, int loopIndex) throws IOException {
    StoreRecovery.markAsCopy(new StoreDirectory(disk, getDirectoryName(loopIndex)));
  }

  /** Returns whether a closed store shows that it is a copy of the one that last ran. Blocks. */
  public static boolean isCopy(Disk disk, int loopIndex) throws IOException {
    return StoreRecovery.isCopy(new StoreDirectory(disk, getDirectoryName(loopIndex)));
  }

  public static String getDirectoryName(int loopIndex) {
    return "segments-" + loopIndex;
  }

  private static Result<RecoveredState> recoverState(StoreContext context, long newSalt)
      throws IOException {
    try {
      return Result.ofValue(
          new RecoveredState(
              StoreRecovery.recoverStore(context, newSalt),
              DiskSpace.Reading.measureDisk(context.directory())));
    } catch (MalformedDataException e) {
      return Result.ofFailure(
          ErrorCode.DATA_DAMAGED,
          "store %s is damaged: %s".formatted(context.directory().path(), e.getMessage()));
    }
  }
}
