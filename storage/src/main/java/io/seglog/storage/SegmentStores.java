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
                result.flatMap(state ->
                    checkOwner(
                        new LogStore(context, state.store, worker, state.reading),
                        directory,
                        loopIndex,
                        loopCount))),
        error ->
            callback.accept(
                Result.ofFailure(
                    ErrorCode.STORAGE_FAILED,
                    "cannot open store %s: %s".formatted(directory.path(), error))));
  }

  /** Returns whether the directory of a data loop has a store, however damaged. Blocks. */
  public static boolean hasStore(Disk disk, int loopIndex) throws IOException {
    return StoreRecovery.hasStore(new StoreDirectory(disk, getDirectoryName(loopIndex)));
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

  /** A store that release 0.4 has written shows its data loop only by its ranges. */
  private static Result<SegmentStore> checkOwner(
      SegmentStore store, StoreDirectory directory, int loopIndex, int loopCount) {
    return store.listSegments().stream()
        .map(replica -> replica.getSegmentId().rangeId().getLoopIndex(loopCount))
        .filter(ownerIndex -> ownerIndex != loopIndex)
        .findFirst()
        .map(ownerIndex ->
            Result.<SegmentStore>ofFailure(
                ErrorCode.STORAGE_FAILED,
                "store %s has the replicas of %s. Mount each volume at its own path."
                    .formatted(directory.path(), getDirectoryName(ownerIndex))))
        .orElse(Result.ofValue(store));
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
