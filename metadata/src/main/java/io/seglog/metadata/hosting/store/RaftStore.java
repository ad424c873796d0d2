package io.seglog.metadata.hosting.store;

import io.seglog.protocol.message.raft.JournalBatch;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.raft.RaftSnapshot;
import io.seglog.raft.StoredState;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the writes of all shard replicas in submission order on one worker. Records that are
 * submitted during a write share the next fsync. After an I/O error no further write completes.
 */
public final class RaftStore {
  /** The directory of all Raft files, relative to the data directory. */
  public static final String DIRECTORY = "raft";

  /** A write that runs for this many ticks marks the disk as stalled. */
  private static final int STALL_TICKS = 15;

  private static final int MAX_JOURNAL_GROWTH_BYTES = 512 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(RaftStore.class);

  /** The host of the replicas. */
  public interface Owner {
    /** Returns, for each shard with stored state, a record that replaces all earlier ones. */
    SortedMap<Integer, RaftRecord> createCheckpoints();

    /** Called at most once. */
    void onStorageFailure(IOException cause);
  }

  /** A blocking operation for the worker. */
  public interface DiskWrite {
    void run() throws IOException;
  }

  private record QueuedWrite(DiskWrite write, List<Runnable> callbacks) {}

  private record OpenBatch(JournalBatch.Builder records, List<Runnable> callbacks) {}

  private final EventLoop eventLoop;
  private final Executor worker;
  private final RaftFiles files;
  private final long minRewriteBytes;
  private final Owner owner;
  private final LongAdder rewriteCount;
  private final LongAdder stallCount;
  private final LongAdder failureCount;

  /** The first element is running, or has failed. Each replica limits its own share. */
  private final Deque<QueuedWrite> queue = new ArrayDeque<>();

  /** The batch at the end of the queue, until it starts. */
  private @Nullable OpenBatch openBatch;

  private long rewriteThresholdBytes;
  private int currentWriteTicks;
  private boolean failed;

  /**
   * The journal is rewritten at {@code minRewriteBytes} plus twice its size after the last time.
   */
  public RaftStore(
      Environment environment, Executor worker, Disk disk, long minRewriteBytes, Owner owner) {
    this.worker = worker;
    this.minRewriteBytes = minRewriteBytes;
    this.owner = owner;
    eventLoop = environment.eventLoop();
    Metrics metrics = environment.metrics();
    rewriteCount = metrics.registerCounter("raft_journal_rewrites", "Compactions of the journal.");
    stallCount = metrics.registerCounter("raft_disk_stalls", "Raft writes that stalled.");
    failureCount = metrics.registerCounter("raft_disk_failures", "Raft writes that failed.");
    LongAdder damageCount =
        metrics.registerCounter("raft_damaged_files", "Damaged Raft files found at startup.");
    files =
        new RaftFiles(
            disk,
            new SplittableRandom(environment.random().nextLong()),
            path -> {
              damageCount.increment();
              LOG.warn("File {} is damaged; its shards will be repaired from other members", path);
            });
  }

  /** Reads the state of each shard by id, and makes it durable. Blocks; must be the first call. */
  public SortedMap<Integer, StoredState> recoverStates() throws IOException {
    SortedMap<Integer, StoredState> states = files.readStates();
    SortedMap<Integer, RaftRecord> checkpoints = new TreeMap<>();
    states.forEach((shardId, state) -> checkpoints.put(shardId, state.checkpoint()));
    files.replaceJournal(checkpoints);
    resetRewriteThreshold();
    return states;
  }

  public boolean hasFailed() {
    return failed;
  }

  /** Returns false after an I/O error and during a stalled write. */
  public boolean isHealthy() {
    return !failed && currentWriteTicks < STALL_TICKS;
  }

  public void onTick() {
    if (!queue.isEmpty() && isHealthy() && ++currentWriteTicks == STALL_TICKS) {
      stallCount.increment();
    }
  }

  public void writeRecord(int shardId, RaftRecord record, Runnable onDurable) {
    OpenBatch batch = openBatch != null ? openBatch : startBatch();
    RaftFiles.addRecord(batch.records(), shardId, record);
    batch.callbacks().add(onDurable);
  }

  public void writeSnapshot(int shardId, RaftSnapshot snapshot) {
    enqueueWrite(() -> files.writeSnapshot(shardId, snapshot), List.of());
  }

  /** Replaces the log and the snapshot of a shard with {@code tombstone}. */
  public void writeTombstone(int shardId, StoredState tombstone) {
    writeRecord(shardId, tombstone.checkpoint(), () -> {});
    enqueueWrite(() -> files.deleteSnapshot(shardId), List.of());
  }

  /** Runs {@code write} on the worker, and then, unless it fails, {@code onDone} on the loop. */
  public void submitWrite(DiskWrite write, Runnable onDone) {
    enqueueWrite(write, List.of(onDone));
  }

  private OpenBatch startBatch() {
    var batch = new OpenBatch(JournalBatch.newBuilder(), new ArrayList<>());
    int growthBytes = (int) Math.min(minRewriteBytes / 16, MAX_JOURNAL_GROWTH_BYTES);
    enqueueWrite(() -> files.appendBatch(batch.records().build(), growthBytes), batch.callbacks());
    openBatch = batch;
    return batch;
  }

  private void enqueueWrite(DiskWrite write, List<Runnable> callbacks) {
    openBatch = null;
    queue.add(new QueuedWrite(write, callbacks));
    if (queue.size() == 1) {
      // Deferred, so that the other replicas of this loop iteration join the batch.
      eventLoop.execute(this::startFirstWrite);
    }
  }

  private void startFirstWrite() {
    if (queue.size() == 1) {
      openBatch = null;
    }
    DiskWrite write = queue.element().write();
    worker.execute(() -> {
      try {
        write.run();
        eventLoop.execute(this::completeFirstWrite);
      } catch (IOException e) {
        eventLoop.execute(() -> failStore(e));
      }
    });
  }

  /** The worker is idle during this call, so the loop may read the journal's size. */
  private void completeFirstWrite() {
    currentWriteTicks = 0;
    queue.element().callbacks().forEach(Runnable::run);
    if (files.getJournalBytes() >= rewriteThresholdBytes) {
      rewriteThresholdBytes = Long.MAX_VALUE;
      rewriteCount.increment();
      SortedMap<Integer, RaftRecord> checkpoints = owner.createCheckpoints();
      submitWrite(() -> files.replaceJournal(checkpoints), this::resetRewriteThreshold);
    }
    queue.remove();
    if (!queue.isEmpty()) {
      startFirstWrite();
    }
  }

  private void resetRewriteThreshold() {
    rewriteThresholdBytes = minRewriteBytes + 2 * files.getJournalBytes();
  }

  private void failStore(IOException cause) {
    failed = true;
    failureCount.increment();
    LOG.error(
        "A Raft write failed; the shard replicas of this broker stop until it restarts", cause);
    owner.onStorageFailure(cause);
  }
}
