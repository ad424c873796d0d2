package io.seglog.storage.inventory;

import io.seglog.protocol.SegmentId;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.FileIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and files of a store. Recovery builds it on a worker, then the loop owns it. Both
 * change the replicas through {@link #applyEvent}, so a replay reproduces the state.
 */
public final class Inventory {
  // The measured heap of a replica without its spans, and of a data file.
  private static final int REPLICA_HEAP_BYTES = 512;

  /** A checkpoint holds a replica's state, its encoded entry, and that entry in the root. */
  private static final int CHANGED_REPLICA_HEAP_BYTES = 512;

  /** A deleted replica, with its ids, until the next checkpoint. */
  private static final int DELETED_REPLICA_HEAP_BYTES = 192;

  private static final int FILE_HEAP_BYTES = 176;

  public final DataFiles files;
  public long nextFrameSequence;

  private final long salt;
  private final int maxSpanBytes;

  /** Workers read it to find the live extents of a file. */
  private final Map<Long, Replica> replicasByNumber;

  private final Map<SegmentId, Replica> publishedReplicas;
  private final List<Replica> changedReplicas = new ArrayList<>();

  /**
   * The cataloged replicas that were created after the root's checkpoint, which only a newer page
   * of a backup lists. The next checkpoint deletes their entries unless the replay creates them.
   */
  private final List<Long> ignoredSegmentNumbers = new ArrayList<>();

  private long nextSegmentNumber;
  private long checkpointedSpanBytes;
  private int deletedReplicaCount;

  public Inventory(Catalog catalog, StoreContext context) {
    Catalog.Header header = catalog.header();
    salt = header.salt();
    replicasByNumber = new ConcurrentHashMap<>(catalog.segments().size());
    publishedReplicas = HashMap.newHashMap(catalog.segments().size());
    maxSpanBytes = context.limits().getMaxSpanBytes();
    files = new DataFiles(salt, header.replayFileNumber(), context);
    nextFrameSequence = header.nextFrameSequence();
    nextSegmentNumber = header.nextSegmentNumber();
    for (Catalog.SegmentState state : catalog.segments()) {
      if (state.segmentNumber() < header.nextSegmentNumber()) {
        addReplica(Replica.fromState(state));
        checkpointedSpanBytes += state.encodedSpans().length;
      } else {
        ignoredSegmentNumbers.add(state.segmentNumber());
        nextSegmentNumber = Math.max(nextSegmentNumber, state.segmentNumber() + 1);
      }
    }
  }

  /** Every write so far must be in a log file before {@code replayFileNumber}. */
  public CatalogFiles.Changes takeCheckpoint(long replayFileNumber) {
    var header = new Catalog.Header(salt, replayFileNumber, nextFrameSequence, nextSegmentNumber);
    var changes =
        new CatalogFiles.Changes(
            new Catalog(header, new ArrayList<>(), new ArrayList<>()),
            new ArrayList<>(),
            new ArrayList<>());
    for (Replica replica : changedReplicas) {
      Catalog.SegmentState state = replica.toState();
      replica.changed = false;
      checkpointedSpanBytes += state.encodedSpans().length - replica.checkpointedSpanBytes;
      replica.checkpointedSpanBytes = state.encodedSpans().length;
      if (replica.deleted) {
        changes.deletedSegmentNumbers().add(replica.number);
      } else {
        changes.updates().segments().add(state);
      }
    }
    changedReplicas.clear();
    deletedReplicaCount = 0;
    ignoredSegmentNumbers.removeIf(replicasByNumber::containsKey);
    changes.deletedSegmentNumbers().addAll(ignoredSegmentNumbers);
    ignoredSegmentNumbers.clear();
    files.collectChanges(changes);
    return changes;
  }

  /** Includes every replica and data file of {@code pages} in the next checkpoint. */
  public void markPagesChanged(CatalogFiles.PageSet pages) {
    listReplicas(replica -> pages.containsSegment(replica.number)).forEach(this::markChanged);
    files.getFiles().stream()
        .filter(file -> pages.containsFile(file.name.number()))
        .forEach(files::markChanged);
  }

  public long estimateHeapBytes() {
    return (long) replicasByNumber.size() * REPLICA_HEAP_BYTES
        + (long) deletedReplicaCount * DELETED_REPLICA_HEAP_BYTES
        + (long) files.getFiles().size() * FILE_HEAP_BYTES
        + checkpointedSpanBytes;
  }

  /** Returns the heap that the next checkpoint needs while it is written. */
  public long estimateCheckpointBytes() {
    // A deleted replica stays changed, but has no entry.
    return (long) Math.min(getChangedReplicaCount(), replicasByNumber.size())
        * CHANGED_REPLICA_HEAP_BYTES;
  }

  /** Accounts for batches with offsets [baseOffset, endOffset) that were added to a log file. */
  public void recordAppend(
      Replica replica,
      DataFile file,
      long baseOffset,
      long endOffset,
      int sizeBytes,
      long maxTimestamp) {
    replica.recordAppend(file.name, baseOffset, endOffset, sizeBytes, maxTimestamp, maxSpanBytes);
    markChanged(replica);
  }

  /** Adds an extent of a checkpointed file to the spans of its replica. */
  public void recordExtent(DataFile file, Extent extent) {
    Objects.requireNonNull(findReplica(extent.segmentNumber()))
        .recordLocation(
            file.name,
            extent.baseOffset(),
            extent.getEndOffset(),
            extent.sizeBytes(),
            extent.maxTimestamp(),
            maxSpanBytes);
  }

  /** Completes the spans of all replicas after the last call of {@link #recordExtent}. */
  public void validateSpans() {
    for (Replica replica : listReplicas()) {
      replica.validateSpans();
      markChanged(replica);
    }
  }

  /** Returns the extents of the replicas that are not deleted. Thread-safe, and blocks. */
  public List<Extent> listLiveExtents(FileIndex index) throws IOException {
    return index.listExtents(replicasByNumber::containsKey);
  }

  /** Returns whether a span ends in a log file whose number is at least {@code logNumber}. */
  public boolean hasSpanFrom(long logNumber) {
    return hasSpanIn(logNumber, Long.MAX_VALUE);
  }

  /** Returns whether a span overlaps an inclusive interval of log file numbers. */
  public boolean hasSpanIn(long firstLogNumber, long lastLogNumber) {
    return replicasByNumber.values().stream()
        .flatMap(replica -> replica.listSpans().stream())
        .anyMatch(
            span -> span.lastLogNumber >= firstLogNumber && span.firstLogNumber <= lastLogNumber);
  }

  public int getChangedReplicaCount() {
    return changedReplicas.size();
  }

  /** Returns how many replicas were deleted since the last checkpoint. */
  public int getDeletedReplicaCount() {
    return deletedReplicaCount;
  }

  public long getNextSegmentNumber() {
    return nextSegmentNumber;
  }

  public List<Replica> listReplicas() {
    return listReplicas(_ -> true);
  }

  /** Returns the matching replicas, unpublished ones included, in the order of their numbers. */
  public List<Replica> listReplicas(Predicate<Replica> filter) {
    return replicasByNumber.values().stream()
        .filter(filter)
        .sorted(Comparator.comparingLong(replica -> replica.number))
        .toList();
  }

  public @Nullable Replica findReplica(long segmentNumber) {
    return replicasByNumber.get(segmentNumber);
  }

  /** Applies {@code event}, and returns the replica that it names. */
  public Replica applyEvent(SegmentEvent event) {
    Replica replica = replicasByNumber.get(event.segmentNumber());
    if (replica == null) {
      replica = new Replica(event.segmentNumber(), event.segmentId(), event.offset());
    }
    switch (event.type()) {
      case CREATE, CREATE_REPLACEMENT -> {
        replica.published = event.type() == SegmentEvent.Type.CREATE;
        nextSegmentNumber = Math.max(nextSegmentNumber, replica.number + 1);
        addReplica(replica);
      }
      case PUBLISH -> publishReplica(replica);
      case SEAL -> {
        replica.sealedEndOffset = event.offset();
        replica.replaceSpans(replica.listSpans());
      }
      case MARK_DAMAGED -> replica.damaged = true;
      case DELETE -> removeReplica(replica);
    }
    markChanged(replica);
    return replica;
  }

  public void removeReplica(Replica replica) {
    replicasByNumber.remove(replica.number);
    publishedReplicas.remove(replica.segmentId, replica);
    replica.deleted = true;
    deletedReplicaCount++;
    replica.listSpans().forEach(files::recordDeletedSpan);
    replica.replaceSpans(List.of());
    markChanged(replica);
  }

  /** Marks damage that recovery has found. Its checkpoint stores that without an event. */
  public void markDamaged(Replica replica) {
    replica.damaged = true;
    markChanged(replica);
  }

  /** Marks a replica whose last batches may be in unreadable frames of an interval of log files. */
  public void markUnknownEnd(Replica replica, DataFile firstFile, DataFile lastFile) {
    markDamaged(replica);
    replica.recordUnknownEnd(firstFile.name.number(), lastFile.name.number());
  }

  /**
   * Extends a replica with an unknown end through {@code extent}. A start before the next
   * checkpoint finds the extent again, so this needs no event.
   */
  public void extendReplica(Replica replica, Extent extent, int addedBytes) {
    replica.extendToOffset(extent.getEndOffset(), addedBytes, extent.maxTimestamp());
    markChanged(replica);
  }

  private void markChanged(Replica replica) {
    if (!replica.changed) {
      replica.changed = true;
      changedReplicas.add(replica);
    }
  }

  private void addReplica(Replica replica) {
    replicasByNumber.put(replica.number, replica);
    if (replica.published) {
      publishReplica(replica);
    }
  }

  private void publishReplica(Replica replica) {
    replica.published = true;
    Replica replacedReplica = publishedReplicas.put(replica.segmentId, replica);
    // A catalog page that is newer than the root can reflect a replayed publication.
    if (replacedReplica != null && replacedReplica.number != replica.number) {
      removeReplica(replacedReplica);
    }
  }
}
