package io.seglog.metadata.health;

import io.seglog.membership.Membership;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ExclusionEffect;
import io.seglog.protocol.message.PlannedExclusion;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the worst effect that excluding a data directory has on some segments. A replica whose
 * broker is down counts as a copy until it is declared lost.
 */
final class LastCopyCheck {
  private final PlannedExclusion exclusion;
  private final Membership membership;
  private ExclusionEffect effect = ExclusionEffect.KEEPS_COPY;

  LastCopyCheck(PlannedExclusion exclusion, Membership membership) {
    this.exclusion = exclusion;
    this.membership = membership;
  }

  /** Any other replica counts, because only an unclean seal gives up the records that it lacks. */
  void addActiveSegment(List<BrokerIdentity> replicas) {
    addSegment(replicas, _ -> true);
  }

  /** Without a complete replica, an incomplete one may hold the last copy of its batches. */
  void addSealedSegments(ReplicaSet replicaSet) {
    addSegment(replicaSet.replicas(), replicaSet::isComplete);
  }

  ExclusionEffect getEffect() {
    return effect;
  }

  private void addSegment(List<BrokerIdentity> replicas, Predicate<BrokerIdentity> isCopy) {
    if (exclusion.getStorageId() == ReplicaSet.VACANT_STORAGE_ID
        || effect == ExclusionEffect.REMOVES_LAST_COPY
        || replicas.stream().noneMatch(this::isExcluded)) {
      return;
    }
    List<Long> otherStorageIds =
        replicas.stream()
            .filter(replica -> !isExcluded(replica) && !membership.isLost(replica))
            .filter(isCopy)
            .map(BrokerIdentity::getStorageId)
            .toList();
    if (otherStorageIds.isEmpty()) {
      effect = ExclusionEffect.REMOVES_LAST_COPY;
    } else if (exclusion.getConcurrentStorageIdsList().containsAll(otherStorageIds)) {
      effect = ExclusionEffect.DEPENDS_ON_CONCURRENT_EXCLUSION;
    }
  }

  private boolean isExcluded(BrokerIdentity replica) {
    return replica.getStorageId() == exclusion.getStorageId();
  }
}
