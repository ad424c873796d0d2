package io.seglog.storage;

import io.seglog.protocol.SegmentId;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and files of a store. Recovery builds it on a worker, then the loop owns it. Both
 * change the replicas through {@link #applyEvent}, so a replay reproduces the state.
 */
final class Inventory {
  /** The data files that recovery does not replay, which may be cleaned and reclaimed. */
  final Set<DataFile> checkpointedFiles = new LinkedHashSet<>();

  final Deque<Long> spareFileNumbers = new ArrayDeque<>();
  long nextFileNumber;
  long nextFrameSequence;

  private final long salt;
  private final Map<Long, Replica> replicasByNumber = new LinkedHashMap<>();
  private final Map<SegmentId, Replica> publishedReplicas = new HashMap<>();
  private long nextSegmentNumber;

  Inventory(Catalog catalog) {
    salt = catalog.salt();
    nextFileNumber = catalog.replayFileNumber();
    nextFrameSequence = catalog.nextFrameSequence();
    nextSegmentNumber = catalog.nextSegmentNumber();
    catalog.segments().forEach(state -> addReplica(Replica.fromState(state)));
  }

  /** Returns a checkpoint. Every write so far must be in a log file that takes no more frames. */
  Catalog toCatalog() {
    return new Catalog(
        salt,
        nextFileNumber,
        nextFrameSequence,
        nextSegmentNumber,
        getReplicas().stream().map(Replica::toState).toList());
  }

  /** Returns the value that marks the frames of {@code file}. Thread-safe. */
  long getFileTag(DataFile file) {
    return salt + file.number;
  }

  DataFile allocateFile(FileType type) {
    return new DataFile(nextFileNumber++, type);
  }

  long getNextSegmentNumber() {
    return nextSegmentNumber;
  }

  /** Returns a view of all replicas, unpublished ones included, in the order of their numbers. */
  Collection<Replica> getReplicas() {
    return replicasByNumber.values();
  }

  @Nullable Replica findReplica(long segmentNumber) {
    return replicasByNumber.get(segmentNumber);
  }

  /** Applies {@code event}, and returns the replica that it names. */
  Replica applyEvent(SegmentEvent event) {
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
    return replica;
  }

  void removeReplica(Replica replica) {
    replicasByNumber.remove(replica.number);
    publishedReplicas.remove(replica.segmentId, replica);
    replica.markDeleted();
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
    if (replacedReplica != null) {
      removeReplica(replacedReplica);
    }
  }
}
