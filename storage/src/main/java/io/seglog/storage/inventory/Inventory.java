package io.seglog.storage.inventory;

import io.seglog.protocol.SegmentId;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogWriter;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and files of a store. Recovery builds it on a worker, then the loop owns it. Both
 * change the replicas through {@link #applyEvent}, so a replay reproduces the state.
 */
public final class Inventory {
  /** The replicas that changed between two checkpoints, with the header of the second. */
  public record Checkpoint(CatalogWriter writer, Catalog changes, Set<Long> deletedSegmentNumbers) {
    /** Blocks. Checkpoints must be written in order, and none after a failure. */
    public void writeTo(StoreDirectory directory) throws IOException {
      directory.syncEntries();
      writer.writeCatalog(directory, changes, deletedSegmentNumbers);
    }
  }

  public final DataFiles files;
  public long nextFrameSequence;

  private final long salt;
  private final int maxSpanBytes;

  /** Workers read it to find the live extents of a file. */
  private final Map<Long, Replica> replicasByNumber = new ConcurrentHashMap<>();

  private final Map<SegmentId, Replica> publishedReplicas = new HashMap<>();
  private final List<Replica> changedReplicas = new ArrayList<>();
  private final CatalogWriter catalogWriter = new CatalogWriter();
  private long nextSegmentNumber;

  public Inventory(Catalog catalog, StoreContext context) {
    salt = catalog.salt();
    maxSpanBytes = context.limits().getMaxSpanBytes();
    files = new DataFiles(salt, catalog.replayFileNumber(), context);
    nextFrameSequence = catalog.nextFrameSequence();
    nextSegmentNumber = catalog.nextSegmentNumber();
    catalog.segments().forEach(state -> addReplica(Replica.fromState(state)));
  }

  /** Every write so far must be in a log file before {@code replayFileNumber}. */
  public Checkpoint takeCheckpoint(long replayFileNumber) {
    List<Catalog.SegmentState> states = new ArrayList<>(changedReplicas.size());
    Set<Long> deletedNumbers = new HashSet<>();
    for (Replica replica : changedReplicas) {
      replica.changed = false;
      if (replica.deleted) {
        deletedNumbers.add(replica.number);
      } else {
        states.add(replica.toState());
      }
    }
    changedReplicas.clear();
    var changes = new Catalog(salt, replayFileNumber, nextFrameSequence, nextSegmentNumber, states);
    return new Checkpoint(catalogWriter, changes, deletedNumbers);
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

  /** Returns the extents of the replicas that are not deleted. Thread-safe, and blocks. */
  public List<Extent> listLiveExtents(IndexFile index) throws IOException {
    return index.listExtents(replicasByNumber::containsKey);
  }

  public int getReplicaCount() {
    return replicasByNumber.size();
  }

  public long getNextSegmentNumber() {
    return nextSegmentNumber;
  }

  /** Returns all replicas, unpublished ones included, in the order of their numbers. */
  public List<Replica> listReplicas() {
    return replicasByNumber.values().stream()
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
        nextSegmentNumber = replica.number + 1;
        addReplica(replica);
      }
      case PUBLISH -> publishReplica(replica);
      case SEAL -> replica.sealedEndOffset = event.offset();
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
    replica.getSpansFrom(replica.baseOffset).forEach(files::recordDeletedSpan);
    replica.clearSpans();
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
    markChanged(replica);
    if (replica.published) {
      publishReplica(replica);
    }
  }

  private void publishReplica(Replica replica) {
    replica.published = true;
    Replica replacedReplica = publishedReplicas.put(replica.segmentId, replica);
    if (replacedReplica != null) {
      removeReplica(replacedReplica);
    }
  }
}
