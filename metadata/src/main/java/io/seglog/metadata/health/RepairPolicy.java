package io.seglog.metadata.health;

import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.message.BrokerIdentity;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides the next step that brings a replica set closer to three healthy copies. */
public final class RepairPolicy {
  /** One step of a repair. */
  public sealed interface Step {}

  /** A listed replica copies what it lacks. */
  public record Complete(int brokerId) implements Step {}

  /** A broker other than {@code holderIds} copies the segment and replaces a replica. */
  public record Replace(long replacedStorageId, List<Integer> holderIds) implements Step {}

  /** A replica is down, and may return before a copy is worthwhile or possible. */
  public record Wait() implements Step {}

  private final ReplicaClassifier classifier;

  public RepairPolicy(ReplicaClassifier classifier) {
    this.classifier = classifier;
  }

  /** Returns false if a complete copy on {@code replica} is no reason for a repair. */
  public boolean isSuspect(BrokerIdentity replica) {
    return !classifier.keepsCopies(replica);
  }

  /** Returns nothing if {@code replicaSet} needs no repair. */
  public Optional<Step> selectStep(ReplicaSet replicaSet) {
    List<BrokerIdentity> replicas = replicaSet.replicas();
    for (BrokerIdentity replica : replicas) {
      if (!replicaSet.isComplete(replica) && classifier.isWritable(replica)) {
        return Optional.of(new Complete(replica.getBrokerId()));
      }
    }
    if (replicas.stream().noneMatch(classifier::isLive)) {
      return Optional.of(new Wait());
    }
    boolean hasSpareCopy = classifier.listReadableCopies(replicaSet).size() > 1;
    List<BrokerIdentity> unhealthyReplicas =
        replicas.stream().filter(replica -> !classifier.isHealthy(replica, replicaSet)).toList();
    Optional<Long> replacedStorageId =
        unhealthyReplicas.stream()
            .filter(classifier.membership()::isLost)
            .map(BrokerIdentity::getStorageId)
            .findFirst()
            .or(() ->
                Optional.of(ReplicaSet.VACANT_STORAGE_ID)
                    .filter(_ -> replicas.size() < ReplicaSet.FULL_SIZE))
            .or(() ->
                unhealthyReplicas.stream()
                    .filter(replica -> !hasSpareCopy || !isExpectedToReturn(replica, replicaSet))
                    .min(Comparator.comparing(classifier::isReadable))
                    .map(BrokerIdentity::getStorageId));
    if (replacedStorageId.isPresent()) {
      return replacedStorageId.map(
          storageId -> new Replace(storageId, replicaSet.listOtherBrokerIds(storageId)));
    }
    return unhealthyReplicas.isEmpty() ? Optional.empty() : Optional.of(new Wait());
  }

  private boolean isExpectedToReturn(BrokerIdentity replica, ReplicaSet replicaSet) {
    return classifier.isExpectedToReturn(replica)
        || (replicaSet.isComplete(replica) && classifier.isDiskExpectedToReturn(replica));
  }
}
