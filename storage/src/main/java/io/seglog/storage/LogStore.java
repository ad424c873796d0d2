package io.seglog.storage;

import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.ReadBufferPool;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import io.seglog.storage.log.BatchRun;
import io.seglog.storage.log.DiskPacer;
import io.seglog.storage.log.LogIndexer;
import io.seglog.storage.log.MaintenanceBacklog;
import io.seglog.storage.log.PageAllocator;
import io.seglog.storage.log.SharedLog;
import io.seglog.storage.log.TailCache;
import io.seglog.storage.read.ReadScheduler;
import io.seglog.storage.recovery.Checkpointer;
import io.seglog.storage.recovery.ReplicaExtender;
import io.seglog.storage.recovery.StoreRecovery;
import io.seglog.storage.space.BulkFiles;
import io.seglog.storage.space.Cleaner;
import io.seglog.storage.space.CleaningPolicy;
import io.seglog.storage.space.DiskSpace;
import io.seglog.storage.space.HolePuncher;
import io.seglog.storage.space.UsageCounter;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link SegmentStore} whose segments share all files. It wires the parts of the store. */
final class LogStore implements SegmentStore, SharedLog.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
  private static final int FORCED_CHECKPOINT_PERIOD_TICKS = 2 * StoreLimits.TICKS_PER_SECOND;

  final StoreContext context;
  final TailCache cache;
  final SharedLog log;
  final ReadScheduler reads;
  final BatchRun appendedRun = new BatchRun();
  private final ReadBufferPool readBuffers;
  private final Inventory inventory;
  private final DiskWorker maintenanceWorker;
  private final MaintenanceBacklog maintenanceBacklog;
  private final LogIndexer indexer;
  private final BulkFiles bulkFiles;
  private final Checkpointer checkpointer;
  private final DiskSpace space;
  private final UsageCounter usageCounter;
  private final HolePuncher holePuncher;
  private final CleaningPolicy cleaningPolicy;
  private final Cleaner cleaner;
  private final ReplicaExtender extender;
  private final Cancellable timer;
  private final Map<SegmentId, SegmentHandle> publishedSegments;

  // A listener may add another listener.
  private final List<Runnable> commitListeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<StoredSegment>> damageListeners = new CopyOnWriteArrayList<>();

  LogStore(
      StoreContext context,
      StoreRecovery.RecoveredStore recoveredStore,
      DiskWorker maintenanceWorker,
      DiskSpace.Reading reading) {
    this.context = context;
    inventory = recoveredStore.inventory();
    this.maintenanceWorker = maintenanceWorker;
    readBuffers = new ReadBufferPool(context.environment().allocator(), context.limits());
    cache =
        new TailCache(new PageAllocator(context, maintenanceWorker), readBuffers, context.limits());
    maintenanceBacklog = new MaintenanceBacklog(context.limits().getMaxMaintenanceBytes());
    log = new SharedLog(context, inventory, cache, maintenanceWorker, maintenanceBacklog, this);
    reads =
        new ReadScheduler(
            context,
            inventory.files,
            readBuffers,
            new DiskPacer(context, log),
            this::markDamaged,
            this::handleReadError);
    indexer =
        new LogIndexer(
            context.limits(), inventory.files.indexes, cache, maintenanceWorker, log::failLog);
    bulkFiles = new BulkFiles(context, inventory, cache, maintenanceWorker);
    checkpointer = new Checkpointer(context, recoveredStore, maintenanceWorker, log::failLog);
    space =
        new DiskSpace(
            context, inventory.files, log, maintenanceWorker, reading, this::handleProgress);
    usageCounter = new UsageCounter(inventory, space, maintenanceWorker, this::handleReadError);
    holePuncher =
        new HolePuncher(context, inventory, space, log, maintenanceWorker, this::handleReadError);
    cleaningPolicy = new CleaningPolicy(context.limits(), inventory.files, cache, space);
    cleaner = new Cleaner(context, inventory, space, log, cache, cleaningPolicy, this::markDamaged);
    extender = new ReplicaExtender(context, inventory, this::handleReadError);
    List<Replica> replicas = inventory.listReplicas();
    publishedSegments = LinkedHashMap.newLinkedHashMap(replicas.size());
    for (Replica replica : replicas) {
      publishedSegments.put(replica.segmentId, new SegmentHandle(this, replica));
    }
    timer =
        context
            .environment()
            .eventLoop()
            .scheduleRepeating(StoreLimits.TICK_NANOS, this::handleTick);
    Metrics metrics = context.environment().metrics();
    metrics.registerGauge("storage_segments", "Stored segment replicas.", publishedSegments::size);
    MemoryTree memory = context.environment().memory();
    memory.addSource(MemoryKind.STORED_SEGMENTS, inventory::estimateHeapBytes);
    memory.addSource(MemoryKind.CHECKPOINT_RESERVE, inventory::estimateCheckpointBytes);
    metrics.registerGauge(
        "storage_cache_bytes", "Memory of the tail caches.", cache::getAllocatedBytes);
    metrics.registerGauge(
        "storage_lent_cache_bytes",
        "Pages of the tail caches that unsent responses refer to.",
        cache::getLentBytes);
    metrics.registerGauge(
        "storage_retained_cache_bytes",
        "Pages of the tail caches that sorting still reads, also after their eviction.",
        cache::getRetainedBytes);
    metrics.registerGauge(
        "storage_read_buffer_bytes",
        "Pooled memory for the results of large reads.",
        readBuffers::getAllocatedBytes);
  }

  @Override
  public @Nullable StoredSegment findSegment(SegmentId segmentId) {
    return publishedSegments.get(segmentId);
  }

  @Override
  public List<StoredSegment> listSegments() {
    return List.copyOf(publishedSegments.values());
  }

  @Override
  public int getSegmentCount() {
    return publishedSegments.size();
  }

  @Override
  public StoredSegment createSegment(SegmentId segmentId, long baseOffset) {
    if (publishedSegments.containsKey(segmentId)) {
      throw new AssertionError("segmentId=" + segmentId + " already exists");
    }
    SegmentHandle segment = createReplica(SegmentEvent.Type.CREATE, segmentId, baseOffset);
    publishedSegments.put(segmentId, segment);
    return segment;
  }

  @Override
  public StoredSegment createReplacement(SegmentId segmentId, long baseOffset) {
    return createReplica(SegmentEvent.Type.CREATE_REPLACEMENT, segmentId, baseOffset);
  }

  @Override
  public void publishReplacement(StoredSegment replacement) {
    var segment = (SegmentHandle) replacement;
    if (!segment.replica.deleted && !segment.replica.published) {
      changeReplica(segment.replica, SegmentEvent.Type.PUBLISH, 0);
      publishedSegments.put(segment.getSegmentId(), segment);
    }
  }

  @Override
  public void markDamaged(StoredSegment segment) {
    markDamaged(((SegmentHandle) segment).replica);
  }

  @Override
  public void deleteSegment(StoredSegment segment) {
    changeReplica(((SegmentHandle) segment).replica, SegmentEvent.Type.DELETE, 0);
    publishedSegments.remove(segment.getSegmentId(), segment);
  }

  @Override
  public long getDurableSequence() {
    return log.getDurableSequence();
  }

  @Override
  public void addCommitListener(Runnable listener) {
    commitListeners.add(listener);
  }

  @Override
  public void awaitDurability(Consumer<Result<Empty>> callback) {
    log.awaitDurability(callback);
  }

  @Override
  public boolean isBacklogged() {
    return log.isBacklogged();
  }

  @Override
  public Health getHealth() {
    if (log.isStopped()) {
      return Health.FAILED;
    }
    return log.isHung() ? Health.HUNG : space.getHealth();
  }

  @Override
  public boolean acceptsRecoveredBatches() {
    Health health = getHealth();
    return health.acceptsBatches()
        || (health == Health.FULL && space.getFreeBytes() >= context.limits().reservedBytes() / 2);
  }

  @Override
  public void addDamageListener(Consumer<StoredSegment> listener) {
    damageListeners.add(listener);
  }

  @Override
  public long getFreeBytes() {
    return space.getFreeBytes();
  }

  @Override
  public long getTotalBytes() {
    return space.getTotalBytes();
  }

  @Override
  public void close(Runnable callback) {
    timer.cancel();
    usageCounter.close();
    holePuncher.close();
    if (!log.isStopped()) {
      indexer.close();
    }
    Runnable releaseMemory =
        () -> {
          cache.releasePages();
          readBuffers.close();
          inventory.files.getFiles().forEach(DataFile::releaseIndexBuilder);
          inventory.files.unusedFiles.forEach(DataFile::releaseIndexBuilder);
          callback.run();
        };
    Runnable closeLog = () -> log.close(() -> maintenanceWorker.awaitTasks(releaseMemory));
    cleaner.close(() -> extender.close(() -> reads.close(closeLog)));
  }

  @Override
  public Runnable prepareFileCompletion(DataFile file, int sizeBytes) {
    space.recordCompletedUnit();
    long changedBytes = inventory.estimateCheckpointBytes();
    Runnable checkpoint = checkpointer.prepareFileCompletion(file, sizeBytes);
    long checkpointBytes = changedBytes - inventory.estimateCheckpointBytes();
    return () -> {
      long memoryBytes = IndexBuilder.computeMemoryBytes(file.chunkCount) + checkpointBytes;
      indexer.addFile(file, maintenanceBacklog.addFile(memoryBytes));
      bulkFiles.examineFile(file, getLargeChunkBytes());
      checkpoint.run();
    };
  }

  @Override
  public boolean prepareFileExtension() {
    space.recordCompletedUnit();
    return !space.isLow();
  }

  @Override
  public int getLargeChunkBytes() {
    return space.isLow() ? Frame.LOW_SPACE_LARGE_CHUNK_BYTES : Frame.LARGE_CHUNK_BYTES;
  }

  @Override
  public void handleProgress() {
    commitListeners.forEach(Runnable::run);
  }

  /** Applies and logs an event, unless {@code replica} is deleted. */
  void changeReplica(Replica replica, SegmentEvent.Type type, long offset) {
    if (!replica.deleted) {
      recordEvent(new SegmentEvent(type, replica.number, replica.segmentId, offset));
    }
  }

  private SegmentHandle createReplica(
      SegmentEvent.Type type, SegmentId segmentId, long baseOffset) {
    var event = new SegmentEvent(type, inventory.getNextSegmentNumber(), segmentId, baseOffset);
    return new SegmentHandle(this, recordEvent(event));
  }

  private Replica recordEvent(SegmentEvent event) {
    Replica replica = inventory.applyEvent(event);
    log.appendEvent(event);
    return replica;
  }

  private void handleTick() {
    reads.handleTick();
    cache.handleTick();
    readBuffers.handleTick();
    if (log.isStopped()) {
      return;
    }
    inventory.files.tickCount++;
    log.handleTick();
    indexer.writeDueIndexes();
    space.handleTick();
    // A full store or broker gets no appends, which would otherwise lead to the next checkpoint.
    if (inventory.files.tickCount % FORCED_CHECKPOINT_PERIOD_TICKS == 0
        && !log.isHung()
        && ((space.isLow() && checkpointer.requestCheckpointForGarbage())
            || checkpointer.requestCheckpointForHeap())) {
      log.completeFile();
    }
    long appendedBytes = log.takeAppendedBytes();
    cleaningPolicy.handleTick(appendedBytes, reads.isBusy());
    extender.handleTick();
    usageCounter.startRound();
    holePuncher.startNextFile();
    cleaner.handleTick(appendedBytes);
  }

  private void markDamaged(Replica replica) {
    if (replica.damaged) {
      return;
    }
    LOGGER.warn("The replica of segmentId={} is damaged", replica.segmentId);
    context.metrics().damagedSegments.increment();
    changeReplica(replica, SegmentEvent.Type.MARK_DAMAGED, 0);
    StoredSegment segment = replica.published ? findSegment(replica.segmentId) : null;
    if (segment != null) {
      damageListeners.forEach(listener -> listener.accept(segment));
    }
  }

  private void handleReadError(IOException error) {
    if (error instanceof FileSystemException) {
      // Opening failed, for example at the descriptor limit, which says nothing about the device.
      context.metrics().ioErrors.increment();
    } else {
      log.failLog(error);
    }
  }
}
