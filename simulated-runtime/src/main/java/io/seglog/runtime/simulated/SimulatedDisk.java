package io.seglog.runtime.simulated;

import static java.util.Objects.requireNonNull;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An in-memory file system that distinguishes synced from unsynced data, and injects faults. */
public final class SimulatedDisk implements Disk {
  public static final long DEFAULT_TOTAL_BYTES = 1L << 40;

  /** A copy of all files, as a backup would see them. */
  public static final class Snapshot {
    private final DirectoryTree tree;

    private Snapshot(DirectoryTree tree) {
      this.tree = tree;
    }
  }

  /** Unwinds the task of a process that has ended in the middle of it. */
  private static final class ProcessTerminatedError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final Simulator simulator;
  private final RandomGenerator random;
  private DirectoryTree tree = new DirectoryTree();
  private LatencyRange latency = new LatencyRange(100_000, 1_000_000);
  private long totalBytes = DEFAULT_TOTAL_BYTES;
  private long restoredFreeBytes;
  private double readErrorProbability;
  private double writeErrorProbability;
  private boolean full;
  private boolean hung;
  private long badSectorLatencyNanos;
  private double nanosPerByte;

  /** When the device has transferred the bytes of all operations so far. */
  private long transferEndNanos;

  private final List<Integer> taskTransferSizes = new ArrayList<>();
  private long badSectorDelayNanos;
  private boolean holesSupported = true;
  private boolean restoresOrigins;
  private long nextInodeNumber;
  private long modificationCount;
  private long syncCount;
  private long triggerModificationCount;
  private @Nullable Runnable triggerAction;

  SimulatedDisk(Simulator simulator) {
    this.simulator = simulator;
    random = simulator.splitRandom();
  }

  @Override
  public DiskFile openFile(String path, OpenOption... options) throws IOException {
    List<OpenOption> optionList = List.of(options);
    if (!exists(path) && optionList.contains(OpenOption.CREATE)) {
      createEntry(path, new Inode(false, nextInodeNumber++));
    }
    return new SimulatedFile(this, path, getFile(path), optionList);
  }

  @Override
  public boolean exists(String path) {
    return path.isEmpty() || tree.getInodesByPath().containsKey(path);
  }

  @Override
  public boolean isDirectory(String path) {
    return tree.isDirectory(path);
  }

  @Override
  public FileOrigin readOrigin(String path) throws IOException {
    return new FileOrigin(getFile(path).getNumber(), false);
  }

  @Override
  public List<String> listDirectory(String directory) throws IOException {
    requireDirectory(directory);
    return tree.getInodesByPath().keySet().stream()
        .filter(path -> DirectoryTree.getParentPath(path).equals(directory))
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .toList();
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    if (!exists(directory)) {
      createEntry(directory, new Inode(true, nextInodeNumber++));
    } else if (!tree.isDirectory(directory)) {
      throw new FileAlreadyExistsException(directory);
    }
  }

  @Override
  public void renameFile(String sourcePath, String targetPath) throws IOException {
    getFile(sourcePath);
    requireDirectory(DirectoryTree.getParentPath(targetPath));
    beginModification(sourcePath);
    tree.renameEntry(sourcePath, targetPath);
  }

  @Override
  public void deleteFile(String path) throws IOException {
    if (tree.isDirectory(path) && !listDirectory(path).isEmpty()) {
      throw new DirectoryNotEmptyException(path);
    }
    if (exists(path)) {
      beginModification(path);
      tree.deleteEntry(path);
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    requireDirectory(directory);
    beginModification(directory);
    syncCount++;
    tree.syncDirectory(directory);
  }

  @Override
  public long getFreeBytes() {
    return full ? 0 : Math.max(0, totalBytes - getUsedBytes());
  }

  @Override
  public long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the sum of the file sizes, without holes. */
  public long getUsedBytes() {
    long usedBytes = 0;
    for (Inode inode : tree.getInodesByPath().values()) {
      usedBytes += inode.getContents().getAllocatedBytes();
    }
    return usedBytes;
  }

  /** Returns the sorted paths of the files in all directories. */
  public List<String> listFiles() {
    return tree.getInodesByPath().keySet().stream()
        .filter(path -> !tree.isDirectory(path))
        .toList();
  }

  /** Returns the count of writes, truncations, syncs and directory operations so far. */
  public long getModificationCount() {
    return modificationCount;
  }

  /** Returns the count of file syncs, directory syncs and synchronous writes so far. */
  public long getSyncCount() {
    return syncCount;
  }

  /** Sets the capacity, which is 1 TiB by default. */
  public void setTotalBytes(long totalBytes) {
    this.totalBytes = totalBytes;
    restoredFreeBytes = 0;
  }

  /** Leaves {@code freeBytes} free, now and after each restored snapshot that is larger. */
  public void limitFreeBytes(long freeBytes) {
    totalBytes = getUsedBytes() + freeBytes;
    restoredFreeBytes = freeBytes;
  }

  /** Makes every write that extends a file fail, as if another program had used all space. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Sets whether {@link DiskFile#punchHoles} works, as it does by default. */
  public void setHolesSupported(boolean holesSupported) {
    this.holesSupported = holesSupported;
  }

  /** Sets whether {@link #restoreSnapshot} preserves fingerprints. By default it does not. */
  public void setRestoresOrigins(boolean restoresOrigins) {
    this.restoresOrigins = restoresOrigins;
  }

  /** Sets the range of the duration of a worker task, which is 0.1 to 1 ms by default. */
  public void setLatency(Duration minimum, Duration maximum) {
    latency = new LatencyRange(minimum.toNanos(), maximum.toNanos());
  }

  /** Makes the reads and writes of all workers share one queue, which has no limit by default. */
  public void setBytesPerSecond(long bytesPerSecond) {
    nanosPerByte = 1e9 / (double) bytesPerSecond;
  }

  /** Stops or resumes all workers of the machine, between two tasks. */
  public void setHung(boolean hung) {
    this.hung = hung;
  }

  /**
   * Makes file reads and modifications throw {@link IOException}. As on Linux, a failed sync may
   * discard the unsynced writes of the file, so a second sync that succeeds proves nothing.
   */
  public void setErrorProbabilities(double readErrorProbability, double writeErrorProbability) {
    this.readErrorProbability = readErrorProbability;
    this.writeErrorProbability = writeErrorProbability;
  }

  /**
   * Lets {@code count} more {@linkplain #getModificationCount modifications} complete, and runs
   * {@code action} just before the next. A synchronous write counts as a write and a sync. If the
   * action ends the process, as {@code machine::cutPower} does, the current task stops there. The
   * end of the process cancels an action that has not run.
   */
  public void runAfterModifications(long count, Runnable action) {
    triggerModificationCount = modificationCount + count;
    triggerAction = action;
  }

  /** Cancels the action of {@link #runAfterModifications} if it has not run. */
  public void cancelOperationTrigger() {
    triggerAction = null;
  }

  /** Inverts one random bit of the byte at {@code position}, in the cache and on the medium. */
  public void flipBit(String path, long position) {
    getExistingInode(path).flipBit(position, random.nextInt(Byte.SIZE));
  }

  /** Inverts a bit outside any zero padding. Returns its position, or -1 if all bytes are zero. */
  public long flipRandomBit(String path) {
    long position = getExistingInode(path).getContents().chooseDataPosition(random);
    if (position >= 0) {
      flipBit(path, position);
    }
    return position;
  }

  /** Makes reads of the block that contains {@code position} fail until all of it is rewritten. */
  public void createBadSector(String path, long position) {
    getExistingInode(path).markUnreadable(position);
  }

  /** Sets the time that each read of a bad sector adds to its worker task, by default none. */
  public void setBadSectorLatency(Duration duration) {
    badSectorLatencyNanos = duration.toNanos();
  }

  /** Chooses the position like {@link #flipRandomBit}, and returns it. */
  public long createRandomBadSector(String path) {
    long position = getExistingInode(path).getContents().chooseDataPosition(random);
    if (position >= 0) {
      createBadSector(path, position);
    }
    return position;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(tree.createSyncedCopy(Inode::getNumber));
  }

  /** Rolls all files back. Call it while the machine runs no process. */
  public void restoreSnapshot(Snapshot snapshot) {
    replaceTree(snapshot, restoresOrigins);
  }

  /** As {@link #restoreSnapshot}, for the files themselves and not a copy of them. */
  public void mountSnapshot(Snapshot snapshot) {
    replaceTree(snapshot, /* keepsOrigins= */ true);
  }

  private void replaceTree(Snapshot snapshot, boolean keepsOrigins) {
    tree = snapshot.tree.createSyncedCopy(keepsOrigins ? Inode::getNumber : _ -> nextInodeNumber++);
    totalBytes = Math.max(totalBytes, getUsedBytes() + restoredFreeBytes);
  }

  /** Deletes everything. Call it while the machine runs no process. */
  public void wipeContents() {
    tree = new DirectoryTree();
  }

  @Override
  public String toString() {
    return "simulated-disk";
  }

  boolean supportsHoles() {
    return holesSupported;
  }

  boolean isHung() {
    return hung;
  }

  void recordBadSectorRead() {
    badSectorDelayNanos += badSectorLatencyNanos;
  }

  /** Returns the time spent on bad sectors since the previous call. */
  long takeBadSectorDelayNanos() {
    long delayNanos = badSectorDelayNanos;
    badSectorDelayNanos = 0;
    return delayNanos;
  }

  void recordTransfer(int sizeBytes) {
    if (nanosPerByte > 0 && simulator.getCurrentThread() instanceof SimulatedWorker) {
      taskTransferSizes.add(sizeBytes);
    }
  }

  /** Returns the sizes of the reads and writes since the previous call. */
  List<Integer> takeTransferSizes() {
    List<Integer> sizes = List.copyOf(taskTransferSizes);
    taskTransferSizes.clear();
    return sizes;
  }

  /** Queues the transfers one after another, as a blocking thread does, then runs {@code task}. */
  void awaitTransfers(Iterator<Integer> sizes, Runnable task) {
    if (!sizes.hasNext()) {
      task.run();
      return;
    }
    long nowNanos = simulator.getNanoTime();
    transferEndNanos = Math.max(transferEndNanos, nowNanos) + (long) (nanosPerByte * sizes.next());
    simulator.scheduleNanos(transferEndNanos - nowNanos, () -> awaitTransfers(sizes, task));
  }

  long drawLatencyNanos() {
    return latency.drawNanos(random);
  }

  void resolveUnsyncedData(UnsyncedDataPolicy policy) {
    tree.resolveUnsyncedData(policy, random);
  }

  void beginRead(String path) throws IOException {
    injectFault(path, readErrorProbability);
  }

  void beginModification(String path) throws IOException {
    Runnable action = triggerAction;
    if (action != null && modificationCount >= triggerModificationCount) {
      triggerAction = null;
      action.run();
    }
    modificationCount++;
    injectFault(path, writeErrorProbability);
  }

  void syncFile(String path, Inode inode) throws IOException {
    try {
      beginModification(path);
    } catch (IOException e) {
      inode.resolveUnsyncedChanges(UnsyncedDataPolicy.choosePolicy(random), random);
      throw e;
    }
    syncCount++;
    inode.syncChanges();
  }

  private void injectFault(String path, double errorProbability) throws IOException {
    SimulatedThread thread = simulator.getCurrentThread();
    if (thread != null && !thread.process.isAlive()) {
      throw new ProcessTerminatedError();
    }
    if (errorProbability > 0 && random.nextDouble() < errorProbability) {
      throw new IOException(path + ": Input/output error");
    }
  }

  private void createEntry(String path, Inode inode) throws IOException {
    requireDirectory(DirectoryTree.getParentPath(path));
    beginModification(path);
    tree.createEntry(path, inode);
  }

  private Inode getFile(String path) throws NoSuchFileException {
    if (!exists(path) || tree.isDirectory(path)) {
      throw new NoSuchFileException(path);
    }
    return getExistingInode(path);
  }

  private Inode getExistingInode(String path) {
    return requireNonNull(tree.getInodesByPath().get(path), () -> "path=" + path + " is absent");
  }

  private void requireDirectory(String directory) throws NoSuchFileException {
    if (!tree.isDirectory(directory)) {
      throw new NoSuchFileException(directory);
    }
  }
}
