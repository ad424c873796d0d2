package io.seglog.metadata.recovery;

import io.seglog.metadata.recovery.ShardInventory.Copy;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.StoredReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Corrects the replicas of sealed segments by what the data directories hold.
 *
 * @param missingStorages the directories that were not examined or are outdated, those that may
 *     return first
 */
record ReplicaLists(ShardInventory inventory, List<BrokerIdentity> missingStorages) {
  /** Returns whether {@code storage} was examined, but may lack records that it once stored. */
  boolean isOutdated(BrokerIdentity storage) {
    return inventory.isExamined(storage)
        && missingStorages.contains(storage.toBuilder().clearIncarnation().build());
  }

  /** Returns whether a directory that had all of {@code segment} no longer has any of it. */
  boolean wasDeletedSomewhere(SegmentInfo segment, List<Copy> copies) {
    ReplicaSet listed = ReplicaSet.fromSegment(segment);
    return listed.replicas().stream()
        .filter(storage -> listed.isComplete(storage) && inventory.isExamined(storage))
        .filter(storage -> !missingStorages.contains(storage))
        .anyMatch(storage -> copies.stream().noneMatch(copy -> copy.storage().equals(storage)));
  }

  /** As {@link #wasDeletedSomewhere}, but also counts a replica that is not listed as complete. */
  boolean isAbsentSomewhere(SegmentInfo segment, List<Copy> copies) {
    return wasDeletedSomewhere(
        segment.toBuilder().setCompleteReplicaMask(ReplicaSet.FULL_MASK).build(), copies);
  }

  /** Returns whether an examined directory holds all of the corrected {@code segment}. */
  boolean isReadable(SegmentInfo segment) {
    return findHolder(segment).isPresent();
  }

  Optional<BrokerIdentity> findHolder(SegmentInfo segment) {
    ReplicaSet listed = ReplicaSet.fromSegment(segment);
    return listed.replicas().stream()
        .filter(storage -> listed.isComplete(storage) && inventory.isExamined(storage))
        .findFirst();
  }

  /**
   * Lists the complete {@code copies}, and keeps the other listed replicas if there is room.
   * Without a complete copy, it adds the directories that may have one.
   */
  SegmentInfo correctReplicas(SegmentInfo segment, List<Copy> copies) {
    ReplicaSet listed = ReplicaSet.fromSegment(segment);
    List<BrokerIdentity> holders =
        copies.stream().filter(copy -> isComplete(copy, segment)).map(Copy::storage).toList();
    Predicate<BrokerIdentity> isComplete =
        storage ->
            inventory.isExamined(storage) ? holders.contains(storage) : listed.isComplete(storage);
    var candidates = new ArrayList<>(listed.replicas());
    copies.forEach(copy -> candidates.add(copy.storage()));
    if (holders.isEmpty()) {
      candidates.addAll(missingStorages.subList(0, Math.min(missingStorages.size(), 3)));
      candidates.add(inventory.getFirstStorage());
    }
    var brokerIds = new HashSet<Integer>();
    List<BrokerIdentity> replicas =
        candidates.stream()
            .sorted(
                Comparator.comparing((BrokerIdentity storage) -> !holders.contains(storage))
                    .thenComparing(isComplete.negate()::test))
            .filter(storage -> brokerIds.add(storage.getBrokerId()))
            .limit(ReplicaSet.FULL_SIZE)
            .sorted(Comparator.comparingInt(candidates::indexOf))
            .toList();
    return segment.toBuilder()
        .clearReplicas()
        .addAllReplicas(replicas)
        .setCompleteReplicaMask(
            IntStream.range(0, replicas.size())
                .filter(index -> isComplete.test(replicas.get(index)))
                .map(index -> 1 << index)
                .sum())
        .build();
  }

  private static boolean isComplete(Copy copy, SegmentInfo segment) {
    StoredReplica replica = copy.replica();
    return !replica.getDamaged()
        && replica.getBaseOffset() == segment.getBaseOffset()
        && replica.getEndOffset() >= segment.getEndOffset()
        && (!segment.getUnclean() || replica.getSizeBytes() == segment.getSizeBytes());
  }
}
