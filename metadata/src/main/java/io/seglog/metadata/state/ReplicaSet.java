package io.seglog.metadata.state;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.UpdateReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The replicas of a segment. Bit {@code i} of the mask says that replica {@code i} is complete. */
public record ReplicaSet(List<BrokerIdentity> replicas, int completeMask) {
  public static final int FULL_SIZE = 3;
  public static final int FULL_MASK = 0b111;

  /** Stands for the vacant replica of a set with only two. */
  public static final long VACANT_STORAGE_ID = 0;

  public static ReplicaSet fromSegment(SegmentInfo segment) {
    return new ReplicaSet(segment.getReplicasList(), segment.getCompleteReplicaMask());
  }

  /** Returns the index of the replica with {@code storageId}, which may be vacant, or -1. */
  public int findIndex(long storageId) {
    for (int index = 0; index < FULL_SIZE; index++) {
      if (storageId
          == (index < replicas.size() ? replicas.get(index).getStorageId() : VACANT_STORAGE_ID)) {
        return index;
      }
    }
    return -1;
  }

  public boolean isComplete(BrokerIdentity replica) {
    int index = findIndex(replica.getStorageId());
    return index >= 0 && (completeMask & (1 << index)) != 0;
  }

  /** Returns whether every replica is lost or incomplete, which includes a damaged one. */
  public boolean hasLostAllCopies(Predicate<BrokerIdentity> isLost) {
    return replicas.stream().filter(this::isComplete).allMatch(isLost);
  }

  /** Returns the brokers that remain if the replica with {@code storageId} is removed. */
  public List<Integer> listOtherBrokerIds(long storageId) {
    return replicas.stream()
        .filter(replica -> replica.getStorageId() != storageId)
        .map(BrokerIdentity::getBrokerId)
        .toList();
  }

  ReplicaSet applyUpdate(UpdateReplica update) {
    BrokerIdentity broker = update.getReplica().getBroker();
    if (broker.getStorageId() == VACANT_STORAGE_ID) {
      return this;
    }
    long oldStorageId =
        update.hasComplete() ? broker.getStorageId() : update.getReplacedStorageId();
    int index = findIndex(oldStorageId);
    if (index < 0 || listOtherBrokerIds(oldStorageId).contains(broker.getBrokerId())) {
      return this;
    }
    var newReplicas = new ArrayList<>(replicas);
    if (index == replicas.size()) {
      newReplicas.add(broker);
    } else {
      newReplicas.set(index, broker);
    }
    return new ReplicaSet(
        newReplicas,
        update.getComplete() ? completeMask | (1 << index) : completeMask & ~(1 << index));
  }
}
